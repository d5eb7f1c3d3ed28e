package hazards

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/lemonfield-pay/parakv/internal/base/clusterversion"
	"github.com/lemonfield-pay/parakv/internal/base/hlc"
	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/base/testcheck"
	"github.com/lemonfield-pay/parakv/internal/cluster/directory"
	"github.com/lemonfield-pay/parakv/internal/harness/simulation"
	"github.com/lemonfield-pay/parakv/internal/network/wire"
)

// oddHistoryID is that of an abandonment without a time, as v0.1.1 records it.
const oddHistoryID = 7

// recordAbandonmentAsEarlierRelease leaves the node ID offset as it is.
func (s *script) recordAbandonmentAsEarlierRelease(nodes []kv.NodeID, historyID uint64) {
	s.Helper()
	s.requireSuccess(s.awaitCallback(func(done func(error)) {
		s.observer.GetNode().EditDirectory(func(d *directory.Directory) (*directory.Directory, error) {
			return d.RecordAbandonment(nodes, historyID), nil
		}, func(current, _ *directory.Directory) bool { return len(current.Abandonments) > 0 }, done)
	}))
}

func TestAbandonmentThatAnEarlierReleaseRecordedEndsTheEarlierPositions(t *testing.T) {
	s := startFeedScript(t, simulation.Config{})
	abandoned, survivor, _ := s.getInitialMembers(bob)
	abandonedID := abandoned.GetID()
	crashHosts(abandoned)
	earlierCommit := s.commitBatch(makeAdd(bob, 1))
	s.runFor(quietPeriod)
	before := s.readClusterTime()
	running := s.openFeed(before)
	s.recordAbandonmentAsEarlierRelease([]kv.NodeID{abandonedID}, oddHistoryID)
	running.requireGap()
	s.runFor(quietPeriod)
	after := s.readClusterTime()
	committed := s.commitBatch(makeAdd(bob, 1))

	for _, host := range s.cluster.Hosts {
		if host != abandoned {
			crashHosts(host)
			s.restartHosts(host)
			s.runFor(separationPeriod)
		}
	}
	s.submitGet(bob).requireRows("bob=102")
	s.openFeed(before).requireGap()
	s.submitGetAt(before, bob).requireError(reasonHistoryExpired)
	s.openFeed(after).requireTransactions(committed, "bob=102")

	// v0.1.1 checks only the store's horizon and the node bits after a rollback.
	s.waitUntil("the store refuses the earlier positions", func() bool { return survivor.GetHorizons().Change > before })
	requireEqual(s, "has_issuer_of_earlier_commit", survivor.GetNode().GetDirectory().HasIssuerOf(earlierCommit), false)
}

// No node can tell this feed from one that passed the first date on leaseholders of v0.1.1.
func TestFinalizationEndsTheRunningFeedsAfterAnAbandonmentThatAnEarlierReleaseRecorded(t *testing.T) {
	s := startFeedScript(t, simulation.Config{InitialVersion: clusterversion.Initial})
	s.installRelease(true, s.cluster.Hosts...)
	s.recordAbandonmentAsEarlierRelease(nil, oddHistoryID)
	s.runFor(detectionPeriod)
	start := s.readClusterTime()
	running := s.openFeed(start)
	s.runFor(detectionPeriod)
	requireEqual(s, "is_running", !running.HasEnded() && running.getPosition() > start, true)

	s.finalizeUpgrade()
	running.requireGap()
	s.runFor(quietPeriod)
	later := s.openFeed(s.readClusterTime())
	s.finalizeUpgrade()
	s.runFor(detectionPeriod)
	later.requireTransactions(s.commitBatch(makeAdd(bob, 1)), "bob=101")
}

func TestFinalizationEndsTheRunningFeedsAfterAnAbandonmentThatMayHaveBeenBesideV011(t *testing.T) {
	s := startFeedScript(t, simulation.Config{InitialVersion: clusterversion.Initial})
	s.installRelease(true, s.cluster.Hosts...)
	s.recordAbandonmentAsEarlierRelease(nil, directory.MakeHistoryID(s.readClusterTime(), 0))
	s.runFor(detectionPeriod)
	position := s.commitBatch(makeAdd(bob, 1))
	running := s.openFeed(position)
	running.awaitPosition(position + 1)

	s.finalizeUpgrade()
	running.requireGap()
	s.openFeed(position).requireGap()
}

func TestFinalizationEndsNoFeedAfterAnAbandonmentOfThisRelease(t *testing.T) {
	s := startFeedScript(t, simulation.Config{InitialVersion: clusterversion.Initial})
	s.installRelease(true, s.cluster.Hosts...)
	abandoned, _, _ := s.getInitialMembers(bob)
	crashHosts(abandoned)
	s.abandonNode(s.observer, abandoned)
	s.runFor(detectionPeriod)
	s.requireSuccess(s.awaitCallback(func(done func(error)) {
		s.observer.GetNode().SetNodeState(abandoned.GetID(), directory.NodeDecommissioning, done)
	}))
	s.waitUntil("the node is retired", func() bool { return s.observer.GetNode().GetDirectory().FindNode(abandoned.GetID()).Retired })
	running := s.openFeed(s.commitBatch(makeAdd(bob, 1)))

	s.finalizeUpgrade()
	s.runFor(detectionPeriod)
	running.requireTransactions(s.commitBatch(makeAdd(bob, 1)), "bob=102")
	abandoned.Restart()
	s.waitUntil("the abandoned node is rejected", abandoned.IsRejected)
}

func TestSnapshotDirectlyAfterTheFinalizationStaysValid(t *testing.T) {
	s := startFeedScript(t, simulation.Config{InitialVersion: clusterversion.Initial})
	s.installRelease(true, s.cluster.Hosts...)
	s.recordAbandonmentAsEarlierRelease(nil, oddHistoryID)
	s.runFor(detectionPeriod)

	s.finalizeUpgrade()
	snapshot := s.openSnapshotOn(s.observer)
	s.runFor(detectionPeriod)
	s.submitGetAt(snapshot, bob).requireRows("bob=100")
	s.openFeed(snapshot).requireTransactions(s.commitBatch(makeAdd(bob, 1)), "bob=101")
}

// A converted time has no node bits, so only a later date ends it.
func TestFinalizationEndsAPositionThatIsATime(t *testing.T) {
	for name, hasTime := range map[string]bool{"v0.1.1": false, "v0.1.2": true} {
		t.Run(name, func(t *testing.T) {
			s := startFeedScript(t, simulation.Config{InitialVersion: clusterversion.Initial})
			s.installRelease(true, s.cluster.Hosts...)
			historyID := uint64(oddHistoryID)
			if hasTime {
				historyID = directory.MakeHistoryID(s.readClusterTime(), 0)
			}
			s.recordAbandonmentAsEarlierRelease(nil, historyID)
			s.runFor(detectionPeriod)
			position, lateTime := s.readClusterTime()|hlc.MaxNodeID, s.observer.GetNode().GetDirectory().GetLateAbandonmentTime()
			s.runFor(quietPeriod)

			s.finalizeUpgrade()
			s.openFeed(position).requireGap()
			s.submitGetAt(position, bob).requireError(reasonHistoryExpired)
			// A later one would mark the backups that began after the upgrade.
			requireEqual(s, "late_abandonment_time", s.observer.GetNode().GetDirectory().GetLateAbandonmentTime(), lateTime)
		})
	}
}

// v0.1.1 accepts every converted time that is above its store's history horizon.
func TestStoreRefusesATimeBeforeAnAbandonmentAfterARollback(t *testing.T) {
	s := startFeedScript(t, simulation.Config{InitialVersion: clusterversion.Initial})
	abandoned, survivor, _ := s.getInitialMembers(bob)
	crashHosts(abandoned)
	before := s.readClusterTime()
	s.runFor(quietPeriod)
	s.abandonNode(s.observer, abandoned)
	s.waitUntil("the store has the abandonment", func() bool { return survivor.GetHorizons().Change > before })
	requireBelow(s, "read_timestamp", before, survivor.GetHorizons().History)
}

func TestRaisedHistoryHorizonKeepsTheTimestampOfARecentDeletion(t *testing.T) {
	s := startFeedScript(t, simulation.Config{InitialVersion: clusterversion.Initial})
	s.commitBatch(makePut(bobSavings, "1"))
	deletedAt := s.commitBatch(makeDelete(bobSavings))
	requireDeletion := func() {
		s.Helper()
		s.runFor(detectionPeriod)
		requireEqual(s, "commit_timestamp", hlc.Timestamp(s.submitGet(bobSavings).awaitResponse().GetGet().GetRows()[0].GetCommitTimestamp()), deletedAt)
	}
	g := startWaitingGroupIn(s, bob, absences["crashed"])
	g.abandonAbsentNode()
	g.awaitReplacement(bob, g.absent.GetID())
	requireDeletion()

	remaining := slices.DeleteFunc(slices.Clone(s.cluster.Hosts), func(host *simulation.Host) bool { return host == g.absent })
	for _, host := range remaining {
		host.Stop()
	}
	s.restartHosts(remaining...)
	requireDeletion()
	var violation error
	for _, host := range remaining {
		horizon := host.GetHorizons().History
		requireBelow(s, "deletion_timestamp", deletedAt, horizon)
		// Every earlier release hides the deletions up to that horizon.
		violation = fmt.Errorf("history_horizon=%d covers deletion_timestamp=%d", horizon, deletedAt)
	}
	testcheck.ExpectFailure(t, "After an abandonment, an earlier release omits the timestamps of recent deletions", violation)
	g.endAbsence()
	g.waitUntil("the abandoned node is rejected", g.absent.IsRejected)
}

// Replicas of the system group that run v0.2.0 do not know that the finalization has asked for a date.
func TestNodeOutsideTheSystemGroupDatesAnAbandonmentAfterTheFinalization(t *testing.T) {
	s := startFeedScript(t, simulation.Config{InitialVersion: clusterversion.Initial})
	s.installRelease(true, s.cluster.Hosts...)
	s.recordAbandonmentAsEarlierRelease(nil, directory.MakeHistoryID(s.readClusterTime(), 0))
	s.runFor(detectionPeriod)
	s.requireSuccess(s.cluster.FinalizeUpgrade(s.observer))
	d := s.observer.GetNode().GetDirectory()
	requireEqual(s, "has_undated_abandonment", d.HasUndatedAbandonment(), true)
	var requests []*capture
	for _, host := range s.cluster.Hosts {
		if d.Groups[kv.SystemGroupID].FindReplica(host.GetID()) != 0 {
			// Its proposal then waits for the timeout of the reports.
			s.holdMessages(messages{class: matchKinds(wire.KindLoadReportRequest), from: host})
		} else {
			requests = append(requests, s.recordMessages(messages{class: matchKinds(wire.KindLoadReportRequest), from: host}))
		}
	}
	s.waitUntil("the abandonment has a date", func() bool { return !s.observer.GetNode().GetDirectory().HasUndatedAbandonment() })
	requireEqual(s, "has_other_node_started", slices.ContainsFunc(requests, func(c *capture) bool { return c.countMessages() > 0 }), true)
}

func TestPersistedAbandonmentTimeIsTheChangeHorizonAfterACrash(t *testing.T) {
	s := startFeedScript(t, simulation.Config{InitialVersion: clusterversion.Initial})
	abandoned, survivor, _ := s.getInitialMembers(bob)
	abandonedID := abandoned.GetID()
	crashHosts(abandoned)
	s.runFor(detectionPeriod)
	before := s.readClusterTime()
	s.runFor(quietPeriod)
	s.abandonNode(survivor, abandoned)
	s.waitUntil("the directory has the record", func() bool { return survivor.GetNode().GetDirectory().HasAbandonedNode(abandonedID) })
	s.requireSuccess(s.awaitCallback(func(done func(error)) { survivor.GetNode().PersistAbandonmentTime(func(struct{}) { done(nil) }) }))
	crashHosts(survivor)
	survivor.Restart()
	requireBelow(s, "earlier_position", before, survivor.GetHorizons().Change)
	requireBelow(s, "read_timestamp", before, survivor.GetHorizons().History)
}

// No command of this release persists the horizon here, and v0.1.1 starts with the stored one.
func TestStoreKeepsTheTimeOfAnAbandonmentByAnEarlierReleaseThroughACrash(t *testing.T) {
	s := startFeedScript(t, simulation.Config{InitialVersion: clusterversion.Initial})
	_, survivor, _ := s.getInitialMembers(bob)
	s.runFor(detectionPeriod)
	before := s.readClusterTime()
	s.runFor(quietPeriod)
	crashHosts(survivor)
	s.recordAbandonmentAsEarlierRelease(nil, directory.MakeHistoryID(s.readClusterTime(), 0))
	s.restartHosts(survivor)
	s.waitUntil("the store has the abandonment", func() bool { return survivor.GetHorizons().History > before })
	s.runFor(10 * time.Millisecond) // That suffices for one flush. Within 50 ms, the simulated node flushes for another reason.
	crashHosts(survivor)
	survivor.Restart()
	requireBelow(s, "read_timestamp", before, survivor.GetHorizons().History)
}
