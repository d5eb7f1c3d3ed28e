package compatibility

import (
	"archive/zip"
	"encoding/json"
	"flag"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/client"
	"github.com/lemonfield-pay/parakv/internal/admin/backup"
	"github.com/lemonfield-pay/parakv/internal/admin/bulk"
	"github.com/lemonfield-pay/parakv/internal/admin/objectstore"
	"github.com/lemonfield-pay/parakv/internal/base/clusterversion"
	"github.com/lemonfield-pay/parakv/internal/base/metrics"
	"github.com/lemonfield-pay/parakv/internal/base/testcheck"
	"github.com/lemonfield-pay/parakv/internal/server/servertest"
)

var fixtureName = flag.String("regenerate", "", "write the fixture testdata/`NAME` with this version's formats")

// fixtureWriter commits to a cluster and derives the expected state from the responses.
type fixtureWriter struct {
	t       *testing.T
	cluster *bulk.Cluster
	rows    map[string]expectedRow
	expectedState
	isAfterBackup bool
}

// commitRows commits operations, whose result is values. A nil value is a deletion.
func (w *fixtureWriter) commitRows(values map[string][]byte, operations ...client.Operation) {
	result, err := w.cluster.DB.CommitBatch(w.t.Context(), operations...)
	testcheck.RequireNoError(w.t, err)
	for key, value := range values {
		if w.rows[key] = (expectedRow{[]byte(key), value, result.CommitTimestamp, w.isAfterBackup}); value == nil {
			delete(w.rows, key)
		}
	}
	w.Transactions = append(w.Transactions, expectedTransaction{result.TransactionID, result.CommitTimestamp})
}

func (w *fixtureWriter) putRows(values map[string][]byte) {
	var operations []client.Operation
	for key, value := range values {
		if value == nil {
			operations = append(operations, client.Delete([]byte(key)))
		} else {
			operations = append(operations, client.Put([]byte(key), value))
		}
	}
	w.commitRows(values, operations...)
}

// writeLedger leaves old versions, deletions and sums in every range.
func (w *fixtureWriter) writeLedger(table string) {
	const accountCount = 6
	getKey := func(number int) string {
		return fmt.Sprintf("%s%s/%d", []byte{byte(number % accountCount * 43)}, table, number)
	}
	balances := make([]int64, accountCount)
	for number := range 2 * accountCount {
		source, target, amount := number%accountCount, (number+2)%accountCount, int64(number*number)
		balances[source], balances[target] = balances[source]-amount, balances[target]+amount
		record := getKey(accountCount + number)
		w.commitRows(map[string][]byte{
			record: []byte("transfer"), getKey(source): strconv.AppendInt(nil, balances[source], 10), getKey(target): strconv.AppendInt(nil, balances[target], 10),
		}, client.PutIfAbsent([]byte(record), []byte("transfer")),
			client.Add([]byte(getKey(source)), -amount).CreateIfAbsent().AllowNegative(), client.Add([]byte(getKey(target)), amount).CreateIfAbsent())
	}
	w.putRows(map[string][]byte{getKey(accountCount): nil, getKey(accountCount + 1): {}, table + "\x00\xff": []byte("\x00\xff" + strings.Repeat("v", 600))})
}

// fixtureLogBytes exceeds all that follows the last forceCheckpoint, where each sync fills a block.
const fixtureLogBytes = 2 << 20

// forceCheckpoint fills the logs, so that the earlier rows are in tables.
func (w *fixtureWriter) forceCheckpoint() {
	before := listStatuses(w.t, w.cluster.Client.Endpoints)
	// Entries of this size are not compressed.
	const valueBytes = 256 << 10
	for range fixtureLogBytes / valueBytes {
		w.putRows(map[string][]byte{"filler": make([]byte, valueBytes)})
	}
	w.putRows(map[string][]byte{"filler": nil})
	waitUntil(w.t, "every node truncated its log", func() bool {
		return slices.EqualFunc(before, listStatuses(w.t, w.cluster.Client.Endpoints), func(earlier, later *parakvv1.GetNodeStatusResponse) bool {
			return later.EventCounts[metrics.LogTruncated.String()] > earlier.EventCounts[metrics.LogTruncated.String()]
		})
	})
}

// strandTransaction commits a transaction whose record stays STAGING.
func (w *fixtureWriter) strandTransaction() {
	for _, endpoint := range w.cluster.Client.Endpoints {
		connection, err := w.cluster.Pool.GetConnection(endpoint)
		testcheck.RequireNoError(w.t, err)
		_, err = parakvv1.NewAdminClient(connection).SetFaults(w.t.Context(), &parakvv1.SetFaultsRequest{StrandTransactions: true})
		testcheck.RequireNoError(w.t, err)
	}
	// Its entries in three groups are packed, compressed, and both.
	values := map[string][]byte{"\x01staged": []byte("1"), "\xffstaged": []byte(strings.Repeat("3", 2000))}
	for number := range 16 {
		values[fmt.Sprintf("\x80staged/with/a/long/prefix/%02d", number)] = []byte(strings.Repeat("2", 75))
	}
	w.putRows(values)
	waitUntil(w.t, "a record was STAGING", func() bool {
		return slices.ContainsFunc(listStatuses(w.t, w.cluster.Client.Endpoints), func(status *parakvv1.GetNodeStatusResponse) bool { return status.StagingRecordCount > 0 })
	})
}

func writeFixture(t *testing.T, fixture string) {
	directory := t.TempDir()
	// Outcomes and changes must outlive the fixture.
	const fixtureRetention = 50 * 365 * 24 * time.Hour
	nodes := startFixtureCluster(t, directory, fixtureLogBytes, servertest.Options{RangeCount: 6, OutcomeRetention: fixtureRetention})
	w := &fixtureWriter{t: t, cluster: connectToNodes(t, nodes.Endpoints), rows: map[string]expectedRow{}}
	w.ClusterID, w.ClusterVersion = w.cluster.ID, uint32(clusterversion.Latest)
	for _, status := range listStatuses(t, w.cluster.Client.Endpoints) {
		w.NodeIDs = append(w.NodeIDs, status.NodeId)
	}
	changeRetention := uint64(fixtureRetention.Microseconds())
	_, err := w.cluster.Pool.NewPlacement(nodes.Endpoints).SetClusterSettings(t.Context(), &parakvv1.ClusterSettings{ChangeRetentionMicroseconds: &changeRetention})
	testcheck.RequireNoError(t, err)
	w.writeLedger("merged")
	// The fourth flush starts a merge into the lower tier.
	for range 4 {
		w.forceCheckpoint()
	}
	w.writeLedger("flushed")
	w.forceCheckpoint()
	connection, err := w.cluster.Pool.GetConnection(nodes.Endpoints[0])
	testcheck.RequireNoError(t, err)
	_, err = parakvv1.NewPlacementClient(connection).SplitRanges(t.Context(), &parakvv1.SplitRangesRequest{Keys: [][]byte{[]byte("logged")}})
	testcheck.RequireNoError(t, err)
	w.writeLedger("logged")
	w.ExpiryRules = []client.ExpiryRule{{Prefix: []byte("logged"), Age: fixtureRetention}}
	testcheck.RequireNoError(t, w.cluster.DB.SetExpiryRule(t.Context(), w.ExpiryRules[0]))
	w.putRows(map[string][]byte{"purged": []byte("1")})
	_, err = w.cluster.DB.DeleteSpan(t.Context(), client.RowSelection{Prefix: []byte("purged")})
	testcheck.RequireNoError(t, err)
	delete(w.rows, "purged")
	w.putRows(map[string][]byte{"compressed": []byte(strings.Repeat("entry", 1800))})
	testcheck.RequireNoError(t, os.RemoveAll(fixture))
	_, err = backup.Create(t.Context(), w.cluster, objectstore.Directory(filepath.Join(fixture, backupName)), backup.CreateOptions{})
	testcheck.RequireNoError(t, err)
	w.isAfterBackup = true
	w.strandTransaction()
	// The nodes stop at the same time, so that none recovers the transaction.
	testcheck.RequireNoError(t, nodes.Close())

	for _, key := range slices.Sorted(maps.Keys(w.rows)) {
		w.Rows = append(w.Rows, w.rows[key])
	}
	text, err := json.MarshalIndent(w.expectedState, "", " ")
	testcheck.RequireNoError(t, err)
	testcheck.RequireNoError(t, os.WriteFile(filepath.Join(fixture, expectedName), append(text, '\n'), 0o644))
	file, err := os.Create(filepath.Join(fixture, archiveName))
	testcheck.RequireNoError(t, err)
	archive := zip.NewWriter(file)
	testcheck.RequireNoError(t, archive.AddFS(os.DirFS(directory)))
	testcheck.RequireNoError(t, archive.Close())
	testcheck.RequireNoError(t, file.Close())
	requireEntryEncodings(t, fixture)
}

// requireEntryEncodings requires that a start on the fixture decodes entries that are packed, compressed, and both.
func requireEntryEncodings(t *testing.T, fixture string) {
	const packedFlag, compressedFlag = 0x40, 0x80
	counts := map[byte]int{}
	dataDirectory := filepath.Join(extractArchive(t, filepath.Join(fixture, archiveName)), "node-1")
	visitLoggedEntries(t, dataDirectory, func(entry, _ []byte, isApplied bool) {
		if !isApplied {
			counts[entry[0]&(packedFlag|compressedFlag)]++
		}
	})
	if min(counts[packedFlag], counts[compressedFlag], counts[packedFlag|compressedFlag]) == 0 {
		t.Errorf("unapplied entries by flags: %#v, expected some with each of 0x40, 0x80 and 0xc0", counts)
	}
}

// regenerateFixture obeys the flag once, before the first test reads testdata.
func regenerateFixture(t *testing.T) {
	name := *fixtureName
	if *fixtureName = ""; name == "" {
		return
	}
	if !filepath.IsLocal(name) || name != filepath.Base(name) || name == "." {
		t.Fatalf("regenerate=%q must be the name of a directory in testdata", name)
	}
	t.Run("regenerate", func(t *testing.T) { writeFixture(t, filepath.Join("testdata", name)) })
}
