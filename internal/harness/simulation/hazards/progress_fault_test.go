package hazards

import (
	"testing"
	"time"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/base/hlc"
	"github.com/lemonfield-pay/parakv/internal/harness/simulation"
)

// The tests in this file fail a node or move a range while a leaseholder relies on what
// a coordinator has reported, or on an entry that is only proposed.

func TestRecoveryCommitsAboveTheReadThatPassedItsWriter(t *testing.T) {
	s := startScript(t)
	writer := s.beginTransaction(s.coordinator, alice).submitWrites(makeTransfer(10)...)
	s.awaitLockCount(bob, 1)
	readTimestamp := s.submitGet(bob).requireRows("bob=100")
	s.moveLease(bob)
	s.holdMessages(messages{class: prepareReplies, to: s.coordinator})
	writer.submitCommit()
	s.awaitRecordCount(alice, 1)
	crashHosts(s.coordinator)

	requireBelow(s, "read_timestamp", readTimestamp, writer.queryOutcome().requireOutcome(outcomeCommitted))
	s.submitGetAt(readTimestamp, alice, bob).requireRows("alice=100 bob=100")
	s.requireBalances(90, 110)
}

// Such a commit timestamp is no group's lock timestamp.
func TestSnapshotOfAllKeysHasATwoRoundCommitThatWasRaisedAfterItsLastLock(t *testing.T) {
	s := startScript(t)
	replies := s.holdMessages(messages{class: prepareReplies, key: alice, to: s.coordinator})
	writer := s.createTransaction(s.coordinator, alice, stepTimeout)
	writer.begin.Options = &parakvv1.TransactionOptions{CommitProtocol: parakvv1.CommitProtocol_COMMIT_PROTOCOL_TWO_ROUND}
	writer.submitCommit(makeTransfer(10)...)
	s.awaitLockCount(alice, 1)
	s.awaitLockCount(bob, 1)
	readTimestamp := s.submitGet(alice, bob).requireRows("alice=100 bob=100")
	s.holdMessages(messages{class: resolutions})
	replies.releaseMessages()
	commitTimestamp := writer.requireCommit()
	requireBelow(s, "read_timestamp", readTimestamp, commitTimestamp)
	requireEqual(s, "timestamp_node", commitTimestamp.NodeID(), uint32(s.coordinator.GetID()))

	snapshot := s.submitRequest(s.observer, &parakvv1.Request{Body: &parakvv1.Request_OpenSnapshot{OpenSnapshot: &parakvv1.OpenSnapshotRequest{}}})
	s.submitGetAt(hlc.Timestamp(snapshot.awaitSuccess().GetOpenSnapshot().ReadTimestamp), alice, bob).requireRows("alice=90 bob=110")
}

func TestUnresolvedCommitThatWasReadSurvivesItsCoordinatorAndLeaseholder(t *testing.T) {
	s := startScript(t)
	leader, _, _ := s.getInitialMembers(bob)
	decision := s.holdMessages(messages{class: decisions, from: s.coordinator})
	commitTimestamp := s.submitBatch(s.coordinator, makeTransfer(10)...).requireCommit()
	s.submitGet(bob).requireRows("bob=110")
	s.requireEventCount("recovery_started", 0)
	crashHosts(s.coordinator, leader)
	decision.dropMessages()

	s.submitGetAt(commitTimestamp, alice, bob).requireRows("alice=90 bob=110")
	s.submitGetAt(commitTimestamp-1, alice, bob).requireRows("alice=100 bob=100")
}

func TestUnresolvedAddThatWasReadCountsOnceAfterItsRangeLeavesAndReturns(t *testing.T) {
	s := startScript(t).openSavings()
	resolution := s.holdMessages(messages{class: resolutions})
	s.holdMessages(messages{class: pushes})
	reports := s.recordMessages(messages{class: progressReports})
	s.submitBatch(s.coordinator, makeSplitTransfer()...).requireCommit()
	s.requireSplitTransferCount(1)
	for _, targetKey := range []string{carol, bob} {
		s.handOver(bobSavings, targetKey)
		reports.deliverMessages()
		s.requireSplitTransferCount(1)
	}
	s.awaitLockCount(bob, 2)
	resolution.releaseMessages()
	s.awaitLockCount(bob, 0)
	s.requireSplitTransferCount(1)
}

func TestWriteBehindAProposedResolutionWaitsAgainIfThatIsLost(t *testing.T) {
	s := startScript(t)
	leader, _, _ := s.getInitialMembers(bob)
	resolution := s.holdMessages(messages{class: resolutions, key: bob})
	first, second := s.beginTransaction(s.coordinator, alice), s.beginTransaction(s.rival, alice)
	first.submitGetForUpdate(bob).requireRows("bob=100")
	firstTimestamp := first.submitCommit(makePut(bob, "101")).requireCommit()
	second.submitGetForUpdate(bob).requireRows("bob=101")
	resolution.awaitMessage()

	lostEntries := s.holdMessages(messages{class: replication, key: bob, from: leader})
	resolution.deliverMessages()
	s.awaitProposal(bob, leader)
	resolutionIndex := s.inspectReplica(bob, leader).LastIndex
	second.submitCommit(makeAdd(bob, 1))
	s.waitUntil("the second write is proposed", func() bool { return s.inspectReplica(bob, leader).LastIndex > resolutionIndex })
	crashHosts(leader)
	lostEntries.dropMessages()
	requireEqual(s, "lock_count", s.awaitLeaseholder(bob).LockCount, 1)
	resolution.releaseMessages()

	requireBelow(s, "first_timestamp", firstTimestamp, second.requireCommit())
	s.submitGetAt(firstTimestamp, bob).requireRows("bob=101")
	s.requireBalances(100, 102)
}

func TestRejectionIsNotReportedIfItsFenceIsLostAndTheWriteThenSucceeds(t *testing.T) {
	s := startScript(t)
	leader, _, _ := s.getInitialMembers(bob)
	lostEntries := s.holdMessages(messages{class: replication, key: bob, from: leader})
	overdraft := s.submitBatch(s.coordinator, makeTransfer(-150)...)
	s.awaitEvent("rejection_fenced")
	resent := s.holdMessages(messages{class: prepares, key: bob, from: s.coordinator})
	s.awaitProposal(bob, leader)
	s.runFor(10 * time.Millisecond)
	crashHosts(leader)
	lostEntries.dropMessages()
	s.submitBatch(s.rival, makeAdd(bob, 50)).requireCommit()
	requireEqual(s, "has_response", overdraft.IsDone(), false)

	resent.releaseMessages()
	overdraft.requireCommit()
	s.requireBalances(250, 0)
}

func TestDeposedLeaderDoesNotAcknowledgeAnIndexThatItsSuccessorCommitted(t *testing.T) {
	s := startScript(t)
	leader, follower, _ := s.getInitialMembers(bob)
	lostEntries := s.holdMessages(messages{class: replication, key: bob, from: leader})
	toLeader := s.holdMessages(messages{class: replication, key: bob, to: leader})
	responses := s.recordMessages(messages{class: prepareReplies, key: bob, from: leader})
	credit := s.submitBatch(s.coordinator, makeAdd(bob, 10))
	s.awaitProposal(bob, leader)
	s.holdMessages(messages{class: prepares, from: s.coordinator})
	lostIndex := s.inspectReplica(bob, leader).LastIndex
	promises := s.holdMessages(messages{class: heartbeats, from: leader})
	s.waitUntil("a follower leads", func() bool { return s.awaitLeaseholder(bob).Host != leader })
	s.submitBatch(s.rival, makeAdd(bob, 1)).requireCommit()
	requireBelow(s, "lost_index", lostIndex, s.inspectReplica(bob, follower).LastIndex)

	lostEntries.dropMessages()
	promises.releaseMessages()
	toLeader.releaseMessages()
	s.waitUntil("the old leader has the successor's entries", func() bool { return s.inspectReplica(bob, leader).LastIndex > lostIndex })
	s.runFor(quietPeriod)
	requireEqual(s, "acknowledgement_count", responses.countMessages(), 0)
	credit.queryOutcome().requireOutcome(outcomeAborted)
	s.requireBalances(100, 101)
}

func TestScanBetweenTwoPiecesKeepsItsSnapshotAcrossAHandoverOrALeaseChange(t *testing.T) {
	for name, interruptScan := range map[string]func(*script){
		"handover":     func(s *script) { s.handOver(carol+"/2", bob) },
		"lease change": func(s *script) { s.moveLease(carol) },
	} {
		t.Run(name, func(t *testing.T) {
			s := startScriptWith(t, simulation.Config{PieceKeyCount: 1})
			s.commitBatch(makePuts(carol, 5, "0")...)
			s.waitUntilConverged()
			replies := s.holdMessages(messages{class: prepareReplies, key: alice, to: s.coordinator})
			writer := s.submitBatch(s.coordinator, makeAdd(alice, -7), makeAdd(carol+"/3", 7))
			s.awaitLockCount(carol, 1)
			scan := s.submitScan(&parakvv1.ScanRequest{Span: makePrefixSpan(carol)})
			s.awaitEvent("lock_wait")
			s.requireEvent("request_paused")
			s.submitBatch(s.rival, makeAdd(carol+"/0", 1), makeAdd(carol+"/4", 1)).requireCommit()
			interruptScan(s)
			scan.requirePending()
			replies.releaseMessages()
			writer.requireCommit()

			page := scan.awaitPage()
			requireEqual(s, "row_count", len(page.Rows), 5)
			requireEqual(s, "value of the writer", string(page.Rows[3].Value), "7")
			s.submitGetAt(hlc.Timestamp(page.ReadTimestamp), carol+"/0", carol+"/1", carol+"/2", carol+"/3", carol+"/4").requireRows(formatRows(page.Rows))
		})
	}
}
