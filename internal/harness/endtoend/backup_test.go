package endtoend

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"testing"

	"golang.org/x/sync/errgroup"

	"github.com/lemonfield-pay/parakv/client"
	"github.com/lemonfield-pay/parakv/internal/admin/backup"
	"github.com/lemonfield-pay/parakv/internal/harness/localcluster"
)

const (
	// The statements make the ledger 4 MB, so that --max-rate=1 leaves seconds for a kill.
	ledgerAccountCount   = 1000
	ledgerStatementBytes = 4000
	ledgerInitialBalance = 1_000_000
)

// makeLedgerKey spreads the keys over the ranges.
func makeLedgerKey(table string, number int) string {
	return string([]byte{byte(number * 37)}) + table + "/" + strconv.Itoa(number)
}

type ledgerTransfer struct {
	key, source, target string
	amount              int64
	result              client.CommitResult
}

// ledgerLoad records every transfer that its clients commit.
type ledgerLoad struct {
	mutex     sync.Mutex
	transfers []ledgerTransfer
}

func (l *ledgerLoad) runClient(running, ctx context.Context, db *client.DB, clientIndex int) error {
	random := rand.New(rand.NewPCG(uint64(clientIndex), 0))
	// The cube makes a few accounts far busier than the rest.
	pickBalance := func() string {
		fraction := random.Float64()
		return makeLedgerKey("balance", int(fraction*fraction*fraction*ledgerAccountCount))
	}
	for sequence := 0; running.Err() == nil; sequence++ {
		transfer := ledgerTransfer{key: makeLedgerKey(fmt.Sprint("transfer", clientIndex), sequence), source: pickBalance(), target: pickBalance(), amount: 1 + random.Int64N(100)}
		var err error
		if transfer.result, err = db.CommitBatch(ctx, client.PutIfAbsent([]byte(transfer.key), strconv.AppendInt(nil, transfer.amount, 10)),
			client.Add([]byte(transfer.source), -transfer.amount).AllowNegative(), client.Add([]byte(transfer.target), transfer.amount)); err != nil {
			return err
		}
		l.mutex.Lock()
		l.transfers = append(l.transfers, transfer)
		l.mutex.Unlock()
	}
	return nil
}

// waitForTransfers returns the latest transfer once count more have committed.
func (l *ledgerLoad) waitForTransfers(t *testing.T, count int) (latest ledgerTransfer) {
	initialCount := -1
	waitUntil(t, "the transfers committed", func() bool {
		l.mutex.Lock()
		defer l.mutex.Unlock()
		if initialCount < 0 {
			initialCount = len(l.transfers)
		}
		if len(l.transfers) < initialCount+count {
			return false
		}
		latest = l.transfers[len(l.transfers)-1]
		return true
	})
	return latest
}

// applyTransfers replays the transfers up to timestamp on rows.
func (l *ledgerLoad) applyTransfers(rows map[string]string, timestamp client.Timestamp) {
	addAmount := func(key string, amount int64) {
		balance, _ := strconv.ParseInt(rows[key], 10, 64)
		rows[key] = strconv.FormatInt(balance+amount, 10)
	}
	for _, transfer := range l.transfers {
		if transfer.result.CommitTimestamp <= timestamp {
			addAmount(transfer.key, transfer.amount)
			addAmount(transfer.source, -transfer.amount)
			addAmount(transfer.target, transfer.amount)
		}
	}
}

func connectToCluster(t testing.TB, cluster *localcluster.Cluster, restoreID uint64) *client.DB {
	db, err := client.Connect(newTestContext(t), client.Config{Endpoints: localcluster.ListAddresses(cluster.ListNodes()), RequestTimeout: hangTimeout, RestoreID: restoreID})
	checkNoError(t, err)
	t.Cleanup(func() { db.Close() })
	return db
}

func readAllRows(t *testing.T, db *client.DB) map[string]string {
	rows := map[string]string{}
	for row, err := range db.Scan(newTestContext(t), client.Span{}, client.ScanOptions{}) {
		checkNoError(t, err)
		rows[string(row.Key)] = string(row.Value)
	}
	return rows
}

// killCommandWhen starts a command and sends it SIGKILL once condition holds.
func killCommandWhen(t *testing.T, description string, condition func() bool, arguments ...string) {
	command := newCommand(t, arguments...)
	checkNoError(t, command.Start())
	waitUntil(t, description, condition)
	checkNoError(t, command.Process.Kill())
	if command.Wait() == nil {
		t.Fatalf("parakv %s finished before it was killed", arguments[0])
	}
}

// importLedger returns the rows that it has written.
func importLedger(t *testing.T, source *localcluster.Cluster) map[string]string {
	expected := map[string]string{}
	var input strings.Builder
	for number := range ledgerAccountCount {
		expected[makeLedgerKey("balance", number)] = strconv.Itoa(ledgerInitialBalance)
		expected[makeLedgerKey("statement", number)] = strings.Repeat("s", ledgerStatementBytes)
	}
	for key, value := range expected {
		fmt.Fprintf(&input, `{"key":"%x","value":"%x"}`+"\n", key, value)
	}
	importCommand := newCommand(t, "import", "--encoding=hex", formatEndpoints(source.ListNodes()...))
	importCommand.Stdin = strings.NewReader(input.String())
	checkNoError(t, importCommand.Run())
	return expected
}

func TestKilledBackupUnderLoadRestoresAnExactLedgerIntoASmallerCluster(t *testing.T) {
	source, directory, ctx := startTestCluster(t, 6, 0), t.TempDir(), newTestContext(t)
	db, expected := connectToCluster(t, source, 0), importLedger(t, source)
	var load ledgerLoad
	var clients errgroup.Group
	running, stopLoad := context.WithCancel(ctx)
	defer stopLoad()
	for clientIndex := range 16 {
		clients.Go(func() error { return load.runClient(running, ctx, db, clientIndex) })
	}
	beforeBackup := load.waitForTransfers(t, 300)
	killCommandWhen(t, "the backup had whole files", func() bool {
		names, err := filepath.Glob(filepath.Join(directory, "*.data"))
		return err == nil && len(names) >= 3
	}, "backup", directory, "--max-rate=1", "--parallelism=4", formatEndpoints(source.ListNodes()...))
	checkRejection(t, "the backup is incomplete", "backup", "verify", directory)
	afterSnapshot := load.waitForTransfers(t, 300)
	killedNodes := source.ListNodes()[:1]
	checkNoError(t, source.Kill(ctx, killedNodes))
	saved := runForJSON[backup.CreateResult](t, "backup", directory, formatEndpoints(source.ListNodes()...))
	checkNoError(t, source.Restart(ctx, killedNodes))
	stopLoad()
	checkNoError(t, clients.Wait())
	if !saved.IsResumed || saved.SnapshotTimestamp < beforeBackup.result.CommitTimestamp || saved.SnapshotTimestamp > afterSnapshot.result.CommitTimestamp {
		t.Fatalf("result=%+v, expected a resumed snapshot from %d to %d", saved, beforeBackup.result.CommitTimestamp, afterSnapshot.result.CommitTimestamp)
	}

	options := localcluster.GetDefaultOptions()
	options.NodeCount, options.RangeCount = 3, 7
	target := startClusterWithOptions(t, options)
	restoring := connectToCluster(t, target, uint64(saved.BackupID))
	killCommandWhen(t, "the restore had written rows", func() bool { return len(readAllRows(t, restoring)) > 0 },
		"restore", directory, "--max-rate=1", formatEndpoints(target.ListNodes()...))
	checkNoError(t, target.Kill(ctx, target.ListNodes()))
	checkNoError(t, target.Restart(ctx, target.ListNodes()))
	checkNoError(t, target.WaitUntilReady(ctx))
	checkRejection(t, "the cluster is closed", "put", "key", "value", "--timeout=2s", formatEndpoints(target.ListNodes()...))
	runParakv(t, "restore", directory, formatEndpoints(target.ListNodes()...))

	load.applyTransfers(expected, saved.SnapshotTimestamp)
	restored, total := readAllRows(t, connectToCluster(t, target, 0)), int64(0)
	for number := range ledgerAccountCount {
		balance, err := strconv.ParseInt(restored[makeLedgerKey("balance", number)], 10, 64)
		checkNoError(t, err)
		total += balance
	}
	if total != ledgerAccountCount*ledgerInitialBalance || !maps.Equal(restored, expected) {
		t.Errorf("the restored ledger has total=%d and %d rows, expected exactly the %d rows at snapshot_timestamp=%d", total, len(restored), len(expected), saved.SnapshotTimestamp)
	}
	// The restored cluster has the rows of the first transfer, but the outcome of neither.
	for _, transfer := range []ledgerTransfer{beforeBackup, afterSnapshot} {
		checkRejection(t, "transaction_id has cluster_id="+saved.ClusterID.String(), "outcome", transfer.result.TransactionID.String(), formatEndpoints(target.ListNodes()...))
	}
}
