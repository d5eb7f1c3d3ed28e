package hazards

import (
	"slices"
	"strings"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/lemonfield-pay/parakv/internal/harness/simulation"
	"github.com/lemonfield-pay/parakv/internal/network/wire"
)

// openRowGap restarts a host that has missed entries of bob's group, and holds its rows.
func (s *script) openRowGap(host *simulation.Host) (rows *capture) {
	s.Helper()
	rows = s.holdMessages(messages{class: snapshotRows, key: bob, to: host})
	s.restartHosts(host)
	rows.awaitMessage()
	requireEqual(s, "has_row_gaps", s.inspectReplica(bob, host).HasRowGaps, true)
	return rows
}

// commitLargeValue exceeds the retained log of smallLogs, and after a few calls its checkpoint interval.
func (s *script) commitLargeValue(key string) {
	s.Helper()
	s.commitBatch(makePut(key, strings.Repeat("v", 8000)))
	s.runFor(quietPeriod)
}

func TestCommitsContinueWhileTheSecondVoterReceivesItsRows(t *testing.T) {
	s := startScriptWith(t, smallLogs)
	leader, lagging, current := s.getInitialMembers(bob)
	crashHosts(lagging)
	s.commitBatch(makeTransfer(10)...)
	s.fillGroup()
	rows := s.openRowGap(lagging)
	crashHosts(current)
	startedAt := s.cluster.Now()
	s.commitBatch(makeTransfer(10)...)
	requireBelow(s, "latency", s.cluster.Now()-startedAt, quietPeriod)
	s.runFor(stepTimeout)
	s.commitBatch(makeTransfer(10)...)
	requireEqual(s, "is_under_replicated", s.inspectReplica(bob, leader).IsUnderReplicated, true)

	rows.releaseMessages()
	s.requireFilledReplica(lagging)
	s.requireBalances(70, 130)
}

func TestReplicaWithRowGapsGetsNoLease(t *testing.T) {
	s := startScriptWith(t, smallLogs)
	preferred, _, _ := s.getInitialMembers(bob)
	crashHosts(preferred)
	s.fillGroup()
	rows := s.openRowGap(preferred)
	transferCount := s.countEvents("lease_transfer_started")
	s.runFor(stepTimeout)
	s.requireEventCount("lease_transfer_started", transferCount)

	rows.releaseMessages()
	s.waitUntil("the lease returns", func() bool { return s.awaitLeaseholder(bob).Host == preferred })
	s.requireFilledReplica(preferred)
}

// The base of the add is in the gap. It reaches the replica with the state or with the Lock.
func TestAddIsExactAfterARestartWithRowGaps(t *testing.T) {
	for name, precedesState := range map[string]bool{"lock in the state": true, "lock in the log": false} {
		t.Run(name, func(t *testing.T) {
			s := startScriptWith(t, smallLogs)
			_, lagging, _ := s.getInitialMembers(bob)
			crashHosts(lagging)
			s.commitBatch(makeTransfer(10)...)
			s.fillGroup()
			open := s.beginTransaction(s.coordinator, alice)
			if precedesState {
				open.submitWrites(makeTransfer(5)...).awaitSuccess()
			}
			rows := s.openRowGap(lagging)
			if !precedesState {
				open.submitWrites(makeTransfer(5)...).awaitSuccess()
			}
			for range 4 {
				s.commitLargeValue("bobby")
			}
			crashHosts(lagging)
			s.restartHosts(lagging)
			requireEqual(s, "has_row_gaps", s.inspectReplica(bob, lagging).HasRowGaps, true)
			s.runFor(time.Second)
			open.submitCommit().requireCommit()
			s.awaitLockCount(bob, 0)
			s.runFor(quietPeriod)

			rows.releaseMessages()
			s.waitUntilConverged()
			s.transferLease(bob, lagging)
			s.requireBalances(85, 115)
		})
	}
}

// Each survivor has a commit that the other lacks, and one of them has not applied its last entry.
func TestTwoVotersWithRowGapsRestoreEachOtherWithoutTheLeader(t *testing.T) {
	config := smallLogs
	config.Settings.RepairDelay = 2 * stepTimeout
	s := startScriptWith(t, config)
	leader, first, second := s.getInitialMembers(bob)
	crashHosts(first)
	s.fillGroup()
	s.runFor(quietPeriod)
	s.commitBatch(makeAdd(bob, 1), makePut("bobby/second", "value"))
	s.holdMessages(messages{class: replication, key: bob, from: leader, to: second})
	rows := s.openRowGap(first)
	s.runFor(time.Second)
	requireBelow(s, "applied_index", s.inspectReplica(bob, second).AppliedIndex, s.inspectReplica(bob, second).LastIndex)
	s.commitBatch(makeAdd(bob, 10), makePut("bobby/first", "value"))
	s.commitLargeValue("bobby/large")
	leader.Destroy()

	s.waitUntil("both have row gaps", func() bool { return s.inspectReplica(bob, second).HasRowGaps })
	rows.dropMessages()
	s.submitGet(bob, "bobby/first", "bobby/second").requireRows("bob=111 bobby/first=value bobby/second=value")
}

func TestLeaderWithRowGapsServesNothing(t *testing.T) {
	s := startScriptWith(t, smallLogs)
	leader, lagging, stale := s.getInitialMembers(bob)
	crashHosts(lagging)
	s.commitBatch(makeAdd(bob, 10))
	s.fillGroup()
	s.openRowGap(lagging)
	s.partitionHost(stale, leader)
	s.commitLargeValue("bobby")
	s.holdMessages(messages{class: snapshotRows, key: bob, to: stale})
	crashHosts(leader)
	s.waitUntil("both have row gaps", func() bool { return s.inspectReplica(bob, stale).HasRowGaps })

	s.submitGet(bob).requireError(reasonUnavailable)
	s.healFaults()
	s.requireBalances(100, 110)
}

func TestLeaderWithRowGapsPassesItsEntriesToACompleteVoter(t *testing.T) {
	s := startScriptWith(t, smallLogs)
	leader, lagging, complete := s.getInitialMembers(bob)
	crashHosts(lagging)
	s.fillGroup()
	s.openRowGap(lagging)
	s.runFor(time.Second)
	s.holdMessages(messages{class: replication, key: bob, from: leader, to: complete})
	s.commitBatch(makeAdd(bob, 10))
	crashHosts(leader)
	crashedAt := s.cluster.Now()

	requireEqual(s, "leaseholder", s.awaitLeaseholder(bob).Host, complete)
	requireBelow(s, "failover_time", s.cluster.Now()-crashedAt, time.Second)
	s.requireBalances(100, 110)
}

func TestReplicaWithRowGapsConfirmsNoFreeze(t *testing.T) {
	s := startScriptWith(t, simulation.Config{RetainedLogBytes: 1})
	_, current, lagging := s.getInitialMembers(bob)
	dryRun := s.holdMessages(messages{class: handoverResults})
	s.requestHandover(bob, s.findGroup(carol))
	dryRun.awaitMessage()
	// The leader proposes the Freeze before it notices the lag, and sends its state before it applies that.
	lag := s.holdMessages(messages{class: replication, key: bob, to: lagging})
	s.commitBatch(makeAdd(bob, 10))
	open := s.beginTransaction(s.coordinator, alice)
	open.submitWrites(makeTransfer(5)...).awaitSuccess()
	s.runFor(20 * time.Millisecond)
	acknowledgements := s.holdMessages(messages{class: appendReplies, key: bob, from: current})
	rows := s.holdMessages(messages{class: snapshotRows, key: bob, to: lagging})
	dryRun.releaseMessages()
	s.awaitEvent("handover_frozen")
	lag.dropMessages()
	s.awaitEvent("snapshot_state_installed")
	acknowledgements.releaseMessages()

	requireEqual(s, "group of bob", s.awaitHandover(bob), s.findGroup(bob))
	open.submitCommit().requireCommit()
	s.runFor(quietPeriod)
	rows.releaseMessages()
	s.waitUntilConverged()
	s.transferLease(bob, lagging)
	s.requireBalances(95, 115)
}

func TestOutgoingVoterStaysWhileItHasTheSecondCopyOfARow(t *testing.T) {
	s := startScriptWith(t, smallLogs)
	leader, outgoing, lagging := s.getInitialMembers(bob)
	outgoingID := outgoing.GetID()
	crashHosts(lagging)
	s.fillGroup()
	rows := s.openRowGap(lagging)
	jointEntry := s.holdMessages(messages{class: matchMembershipChange(raftpb.ConfChangeAddNode, raftpb.ConfChangeRemoveNode), key: bob, to: s.rival})
	s.listReplica(s.rival)
	jointEntry.awaitMessage()
	lag := s.holdMessages(messages{class: replication, key: bob, to: s.rival})
	s.runFor(time.Second)
	requireEqual(s, "is_joint", len(s.inspectReplica(bob, leader).Outgoing) > 0, true)

	jointEntry.releaseMessages()
	lag.releaseMessages()
	s.waitUntil("the joint configuration ends", func() bool { return len(s.inspectReplica(bob, leader).Outgoing) == 0 })
	rows.releaseMessages()
	s.awaitReplacement(bob, outgoingID)
}

// The new voter's response from before its row gap arrives after those that report the gap.
func TestDelayedResponseDoesNotReleaseTheSecondCopyOfARow(t *testing.T) {
	s := startScriptWith(t, smallLogs)
	leader, outgoing, lagging := s.getInitialMembers(bob)
	outgoingID := outgoing.GetID()
	crashHosts(lagging)
	s.fillGroup()
	rows := s.openRowGap(lagging)
	earlierResponses := s.recordMessages(messages{class: replication, key: bob, from: s.rival})
	jointEntry := s.holdMessages(messages{class: matchMembershipChange(raftpb.ConfChangeAddNode, raftpb.ConfChangeRemoveNode), key: bob, to: s.rival})
	s.listReplica(s.rival)
	jointEntry.awaitMessage()
	earlierResponses.stopCapturing()
	lag := s.holdMessages(messages{class: replication, key: bob, to: s.rival})
	s.commitLargeValue("bobby")
	s.runFor(time.Second)
	laterRows := s.holdMessages(messages{class: snapshotRows, key: bob, to: s.rival})
	jointEntry.dropMessages()
	lag.dropMessages()
	laterRows.awaitMessage()
	s.runFor(quietPeriod)
	requireEqual(s, "has_row_gaps", s.inspectReplica(bob, s.rival).HasRowGaps, true)

	earlierResponses.deliverMessages()
	s.runFor(time.Second)
	requireEqual(s, "is_joint", len(s.inspectReplica(bob, leader).Outgoing) > 0, true)

	laterRows.releaseMessages()
	rows.releaseMessages()
	s.awaitReplacement(bob, outgoingID)
}

// The stream was read before the deletion, and its rows arrive after the retention.
func TestCollectionWaitsForTheRowsOfASnapshot(t *testing.T) {
	config := smallLogs
	config.Settings.HistoryRetention = shortRetention
	s := startScriptWith(t, config)
	_, lagging, _ := s.getInitialMembers(bob)
	crashHosts(lagging)
	s.commitBatch(makePut("bobby", "value"))
	s.fillGroup()
	rows := s.openRowGap(lagging)
	s.commitBatch(makeDelete("bobby"))
	s.commitBatch(makePut(bob, "100"))
	s.runFor(collectionDelay)

	rows.releaseMessages()
	s.waitUntilConverged()
	s.transferLease(bob, lagging)
	s.submitGet("bobby").requireRows("bobby=absent")
}

// The replica may have confirmed a Freeze or left a joint configuration since.
func TestStoreRolledBackToBeforeTheRowsOfASnapshotIsRejectedAtRestart(t *testing.T) {
	s := startScriptWith(t, simulation.Config{RetainedLogBytes: smallLogs.RetainedLogBytes})
	_, receiver, _ := s.getInitialMembers(bob)
	crashHosts(receiver)
	s.fillGroup()
	rows := s.openRowGap(receiver)
	olderDisk := receiver.CopyDisk()
	rows.releaseMessages()
	s.waitUntilConverged()
	s.requireEventCount("log_truncated", 0)

	receiver.RestoreDisk(receiver.CopyDisk().WithStoreOf(olderDisk))
	receiver.Restart()
	requireEqual(s, "node_id", receiver.GetID(), 0)
	s.healFaults()
	s.requireBalances(100, 100)
}

func TestRowsComeFromTheLeaderOnceTheOtherFollowerFails(t *testing.T) {
	s := startScriptWith(t, smallLogs)
	leader, lagging, current := s.getInitialMembers(bob)
	crashHosts(lagging)
	s.fillGroup()
	rows := s.openRowGap(lagging)
	crashHosts(current)
	isFromLeader := func(envelope wire.Envelope) bool { return envelope.From == leader.GetID() }
	requireEqual(s, "has_rows_from_leader", slices.ContainsFunc(rows.envelopes, isFromLeader), false)
	rows.dropMessages()
	s.awaitEvent("snapshot_installed")
	s.requireFilledReplica(lagging)
}
