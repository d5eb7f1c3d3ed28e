package hazards

import (
	"testing"
	"time"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/network/wire"
)

func TestCommitGetsAResponseWhileTheRecordIsStillStaging(t *testing.T) {
	s := startScript(t)
	s.holdMessages(messages{class: decisions, from: s.coordinator})
	commitTimestamp := s.submitBatch(s.coordinator, makeTransfer(10)...).requireCommit()
	s.awaitRecordCount(alice, 1)
	requireEqual(s, "staging_count", s.awaitLeaseholder(alice).StagingCount, 1)

	crashHosts(s.cluster.Hosts...)
	s.healFaults()
	s.requireEvent("recovery_committed")
	s.submitGetAt(commitTimestamp-1, alice, bob).requireRows("alice=100 bob=100")
	s.submitGetAt(commitTimestamp, alice, bob).requireRows("alice=90 bob=110")
}

func TestCoordinatorReportsCommitAfterRecoveryResolvedItsWrite(t *testing.T) {
	s := startScript(t)
	transfer, replies := s.stageTransfer(stepTimeout)
	s.holdMessages(messages{class: confirmations, key: bob})
	recoveredAt := transfer.queryOutcome().requireOutcome(outcomeCommitted)
	s.awaitLockCount(bob, 0)
	replies.dropMessages()

	requireEqual(s, "commit_timestamp", transfer.requireCommit(), recoveredAt)
	s.requireEventCount("abort_found_committed", 1)
	s.requireEventCount("record_cleaned_up", 0)
	s.requireBalances(90, 110)
}

func TestCoordinatorReportsCommitAfterTheRecordWasCleanedUp(t *testing.T) {
	s := startScript(t)
	transfer, replies := s.stageTransfer(stepTimeout)
	recoveredAt := transfer.queryOutcome().requireOutcome(outcomeCommitted)
	s.awaitRecordCount(alice, 0)
	transfer.requirePending()
	replies.dropMessages()

	requireEqual(s, "commit_timestamp", transfer.requireCommit(), recoveredAt)
	s.requireEventCount("abort_found_committed", 1)
	requireEqual(s, "outcome_timestamp", transfer.queryOutcome().requireOutcome(outcomeCommitted), recoveredAt)
	s.requireBalances(90, 110)
}

func TestCommitPastRetentionIsExpiredAndNeverAborted(t *testing.T) {
	s := startScriptWithShortRetention(t)
	transfer, replies := s.stageTransfer(shortRetention)
	s.coordinator.Pause()
	replies.dropMessages()
	s.awaitRecordCount(alice, 0)
	s.requireEvent("recovery_committed")
	s.runFor(2 * shortRetention)
	s.coordinator.Resume()

	transfer.requireError(reasonAmbiguous)
	transfer.queryOutcome().requireOutcome(outcomeExpired)
	s.requireBalances(90, 110)
}

func TestResentWriteKeepsItsLockTimestampAtANewLeaseholder(t *testing.T) {
	s := startScript(t)
	recordReplies := s.recordMessages(messages{class: prepareReplies, key: alice})
	transfer, lostReplies := s.stageTransfer(stepTimeout)
	lockTimestamp := lostReplies.awaitPrepareStatus(wire.PrepareReplicated)
	successor := s.moveLease(bob)
	lostReplies.dropMessages()
	secondReplies := s.recordMessages(messages{class: prepareReplies, key: bob, from: successor})

	requireEqual(s, "second_stamp", secondReplies.awaitPrepareStatus(wire.PrepareReplicated), lockTimestamp)
	requireEqual(s, "commit_timestamp", transfer.requireCommit(), max(lockTimestamp, recordReplies.awaitPrepareStatus(wire.PrepareReplicated)))
	s.requireEvent("write_replayed")
	s.requireBalances(90, 110)
}

func TestResentWriteDoesNotConflictWithALaterLock(t *testing.T) {
	s := startScript(t)
	transfer, lostReplies := s.stageTransfer(stepTimeout)
	recoveredAt := transfer.queryOutcome().requireOutcome(outcomeCommitted)
	s.awaitLockCount(bob, 0)
	successor := s.moveLease(bob)
	later := s.beginTransaction(s.rival, bob).submitWrites(makePut(bob, "0"))
	s.awaitLockCount(bob, 1)
	lostReplies.dropMessages()
	s.recordMessages(messages{class: prepareReplies, from: successor, to: s.coordinator}).awaitPrepareStatus(wire.PrepareClosed)

	requireEqual(s, "commit_timestamp", transfer.requireCommit(), recoveredAt)
	s.requireEventCount("lock_wait", 0)
	later.submitRollback().awaitSuccess()
	s.requireBalances(90, 110)
}

func TestFirstDeliveryAfterTheSecondWasResolvedHasNoEffect(t *testing.T) {
	const timeout = 2 * time.Second
	for name, test := range map[string]struct {
		batch        operations
		delay        time.Duration
		aliceBalance int
	}{
		"two groups":                            {makeTransfer(10), 0, 90},
		"two groups past the resolution marker": {makeTransfer(10), 2 * timeout, 90},
		"one entry":                             {operations{makeAdd(bob, 10)}, 0, 100},
		"one entry past the resolution marker":  {operations{makeAdd(bob, 10)}, 2 * timeout, 100},
	} {
		t.Run(name, func(t *testing.T) {
			s := startScript(t)
			firstDelivery := s.holdMessages(messages{class: prepares, key: bob})
			credit := s.createTransaction(s.coordinator, string(test.batch[0].Key), timeout).submitBatch(test.batch...)
			firstDelivery.awaitMessage()
			firstDelivery.stopCapturing()
			credit.requireCommit()
			s.waitUntilConverged()
			s.runFor(test.delay)
			s.commitBatch(makeAdd(bob, 1)) // An entry advances the threshold that expires resolution markers.
			s.waitUntilConverged()

			replies := s.recordMessages(messages{class: prepareReplies, to: s.coordinator})
			firstDelivery.deliverMessages()
			replies.awaitPrepareStatus(wire.PrepareClosed)
			s.requireBalances(test.aliceBalance, 111)
		})
	}
}

func TestRejectedRetryIsReportedOnceItsFenceIsReplicated(t *testing.T) {
	s := startScript(t)
	firstDelivery := s.holdMessages(messages{class: prepares, key: bob})
	s.holdMessages(messages{class: decisions, from: s.coordinator})
	fence := s.holdMessages(messages{class: appends, key: bob})
	overdraft := s.submitBatch(s.coordinator, makeTransfer(-150)...)
	firstDelivery.awaitMessage()
	firstDelivery.stopCapturing()
	s.awaitEvent("rejection_fenced")
	overdraft.requirePending()
	fence.releaseMessages()
	overdraft.requireError(reasonConditionFailed)

	s.commitBatch(makeAdd(bob, 50))
	replies := s.recordMessages(messages{class: prepareReplies, key: bob, to: s.coordinator})
	firstDelivery.deliverMessages()
	replies.awaitPrepareStatus(wire.PrepareClosed)
	overdraft.queryOutcome().requireOutcome(outcomeAborted)
	s.requireBalances(100, 150)
}

func TestRejectedRetryIsNotReportedWhileTheFirstDeliveryCanLand(t *testing.T) {
	s := startScript(t)
	firstDelivery := s.holdMessages(messages{class: prepares, key: bob})
	abortRequest := s.holdMessages(messages{class: decisions, from: s.coordinator})
	replies := s.recordMessages(messages{class: prepareReplies, key: bob, to: s.coordinator})
	// A pipelined write is rejected without a fence.
	overdraft := s.beginTransaction(s.coordinator, alice).submitWrites(makeTransfer(-150)...).submitCommit()
	firstDelivery.awaitMessage()
	firstDelivery.stopCapturing()
	replies.awaitPrepareStatus(wire.PrepareConditionFailed)
	abortRequest.awaitMessage()
	overdraft.requirePending()

	s.commitBatch(makeAdd(bob, 50))
	firstDelivery.deliverMessages()
	s.awaitLockCount(bob, 1)
	recoveredAt := overdraft.queryOutcome().requireOutcome(outcomeCommitted)
	abortRequest.releaseMessages()
	requireEqual(s, "commit_timestamp", overdraft.requireCommit(), recoveredAt)
	s.requireBalances(250, 0)
}

func TestRollbackAfterStagingLeavesTheOutcomeToRecovery(t *testing.T) {
	stageAndRollBack := func(s *script, heldClass messageClass) (*transaction, *capture) {
		held := s.holdMessages(messages{class: heldClass, key: bob})
		transfer := s.beginTransaction(s.coordinator, alice).submitCommit(makeTransfer(10)...)
		s.awaitRecordCount(alice, 1)
		transfer.submitRollback().requirePending()
		requireEqual(s, "staging_count", s.awaitLeaseholder(alice).StagingCount, 1)
		return transfer, held
	}
	t.Run("all writes are replicated", func(t *testing.T) {
		s := startScript(t)
		transfer, held := stageAndRollBack(s, prepareReplies)
		transfer.queryOutcome().requireOutcome(outcomeCommitted)
		held.releaseMessages()
		transfer.requireCommit()
		s.requireBalances(90, 110)
	})
	t.Run("one write missing", func(t *testing.T) {
		s := startScript(t)
		transfer, held := stageAndRollBack(s, prepares)
		transfer.queryOutcome().requireOutcome(outcomeAborted)
		held.releaseMessages()
		transfer.requireError(reasonUnavailable)
		s.requireBalances(100, 100)
	})
}

func TestTimeoutAfterStagingIsReportedOnlyOnceTheRecordIsAborted(t *testing.T) {
	s := startScript(t)
	abortRequest := s.holdMessages(messages{class: decisions, from: s.coordinator})
	transfer, _ := s.stageTransfer(time.Second)
	abortRequest.awaitMessage()
	s.requireEventCount("transaction_timed_out", 1)
	transfer.requirePending()
	requireEqual(s, "lock_count", s.awaitLeaseholder(bob).LockCount, 1)

	abortRequest.releaseMessages()
	transfer.requireError(reasonUnavailable)
	transfer.queryOutcome().requireOutcome(outcomeAborted)
	s.requireBalances(100, 100)
}

func TestConflictWithOtherWritesInFlightIsADefiniteAbort(t *testing.T) {
	s := startScript(t)
	stale := s.beginTransaction(s.coordinator, alice)
	stale.submitGet(bob).requireRows("bob=100")
	s.commitBatch(makeAdd(bob, 1))
	inFlight := s.holdMessages(messages{class: prepares, key: carol})
	failure := stale.submitCommit(makePut(alice, "0"), makePut(bob, "0"), makePut(carol, "200")).requireError(reasonConflict)
	requireEqual(s, "conflict_key", string(failure.Key), bob)

	inFlight.awaitMessage()
	inFlight.releaseMessages()
	stale.queryOutcome().requireOutcome(outcomeAborted)
	s.submitGet(alice, bob, carol).requireRows("alice=100 bob=101 carol=absent")
}

func TestWriteThatChangesNothingStillCountsAsReplicated(t *testing.T) {
	for name, write := range map[string]*parakvv1.Operation{"delete of an absent key": makeDelete(bob + "/absent"), "add of zero": makeAdd(bob, 0)} {
		t.Run(name, func(t *testing.T) {
			s := startScript(t)
			s.holdMessages(messages{class: decisions, from: s.coordinator})
			s.submitBatch(s.coordinator, makeAdd(alice, -10), write).requireCommit()
			crashHosts(s.coordinator)

			s.requireBalances(90, 100)
			s.requireEventCount("recovery_query_sent", 1)
		})
	}
}

func TestSecondWriteOfAKeyMustBeReplicatedToo(t *testing.T) {
	s := startScript(t)
	s.holdMessages(messages{class: prepareReplies, to: s.coordinator})
	rewrite := s.beginTransaction(s.coordinator, alice).submitWrites(makePut(bob, "first"))
	s.awaitLockCount(bob, 1)
	secondWrite := s.holdMessages(messages{class: prepares, key: bob})
	rewrite.submitCommit(makePut(alice, "0"), makePut(bob, "second"))
	secondWrite.awaitMessage()
	s.awaitRecordCount(alice, 1)
	crashHosts(s.coordinator)

	s.requireBalances(100, 100)
	s.requireEventCount("recovery_aborted", 1)
	rewrite.queryOutcome().requireOutcome(outcomeAborted)
}

func TestFailedValidationAbortsWithoutTheCoordinator(t *testing.T) {
	s := startScript(t)
	stale := s.beginTransaction(s.coordinator, alice)
	stale.submitGet(bob).requireRows("bob=100")
	s.commitBatch(makeAdd(bob, 1))
	validation := s.holdMessages(messages{class: prepareReplies, key: bob})
	stale.submitCommit(makePut(alice, "0"))
	validation.awaitPrepareStatus(wire.PrepareConflict)
	s.awaitRecordCount(alice, 1)
	crashHosts(s.coordinator)

	s.requireBalances(100, 101)
	s.requireEventCount("recovery_aborted", 1)
	stale.queryOutcome().requireOutcome(outcomeAborted)
}

func TestDuplicateOfATransferThatEmptiedTheAccountIsReportedAsDuplicate(t *testing.T) {
	s := startScript(t)
	transfer := append(operations{makePutIfAbsent(batch, "receipt")}, makeTransfer(100)...)
	s.commitBatch(transfer...)
	s.waitUntilConverged()
	s.holdMessages(messages{class: prepareReplies, key: batch})
	debitReplies := s.recordMessages(messages{class: prepareReplies, key: alice})
	duplicate := s.submitBatch(s.coordinator, transfer...)
	debitReplies.awaitPrepareStatus(wire.PrepareConditionFailed)

	condition := duplicate.requireError(reasonConditionFailed).Condition
	requireEqual(s, "operation_index", condition.OperationIndex, 0)
	requireEqual(s, "failure", condition.Failure, parakvv1.ConditionFailure_CONDITION_FAILURE_KEY_EXISTS)
	s.requireBalances(0, 200)
}

func TestConcurrentDuplicateIsFencedAndFreesItsLocksWithoutItsRecord(t *testing.T) {
	s := startScript(t)
	transfer := operations{makePutIfAbsent(batch, "receipt"), makePutIfAbsent(carol, "audit")}
	delayed := s.holdMessages(messages{class: prepares, key: batch, from: s.coordinator})
	original := s.submitBatch(s.coordinator, transfer...)
	original.requirePending()
	s.holdMessages(messages{class: decisions, from: s.rival})
	duplicate := s.submitBatch(s.rival, transfer...)
	s.awaitEvent("rejection_fenced")
	duplicate.requirePending()
	delayed.releaseMessages()

	original.requireCommit()
	requireEqual(s, "operation_index", duplicate.requireError(reasonConditionFailed).Condition.OperationIndex, 0)
	duplicate.queryOutcome().requireOutcome(outcomeAborted)
	s.submitGet(carol).requireRows("carol=audit")
}

func TestDuplicateOfAPendingCommitThatIsLostSucceeds(t *testing.T) {
	s := startScript(t)
	leader, _, _ := s.getInitialMembers(carol)
	appends := s.holdMessages(messages{class: replication, key: carol, from: leader})
	original := s.submitBatch(s.coordinator, makePutIfAbsent(carol, "original"))
	s.awaitProposal(carol, leader)
	duplicate := s.submitBatch(s.rival, makePutIfAbsent(carol, "duplicate"))
	duplicate.requirePending()
	s.requireEventCount("lock_wait", 1)
	crashHosts(s.coordinator, leader)
	appends.dropMessages()

	duplicate.requireCommit()
	original.queryOutcome().requireOutcome(outcomeAborted)
	s.submitGet(carol).requireRows("carol=duplicate")
}

func TestRequestInAPausedCoordinatorNeverCommitsAfterItsDeadline(t *testing.T) {
	const timeout = 500 * time.Millisecond
	t.Run("paused before sending", func(t *testing.T) {
		s := startScript(t)
		transfer := s.createTransaction(s.coordinator, alice, timeout)
		s.coordinator.Pause()
		transfer.submitBatch(makeTransfer(10)...)
		s.runFor(timeout)
		s.requireBalances(100, 100)
		s.coordinator.Resume()

		transfer.requireError(reasonUnavailable)
		s.requireBalances(100, 100)
	})
	t.Run("paused while sending", func(t *testing.T) {
		s := startScript(t)
		unsent := s.holdMessages(messages{class: prepares})
		transfer := s.createTransaction(s.coordinator, alice, timeout).submitBatch(makeTransfer(10)...)
		unsent.awaitMessage()
		s.coordinator.Pause()
		s.runFor(timeout)
		s.requireBalances(100, 100)
		unsent.releaseMessages()
		s.awaitEvent("write_expired")
		s.coordinator.Resume()

		transfer.requireError(reasonUnavailable)
		s.requireBalances(100, 100)
	})
}

func TestOutcomeQueryForAnotherClusterIsAnError(t *testing.T) {
	s := startScript(t)
	id, err := parakvv1.DecodeTransactionID(s.beginTransaction(s.coordinator, alice).id)
	s.requireSuccess(err)
	s.submitOutcomeQuery(s.observer, id.Encode()).requireOutcome(outcomeAborted)
	id.ClusterID++
	s.submitOutcomeQuery(s.observer, id.Encode()).requireError(reasonInvalid)
}
