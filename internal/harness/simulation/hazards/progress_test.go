package hazards

import (
	"fmt"
	"strconv"
	"testing"
	"time"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/base/hlc"
	"github.com/lemonfield-pay/parakv/internal/network/wire"
)

func (t *transaction) submitGetForUpdate(keys ...string) call {
	request := makeGetRequest(keys)
	request.ForUpdate = true
	return t.submitStep(&parakvv1.TransactionStep{Action: &parakvv1.TransactionStep_Get{Get: request}})
}

func TestReadSeesACommitBeforeItsLocksAreResolved(t *testing.T) {
	s := startScript(t)
	s.commitBatch(makePut(carol, "old"), makePut(carol+"/deleted", "old"))
	s.waitUntilConverged()
	s.holdMessages(messages{class: decisions})
	first := s.submitBatch(s.coordinator, append(makeTransfer(10), makePut(carol, "new"), makeDelete(carol+"/deleted"))...).requireCommit()
	second := s.submitBatch(s.rival, makeTransfer(5)...).requireCommit()

	s.submitGet(alice, bob, carol, carol+"/deleted").requireRows("alice=85 bob=115 carol=new carol/deleted=absent")
	requireEqual(s, "rows", formatRows(s.submitScan(&parakvv1.ScanRequest{Reverse: true}).awaitPage().Rows), "carol=new bob=115 alice=85")
	s.submitGetAt(second-1, alice, bob).requireRows("alice=90 bob=110")
	s.submitGetAt(first-1, alice, bob, carol).requireRows("alice=100 bob=100 carol=old")
	s.awaitLockCount(bob, 2)
	s.requireEventCount("recovery_started", 0)
}

func TestReadPassesAnOpenWriterWhichThenCommitsAboveIt(t *testing.T) {
	for name, protocol := range map[string]parakvv1.CommitProtocol{
		"parallel": parakvv1.CommitProtocol_COMMIT_PROTOCOL_PARALLEL, "two rounds": parakvv1.CommitProtocol_COMMIT_PROTOCOL_TWO_ROUND,
	} {
		t.Run(name, func(t *testing.T) {
			s := startScript(t)
			writer := s.createTransaction(s.coordinator, alice, stepTimeout)
			writer.begin.Options = &parakvv1.TransactionOptions{CommitProtocol: protocol}
			writer.submitWrites(makeTransfer(10)...)
			s.awaitLockCount(bob, 1)
			readTimestamp := s.submitGet(alice, bob).requireRows("alice=100 bob=100")
			page := s.submitScan(&parakvv1.ScanRequest{Span: &parakvv1.Span{Start: []byte(bob), End: []byte(carol)}}).awaitPage()
			requireEqual(s, "rows", formatRows(page.Rows), "bob=100")

			requireBelow(s, "read_timestamp", max(readTimestamp, hlc.Timestamp(page.ReadTimestamp)), writer.submitCommit().requireCommit())
			s.submitGetAt(readTimestamp, alice, bob).requireRows("alice=100 bob=100")
			s.requireBalances(90, 110)
		})
	}
}

func TestDelayedPromiseOfAnOpenWriterLetsNoLaterReadPassItsCommit(t *testing.T) {
	s := startScript(t)
	writer := s.beginTransaction(s.coordinator, alice).submitWrites(makeTransfer(10)...)
	s.awaitLockCount(bob, 1)
	promise := s.holdMessages(messages{class: progressReports, key: bob})
	early := s.submitGet(bob)
	promise.awaitMessage()
	promise.stopCapturing()
	laterOutcomes := s.holdMessages(messages{class: outcomes, key: bob})
	writer.submitCommit().requireCommit()
	late := s.submitGet(bob)
	late.requirePending()

	promise.deliverMessages()
	early.requireRows("bob=100")
	late.requirePending()
	laterOutcomes.releaseMessages()
	late.requireRows("bob=110")
}

func TestReadWaitsForAStagedWriterWhoseCommitTimestampIsFixed(t *testing.T) {
	s := startScript(t)
	replies := s.holdMessages(messages{class: prepareReplies, key: alice, to: s.coordinator})
	writer := s.beginTransaction(s.coordinator, alice).submitWrites(makeTransfer(10)...).submitCommit()
	s.awaitRecordCount(alice, 1)
	s.awaitLockCount(bob, 1)
	read := s.submitGet(bob)
	read.requirePending()
	replies.releaseMessages()
	writer.requireCommit()
	read.requireRows("bob=110")
	s.requireEventCount("timestamp_raised", 0)
}

func TestSnapshotOfAllKeysWaitsForNoLockAndHasEveryAcknowledgedCommit(t *testing.T) {
	s := startScript(t)
	s.holdMessages(messages{class: outcomeRequests})
	s.holdMessages(messages{class: decisions})
	s.beginTransaction(s.rival, carol).submitWrites(makePut(carol, "open"))
	commitTimestamp := s.submitBatch(s.coordinator, makeTransfer(10)...).requireCommit()
	snapshot := s.submitRequest(s.observer, &parakvv1.Request{Body: &parakvv1.Request_OpenSnapshot{OpenSnapshot: &parakvv1.OpenSnapshotRequest{}}})
	requireBelow(s, "commit_timestamp", commitTimestamp, hlc.Timestamp(snapshot.awaitSuccess().GetOpenSnapshot().ReadTimestamp))
	s.requireEventCount("lock_wait", 0)
}

func TestDuplicateTakesOneRoundAndADeclineTwo(t *testing.T) {
	s := startScript(t)
	measureTime := func(c call) time.Duration {
		c.awaitResponse()
		defer s.runFor(quietPeriod)
		return c.Completed - c.Submitted
	}
	submitTransfer := func(number int, amount int64) *transaction {
		return s.submitBatch(s.coordinator, append(operations{makePutIfAbsent(fmt.Sprint(batch, number), "receipt")}, makeTransfer(amount)...)...)
	}
	var commitTime, duplicateTime, declineTime time.Duration
	for number := range 10 {
		commitTime += measureTime(submitTransfer(number, 1).call)
		duplicate, readRequests := submitTransfer(number, 1), s.recordMessages(messages{class: reads})
		duplicateTime += measureTime(duplicate.call)
		requireEqual(s, "current_value", string(duplicate.requireError(reasonConditionFailed).Condition.CurrentValue), "receipt")
		requireEqual(s, "read_count", readRequests.countMessages(), 0)
		decline := submitTransfer(100+number, 1000)
		declineTime += measureTime(decline.call)
		requireEqual(s, "operation_index", decline.requireError(reasonConditionFailed).Condition.OperationIndex, 1)
	}
	requireBelow(s, "duplicate_time", duplicateTime, commitTime*5/4)
	requireBelow(s, "decline_time", declineTime, commitTime*2)
}

func TestRepeatNeedsNoReadIfALaterRowIsRejectedFirst(t *testing.T) {
	s := startScript(t)
	transfer := operations{makePutIfAbsent(batch, "receipt"), makePutIfAbsent(carol, "fee")}
	s.commitBatch(transfer...)
	s.waitUntilConverged()
	readRequests, firstResult := s.recordMessages(messages{class: reads}), s.holdMessages(messages{class: prepareReplies, key: batch, to: s.coordinator})
	repeat := s.submitBatch(s.coordinator, transfer...)
	repeat.requirePending()
	firstResult.releaseMessages()
	requireEqual(s, "current_value", string(repeat.requireError(reasonConditionFailed).Condition.CurrentValue), "receipt")
	requireEqual(s, "read_count", readRequests.countMessages(), 0)
}

func TestExistingRowIsReportedOnceTheFirstOperationHasSucceeded(t *testing.T) {
	s := startScript(t)
	s.commitBatch(makePut(carol, "fee"))
	s.waitUntilConverged()
	firstResult := s.holdMessages(messages{class: prepareReplies, key: batch, to: s.coordinator})
	transfer := s.submitBatch(s.coordinator, makePutIfAbsent(batch, "receipt"), makePutIfAbsent(carol, "other"))
	transfer.requirePending()
	firstResult.releaseMessages()
	requireEqual(s, "operation_index", transfer.requireError(reasonConditionFailed).Condition.OperationIndex, 1)
	s.submitGet(batch, carol).requireRows(batch + "=absent carol=fee")
}

func TestFencedRejectionGivesADefiniteErrorIfTheFirstOperationGetsNoResult(t *testing.T) {
	s := startScript(t)
	s.commitBatch(makePut(carol, "fee"))
	s.waitUntilConverged()
	s.holdMessages(messages{class: prepareReplies, key: batch, to: s.coordinator})
	s.holdMessages(messages{class: decisions, from: s.coordinator})
	s.createTransaction(s.coordinator, batch, time.Second).submitBatch(makePutIfAbsent(batch, "receipt"), makePutIfAbsent(carol, "other")).requireError(reasonUnavailable)
}

func TestRejectionReleasesItsLocksIfTheFirstOperationWaits(t *testing.T) {
	s := startScript(t)
	s.commitBatch(makePut(carol, "fee"))
	holder := s.beginTransaction(s.rival, batch).submitWrites(makeDelete(batch))
	s.waitUntil("the holder has its lock", func() bool { return s.awaitLeaseholder(batch).LockCount == 1 })
	notices := s.holdMessages(messages{class: matchKinds(wire.KindWaiting), to: s.coordinator})
	transfer := s.submitBatch(s.coordinator, makePutIfAbsent(batch, "receipt"), makePutIfAbsent(carol, "other"), makeAdd(bob, 1))
	transfer.requirePending()
	s.awaitLockCount(bob, 1)
	notices.releaseMessages()
	s.awaitLockCount(bob, 0)
	holder.submitCommit().requireCommit()
	requireEqual(s, "operation_index", transfer.requireError(reasonConditionFailed).Condition.OperationIndex, 1)
}

func TestReservationFollowsACommitButItsWriteWaitsForTheResolution(t *testing.T) {
	s := startScript(t)
	resolution := s.holdMessages(messages{class: resolutions, key: bob})
	first := s.beginTransaction(s.coordinator, alice)
	first.submitGetForUpdate(bob).requireRows("bob=100")
	second := s.beginTransaction(s.rival, alice)
	read := second.submitGetForUpdate(bob)
	read.requirePending()
	firstTimestamp := first.submitCommit(makePut(bob, "101")).requireCommit()
	read.requireRows("bob=101")
	second.submitCommit(makePut(bob, "102")).requirePending()

	resolution.releaseMessages()
	requireBelow(s, "first_timestamp", firstTimestamp, second.requireCommit())
	s.submitGetAt(firstTimestamp, bob).requireRows("bob=101")
	s.requireBalances(100, 102)
}

func TestReservationOfTwoGroupsNeedsNoSecondRoundAfterItsWait(t *testing.T) {
	s := startScript(t)
	first, second := s.beginTransaction(s.coordinator, bob), s.beginTransaction(s.rival, bob)
	first.submitGetForUpdate(bob).requireRows("bob=100")
	read := second.submitGetForUpdate(bob, alice)
	read.requirePending()
	first.submitCommit(makePut(bob, "101")).requireCommit()
	read.requireRows("bob=101 alice=100")
	s.requireEventCount("read_second_round", 0)
	second.submitRollback().awaitSuccess()
}

func TestLockQueueRejectsWhatItCannotServeInTimeAndCommitsTheRest(t *testing.T) {
	s := startScript(t)
	const timeout, arrivalInterval, arrivalCount = 500 * time.Millisecond, time.Millisecond, 1000
	var pending []*transaction
	reservations, committedCount, rejectedCount := map[*transaction]call{}, 0, 0
	for number := 0; number < arrivalCount || len(reservations) > 0; number++ {
		if number < arrivalCount {
			t := s.createTransaction(s.coordinator, bob, timeout)
			pending, reservations[t] = append(pending, t), t.submitGetForUpdate(bob)
		}
		s.runFor(arrivalInterval)
		for _, t := range pending {
			if read, isWaiting := reservations[t]; isWaiting && read.IsDone() {
				if delete(reservations, t); read.awaitResponse().GetError() != nil {
					requireEqual(s, "key", string(read.requireError(parakvv1.ErrorReason_ERROR_REASON_OVERLOADED).Key), bob)
					rejectedCount++
					continue
				}
				value, err := strconv.Atoi(string(read.awaitSuccess().GetStep().GetGet().Rows[0].Value))
				s.requireSuccess(err)
				t.submitCommit(makePut(bob, strconv.Itoa(value+1)))
				committedCount++
			}
		}
	}
	s.runFor(quietPeriod)
	s.requireBalances(100, 100+committedCount)
	requireBelow(s, "min_committed_count", 150, committedCount)
	requireBelow(s, "min_rejected_count", 0, rejectedCount)
}
