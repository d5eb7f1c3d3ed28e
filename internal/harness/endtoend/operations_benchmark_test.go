package endtoend

import (
	"errors"
	"testing"
	"time"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/client"
	"github.com/lemonfield-pay/parakv/internal/base/metrics"
	"github.com/lemonfield-pay/parakv/internal/harness/localcluster"
)

// BenchmarkOperations times each operation through each interface on 9 nodes with
// 20,000 ranges, one call at a time, and checks the responses. It also reports:
//
//   - node-cpu-ms/op: the CPU time of all nodes, idle work and transfers included.
//   - max-transfer-ms: the slowest transfer of another process meanwhile.
//   - stall-ms: the part of it above the same figure of the idle cluster.
//   - elections: the elections that any node started, which should be none.
//   - peak-node-MiB: the highest resident memory of any node since its start.
func BenchmarkOperations(b *testing.B) {
	b.Run("groups=default", func(b *testing.B) { benchmarkLayout(b, 0) })
	b.Run("groups=20000", func(b *testing.B) { benchmarkLayout(b, 20_000) })
}

type operationFixture struct {
	cluster *localcluster.Cluster
	// db loads tables and verifies writes.
	db          *client.DB
	isLoaded    map[*table]bool
	probe       *transferProbe
	idleLatency time.Duration
}

func benchmarkLayout(b *testing.B, groupCount int) {
	options := localcluster.GetDefaultOptions()
	options.GroupCount = groupCount
	cluster := startClusterWithOptions(b, options)
	node := cluster.ListNodes()[0]
	connect := func(config client.Config) *client.DB {
		config.Endpoints = []string{node.Address}
		db, err := client.Connect(newTestContext(b), config)
		checkNoError(b, err)
		b.Cleanup(func() { db.Close() })
		return db
	}
	connection, err := cluster.GetConnection(node)
	checkNoError(b, err)
	targets := []struct {
		name string
		userInterface
	}{
		{"client", clientInterface{connect(client.Config{DisableDiscovery: true})}},
		{"grpc", grpcInterface{parakvv1.NewKeyValueClient(connection)}},
		{"cli", commandInterface{node.Address}},
	}
	fixture := &operationFixture{cluster: cluster, db: connect(client.Config{IdleTimeout: hangTimeout}), isLoaded: map[*table]bool{}}
	result, err := fixture.db.Put(newTestContext(b), []byte{0xff}, nil)
	checkNoError(b, err)
	fixture.probe = startTransferProbe(b, node.Address)
	fixture.idleLatency = fixture.probe.measureIdleLatency(b)
	for _, operation := range listOperationCases(result.TransactionID) {
		for _, target := range targets {
			b.Run(operation.name+"/"+target.name, func(b *testing.B) { fixture.measureCase(b, operation, target.userInterface) })
		}
	}
}

func (f *operationFixture) loadTable(b *testing.B, source *table) {
	if source == nil || f.isLoaded[source] {
		return
	}
	batchRowCount := min(parakvv1.MaxWriteCount, parakvv1.MaxTransactionBytes/2/source.valueBytes)
	for first := 0; first < source.rowCount; first += batchRowCount {
		rows := generateSlice(min(batchRowCount, source.rowCount-first), func(offset int) write { return source.makeRow(first + offset) })
		checkNoError(b, clientInterface{f.db}.commitBatch(newTestContext(b), rows))
	}
	f.isLoaded[source] = true
}

func (f *operationFixture) measureCase(b *testing.B, operation operationCase, target userInterface) {
	f.loadTable(b, operation.table)
	ctx := newTestContext(b)
	if len(operation.heldWrites) > 0 {
		f.holdLocks(b, operation.heldWrites)
	}
	// The first call fills the caches.
	if err := operation.newAttempt().run(ctx, target); errors.Is(err, errors.ErrUnsupported) {
		b.SkipNow()
	} else {
		checkNoError(b, err)
	}
	before := f.readUsage(b)
	f.probe.takeMaxLatency(b)
	var last attempt
	for b.Loop() {
		b.StopTimer()
		last = operation.newAttempt()
		b.StartTimer()
		checkNoError(b, last.run(ctx, target))
	}
	if last.verify != nil {
		checkNoError(b, last.verify(ctx, clientInterface{f.db}))
	}
	maxTransferLatency, after := f.probe.takeMaxLatency(b), f.readUsage(b)
	b.ReportMetric(float64(after.cpuMicroseconds-before.cpuMicroseconds)/1000/float64(b.N), "node-cpu-ms/op")
	b.ReportMetric(maxTransferLatency.Seconds()*1000, "max-transfer-ms")
	b.ReportMetric(max(0, maxTransferLatency-f.idleLatency).Seconds()*1000, "stall-ms")
	b.ReportMetric(float64(after.electionCount-before.electionCount), "elections")
	b.ReportMetric(float64(after.peakMemoryBytes>>20), "peak-node-MiB")
}

// holdLocks keeps the writes pending until the benchmark ends.
func (f *operationFixture) holdLocks(b *testing.B, writes []write) {
	ctx := newTestContext(b)
	txn, err := f.db.BeginTransaction(ctx)
	checkNoError(b, err)
	b.Cleanup(txn.Rollback)
	checkNoError(b, txn.Apply(ctx, convertSlice(writes, write.toOperation)...))
	waitUntil(b, "the locks were taken", func() bool { return f.readUsage(b).lockCount >= uint64(len(writes)) })
}

type clusterUsage struct{ cpuMicroseconds, electionCount, lockCount, peakMemoryBytes uint64 }

func (f *operationFixture) readUsage(b *testing.B) (usage clusterUsage) {
	statuses, err := f.cluster.GetStatus(newTestContext(b))
	checkNoError(b, err)
	for _, status := range statuses {
		if status.Report == nil {
			b.Fatalf("node=%d has state=%s", status.Number, status.State)
		}
		usage.cpuMicroseconds += status.Report.CpuMicroseconds
		usage.electionCount += status.Report.EventCounts[metrics.ElectionStarted.String()]
		usage.lockCount += status.Report.LockCount
		usage.peakMemoryBytes = max(usage.peakMemoryBytes, status.Report.PeakResidentMemoryBytes)
	}
	return usage
}
