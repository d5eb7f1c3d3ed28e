package chaos

import (
	"context"
	"fmt"

	"github.com/lemonfield-pay/parakv/internal/base/timers"
	"github.com/lemonfield-pay/parakv/internal/harness/history"
	"github.com/lemonfield-pay/parakv/internal/harness/localcluster"
)

// MajorityLossMetrics cover the requests that ran while the majority was lost.
type MajorityLossMetrics struct {
	LostGroup      GroupKind `json:"lost_group"`
	LostRangeCount int       `json:"lost_range_count"`
	// The healthy requests use only ranges that kept a majority.
	HealthyServedCount int     `json:"healthy_served_count"`
	HealthyFailedCount int     `json:"healthy_failed_count"`
	HealthyMaxStallMS  float64 `json:"healthy_max_stall_ms"`
}

// runMajorityLoss fails two replicas of one group. Half of the load uses all
// ranges and must get no wrong response. The other half uses only ranges that keep
// a majority and must also be served.
func (r *run) runMajorityLoss(ctx context.Context) error {
	scenarioMetrics := &MajorityLossMetrics{LostGroup: r.config.LostGroup}
	r.report.MajorityLossMetrics, r.report.Failure = scenarioMetrics, r.config.Failure
	faultTargets, err := r.selectMajority()
	if err != nil {
		return err
	}
	isLost := func(p partition) bool { return p.countReplicasOn(faultTargets...) == len(faultTargets) }
	var lostKeys, healthyKeys keySpace
	var main, healthy *load
	err = runSteps(
		func() (err error) { lostKeys, err = r.makeKeySpace("lost", isLost); return err },
		func() (err error) {
			healthyKeys, err = r.makeKeySpace("healthy", func(p partition) bool { return !isLost(p) })
			return err
		},
		func() (err error) { healthy, err = r.newLoad(ctx, healthyKeys, r.clients, r.config.Rate/2); return err },
		func() (err error) {
			main, err = r.newLoad(ctx, keySpace{namespace: "main", partitions: r.partitions}, r.clients, r.config.Rate/2)
			return err
		},
	)
	if err != nil {
		return err
	}
	var outage interval
	err = runUnderLoad(ctx, func() error {
		outage.start = r.readClock()
		err := r.holdMajorityLoss(ctx, faultTargets, lostKeys, scenarioMetrics)
		if outage.end = r.readClock(); err != nil {
			return err
		}
		return r.healCluster(ctx)
	}, main, healthy)
	healthy.requireService(interval{0, unboundedEnd})
	summary := healthy.summarizeStalls(outage.start, outage.end)
	scenarioMetrics.HealthyServedCount, scenarioMetrics.HealthyFailedCount, scenarioMetrics.HealthyMaxStallMS = summary.servedCount, summary.failedCount, summary.getMaxStallMS()
	return err
}

// selectMajority returns two nodes of a group of the configured kind.
func (r *run) selectMajority() ([]localcluster.Node, error) {
	candidates := []partition{r.systemGroup}
	if r.config.LostGroup == GroupData {
		candidates = r.partitions
	}
	first := r.random.IntN(len(candidates))
	for offset := range candidates {
		replicas := candidates[(first+offset)%len(candidates)].replicas
		spared := r.random.IntN(len(replicas))
		faultTargets := []localcluster.Node{replicas[(spared+1)%len(replicas)].Node, replicas[(spared+2)%len(replicas)].Node}
		if r.config.LostGroup == GroupSystem || r.systemGroup.countReplicasOn(faultTargets...) < len(faultTargets) {
			return faultTargets, nil
		}
	}
	return nil, fmt.Errorf("with nodes=%d and groups=%d, no group can lose its majority without the system group", len(r.nodes), r.report.GroupCount)
}

func (r *run) holdMajorityLoss(ctx context.Context, faultTargets []localcluster.Node, lostKeys keySpace, scenarioMetrics *MajorityLossMetrics) error {
	if err := r.failNodes(ctx, r.config.Failure, faultTargets...); err != nil {
		return err
	}
	if err := timers.SleepFor(ctx, r.config.Duration); err != nil {
		return err
	}
	totals, err := r.waitForNodes(ctx, "a group without a leaseholder", func(t nodeTotals) bool {
		return !r.hasAllLeases(t) && t.hasSystemLeader == (r.config.LostGroup == GroupData)
	})
	if err != nil {
		return err
	}
	scenarioMetrics.LostRangeCount = r.report.RangeCount - totals.leasedRangeCount
	r.requireNoCommit(ctx, lostKeys)
	return nil
}

// requireNoCommit adds a violation if a write commits in a group without a majority.
func (r *run) requireNoCommit(ctx context.Context, keys keySpace) {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	write := history.Operation{Type: history.OperationPut, Key: keys.formatKey("probe"), Value: "probe"}
	if _, err := r.commitBatch(ctx, r.clients.getClient(0), []history.Operation{write}); err == nil {
		r.addViolation("a write to key=%q committed in a group without a majority", write.Key)
	}
}
