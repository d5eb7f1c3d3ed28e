package chaos

import (
	"context"
	"fmt"
	"time"

	"github.com/lemonfield-pay/parakv/internal/base/metrics"
	"github.com/lemonfield-pay/parakv/internal/harness/localcluster"
	"github.com/lemonfield-pay/parakv/internal/harness/workload"
)

const (
	overloadFactor       = 3
	overloadAccountCount = 100_000
	// An open loop that commits more than maxServedFraction of its offered rate is no overload.
	maxServedFraction = 0.95
	maxOpenLoopCount  = 4
	// minFractionOfPeak leaves room for the generator, which shares the nodes' cores.
	minFractionOfPeak = 0.5
	// A run below minSustainedDuration measures only the onset, in which the generator starts its workers.
	minSustainedDuration = 4 * time.Second
	// shortTimeout is below the queueing time that the nodes' byte budgets permit.
	shortTimeout = time.Second
)

// OverloadMetrics compare the benchmark's closed loop with an open loop at
// overloadFactor times its throughput.
type OverloadMetrics struct {
	PeakPerSecond              float64 `json:"peak_per_second"`
	OfferedPerSecond           float64 `json:"overload_offered_per_second"`
	CommittedPerSecond         float64 `json:"overload_committed_per_second"`
	FractionOfPeak             float64 `json:"overload_fraction_of_peak"`
	ShedCount                  int     `json:"overload_shed_count"`
	OverloadAmbiguousCount     int     `json:"overload_ambiguous_count"`
	ShortTimeoutFractionOfPeak float64 `json:"short_timeout_fraction_of_peak"`
	ShortTimeoutAmbiguousCount int     `json:"short_timeout_ambiguous_count"`
	PeakLoadNodeMemoryBytes    uint64  `json:"peak_load_node_memory_bytes"`
	OverloadNodeMemoryBytes    uint64  `json:"overload_node_memory_bytes"`
}

// runOverload runs the benchmark, which checks its own ledger, beside the recorded load.
func (r *run) runOverload(ctx context.Context) error {
	return r.runUnderMainLoad(ctx, func(*load) error {
		r.beginExcusedPeriod()
		r.reportStage("measuring peak throughput")
		timeout := workload.GetDefaultConfig().Timeout
		peak, err := r.runBenchmark(ctx, 0, timeout)
		if err != nil {
			return err
		}
		if peak.CommittedPerSecond == 0 {
			return fmt.Errorf("the closed loop committed nothing in duration=%s", r.config.Duration)
		}
		overload, peakPerSecond, err := r.runOpenLoops(ctx, peak.CommittedPerSecond, timeout, isOverloaded)
		if err != nil {
			return err
		}
		// The nodes queue a brief or mild overload, so this loop must exceed what they can queue.
		short, shortPeakPerSecond, err := r.runOpenLoops(ctx, peakPerSecond, shortTimeout, func(report *workload.Report) bool { return countShedRequests(report) > 0 })
		if err != nil {
			return err
		}
		r.report.OverloadMetrics = &OverloadMetrics{
			PeakPerSecond: peakPerSecond, OfferedPerSecond: overload.OfferedPerSecond, CommittedPerSecond: overload.CommittedPerSecond,
			FractionOfPeak: overload.CommittedPerSecond / peakPerSecond,
			ShedCount:      countShedRequests(overload), OverloadAmbiguousCount: countAmbiguousTransfers(overload),
			ShortTimeoutFractionOfPeak: short.CommittedPerSecond / shortPeakPerSecond, ShortTimeoutAmbiguousCount: countAmbiguousTransfers(short),
			PeakLoadNodeMemoryBytes: peak.PeakNodeMemoryBytes, OverloadNodeMemoryBytes: overload.PeakNodeMemoryBytes,
		}
		if !isOverloaded(overload) {
			return fmt.Errorf("committed_per_second=%.0f of offered_per_second=%.0f is no overload", overload.CommittedPerSecond, overload.OfferedPerSecond)
		}
		r.checkOverload(overload, peakPerSecond, timeout)
		r.checkOverload(short, shortPeakPerSecond, shortTimeout)
		if r.report.ShedCount += countShedRequests(short); r.report.ShedCount == 0 {
			r.addViolations(1, fmt.Sprintf("shed_count=0 at offered_per_second=%.0f, expected the nodes to reject requests", overload.OfferedPerSecond))
		}
		return r.healCluster(ctx)
	})
}

// runOpenLoops offers overloadFactor times peakPerSecond, and returns the last loop with its peak. A loop
// that is not sufficient shows that a stall made the peak too low, so its throughput is the next peak.
func (r *run) runOpenLoops(ctx context.Context, peakPerSecond float64, timeout time.Duration, isSufficient func(*workload.Report) bool) (*workload.Report, float64, error) {
	for loopCount := 1; ; loopCount++ {
		r.logFault("overload with rate=%.0f and timeout=%v", overloadFactor*peakPerSecond, timeout)
		report, err := r.runBenchmark(ctx, overloadFactor*peakPerSecond, timeout)
		if err != nil || isSufficient(report) || loopCount == maxOpenLoopCount {
			return report, peakPerSecond, err
		}
		r.checkOverload(report, peakPerSecond, timeout)
		peakPerSecond = max(peakPerSecond, report.CommittedPerSecond)
	}
}

func countShedRequests(report *workload.Report) int {
	return int(report.EventCounts[metrics.RequestShed.String()])
}

// countAmbiguousTransfers includes the warm-up, which is the onset of the overload.
func countAmbiguousTransfers(report *workload.Report) int {
	return report.AmbiguousCount + report.WarmupAmbiguousCount
}

func (r *run) checkOverload(report *workload.Report, peakPerSecond float64, timeout time.Duration) {
	if r.config.Duration >= minSustainedDuration && report.CommittedPerSecond < minFractionOfPeak*peakPerSecond {
		r.addViolations(1, fmt.Sprintf("committed_per_second=%.0f with timeout=%v, expected at least %.0f%% of peak_per_second=%.0f",
			report.CommittedPerSecond, timeout, 100*minFractionOfPeak, peakPerSecond))
	}
}

func isOverloaded(report *workload.Report) bool {
	return report.CommittedPerSecond <= maxServedFraction*report.OfferedPerSecond
}

// runBenchmark runs a closed loop if rate is 0.
func (r *run) runBenchmark(ctx context.Context, rate float64, timeout time.Duration) (*workload.Report, error) {
	config := workload.GetDefaultConfig()
	config.Endpoints, config.Seed, config.Timeout = localcluster.ListAddresses(r.nodes), r.config.Seed, timeout
	config.Rate, config.Duration, config.AccountCount = rate, r.config.Duration, overloadAccountCount
	config.TLSDirectory, config.LimitProcessors = r.cluster.GetTLSDirectory(), true
	config.FeedAudit = &r.feedConsumer.audit
	report, err := workload.Run(ctx, config)
	if err != nil {
		return nil, fmt.Errorf("run the benchmark with rate=%.0f: %w", rate, err)
	}
	r.addViolations(report.ViolationCount, report.Violations...)
	if count := countAmbiguousTransfers(report); count > 0 {
		r.addViolations(count, fmt.Sprintf("ambiguous_count=%d at rate=%.0f and timeout=%v without a fault, expected 0", count, rate, timeout))
	}
	return report, nil
}
