package chaos

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/base/timers"
	"github.com/lemonfield-pay/parakv/internal/harness/localcluster"
)

const (
	splitKeyCount = 40
	// maxSplitCrashDelay is about the time that a split takes to reach all nodes.
	maxSplitCrashDelay = 20 * time.Millisecond
	maxDowntime        = time.Second
	// stablePeriod exceeds the interval between the rounds of placement.
	stablePeriod = 3 * time.Second
)

// RebalanceMetrics count the changes of the layout, and the crashes during them.
type RebalanceMetrics struct {
	SplitCount              int `json:"split_count"`
	JoinedNodeCount         int `json:"joined_node_count"`
	DecommissionedNodeCount int `json:"decommissioned_node_count"`
	// A killed node had a pending handover, or was receiving a replica.
	HandoverCrashCount int `json:"handover_crash_count"`
	CopyCrashCount     int `json:"copy_crash_count"`
}

func (r *run) pauseBalancing(ctx context.Context, isPaused bool) error {
	_, err := r.placement.UpdateSettings(ctx, &parakvv1.PlacementSettings{Paused: &isPaused})
	return err
}

// runRebalance splits ranges, adds a node to each zone and decommissions one, and
// kills a node in the middle of each. One node is down at a time, so every
// request must be served.
func (r *run) runRebalance(ctx context.Context) error {
	r.report.RebalanceMetrics = &RebalanceMetrics{}
	if err := r.pauseBalancing(ctx, false); err != nil {
		return err
	}
	err := r.runUnderMainLoad(ctx, func(main *load) error {
		period := interval{start: r.readClock()}
		for isFirst := true; isFirst || r.readClock()-period.start < r.config.Duration; isFirst = false {
			for _, stage := range []func(context.Context, *load) error{r.splitUnderCrash, r.joinUnderCrashes, r.decommissionUnderCrashes} {
				stageCtx, cancel := context.WithTimeoutCause(ctx, waitTimeout, fmt.Errorf("a stage exceeded timeout=%s", waitTimeout))
				err := stage(stageCtx, main)
				if cancel(); err != nil {
					return err
				}
			}
		}
		period.end = r.readClock()
		main.requireService(period)
		return r.freezeLayout(ctx)
	})
	if err != nil && ctx.Err() == nil {
		return errors.Join(err, r.finishInterruptedStage(ctx), r.freezeLayout(ctx))
	}
	return err
}

// freezeLayout pauses balancing and records the range count that verifyRun expects.
func (r *run) freezeLayout(ctx context.Context) error {
	if err := r.pauseBalancing(ctx, true); err != nil {
		return err
	}
	layout, err := r.placement.GetLayout(ctx)
	if err == nil {
		r.report.RangeCount = int(layout.GetRangeCount())
	}
	return err
}

// finishInterruptedStage lets the splits and moves of a failed stage end. Otherwise
// verifyRun would compare a healthy cluster with an earlier layout.
func (r *run) finishInterruptedStage(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, waitTimeout)
	defer cancel()
	return runSteps(
		func() error { return r.restartNodes(ctx, r.killedNodes...) },
		func() error { return r.waitUntilStable(ctx) },
	)
}

// splitUnderCrash splits between the keys of the load, and kills the system
// group's leaseholder meanwhile.
func (r *run) splitUnderCrash(ctx context.Context, main *load) error {
	keys := make([][]byte, splitKeyCount)
	for index := range keys {
		keys[index] = []byte(main.ledger.formatAccountKey(r.random.IntN(main.ledger.accountCount)))
	}
	totals, err := r.waitForNodes(ctx, "a leaseholder of the system group", func(t nodeTotals) bool { return t.hasSystemLeader })
	if err != nil {
		return err
	}
	faultTarget := totals.statuses[slices.IndexFunc(totals.statuses, func(status localcluster.NodeStatus) bool { return status.Report.GetLeadsSystemGroup() })]
	r.logFault("split key_count=%d", len(keys))
	r.report.SplitCount += len(keys)
	var split errgroup.Group
	placement := r.cluster.NewPlacement()
	split.Go(func() error {
		_, err := placement.SplitRanges(ctx, keys)
		return err
	})
	return errors.Join(timers.SleepFor(ctx, r.sampleDuration(maxSplitCrashDelay)), r.crashAndRestart(ctx, faultTarget.Node), split.Wait())
}

func (r *run) joinUnderCrashes(ctx context.Context, _ *load) error {
	added, err := r.cluster.AddNodes(ctx, len(listZones(r.nodes)))
	if err != nil {
		return err
	}
	r.logFault("join nodes=%v", listNumbers(added))
	r.nodes, r.report.JoinedNodeCount = append(r.nodes, added...), r.report.JoinedNodeCount+len(added)
	return runSteps(func() error { return r.crashDuringHandover(ctx) }, func() error { return r.crashDuringCopy(ctx) }, func() error { return r.waitUntilStable(ctx) })
}

func (r *run) decommissionUnderCrashes(ctx context.Context, _ *load) error {
	totals, err := r.sampleNodes(ctx)
	if err != nil {
		return err
	}
	var leaving []localcluster.Node
	for _, zone := range listZones(r.nodes) {
		node := sampleElement(r.random, r.listZoneNodes(zone))
		leaving = append(leaving, node)
		if err := r.placement.SetNodeState(ctx, totals.getNodeID(node), parakvv1.NodeState_NODE_STATE_DECOMMISSIONING); err != nil {
			return err
		}
	}
	r.logFault("decommission nodes=%v", listNumbers(leaving))
	r.nodes, r.report.DecommissionedNodeCount = r.listOtherNodes(leaving...), r.report.DecommissionedNodeCount+len(leaving)
	return runSteps(
		func() error { return r.crashDuringCopy(ctx) },
		func() error { return r.crashDuringHandover(ctx) },
		func() error {
			_, err := r.waitForNodes(ctx, "the decommissioned nodes to exit", func(t nodeTotals) bool {
				return !slices.ContainsFunc(leaving, func(node localcluster.Node) bool {
					return t.statuses[node.Number-1].State != localcluster.StateDecommissioned
				})
			})
			return err
		},
		func() error { return r.waitUntilStable(ctx) },
	)
}

func (r *run) crashDuringHandover(ctx context.Context) error {
	return r.crashBusyNode(ctx, "a handover", (*parakvv1.NodeLayout).GetHandoverCount, &r.report.HandoverCrashCount)
}

func (r *run) crashDuringCopy(ctx context.Context) error {
	return r.crashBusyNode(ctx, "a replica move", (*parakvv1.NodeLayout).GetIncomingReplicaCount, &r.report.CopyCrashCount)
}

// crashBusyNode polls without a pause, because a handover is short. It gives up
// if the layout becomes stable first.
func (r *run) crashBusyNode(ctx context.Context, activity string, count func(*parakvv1.NodeLayout) uint32, crashCount *int) error {
	r.reportStage("waiting for " + activity)
	for {
		layout, err := r.placement.GetLayout(ctx)
		if err != nil {
			return fmt.Errorf("wait for %s: %w", activity, err)
		}
		var busy []localcluster.Node
		for _, node := range r.nodes {
			if slices.ContainsFunc(layout.Nodes, func(described *parakvv1.NodeLayout) bool {
				return described.Address == node.Address && count(described) > 0
			}) {
				busy = append(busy, node)
			}
		}
		if len(busy) > 0 {
			*crashCount++
			return r.crashAndRestart(ctx, sampleElement(r.random, busy))
		}
		if *crashCount > 0 && layout.GroupCount == layout.DesiredGroupCount && layout.ChangingGroupCount == 0 && !slices.ContainsFunc(layout.Nodes, isEmptyOrLeaving) {
			return nil
		}
	}
}

func isEmptyOrLeaving(node *parakvv1.NodeLayout) bool {
	return node.State == parakvv1.NodeState_NODE_STATE_DECOMMISSIONING || (node.State == parakvv1.NodeState_NODE_STATE_ACTIVE && node.LeasedRangeCount == 0)
}

// crashAndRestart returns once the node has caught up.
func (r *run) crashAndRestart(ctx context.Context, node localcluster.Node) error {
	defer r.markNodesHealthy()
	return runSteps(
		func() error { return r.failNodes(ctx, FailureKill, node) },
		func() error { return timers.SleepFor(ctx, r.sampleDuration(maxDowntime)) },
		func() error { return r.restartNodes(ctx, node) },
		func() error {
			_, err := r.waitForNodes(ctx, "full replication", func(t nodeTotals) bool {
				return t.hasSystemLeader && t.underReplicatedCount == 0 && t.leasedRangeCount >= r.report.RangeCount
			})
			return err
		},
	)
}

func (r *run) waitUntilStable(ctx context.Context) error {
	r.reportStage("waiting for the layout to settle")
	if layout, err := r.placement.WaitUntilStable(ctx, stablePeriod); err != nil {
		return fmt.Errorf("the layout did not settle: %w: %v", err, layout)
	}
	return nil
}
