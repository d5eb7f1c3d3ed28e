package hazards

import (
	"errors"
	"testing"
	"time"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/base/hlc"
	"github.com/lemonfield-pay/parakv/internal/cluster/directory"
	"github.com/lemonfield-pay/parakv/internal/harness/simulation"
	"github.com/lemonfield-pay/parakv/internal/network/wire"
	"github.com/lemonfield-pay/parakv/internal/node/control"
)

// awaitCallback runs the cluster until start has called its argument.
func awaitCallback[Result any](s *script, start func(done func(Result))) (result Result) {
	s.Helper()
	isDone := false
	start(func(value Result) { result, isDone = value, true })
	s.waitUntil("the call has a result", func() bool { return isDone })
	return result
}

func (s *script) awaitDirectories(hasChange func(*directory.Directory) bool) {
	s.Helper()
	for _, host := range s.cluster.Hosts {
		s.waitUntil("the node has the change", func() bool { return hasChange(host.GetNode().GetDirectory()) })
	}
}

func TestPublishedDirectoryChangeSurvivesAPowerLossWithoutTheSystemGroup(t *testing.T) {
	for name, test := range map[string]struct {
		change    func(*directory.Directory)
		hasChange func(*directory.Directory) bool
	}{
		"restore": {
			func(d *directory.Directory) { d.Maintenance.RestoreID = restoreID },
			func(d *directory.Directory) bool { return d.Maintenance.RestoreID == restoreID },
		},
		"end of a restore": {
			func(d *directory.Directory) { d.Maintenance.EndedRestoreID, d.Maintenance.HistoryStart = restoreID, 1 },
			func(d *directory.Directory) bool { return d.Maintenance.HistoryStart == 1 },
		},
		"history hold": {
			func(d *directory.Directory) { d.Maintenance.HistoryHolds = []directory.HistoryHold{{ID: 1}} },
			func(d *directory.Directory) bool { return len(d.Maintenance.HistoryHolds) == 1 },
		},
		"address": {
			func(d *directory.Directory) { d.Nodes[8].Address = "moved" },
			func(d *directory.Directory) bool { return d.Nodes[8].Address == "moved" },
		},
		"setting": {
			func(d *directory.Directory) { d.Settings.CopyBytesPerSecond = 7 << 20 },
			func(d *directory.Directory) bool { return d.Settings.CopyBytesPerSecond == 7<<20 },
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := startScript(t)
			edit := simulation.MakeEdit(func(next *directory.Directory) error { test.change(next); return nil })
			s.requireSuccess(awaitCallback(s, func(done func(error)) {
				s.coordinator.GetNode().EditDirectory(edit, simulation.IgnoreCompetingChange, done)
			}))
			s.awaitDirectories(test.hasChange)
			crashHosts(s.cluster.Hosts...)
			leader, first, second := s.getInitialMembers(bob)
			s.restartHosts(leader, first, second)
			requireEqual(s, "has_change", test.hasChange(leader.GetNode().GetDirectory()), true)
		})
	}
}

func TestReplicaThatMissedTheClosingTakesNoRestoredRow(t *testing.T) {
	s := startScript(t)
	leader, stale, other := s.getInitialMembers(bob)
	s.isolateDirectory(stale)
	s.setRestore(true, 0)
	s.waitUntil("the leader is closed", func() bool { return leader.GetNode().GetDirectory().Maintenance.RestoreID != 0 })
	crashHosts(other)
	row := s.submitRestoredRow(restoreID, makePut(bob+"/restored", "1"), 1)
	s.runFor(quietPeriod)
	row.requirePending()
}

func TestRestoreCannotMoveClusterTimeToItsLimit(t *testing.T) {
	s := startScript(t)
	n := s.coordinator.GetNode()
	before := n.ReadClusterTime()
	failure := awaitCallback(s, func(done func(*parakvv1.Error)) {
		n.SetRestore(restoreID, true, (hlc.MaxTimestamp - 1<<56).Add(-time.Second), done)
	})
	requireEqual(s, "reason", failure.GetReason(), parakvv1.ErrorReason_ERROR_REASON_INVALID_ARGUMENT)
	requireBelow(s, "cluster_time", n.ReadClusterTime(), before.Add(time.Minute))
}

func TestNodeThatMissedAHistoryHoldKeepsTheHistory(t *testing.T) {
	s := startScriptWithShortRetention(t)
	_, absent, _ := s.getInitialMembers(bob)
	timestamp := s.commitBatch(makePut(bob, "held"))
	s.waitUntilConverged()
	s.partitionHost(absent, s.cluster.Hosts...)
	failure := awaitCallback(s, func(done func(*parakvv1.Error)) { s.coordinator.GetNode().HoldHistory(1, timestamp, time.Hour, done) })
	requireEqual(s, "failure", failure, nil)
	s.commitBatch(makePut(bob, "later"))
	s.runFor(3 * shortRetention)
	s.healFaults()
	s.transferLease(bob, absent)
	s.submitGetAt(timestamp, bob).requireRows("bob=held")
}

func TestCoordinatorThatMissedAHistoryHoldReportsNoExpiry(t *testing.T) {
	for name, isSystemGroupReachable := range map[string]bool{"with the system group": true, "without it": false} {
		t.Run(name, func(t *testing.T) {
			s := startScriptWithShortRetention(t)
			timestamp := s.commitBatch(makePut(bob, "held"))
			s.waitUntilConverged()
			s.isolateDirectory(s.observer)
			results := s.holdMessages(messages{to: s.observer, class: matchKinds(wire.KindDirectoryResult)})
			failure := awaitCallback(s, func(done func(*parakvv1.Error)) { s.coordinator.GetNode().HoldHistory(1, timestamp, time.Hour, done) })
			requireEqual(s, "failure", failure, nil)
			s.commitBatch(makePut(bob, "later"))
			s.runFor(3 * shortRetention)
			if isSystemGroupReachable {
				results.dropMessages()
			}
			s.submitGetAt(timestamp, bob).requireRows("bob=held")
			s.submitGetAt(timestamp-1, bob).requireError(reasonHistoryExpired)
		})
	}
}

func TestStepOfClusterTimeEndsNoHistoryHold(t *testing.T) {
	const duration = 20 * time.Second
	s := startScriptWithShortRetention(t)
	s.runFor(time.Second)
	timestamp := s.commitBatch(makePut(bob, "held"))
	renewHold := func() *parakvv1.Error {
		return awaitCallback(s, func(done func(*parakvv1.Error)) { s.coordinator.GetNode().HoldHistory(1, timestamp, duration, done) })
	}
	requireEqual(s, "failure", renewHold(), nil)
	s.setWallClockOffsets(time.Hour)
	s.runFor(2 * time.Second)
	requireBelow(s, "timestamp plus half of the step", timestamp.Add(time.Hour/2), s.commitBatch(makePut(bob, "later")))
	s.runFor(duration / 2)
	s.submitGetAt(timestamp, bob).requireRows("bob=held")
	requireEqual(s, "renewal failure", renewHold(), nil)
	s.runFor(duration + time.Second)
	s.submitGetAt(timestamp, bob).requireError(reasonHistoryExpired)
}

func TestIsolatedNodeRejectsNoChangeFromItsCachedDirectory(t *testing.T) {
	s := startScript(t)
	s.partitionHost(s.coordinator, s.cluster.Hosts...)
	err := awaitCallback(s, func(done func(error)) {
		s.coordinator.GetNode().SetNodeState(s.coordinator.GetID(), directory.NodeDecommissioning, done)
	})
	if !errors.Is(err, control.ErrSystemGroupUnavailable) {
		t.Fatalf("error=%v, expected %v", err, control.ErrSystemGroupUnavailable)
	}
}

// isolateDirectory keeps host from learning of directory changes until the capture is released.
func (s *script) isolateDirectory(host *simulation.Host) *capture {
	return s.holdMessages(messages{to: host, class: matchKinds(wire.KindDirectoryOffer)})
}

// setRestoreWithout returns once all nodes but stale have the change.
func (s *script) setRestoreWithout(stale *simulation.Host, isClosed bool) {
	s.Helper()
	failure := awaitCallback(s, func(done func(*parakvv1.Error)) { s.rival.GetNode().SetRestore(restoreID, isClosed, 0, done) })
	requireEqual(s, "failure", failure, nil)
	for _, host := range s.cluster.Hosts {
		s.waitUntil("the node has the restore state", func() bool {
			return host == stale || (host.GetNode().GetDirectory().Maintenance.RestoreID != 0) == isClosed
		})
	}
}

func TestCoordinatorThatMissedTheClosingServesNoClient(t *testing.T) {
	const unavailable = parakvv1.ErrorReason_ERROR_REASON_UNAVAILABLE
	s := startScript(t)
	offers := s.isolateDirectory(s.observer)
	s.setRestoreWithout(s.observer, true)
	get, put := s.submitGet(bob), s.submitBatch(s.observer, makePut(carol, "1"))
	s.runFor(quietPeriod)
	offers.releaseMessages()
	get.requireError(unavailable)
	put.requireError(unavailable)
}

func TestCoordinatorThatMissedTheOpeningWritesNoRestoredRow(t *testing.T) {
	s := startScript(t)
	s.setRestoreWithout(nil, true)
	offers := s.isolateDirectory(s.coordinator)
	s.setRestoreWithout(s.coordinator, false)
	row := s.submitRestoredRow(restoreID, makePut(carol, "1"), 1)
	s.runFor(quietPeriod)
	offers.releaseMessages()
	row.requireError(parakvv1.ErrorReason_ERROR_REASON_UNAVAILABLE)
}

func TestTransactionDoesNotOutliveARestore(t *testing.T) {
	s := startScript(t)
	open := s.beginTransaction(s.coordinator, carol).submitWrites(makePut(carol, "1"))
	s.awaitLockCount(carol, 1)
	s.setRestoreWithout(nil, true)
	s.setRestoreWithout(nil, false)
	open.submitCommit().requireError(parakvv1.ErrorReason_ERROR_REASON_UNAVAILABLE)
}

func TestCoordinatorThatMissedAWholeRestoreServesNoReadBelowIt(t *testing.T) {
	s := startScript(t)
	offers := s.isolateDirectory(s.observer)
	s.setRestoreWithout(s.observer, true)
	timestamp := s.coordinator.GetNode().ReadClusterTime()
	s.submitRestoredRow(restoreID, makePut(carol, "1"), timestamp).requireCommit()
	s.setRestoreWithout(s.observer, false)
	get := s.submitGetAt(timestamp, carol)
	s.runFor(quietPeriod)
	offers.releaseMessages()
	get.requireError(parakvv1.ErrorReason_ERROR_REASON_HISTORY_EXPIRED)
}

func TestNodeWithSlowFlushesKeepsUpWithFrequentHistoryHolds(t *testing.T) {
	s := startScript(t)
	_, slow, _ := s.getInitialMembers(alice)
	slow.BackgroundDelay = 2 * quietPeriod
	var versions []uint64
	for range 40 {
		n := s.coordinator.GetNode()
		requireEqual(s, "failure", awaitCallback(s, func(done func(*parakvv1.Error)) { n.HoldHistory(1, n.ReadClusterTime(), time.Minute, done) }), nil)
		versions = append(versions, n.GetDirectory().Version)
		s.runFor(quietPeriod / 2)
	}
	requireBelow(s, "version of 2 s ago", versions[20], slow.GetNode().GetDirectory().Version)
	slow.BackgroundDelay = 0
}
