// This file wrote the fixture. It belongs in internal/compatibility of commit 9d3c639:
//
//	OUTPUT_DIRECTORY=$PWD/output go test ./internal/compatibility -run TestWriteCrashFixture
//
// The test ends by SIGKILL. data-directories.zip is an archive of output/nodes.
package compatibility

import (
	"encoding/json"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"syscall"
	"testing"
	"time"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/client"
	"github.com/lemonfield-pay/parakv/internal/backup"
	"github.com/lemonfield-pay/parakv/internal/server/servertest"
	"github.com/lemonfield-pay/parakv/internal/testcheck"
)

func TestWriteCrashFixture(t *testing.T) {
	const source, target = "\x30source", "\x60target"
	output := os.Getenv("OUTPUT_DIRECTORY")
	nodes := startFixtureCluster(t, filepath.Join(output, "nodes"), servertest.Options{RangeCount: 6, GroupCount: 6, OutcomeRetention: 50 * 365 * 24 * time.Hour})
	for index := range nodes.Endpoints {
		nodes.GetConfig(index).CheckpointLogBytes = 2 << 20
		testcheck.RequireNoError(t, nodes.RestartNode(index))
		testcheck.RequireNoError(t, nodes.WaitUntilReady())
	}
	time.Sleep(4 * time.Second) // The leases return to their preferred nodes.
	w := &fixtureWriter{t: t, cluster: connectToNodes(t, nodes.Endpoints), rows: map[string]expectedRow{}}
	w.ClusterID = w.cluster.ID
	for _, status := range listStatuses(t, nodes.Endpoints) {
		w.NodeIDs = append(w.NodeIDs, status.NodeId)
	}
	w.putRows(map[string][]byte{"constant": []byte("in the backup")})
	_, err := backup.Create(t.Context(), w.cluster, filepath.Join(output, backupName), backup.CreateOptions{})
	testcheck.RequireNoError(t, err)
	w.isAfterBackup = true
	w.putRows(map[string][]byte{source: []byte("1000")})
	w.putRows(map[string][]byte{target: []byte("0")})

	setFaults := func(lostWriteFraction float64) {
		for _, endpoint := range nodes.Endpoints {
			connection, err := w.cluster.Pool.GetConnection(endpoint)
			testcheck.RequireNoError(t, err)
			_, err = parakvv1.NewAdminClient(connection).SetFaults(t.Context(), &parakvv1.SetFaultsRequest{StrandTransactions: true, LostWriteFraction: lostWriteFraction})
			testcheck.RequireNoError(t, err)
			lostWriteFraction = 0
		}
	}
	// Every record stays STAGING, and the transactions of the first node lose a write.
	setFaults(1)
	connection, err := w.cluster.Pool.GetConnection(nodes.Endpoints[0])
	testcheck.RequireNoError(t, err)
	lossyNode := parakvv1.NewKeyValueClient(connection)
	w.cluster = connectToNodes(t, nodes.Endpoints[1:])
	var incompleteIDs []client.TransactionID
	// Amounts are powers of two, so a balance identifies the transfers that it includes.
	amount, total := int64(1), int64(0)
	strandTransfers := func() {
		for range 2 {
			receipt := fmt.Sprint("\x01committed/", amount)
			total += amount
			w.commitRows(map[string][]byte{receipt: []byte("transfer"), source: strconv.AppendInt(nil, 1000-total, 10), target: strconv.AppendInt(nil, total, 10)},
				client.PutIfAbsent([]byte(receipt), []byte("transfer")), client.Add([]byte(source), -amount), client.Add([]byte(target), amount))
			amount *= 2
			recordKey := fmt.Append(nil, "\x90incomplete/", amount)
			created, err := lossyNode.CreateTransactionId(t.Context(), &parakvv1.CreateTransactionIdRequest{RecordKey: recordKey})
			testcheck.RequireNoError(t, err)
			incompleteIDs = append(incompleteIDs, created.TransactionId)
			go lossyNode.CommitBatch(t.Context(), &parakvv1.CommitBatchRequest{TransactionId: created.TransactionId, Operations: []*parakvv1.Operation{
				{Type: parakvv1.OperationType_OPERATION_TYPE_PUT_IF_ABSENT, Key: recordKey, Value: []byte("transfer")},
				{Type: parakvv1.OperationType_OPERATION_TYPE_ADD, Key: []byte(source), Delta: -amount},
				{Type: parakvv1.OperationType_OPERATION_TYPE_ADD, Key: []byte(target), Delta: amount},
			}})
			amount *= 2
			time.Sleep(50 * time.Millisecond)
		}
	}
	strandTransfers()
	// The filler causes one checkpoint, which holds the transfers so far.
	w.putRows(map[string][]byte{"filler/1": make([]byte, 1<<20), "filler/2": make([]byte, 1<<20)})
	w.putRows(map[string][]byte{"filler/1": nil, "filler/2": nil})
	time.Sleep(time.Second)
	strandTransfers()

	for _, key := range slices.Sorted(maps.Keys(w.rows)) {
		w.Rows = append(w.Rows, w.rows[key])
	}
	text, err := json.MarshalIndent(struct {
		expectedState
		IncompleteIDs []client.TransactionID `json:"incomplete_transaction_ids"`
	}{w.expectedState, incompleteIDs}, "", " ")
	testcheck.RequireNoError(t, err)
	testcheck.RequireNoError(t, os.WriteFile(filepath.Join(output, expectedName), append(text, '\n'), 0o644))
	testcheck.RequireNoError(t, syscall.Kill(os.Getpid(), syscall.SIGKILL))
}
