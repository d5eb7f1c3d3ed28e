package endtoend

import (
	"context"
	"flag"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/lemonfield-pay/parakv/internal/admin/clusterstatus"
	"github.com/lemonfield-pay/parakv/internal/base/metrics"
	"github.com/lemonfield-pay/parakv/internal/base/timers"
	"github.com/lemonfield-pay/parakv/internal/harness/localcluster"
	"github.com/lemonfield-pay/parakv/internal/harness/workload"
)

var (
	rebuildBytes        = flag.Int64("rebuild-bytes", 2_000_000_000, "ledger history per node in BenchmarkRebuild")
	rebuildRangeCount   = flag.Int("rebuild-ranges", 60, "initial ranges in BenchmarkRebuild")
	rebuildNodeFlags    = flag.String("rebuild-node-flags", "", "further flags of the nodes in BenchmarkRebuild")
	rebuildLoadDuration = flag.Duration("rebuild-load-duration", 0, "the least duration of the load in BenchmarkRebuild")
	isRebuildCold       = flag.Bool("rebuild-cold", false, "keep the tables out of the page cache in BenchmarkRebuild")
)

// rebuildTimeout applies to each recovery of BenchmarkRebuild.
const rebuildTimeout = 30 * time.Minute

// BenchmarkRebuild kills one of three nodes under load, and then empties another. Each recovery lasts
// from the start of the process until the cluster is healthy. Run it with -benchtime 1x.
func BenchmarkRebuild(b *testing.B) {
	options := localcluster.GetDefaultOptions()
	options.NodeCount, options.RangeCount, options.NodeFlags = 3, *rebuildRangeCount, strings.Fields(*rebuildNodeFlags)
	cluster := startClusterWithOptions(b, options)
	killed, emptied := cluster.ListNodes()[1], cluster.ListNodes()[2]
	config := makeBenchmarkConfig(cluster)
	config.PreloadBytes, config.Duration = *rebuildBytes, max(*rebuildLoadDuration, time.Second)
	var rebuildStart, rebuildEnd time.Duration
	config.DuringLoad = func(ctx context.Context, load *workload.Load) error {
		if *isRebuildCold {
			stopEvicting := cluster.StartEvictingTables()
			b.Cleanup(func() { checkNoError(b, stopEvicting()) })
		}
		time.Sleep(steadyPeriod)
		restartDuration, err := recoverNode(ctx, cluster, killed, cluster.Kill)
		if err != nil {
			return err
		}
		b.ReportMetric(restartDuration.Seconds(), "restart-s")
		time.Sleep(steadyPeriod / 2)
		rebuildDuration, err := recoverNode(ctx, cluster, emptied, cluster.Wipe)
		rebuildEnd = load.GetElapsedTime()
		if rebuildStart = rebuildEnd - rebuildDuration; err == nil {
			reportRebuild(b, cluster, emptied, rebuildDuration)
		}
		return err
	}
	timeline := runWorkload(b, config).Timeline
	// The first second has the failover.
	rebuilding := timeline[min(int(rebuildStart.Seconds())+1, len(timeline)-1):min(int(rebuildEnd.Seconds())+1, len(timeline))]
	b.ReportMetric(0, "ns/op")
	b.ReportMetric(computeP99(b, timeline[:int(steadyPeriod.Seconds())]), "steady-p99-ms")
	b.ReportMetric(computeP99(b, rebuilding), "rebuild-p99-ms")
	b.ReportMetric(float64((&operationFixture{cluster: cluster}).readUsage(b).peakMemoryBytes)/1e6, "peak-memory-MB")
}

// recoverNode returns the time from the node's restart to a healthy cluster.
func recoverNode(ctx context.Context, cluster *localcluster.Cluster, node localcluster.Node, stopNodes func(context.Context, []localcluster.Node) error) (time.Duration, error) {
	ctx, cancel := context.WithTimeout(ctx, rebuildTimeout)
	defer cancel()
	nodes := []localcluster.Node{node}
	if err := stopNodes(ctx, nodes); err != nil {
		return 0, err
	}
	startedAt := time.Now()
	err := cluster.Restart(ctx, nodes)
	for err == nil && !isClusterHealthy(ctx, cluster) {
		err = timers.SleepFor(ctx, 100*time.Millisecond)
	}
	return time.Since(startedAt), err
}

func isClusterHealthy(ctx context.Context, cluster *localcluster.Cluster) bool {
	report, err := clusterstatus.Collect(ctx, cluster.GetAdminPool(), localcluster.ListAddresses(cluster.ListNodes()), 0)
	return err == nil && len(report.Problems) == 0
}

// reportRebuild counts the bytes of the node's tables, because the transmitted ones depend on the encoding.
func reportRebuild(b *testing.B, cluster *localcluster.Cluster, node localcluster.Node, duration time.Duration) {
	paths, _ := filepath.Glob(filepath.Join(node.DataDirectory, "store", "*.sst"))
	var tableBytes int64
	for _, path := range paths {
		if info, err := os.Stat(path); err == nil {
			tableBytes += info.Size()
		}
	}
	b.ReportMetric(duration.Seconds(), "rebuild-s")
	b.ReportMetric(float64(tableBytes)/1e6, "table-MB")
	b.ReportMetric(float64(tableBytes)/1e6/duration.Seconds(), "rebuild-MB/s")
	statuses, err := cluster.GetStatus(b.Context())
	if err != nil {
		b.Error(err)
	}
	for _, status := range statuses {
		if status.Number == node.Number {
			b.ReportMetric(float64(status.Report.GetCpuMicroseconds())/1e6, "receiver-cpu-s")
			b.ReportMetric(float64(status.Report.GetEventCounts()[metrics.SnapshotByteReceived.String()])/1e6, "received-MB")
		}
	}
}
