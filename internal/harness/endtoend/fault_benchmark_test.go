package endtoend

import (
	"cmp"
	"context"
	"flag"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/lemonfield-pay/parakv/internal/base/timers"
	"github.com/lemonfield-pay/parakv/internal/harness/chaos"
	"github.com/lemonfield-pay/parakv/internal/harness/localcluster"
	"github.com/lemonfield-pay/parakv/internal/harness/workload"
)

var (
	faultNodeCount = flag.Int("nodes", localcluster.GetDefaultOptions().NodeCount, "nodes in BenchmarkFaults and BenchmarkKeyLayouts")
	phaseSeconds   = flag.Int("phase-seconds", 10, "length of each phase of BenchmarkFaults")
)

const (
	maxFailoverRecoverySeconds = 2
	maxStrandedReadMS          = 600

	slowStallTime, slowRunTime = 200 * time.Millisecond, 5 * time.Millisecond
	slowSyncDelay              = 200 * time.Millisecond
	// smallSyncDelay does not make a node slow. From the third second, it may raise the p99 by maxP99IncreaseMS.
	smallSyncDelay, maxP99IncreaseMS = 10 * time.Millisecond, 2
)

// faultBounds is what a case requires besides that no transfer fails.
type faultBounds struct {
	// maxTransferMS, if not zero, also requires a recovery within maxFailoverRecoverySeconds.
	maxTransferMS     float64
	limitsP99Increase bool
}

var (
	boundNothing     = faultBounds{}
	boundExit        = faultBounds{maxTransferMS: 250}
	boundSilence     = faultBounds{maxTransferMS: 700}
	boundFailover    = faultBounds{maxTransferMS: 1000}
	boundP99Increase = faultBounds{limitsP99Increase: true}
)

// faultTarget is a cluster under load, with the nodes that a fault affects.
type faultTarget struct {
	*localcluster.Cluster
	nodes []localcluster.Node
	b     *testing.B
	// phaseStart is the start of the current phase.
	phaseStart time.Time
}

// faultPhase starts at a whole second, and lasts for -phase-seconds or until start returns.
type faultPhase struct {
	name  string
	start func(faultTarget, context.Context) error
}

// strandPhase has to prepare its fault, so its function is called early and waits for phaseStart.
var strandPhase = faultPhase{"crash", faultTarget.crashWithStrandedTransfers}

func (t faultTarget) crashWithStrandedTransfers(ctx context.Context) error {
	config := chaos.GetDefaultStrandedReadsConfig()
	config.Endpoints, config.Coordinator, config.CrashTime = localcluster.ListAddresses(t.ListNodes()), t.nodes[0].Address, t.phaseStart
	config.CrashCoordinator = func(ctx context.Context) error { return t.Kill(ctx, t.nodes) }
	report, err := chaos.MeasureStrandedReads(ctx, config)
	if report == nil {
		return err
	}
	t.b.ReportMetric(report.MaxReaderStallMS, "longest-read-ms")
	if t.b.Logf("stranded reads: %+v", *report); err != nil || report.MaxReaderStallMS > maxStrandedReadMS {
		t.b.Errorf("max_reader_stall_ms=%.0f, expected at most %d and no error: %v", report.MaxReaderStallMS, maxStrandedReadMS, err)
	}
	return nil
}

var (
	restartPhase = faultPhase{"restart", func(t faultTarget, ctx context.Context) error { return t.Restart(ctx, t.nodes) }}
	killPhases   = []faultPhase{{"kill", func(t faultTarget, ctx context.Context) error { return t.Kill(ctx, t.nodes) }}, restartPhase}
	stopPhases   = []faultPhase{{"stop", func(t faultTarget, ctx context.Context) error { return t.Stop(ctx, t.nodes) }}, restartPhase}
	pausePhases  = []faultPhase{
		{"pause", func(t faultTarget, ctx context.Context) error { return t.Pause(ctx, t.nodes) }},
		{"resume", func(t faultTarget, ctx context.Context) error { return t.Resume(ctx, t.nodes) }},
	}
	partitionPhases = []faultPhase{{"partition", func(t faultTarget, ctx context.Context) error { return t.Partition(ctx, t.nodes, false) }}, healPhase}
	healPhase       = faultPhase{"heal", func(t faultTarget, ctx context.Context) error { return t.Heal(ctx) }}
)

func (t faultTarget) throttleNodes(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, time.Duration(*phaseSeconds)*time.Second-slowStallTime)
	defer cancel()
	return localcluster.Throttle(ctx, t.nodes, slowStallTime, slowRunTime)
}

func makeSyncDelayPhases(delay time.Duration) []faultPhase {
	delaySyncs := func(t faultTarget, ctx context.Context) error {
		return t.UpdateFaults(ctx, t.nodes, func(_ localcluster.Node, faults *localcluster.Faults) { faults.SyncDelay = delay })
	}
	return []faultPhase{{"slow", delaySyncs}, healPhase}
}

func (t faultTarget) pauseForOneSecond(ctx context.Context) error {
	return runSteps(
		func() error { return t.Pause(ctx, t.nodes) },
		func() error { return timers.SleepFor(ctx, time.Second) },
		func() error { return t.Resume(ctx, t.nodes) },
	)
}

func (t faultTarget) restartInTurn(ctx context.Context) error {
	return restartInTurn(ctx, t.Cluster, t.NewPlacement())
}

// nodeSelector gets the statuses in order of their leases, and then of their CPU time, the most first.
type nodeSelector func(statuses []localcluster.NodeStatus) []localcluster.NodeStatus

func selectLeader(statuses []localcluster.NodeStatus) []localcluster.NodeStatus { return statuses[:1] }

func selectAll(statuses []localcluster.NodeStatus) []localcluster.NodeStatus { return statuses }

// selectCoordinator takes the busiest of the nodes with the fewest leases.
func selectCoordinator(statuses []localcluster.NodeStatus) []localcluster.NodeStatus {
	fewestCount := statuses[len(statuses)-1].Report.GetLeasedGroupCount()
	return statuses[slices.IndexFunc(statuses, func(s localcluster.NodeStatus) bool { return s.Report.GetLeasedGroupCount() == fewestCount }):][:1]
}

// selectIdlestLeader takes a node that no client of a large cluster uses as its coordinator.
func selectIdlestLeader(statuses []localcluster.NodeStatus) []localcluster.NodeStatus {
	mostCount := statuses[0].Report.GetLeasedGroupCount()
	statuses = slices.DeleteFunc(statuses, func(s localcluster.NodeStatus) bool { return s.Report.GetLeasedGroupCount() < mostCount })
	return statuses[len(statuses)-1:]
}

func selectFollower(statuses []localcluster.NodeStatus) []localcluster.NodeStatus {
	return statuses[len(statuses)-1:]
}

func selectZone(statuses []localcluster.NodeStatus) []localcluster.NodeStatus {
	zone := statuses[0].Zone
	return slices.DeleteFunc(statuses, func(s localcluster.NodeStatus) bool { return s.Zone != zone })
}

// BenchmarkFaults injects each fault into a new cluster under the ledger load of -rate. It runs
// once, whatever -benchtime is. It fails if a transfer fails, or if a failover misses its bounds.
func BenchmarkFaults(b *testing.B) {
	for _, fault := range []struct {
		name        string
		selectNodes nodeSelector
		bounds      faultBounds
		phases      []faultPhase
	}{
		{"leader-killed", selectLeader, boundExit, killPhases},
		{"coordinator-killed", selectCoordinator, boundExit, killPhases},
		{"stranded", selectIdlestLeader, boundFailover, []faultPhase{strandPhase}},
		{"zone-killed", selectZone, boundExit, killPhases},
		{"leader-stopped", selectLeader, boundExit, stopPhases},
		{"leader-paused", selectLeader, boundSilence, pausePhases},
		{"zone-paused", selectZone, boundSilence, pausePhases},
		{"zone-cut-off", selectZone, boundSilence, partitionPhases},
		{"leader-slow", selectLeader, boundFailover, []faultPhase{{"slow", faultTarget.throttleNodes}, healPhase}},
		{"slow-syncs", selectLeader, boundFailover, makeSyncDelayPhases(slowSyncDelay)},
		{"leader-syncs-10ms", selectLeader, boundP99Increase, makeSyncDelayPhases(smallSyncDelay)},
		{"follower-syncs-10ms", selectFollower, boundP99Increase, makeSyncDelayPhases(smallSyncDelay)},
		{"all-paused", selectAll, boundNothing, []faultPhase{{"pause", faultTarget.pauseForOneSecond}}},
		{"rolling-restart", selectAll, boundNothing, []faultPhase{{"restart", faultTarget.restartInTurn}}},
	} {
		b.Run(fault.name, func(b *testing.B) {
			report, phaseStarts := runFaultPhases(b, fault.selectNodes, fault.phases)
			steadyP99 := computeP99(b, report.Timeline[:phaseStarts[0]])
			b.ReportMetric(0, "ns/op")
			b.ReportMetric(steadyP99, "steady-p99-ms")
			b.ReportMetric(float64(report.FailedCount+report.AmbiguousCount), "failed")
			for index, phase := range fault.phases {
				slowestMS, recoverySeconds, p99s := 0.0, 0, []float64(nil)
				seconds := report.Timeline[phaseStarts[index]:min(phaseStarts[index+1], len(report.Timeline))]
				for offset, second := range seconds {
					if slowestMS, p99s = max(slowestMS, second.TransferMaxMS), append(p99s, second.TransferP99MS); second.TransferP99MS > 2*steadyP99 {
						recoverySeconds = offset + 1
					}
				}
				b.ReportMetric(slowestMS, phase.name+"-slowest-ms")
				b.ReportMetric(float64(recoverySeconds), phase.name+"-recovery-s")
				b.Logf("phase=%s steady_p99_ms=%.1f slowest_ms=%.0f recovery_seconds=%d; p99 of each second: %.0f", phase.name, steadyP99, slowestMS, recoverySeconds, p99s)
				settledP99 := computeP99(b, seconds[maxFailoverRecoverySeconds:])
				b.ReportMetric(settledP99, phase.name+"-settled-p99-ms")
				if fault.bounds.limitsP99Increase && settledP99 > steadyP99+maxP99IncreaseMS {
					b.Errorf("phase=%s has settled_p99_ms=%.1f, which exceeds the steady p99 by more than %d ms", phase.name, settledP99, maxP99IncreaseMS)
				}
				if fault.bounds.maxTransferMS != 0 && (slowestMS > fault.bounds.maxTransferMS || recoverySeconds > maxFailoverRecoverySeconds) {
					b.Errorf("phase=%s exceeds slowest_ms=%.0f or recovery_seconds=%d", phase.name, fault.bounds.maxTransferMS, maxFailoverRecoverySeconds)
				}
			}
		})
	}
}

// runFaultPhases also returns the second in which each phase starts, and the end of the last.
func runFaultPhases(b *testing.B, selectNodes nodeSelector, phases []faultPhase) (_ *workload.Report, phaseStarts []int) {
	if *phaseSeconds <= maxFailoverRecoverySeconds {
		b.Fatalf("phase-seconds=%d must exceed recovery_seconds=%d", *phaseSeconds, maxFailoverRecoverySeconds)
	}
	options := localcluster.GetDefaultOptions()
	options.NodeCount, options.EnableFaultInjection = *faultNodeCount, true
	target := faultTarget{Cluster: startClusterWithOptions(b, options), b: b}
	config := makeBenchmarkConfig(target.Cluster)
	config.Duration = time.Millisecond
	config.DuringLoad = func(ctx context.Context, load *workload.Load) error {
		waitUntilSecond := func(second int) error {
			return timers.SleepFor(ctx, time.Duration(second)*time.Second-load.GetElapsedTime())
		}
		leadSeconds := 0
		if phases[0].name == strandPhase.name {
			leadSeconds = int(chaos.StrandedReadsLeadTime / time.Second)
		}
		if err := waitUntilSecond(*phaseSeconds - leadSeconds - 1); err != nil {
			return err
		}
		statuses, err := target.GetStatus(ctx)
		if err != nil {
			return err
		}
		slices.SortFunc(statuses, func(a, b localcluster.NodeStatus) int {
			return cmp.Or(cmp.Compare(b.Report.GetLeasedGroupCount(), a.Report.GetLeasedGroupCount()), cmp.Compare(b.Report.GetCpuMicroseconds(), a.Report.GetCpuMicroseconds()))
		})
		for _, status := range selectNodes(statuses) {
			target.nodes = append(target.nodes, status.Node)
		}
		for index, start := 0, 0; ; index++ {
			start = max(start+*phaseSeconds, int(math.Ceil(load.GetElapsedTime().Seconds())))
			phaseStarts = append(phaseStarts, start)
			if err := waitUntilSecond(start - leadSeconds); err != nil || index == len(phases) {
				return err
			}
			leadSeconds, target.phaseStart = 0, time.Now().Add(time.Duration(start)*time.Second-load.GetElapsedTime())
			if err := phases[index].start(target, ctx); err != nil {
				return err
			}
		}
	}
	return runWorkload(b, config), phaseStarts
}
