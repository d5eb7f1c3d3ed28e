package hazards

import (
	"testing"
	"time"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/cluster/directory"
	"github.com/lemonfield-pay/parakv/internal/network/wire"
	"github.com/lemonfield-pay/parakv/internal/storage/command"
)

// layoutChanges move the record, a whole Prepare, or a part of one, of makeSplitTransfer.
var layoutChanges = map[string]func(*script){
	"split": func(s *script) {
		s.editDirectory(func(next *directory.Directory) error {
			_, err := next.SplitRanges([]byte(alice), []byte(bobSavings))
			return err
		})
	},
	"record moves":        func(s *script) { s.handOver(alice, audit) },
	"whole write moves":   func(s *script) { s.handOver(bob, carol) },
	"unlisted half moves": func(s *script) { s.handOver(bobSavings, carol) },
	"listed half moves": func(s *script) {
		s.handOver(bobSavings, carol)
		s.handOver(bob, carol)
		s.handOver(bobSavings, bob)
	},
}

func TestStagedTransactionCommitsAfterItsRangesChange(t *testing.T) {
	for name, changeLayout := range layoutChanges {
		t.Run(name, func(t *testing.T) {
			s := startScript(t).openSavings()
			replies := s.holdMessages(messages{class: prepareReplies, to: s.coordinator})
			transfer := s.submitBatch(s.coordinator, makeSplitTransfer()...)
			s.awaitLockCount(bob, 2)
			s.awaitRecordCount(alice, 1)
			s.waitUntil("both Prepares have responses", func() bool { return replies.countMessages() >= 4 })
			changeLayout(s)
			s.requireEventCount("recovery_started", 0)

			crashHosts(s.coordinator)
			commitTimestamp := transfer.queryOutcome().requireOutcome(outcomeCommitted)
			highestLockTimestamp := listPrepareResults(replies.envelopes[0].Body)[0].LockTimestamp
			for _, reply := range replies.envelopes {
				highestLockTimestamp = max(highestLockTimestamp, listPrepareResults(reply.Body)[0].LockTimestamp)
			}
			requireEqual(s, "commit_timestamp", commitTimestamp, highestLockTimestamp)
			s.requireSplitTransferCount(1)
		})
	}
}

func TestStagedTransactionWithALostWriteAbortsAfterItsRangesChange(t *testing.T) {
	for name, changeLayout := range layoutChanges {
		t.Run(name, func(t *testing.T) {
			s := startScript(t).openSavings()
			lateWrite := s.holdMessages(messages{class: prepares, key: bob})
			s.holdMessages(messages{class: prepares, key: carol})
			transfer := s.submitBatch(s.coordinator, makeSplitTransfer()...)
			s.awaitRecordCount(alice, 1)
			changeLayout(s)

			transfer.queryOutcome().requireOutcome(outcomeAborted)
			lateWrite.releaseMessages()
			s.healFaults()
			transfer.requireError(reasonUnavailable)
			s.requireSplitTransferCount(0)
		})
	}
}

func TestPrepareInFlightIsSplitAndCommits(t *testing.T) {
	s := startScript(t).openSavings()
	lateWrite := s.holdMessages(messages{class: prepares, key: bob})
	transfer := s.submitBatch(s.coordinator, makeSplitTransfer()...)
	s.awaitRecordCount(alice, 1)
	s.handOver(bobSavings, carol)
	lateWrite.releaseMessages()
	commitTimestamp := transfer.requireCommit()
	s.requireEventCount("prepare_split", 1)
	requireEqual(s, "commit_timestamp", transfer.queryOutcome().requireOutcome(outcomeCommitted), commitTimestamp)
	s.requireSplitTransferCount(1)
}

func TestSplitPrepareEndsWithTheRejectionThatWaitedForIt(t *testing.T) {
	s := startScript(t).openSavings()
	s.commitBatch(makePut(batch, "fee"))
	s.waitUntilConverged()
	lateWrite := s.holdMessages(messages{class: prepares, key: bob})
	transfer := s.submitBatch(s.coordinator, makePutIfAbsent(bob+"/receipt", "receipt"), makeAdd(bobSavings, 1), makePutIfAbsent(batch, "other"))
	s.awaitEvent("rejection_fenced")
	s.handOver(bobSavings, carol)
	lateWrite.releaseMessages()
	requireEqual(s, "operation_index", transfer.requireError(reasonConditionFailed).Condition.OperationIndex, 2)
	s.requireEventCount("prepare_split", 1)
	s.waitUntilConverged()
	s.submitGet(bob+"/receipt", bobSavings).requireRows("bob/receipt=absent bob/savings=0")
}

func TestSplitPrepareWithOneReplicatedPartAborts(t *testing.T) {
	s := startScript(t).openSavings()
	lateWrite := s.holdMessages(messages{class: prepares, key: bob})
	transfer := s.submitBatch(s.coordinator, makeSplitTransfer()...)
	s.awaitRecordCount(alice, 1)
	s.handOver(bobSavings, carol)
	unlistedPart := s.holdMessages(messages{class: prepares, key: carol})
	lateWrite.releaseMessages()
	unlistedPart.awaitMessage()
	s.runFor(quietPeriod)
	crashHosts(s.coordinator)
	transfer.queryOutcome().requireOutcome(outcomeAborted)
	s.healFaults()
	s.requireSplitTransferCount(0)
}

func TestFenceOfAnAbsentRecordMovesWithItsRange(t *testing.T) {
	s := startScript(t).openSavings()
	transfer := s.beginTransaction(s.coordinator, alice)
	transfer.queryOutcome().requireOutcome(outcomeAborted)
	s.handOver(alice, audit)
	s.awaitDirectory(s.coordinator)
	transfer.submitBatch(makeTransfer(10)...).requireError(reasonUnavailable)
	s.requireBalances(100, 100)
}

func TestOneEntryCommitThatIsResentAfterAHandoverAppliesOnce(t *testing.T) {
	s := startScript(t).openSavings()
	replies := s.holdMessages(messages{class: prepareReplies, to: s.coordinator})
	resent := s.holdMessages(messages{class: prepares, key: bob})
	deposit := s.submitBatch(s.coordinator, makeAdd(bob, 10))
	resent.awaitMessage()
	resent.deliverMessages()
	lockTimestamp := replies.awaitPrepareStatus(wire.PrepareReplicated)
	s.handOver(bob, carol)
	replies.dropMessages()
	resent.releaseMessages()
	requireEqual(s, "commit_timestamp", deposit.requireCommit(), lockTimestamp)
	s.requireBalances(100, 110)
}

func TestDelayedPrepareDoesNotLandAfterItsRangeReturns(t *testing.T) {
	s := startScript(t).openSavings()
	original := s.holdMessages(messages{class: prepares, key: bob})
	deposit := s.submitBatch(s.coordinator, makeAdd(bob, 10))
	original.awaitMessage()
	s.handOver(bob, carol)
	original.stopCapturing()
	deposit.requireCommit()
	s.handOver(bob, bob)
	original.deliverMessages()
	s.runFor(quietPeriod)
	s.requireBalances(100, 110)
}

func TestRecordOutlivesALockInARangeThatWasSplitOff(t *testing.T) {
	s := startScriptWithShortRetention(t).openSavings()
	s.holdMessages(messages{class: prepareReplies, to: s.coordinator})
	s.createTransaction(s.coordinator, alice, 4*shortRetention).submitBatch(makeSplitTransfer()...)
	s.awaitLockCount(bob, 2)
	s.awaitRecordCount(alice, 1)
	s.handOver(bobSavings, carol)
	s.holdMessages(messages{class: resolutions, key: carol})
	s.holdMessages(messages{class: recoveryRequests})
	crashHosts(s.coordinator)
	s.awaitEvent("recovery_committed")
	s.runFor(8 * shortRetention)
	s.healFaults()
	s.requireSplitTransferCount(1)
}

func TestOpenTransactionKeepsItsLocksAcrossAHandover(t *testing.T) {
	s := startScript(t).openSavings()
	open := s.beginTransaction(s.coordinator, alice)
	open.submitGet(alice).requireRows("alice=100")
	open.submitWrites(makePut(bob, "7"), makeAdd(bobSavings, 3)).awaitSuccess()
	s.awaitLockCount(bob, 2)
	waiter := s.submitBatch(s.rival, makeAdd(bob, 1))
	s.awaitEvent("lock_wait")
	s.handOver(bob, carol)
	waiter.requirePending()
	open.submitCommit(makePut(alice, "1")).requireCommit()
	waiter.requireCommit()
	s.submitGet(alice, bob, bobSavings).requireRows("alice=1 bob=8 bob/savings=3")
}

func TestWriteAfterAHandoverCommitsAboveEarlierReads(t *testing.T) {
	s := startScript(t).openSavings()
	source, _, _ := s.getInitialMembers(bob)
	s.injectFrame(s.rival, source, source.GetNode().ReadClusterTime().Add(20*time.Millisecond))
	readTimestamp := s.submitGet(bob).requireRows("bob=100")
	s.handOver(bob, carol)
	requireBelow(s, "read_timestamp", readTimestamp, s.commitBatch(makePut(bob, "1")))
	s.submitGetAt(readTimestamp, bob).requireRows("bob=100")
}

func TestRequestsWithAStaleDirectoryAreRerouted(t *testing.T) {
	bobAndCarol := &parakvv1.Span{Start: []byte(bob)}
	for name, submit := range map[string]func(s *script, deposit *transaction) func(){
		"get": func(s *script, _ *transaction) func() {
			read := s.submitGet(bob, bobSavings)
			return func() { read.requireRows("bob=100 bob/savings=5") }
		},
		"scan": func(s *script, _ *transaction) func() {
			read := s.submitScan(&parakvv1.ScanRequest{Span: bobAndCarol, Reverse: true})
			return func() { requireEqual(s, "rows", formatRows(read.awaitPage().Rows), "bob/savings=5 bob=100") }
		},
		"outcome": func(_ *script, deposit *transaction) func() {
			query := deposit.queryOutcome()
			return func() { query.requireOutcome(outcomeCommitted) }
		},
		"commit": func(s *script, _ *transaction) func() {
			commit := s.submitBatch(s.observer, makeAdd(bob, 1), makeAdd(bobSavings, -5))
			return func() { commit.requireCommit() }
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := startScript(t).openSavings()
			offers := s.holdMessages(messages{class: directoryOffers, to: s.observer})
			s.handOver(bobSavings, carol)
			deposit := s.submitBatch(s.rival, makeAdd(bobSavings, 5))
			deposit.requireCommit()
			requireEqual(s, "directory_version", s.observer.GetNode().GetDirectory().Version, 1)
			misroutedCount := s.countEvents("request_misrouted")
			requireResponse := submit(s, deposit)
			if name != "outcome" { // Any leaseholder can run a recovery.
				s.waitUntil("the request is misrouted", func() bool { return s.countEvents("request_misrouted") > misroutedCount })
			}
			offers.dropMessages()
			requireResponse()
		})
	}
}

func TestSnapshotWithAStaleDirectoryWaitsForAMovedLock(t *testing.T) {
	s := startScript(t).openSavings()
	offers := s.holdMessages(messages{class: directoryOffers, to: s.observer})
	s.handOver(bobSavings, carol)
	unresolved := s.holdMessages(messages{class: outcomes})
	s.holdMessages(messages{class: pushes})
	s.commitBatch(makeAdd(alice, -5), makeAdd(bobSavings, 5))
	request := &parakvv1.OpenSnapshotRequest{Spans: []*parakvv1.Span{{Start: []byte(bob), End: []byte(carol)}}}
	snapshot := s.submitRequest(s.observer, &parakvv1.Request{Body: &parakvv1.Request_OpenSnapshot{OpenSnapshot: request}})
	s.runFor(10 * time.Millisecond)
	offers.dropMessages()
	snapshot.requirePending()
	unresolved.releaseMessages()
	snapshot.awaitSuccess()
}

func TestPartsOfAPrepareThatMeetInOneGroupBothLand(t *testing.T) {
	s := startScript(t).openSavings()
	locatorPart := s.holdMessages(messages{class: prepares, key: bob})
	transfer := s.submitBatch(s.coordinator, makeSplitTransfer()...)
	s.awaitRecordCount(alice, 1)
	s.handOver(bobSavings, carol)
	locatorPart.deliverMessages()
	s.awaitLockCount(carol, 1)
	s.handOver(bob, carol)
	locatorPart.releaseMessages()
	transfer.requireCommit()
	s.requireSplitTransferCount(1)
}

func TestResolutionIsNotConfirmedWhileItsLockIsInAHandoverState(t *testing.T) {
	s := startScript(t)
	resolution := s.holdMessages(messages{class: resolutions})
	s.commitBatch(makeTransfer(10)...)
	resolution.awaitMessage()
	offer := s.holdMessages(messages{class: handoverStateOffers})
	s.requestHandover(bob, s.findGroup(carol))
	offer.awaitMessage()
	resolution.releaseMessages()
	s.runFor(quietPeriod)
	requireEqual(s, "record_count", s.awaitLeaseholder(alice).RecordCount, 1)
	offer.releaseMessages()
	s.awaitRecordCount(alice, 0)
	s.requireBalances(90, 110)
}

func TestLateAbortOfACommittedRecordSettlesAnAdoptedDebitAsCommitted(t *testing.T) {
	s := startScript(t)
	s.holdMessages(messages{class: resolutions})
	decision := s.recordMessages(messages{class: decisions})
	s.commitBatch(makePut(carol, "1"), makeAdd(bob, -100))
	decide := decision.awaitMessage().(*wire.Decide)
	// A second pending add keeps the bounds of the key in the lock table.
	open := s.beginTransaction(s.coordinator, alice)
	open.submitWrites(makeAdd(bob, 1)).awaitSuccess()
	s.awaitLockCount(bob, 2)
	s.handOver(bob, carol)
	s.awaitLockCount(carol, 2)

	abort := wire.Envelope{Group: s.findGroup(carol), Body: &wire.Decide{Decide: command.Decide{ID: decide.ID, RecordKey: decide.RecordKey, Decision: command.MakeAbort()}}}
	s.injectFrame(s.rival, s.awaitLeaseholder(carol).Host, 0, abort)
	s.awaitLockCount(carol, 1)
	overdraft := s.submitBatch(s.rival, makeAdd(bob, -50))
	s.runFor(quietPeriod)
	open.submitCommit().requireCommit()
	s.healFaults()
	overdraft.requireError(reasonConditionFailed)
	s.requireBalances(100, 1)
}

func TestLateAbortOfAnAdoptedCommittedRecordLosesNoAdd(t *testing.T) {
	s := startScript(t)
	s.holdMessages(messages{class: resolutions})
	decision := s.recordMessages(messages{class: decisions})
	s.commitBatch(makePut(carol, "1"), makeAdd(bob, -100))
	decide := decision.awaitMessage().(*wire.Decide)
	s.awaitLockCount(carol, 0)
	s.handOver(carol, bob)
	s.awaitRecordCount(bob, 1)
	s.awaitLockCount(bob, 1)

	// The deposit is evaluated while the abort is proposed and not applied.
	leaseholder := s.awaitLeaseholder(bob).Host
	acknowledgements := s.holdMessages(messages{class: appendReplies, key: bob})
	s.injectFrame(s.rival, leaseholder, 0, wire.Envelope{Group: s.findGroup(bob), Body: &wire.Decide{Decide: command.Decide{ID: decide.ID, RecordKey: decide.RecordKey, Decision: command.MakeAbort()}}})
	s.awaitProposal(bob, leaseholder)
	deposit := s.submitBatch(s.rival, makeAdd(bob, 1))
	deposit.requireCommit()
	acknowledgements.releaseMessages()
	s.healFaults()
	s.requireBalances(100, 1)
}
