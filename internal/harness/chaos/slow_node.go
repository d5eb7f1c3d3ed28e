package chaos

import (
	"context"
	"errors"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lemonfield-pay/parakv/internal/base/timers"
	"github.com/lemonfield-pay/parakv/internal/harness/localcluster"
)

// Resource is the part of a node that slow-node delays.
type Resource string

// The resources.
const (
	ResourceProcess Resource = "process"
	ResourceDisk    Resource = "disk"
	ResourceLink    Resource = "link"
)

const (
	// Throughput has recovered once each throughputWindow serves recoveredFraction of its arrivals.
	throughputWindow  = 500 * time.Millisecond
	recoveredFraction = 0.95
	// reactionTime is the start of the fault, which the steady-state metrics leave out.
	reactionTime = 2 * time.Second
)

// SlowNodeMetrics are defined in docs/reference/chaos.md.
type SlowNodeMetrics struct {
	LeaseMoveMS          float64 `json:"lease_move_ms"`
	ThroughputRecoveryMS float64 `json:"throughput_recovery_ms"`
	SlowServedFraction   float64 `json:"slow_served_fraction"`
	BaselineP99MS        float64 `json:"baseline_p99_ms"`
	SlowP99MS            float64 `json:"slow_p99_ms"`
	LeaseReturnMS        float64 `json:"lease_return_ms"`
}

// runSlowNode slows one leaseholder down. Its leases must move to other nodes, every
// request must be served, and the leases must return after the fault.
func (r *run) runSlowNode(ctx context.Context) error {
	result := &SlowNodeMetrics{}
	r.report.SlowNodeMetrics = result
	main, err := r.newMainLoad(ctx, r.clients)
	if err != nil {
		return err
	}
	// The first replica is the preferred leaseholder.
	slow := sampleElement(r.random, r.partitions).replicas[0].Node
	waitForLeases := func(expectation string, hasLeases bool, since time.Duration) (elapsedMS float64, err error) {
		_, err = r.waitForNodes(ctx, expectation, func(t nodeTotals) bool {
			report := t.statuses[slow.Number-1].Report
			return r.hasAllLeases(t) && (report.GetLeasedGroupCount() > 0) == hasLeases
		})
		return convertToMilliseconds(r.readClock() - since), err
	}
	if _, err := waitForLeases("a lease on its preferred node", true, 0); err != nil {
		return err
	}
	var fault interval
	err = runUnderLoad(ctx, func() error {
		fault.start = r.readClock()
		err := r.runWithSlowNode(ctx, slow, func() (err error) {
			if result.LeaseMoveMS, err = waitForLeases("the slow node to pass on its leases", false, fault.start); err != nil {
				return err
			}
			return timers.SleepFor(ctx, fault.start+r.config.Duration-r.readClock())
		})
		if fault.end = r.readClock(); err == nil {
			result.LeaseReturnMS, err = waitForLeases("a lease to return to the healed node", true, fault.end)
		}
		return err
	}, main)
	result.measureLoad(&main.stallLog, fault)
	return err
}

// runWithSlowNode applies the configured fault to node while body runs.
func (r *run) runWithSlowNode(ctx context.Context, node localcluster.Node, body func() error) error {
	nodes := []localcluster.Node{node}
	r.logFault("slow %s with stall_time=%v on nodes=%v", r.config.SlowResource, r.config.StallTime, listNumbers(nodes))
	if r.config.SlowResource == ResourceProcess {
		ctx, stop := context.WithCancel(ctx)
		var throttle errgroup.Group
		throttle.Go(func() error { return localcluster.Throttle(ctx, nodes, r.config.StallTime, r.config.RunTime) })
		err := body()
		stop()
		return errors.Join(err, throttle.Wait())
	}
	return runSteps(func() error {
		return r.cluster.UpdateFaults(ctx, nodes, func(_ localcluster.Node, faults *localcluster.Faults) {
			if r.config.SlowResource == ResourceDisk {
				faults.SyncDelay = r.config.StallTime
			} else {
				faults.SendDelay = r.config.StallTime
			}
		})
	}, body, func() error { return r.cluster.Heal(ctx) })
}

func (m *SlowNodeMetrics) measureLoad(log *stallLog, fault interval) {
	_, m.BaselineP99MS = log.measurePeriod(interval{0, fault.start})
	m.SlowServedFraction, m.SlowP99MS = log.measurePeriod(interval{fault.start + reactionTime, fault.end})
	for end := fault.start + throughputWindow; end <= fault.end; end += throughputWindow {
		if servedFraction, _ := log.measurePeriod(interval{end - throughputWindow, end}); servedFraction < recoveredFraction {
			m.ThroughputRecoveryMS = convertToMilliseconds(end - fault.start)
		}
	}
}

// measurePeriod returns the requests that were served in period as a fraction of
// those that arrived in it, and the p99 of their latency.
func (l *stallLog) measurePeriod(period interval) (servedFraction, p99MS float64) {
	l.stallMutex.Lock()
	defer l.stallMutex.Unlock()
	var latencies []time.Duration
	arrivalCount := 0
	for _, s := range l.stalls {
		if period.overlaps(interval{s.start, s.start}) {
			arrivalCount++
		}
		if s.failure == nil && period.overlaps(interval{s.end, s.end}) {
			latencies = append(latencies, s.end-s.start)
		}
	}
	if len(latencies) == 0 {
		return 0, 0
	}
	slices.Sort(latencies)
	return float64(len(latencies)) / float64(max(arrivalCount, 1)), convertToMilliseconds(latencies[len(latencies)*99/100])
}
