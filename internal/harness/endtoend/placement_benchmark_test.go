package endtoend

import (
	"context"
	"flag"
	"math"
	"slices"
	"testing"
	"time"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/cluster/directory"
	"github.com/lemonfield-pay/parakv/internal/harness/localcluster"
	"github.com/lemonfield-pay/parakv/internal/harness/workload"
)

// Each of these benchmarks runs once, whatever -benchtime is, and fails if it misses its bound.

var transferRate = flag.Float64("rate", 10_000, "transfers per second in the placement and fault benchmarks")

const (
	steadyPeriod = 20 * time.Second
	// stillPeriod exceeds every delay of placement.
	stillPeriod  = 12 * time.Second
	windowLength = 10
	// spreadPeriod is the time that placement has to spread a new load.
	spreadPeriod = 30 * time.Second
)

func makeBenchmarkConfig(cluster *localcluster.Cluster) workload.Config {
	config := workload.GetDefaultConfig()
	config.Endpoints, config.Rate = localcluster.ListAddresses(cluster.ListNodes()), *transferRate
	config.IncludeHistograms, config.LimitProcessors = true, true
	return config
}

func runWorkload(b *testing.B, config workload.Config) *workload.Report {
	report, err := workload.Run(b.Context(), config)
	checkNoError(b, err)
	requireNoFailures(b, report)
	return report
}

// computeP99 returns the milliseconds of the transfers that started in seconds.
func computeP99(b *testing.B, seconds []workload.Second) float64 {
	p99, err := workload.ComputeP99(seconds)
	checkNoError(b, err)
	return p99
}

// measureChange runs change after steadyPeriod of load, and reports the p99 of both.
// change returns how long it waited after its last effect. maxP99Ratio bounds the second p99.
func measureChange(b *testing.B, cluster *localcluster.Cluster, maxP99Ratio float64, change func(context.Context) (time.Duration, error)) {
	config := makeBenchmarkConfig(cluster)
	var end time.Duration
	config.DuringLoad = func(ctx context.Context, load *workload.Load) error {
		time.Sleep(steadyPeriod)
		idleTime, err := change(ctx)
		end = load.GetElapsedTime() - idleTime
		return err
	}
	timeline := runWorkload(b, config).Timeline
	first := int(steadyPeriod.Seconds())
	changing := timeline[first:min(len(timeline), int(end.Seconds())+1)]
	steadyP99, changeP99, worstP99 := computeP99(b, timeline[:first]), computeP99(b, changing), 0.0
	var bySecond []float64
	for index, second := range changing {
		bySecond = append(bySecond, second.TransferP99MS)
		if index == 0 || index+windowLength <= len(changing) {
			worstP99 = max(worstP99, computeP99(b, changing[index:min(index+windowLength, len(changing))]))
		}
	}
	b.Logf("p99 of each second of the change, in ms: %.0f", bySecond)
	b.ReportMetric(0, "ns/op")
	b.ReportMetric((end - steadyPeriod).Seconds(), "change-s")
	b.ReportMetric(steadyP99, "steady-p99-ms")
	b.ReportMetric(changeP99, "change-p99-ms")
	b.ReportMetric(worstP99, "worst-10s-p99-ms")
	// More processes on the same cores raise the p99 by themselves.
	if after := timeline[first+len(changing):]; len(after) > 0 {
		b.Logf("p99 after the change, in ms: %.1f", computeP99(b, after))
	}
	if changeP99 > maxP99Ratio*steadyP99 {
		b.Errorf("change_p99_ms=%.1f exceeds %g times steady_p99_ms=%.1f; worst_10s_p99_ms=%.1f", changeP99, maxP99Ratio, steadyP99, worstP99)
	}
}

// reportDeviation reports the largest relative distance of a node from the mean.
func reportDeviation[T uint32 | uint64](b *testing.B, nodes []*parakvv1.NodeLayout, name string, getValue func(*parakvv1.NodeLayout) T, maxPercent float64) {
	var values []float64
	mean := 0.0
	for _, node := range nodes {
		values, mean = append(values, float64(getValue(node))), mean+float64(getValue(node))/float64(len(nodes))
	}
	percent := 100 * math.Max(slices.Max(values)-mean, mean-slices.Min(values)) / mean
	b.ReportMetric(percent, name+"-deviation-%")
	b.Logf("%s: deviation=%.1f%%", name, percent)
	if !(percent <= maxPercent) {
		b.Errorf("%s=%.0f, expected within %.0f%% of the mean", name, values, maxPercent)
	}
}

// checkLargeLayout requires disjoint triples, with leases on one node of each or on all nodes.
// It returns the leaseholders.
func checkLargeLayout(b *testing.B, layout *parakvv1.Layout) (leaseholders []*parakvv1.NodeLayout) {
	leaseholders = slices.DeleteFunc(slices.Clone(layout.Nodes), func(node *parakvv1.NodeLayout) bool { return node.LeasedGroupCount == 0 })
	tripleCount := len(layout.Nodes) / directory.ReplicaCount
	if int(layout.TripleCount) != tripleCount || (len(leaseholders) != tripleCount && len(leaseholders) != len(layout.Nodes)) {
		b.Fatalf("triple_count=%d leaseholder_count=%d, expected %d triples with one or three leaseholders each", layout.TripleCount, len(leaseholders), tripleCount)
	}
	b.ReportMetric(float64(len(leaseholders)), "leaseholders")
	return leaseholders
}

// BenchmarkGrowth doubles 9 nodes under load.
func BenchmarkGrowth(b *testing.B) {
	cluster := startClusterWithOptions(b, localcluster.GetDefaultOptions())
	var layout *parakvv1.Layout
	measureChange(b, cluster, 1.5, func(ctx context.Context) (_ time.Duration, err error) {
		if _, err = cluster.AddNodes(ctx, 9); err == nil {
			layout, err = cluster.NewPlacement().WaitUntilStable(ctx, stillPeriod)
		}
		return stillPeriod, err
	})
	leaseholders := checkLargeLayout(b, layout)
	reportDeviation(b, leaseholders, "leases", (*parakvv1.NodeLayout).GetLeasedGroupCount, 15)
	reportDeviation(b, leaseholders, "leased-ranges", (*parakvv1.NodeLayout).GetLeasedRangeCount, 15)
	reportDeviation(b, layout.Nodes, "bytes", (*parakvv1.NodeLayout).GetStoredBytes, 15)
	b.ReportMetric(float64(layout.Nodes[0].StoredBytes>>20), "node-MiB")
}

// BenchmarkRollingRestart drains and restarts each of 9 nodes under load.
func BenchmarkRollingRestart(b *testing.B) {
	cluster := startClusterWithOptions(b, localcluster.GetDefaultOptions())
	measureChange(b, cluster, 2, func(ctx context.Context) (time.Duration, error) {
		return 0, restartInTurn(ctx, cluster, cluster.NewPlacement())
	})
}

// BenchmarkSpreadFromOneRange loads 9 nodes that start with one range.
func BenchmarkSpreadFromOneRange(b *testing.B) {
	options := localcluster.GetDefaultOptions()
	options.RangeCount = 1
	cluster := startClusterWithOptions(b, options)
	config := makeBenchmarkConfig(cluster)
	config.Skew = 0
	var layout *parakvv1.Layout
	config.DuringLoad = func(ctx context.Context, load *workload.Load) (err error) {
		layout, err = cluster.NewPlacement().WaitUntilStable(ctx, stillPeriod)
		b.ReportMetric((load.GetElapsedTime() - stillPeriod).Seconds(), "spread-s")
		return err
	}
	runWorkload(b, config)
	b.ReportMetric(0, "ns/op")
	b.ReportMetric(float64(layout.RangeCount), "ranges")
	reportDeviation(b, layout.Nodes, "leases", (*parakvv1.NodeLayout).GetLeasedGroupCount, 15)
	reportDeviation(b, layout.Nodes, "load", (*parakvv1.NodeLayout).GetKeysPerSecond, 50)
}

// BenchmarkKeyLayouts alternates closed-loop runs of the layouts on new clusters, and compares
// their rates at the end of spreadPeriod. Under the even layout, placement must split no range.
func BenchmarkKeyLayouts(b *testing.B) {
	layouts := []workload.KeyLayout{workload.KeyLayoutSpread, workload.KeyLayoutText, workload.KeyLayoutSequential, workload.KeyLayoutUnsharded}
	minRatios := map[workload.KeyLayout]float64{workload.KeyLayoutText: 0.9, workload.KeyLayoutSequential: 0.8}
	rates := map[workload.KeyLayout][]float64{}
	for _, layout := range slices.Repeat(layouts, 3) {
		b.Run(string(layout), func(b *testing.B) { rates[layout] = append(rates[layout], measureKeyLayout(b, layout)) })
	}
	for _, layout := range layouts[1:] {
		if len(rates[layout]) == 0 || len(rates[workload.KeyLayoutSpread]) == 0 {
			continue
		}
		if spread, rate := computeMedian(rates[workload.KeyLayoutSpread]), computeMedian(rates[layout]); rate < minRatios[layout]*spread {
			b.Errorf("%s=%.0f transfers/s is below %.0f%% of spread=%.0f", layout, rate, 100*minRatios[layout], spread)
		}
	}
}

// measureKeyLayout returns the transfers per second of the last windowLength seconds of spreadPeriod.
func measureKeyLayout(b *testing.B, layout workload.KeyLayout) (rate float64) {
	options := localcluster.GetDefaultOptions()
	options.NodeCount = *faultNodeCount
	cluster := startClusterWithOptions(b, options)
	config := makeBenchmarkConfig(cluster)
	config.Rate, config.KeyLayout, config.Warmup, config.Duration = 0, layout, 0, spreadPeriod
	var after *parakvv1.Layout
	config.DuringLoad = func(ctx context.Context, _ *workload.Load) (err error) {
		time.Sleep(spreadPeriod)
		after, err = cluster.NewPlacement().GetLayout(ctx)
		return err
	}
	// A closed loop saturates the nodes, so they may shed requests.
	report, err := workload.Run(b.Context(), config)
	checkNoError(b, err)
	if report.ViolationCount > 0 {
		b.Errorf("violations=%q", report.Violations)
	}
	var counts []int
	for index, second := range report.Timeline[:int(spreadPeriod.Seconds())] {
		if counts = append(counts, second.CommittedCount); index >= int(spreadPeriod.Seconds())-windowLength {
			rate += float64(second.CommittedCount) / windowLength
		}
	}
	b.Logf("commits of each second: %d", counts)
	b.ReportMetric(0, "ns/op")
	b.ReportMetric(rate, "transfers/s")
	b.ReportMetric(float64(report.FailedCount+report.AmbiguousCount), "failed")
	b.ReportMetric(float64(after.DirectoryVersion-1), "directory-changes")
	// A large cluster spreads its leases under load.
	mayChange := directory.IsLargeCluster(options.NodeCount / directory.ReplicaCount)
	if layout == workload.KeyLayoutSpread && (int(after.RangeCount) != options.RangeCount || after.DirectoryVersion > 1 && !mayChange) {
		b.Errorf("the layout changed: %v", after)
	}
	return rate
}

func computeMedian(values []float64) float64 {
	return slices.Sorted(slices.Values(values))[len(values)/2]
}

// BenchmarkScale compares the idle CPU time of a node and of a leaseholder in two cluster
// sizes, and then checks that the cluster serves transfers.
func BenchmarkScale(b *testing.B) {
	var idleCosts []idleCost
	for _, size := range []struct {
		name                  string
		nodeCount, rangeCount int
	}{{"nodes=60,ranges=20000", 60, 20_000}, {"nodes=150,ranges=100000", 150, 100_000}} {
		b.Run(size.name, func(b *testing.B) {
			options := localcluster.GetDefaultOptions()
			options.NodeCount, options.RangeCount = size.nodeCount, size.rangeCount
			startTime := time.Now()
			cluster := startClusterWithOptions(b, options)
			b.ReportMetric(0, "ns/op")
			b.ReportMetric(time.Since(startTime).Seconds(), "start-s")
			time.Sleep(stillPeriod)
			layout, err := cluster.NewPlacement().GetLayout(b.Context())
			checkNoError(b, err)
			reportDeviation(b, checkLargeLayout(b, layout), "leases", (*parakvv1.NodeLayout).GetLeasedGroupCount, 15)
			idleCosts = append(idleCosts, measureIdleCost(b, cluster))
			config := makeBenchmarkConfig(cluster)
			config.Rate, config.AccountCount = 1000, 100_000
			b.ReportMetric(runWorkload(b, config).TransferP99MS, "p99-ms")
		})
	}
	if len(idleCosts) == 2 && (idleCosts[1].perNode > 2*idleCosts[0].perNode || idleCosts[1].perLeaseholder > 2*idleCosts[0].perLeaseholder) {
		b.Errorf("idle CPU time per node and per leaseholder=%.1f ms/s, expected the second within twice the first", idleCosts)
	}
}

// idleCost has mean CPU milliseconds per second.
type idleCost struct{ perNode, perLeaseholder float64 }

func measureIdleCost(b *testing.B, cluster *localcluster.Cluster) (mean idleCost) {
	before, err := cluster.GetStatus(b.Context())
	checkNoError(b, err)
	time.Sleep(steadyPeriod)
	after, err := cluster.GetStatus(b.Context())
	checkNoError(b, err)
	var highest, memoryBytes, leaseholderSum, leaseholderCount float64
	for index, status := range after {
		if status.Report == nil || before[index].Report == nil {
			b.Fatalf("node=%d did not respond", status.Number)
		}
		cost := float64(status.Report.CpuMicroseconds-before[index].Report.CpuMicroseconds) / 1000 / steadyPeriod.Seconds()
		mean.perNode, highest = mean.perNode+cost/float64(len(after)), max(highest, cost)
		if status.Report.LeasedGroupCount > 0 {
			leaseholderSum, leaseholderCount = leaseholderSum+cost, leaseholderCount+1
		}
		memoryBytes += float64(status.Report.ResidentMemoryBytes) / float64(len(after))
	}
	mean.perLeaseholder = leaseholderSum / leaseholderCount
	b.Logf("idle_cpu_ms_per_second=%.1f", mean) // A failed benchmark prints no metrics.
	b.ReportMetric(mean.perNode, "idle-cpu-ms/s")
	b.ReportMetric(mean.perLeaseholder, "leaseholder-idle-cpu-ms/s")
	b.ReportMetric(highest, "max-idle-cpu-ms/s")
	b.ReportMetric(memoryBytes/(1<<20), "idle-MiB")
	return mean
}
