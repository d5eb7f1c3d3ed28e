package chaos

import (
	"context"
	"fmt"
	"maps"
	"time"

	"github.com/lemonfield-pay/parakv/internal/base/metrics"
	"github.com/lemonfield-pay/parakv/internal/base/timers"
	"github.com/lemonfield-pay/parakv/internal/harness/localcluster"
)

const (
	pollInterval = 50 * time.Millisecond
	// waitTimeout only ends a wait for a state that the cluster never reaches.
	waitTimeout = 2 * time.Minute
)

// nodeTotals sums the statuses of the nodes that respond.
type nodeTotals struct {
	statuses []localcluster.NodeStatus

	runningCount, leasedRangeCount, underReplicatedCount int
	lockCount, recordCount, stagingCount                 int
	hasSystemLeader                                      bool
	// eventCounts has the events since the start of the run.
	eventCounts map[string]uint64
}

func (t nodeTotals) String() string {
	return fmt.Sprintf("running_node_count=%d leased_range_count=%d under_replicated_group_count=%d lock_count=%d record_count=%d staging_record_count=%d has_system_leader=%t",
		t.runningCount, t.leasedRangeCount, t.underReplicatedCount, t.lockCount, t.recordCount, t.stagingCount, t.hasSystemLeader)
}

// countEventsSince sums the occurrences of the events after an earlier sample.
func (t nodeTotals) countEventsSince(earlier nodeTotals, events ...metrics.Event) (count int) {
	for _, event := range events {
		count += int(t.eventCounts[event.String()] - earlier.eventCounts[event.String()])
	}
	return count
}

func (t nodeTotals) getNodeID(node localcluster.Node) uint32 {
	return t.statuses[node.Number-1].Report.GetNodeId()
}

// countStagingRecords leaves out the transactions of other coordinators, of which a load
// always has some.
func (t nodeTotals) countStagingRecords(coordinatorID uint32) (count int) {
	for _, status := range t.statuses {
		count += int(status.Report.GetStagingRecordCountsByCoordinator()[coordinatorID])
	}
	return count
}

// findMembers leaves out the IDs that no running node has.
func (t nodeTotals) findMembers(ids []uint32) (members []member) {
	for _, id := range ids {
		for _, status := range t.statuses {
			if status.Report.GetNodeId() == id {
				members = append(members, member{status.Node, id})
			}
		}
	}
	return members
}

// hasNoTransactions reports whether every transaction is resolved and cleaned up.
func (r *run) hasNoTransactions(t nodeTotals) bool {
	return r.hasAllLeases(t) && t.lockCount == 0 && t.recordCount == 0
}

func (r *run) hasAllLeases(t nodeTotals) bool { return t.leasedRangeCount == r.report.RangeCount }

func (r *run) isFullyReplicated(t nodeTotals) bool {
	return r.hasAllLeases(t) && t.runningCount == len(r.nodes) && t.hasSystemLeader && t.underReplicatedCount == 0
}

func (r *run) sampleNodes(ctx context.Context) (nodeTotals, error) {
	statuses, err := r.cluster.GetStatus(ctx)
	if err != nil {
		return nodeTotals{}, err
	}
	if r.followsLayout {
		description, err := r.cluster.Describe(ctx)
		if err != nil {
			return nodeTotals{}, err
		}
		r.report.RangeCount = int(description.RangeCount)
	}
	totals := nodeTotals{statuses: statuses}
	for index, status := range statuses {
		report := status.Report
		if !report.GetInitialized() {
			continue
		}
		r.usage.AddStatus(index, report)
		totals.runningCount++
		totals.leasedRangeCount += int(report.LeasedRangeCount)
		totals.underReplicatedCount += int(report.UnderReplicatedGroupCount)
		totals.lockCount += int(report.LockCount)
		totals.recordCount += int(report.RecordCount)
		totals.stagingCount += int(report.StagingRecordCount)
		totals.hasSystemLeader = totals.hasSystemLeader || report.LeadsSystemGroup
	}
	totals.eventCounts = maps.Clone(r.usage.EventCounts)
	return totals, nil
}

// waitForNodes returns the first sample that meets the condition, or the last
// one with an error. It fails at once if a node has crashed.
func (r *run) waitForNodes(ctx context.Context, expectation string, condition func(nodeTotals) bool) (nodeTotals, error) {
	deadline := time.Now().Add(waitTimeout)
	for {
		totals, err := r.sampleNodes(ctx)
		if err == nil {
			err = r.cluster.CheckNodesRunning(r.listOtherNodes(r.killedNodes...))
		}
		if err != nil || condition(totals) {
			return totals, err
		}
		if time.Now().After(deadline) {
			return totals, fmt.Errorf("expected %s within timeout=%s, but %v", expectation, waitTimeout, totals)
		}
		if err := timers.SleepFor(ctx, pollInterval); err != nil {
			return totals, err
		}
	}
}

func (r *run) waitForEvent(ctx context.Context, earlier nodeTotals, event metrics.Event) error {
	_, err := r.waitForNodes(ctx, "event="+event.String(), func(t nodeTotals) bool { return t.countEventsSince(earlier, event) > 0 })
	return err
}

// waitUntilConverged needs a cluster without load.
func (r *run) waitUntilConverged(ctx context.Context) (nodeTotals, error) {
	return r.waitForNodes(ctx, "full replication and no lock or record", func(t nodeTotals) bool {
		return r.isFullyReplicated(t) && r.hasNoTransactions(t)
	})
}
