package hazards

import (
	"fmt"
	"strings"
	"testing"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
)

func makeCheckValue(key, value string) *parakvv1.Operation {
	return &parakvv1.Operation{Type: parakvv1.OperationType_OPERATION_TYPE_CHECK_VALUE, Key: []byte(key), Value: []byte(value)}
}

func (c call) requireFailedOperation(expectedIndex int) *parakvv1.FailedCondition {
	c.script.Helper()
	condition := c.requireError(reasonConditionFailed).Condition
	requireEqual(c.script, "operation_index", int(condition.OperationIndex), expectedIndex)
	return condition
}

func TestConditionThatFailsAfterAScannedSpanChangedIsAConflict(t *testing.T) {
	for name, writes := range map[string]operations{
		"version in the rejection": {makeAdd(alice, -100)},
		"confirming read":          {makeAdd(bob, 100), makeAdd(alice, -100)},
	} {
		t.Run(name, func(t *testing.T) {
			s := startScript(t)
			duplicate := s.beginTransaction(s.coordinator, alice)
			requireEqual(s, "row_count", len(duplicate.submitScan(&parakvv1.ScanRequest{Span: makePrefixSpan(audit)}).awaitPage().Rows), 0)
			s.commitBatch(makePut(audit+"/1", "paid"), makeAdd(alice, -100), makeAdd(bob, 100))
			duplicate.submitWrites(writes...)
			s.runFor(quietPeriod)
			duplicate.submitCommit().requireError(reasonConflict)
		})
	}
}

func TestFailedConditionHasATimestampAtWhichTheScansHold(t *testing.T) {
	s := startScript(t)
	scanAudit := func() *transaction {
		transfer := s.beginTransaction(s.coordinator, alice)
		transfer.submitScan(&parakvv1.ScanRequest{Span: makePrefixSpan(audit)}).awaitPage()
		return transfer
	}
	declineDebit := func(transfer *transaction) uint64 {
		transfer.submitWrites(makeAdd(alice, -101))
		s.runFor(quietPeriod)
		return transfer.submitCommit().requireFailedOperation(0).ReadTimestamp
	}
	transfer := scanAudit()
	spanChange := s.commitBatch(makePut(audit+"/1", "row"))
	requireBelow(s, "read_timestamp", declineDebit(transfer), uint64(spanChange))

	transfer = scanAudit()
	balanceChange := s.commitBatch(makeAdd(alice, -1))
	requireBelow(s, "commit_timestamp", uint64(balanceChange), declineDebit(transfer))
}

func TestFailedConditionIsReportedBesideValuesAboveTheReadLimit(t *testing.T) {
	s := startScript(t)
	value := strings.Repeat("v", parakvv1.MaxValueBytes)
	reading := s.beginTransaction(s.coordinator, alice)
	var checks operations
	for index := range parakvv1.MaxReadBytes/parakvv1.MaxValueBytes + 1 {
		key := fmt.Sprintf("%s/%d", audit, index)
		s.commitBatch(makePut(key, value))
		reading.submitGet(key).awaitSuccess()
		checks = append(checks, &parakvv1.Operation{Type: parakvv1.OperationType_OPERATION_TYPE_CHECK_EXISTS, Key: []byte(key)})
	}
	reading.submitCommit(makePutIfAbsent(alice, "0")).requireFailedOperation(0)

	checks = append(checks, makeCheckValue(audit+"/0", value), makeCheckValue(audit+"/1", value[1:]))
	condition := s.submitBatch(s.coordinator, checks...).requireFailedOperation(len(checks) - 1)
	requireEqual(s, "current_value", string(condition.CurrentValue), value[:parakvv1.MaxConditionValueBytes])
	requireEqual(s, "current_value_truncated", condition.CurrentValueTruncated, true)
}

func TestPipelinedDuplicateOfAnOpenTransactionFailsItsCondition(t *testing.T) {
	s := startScript(t)
	insertion := makePutIfAbsent(audit+"/1", "row")
	original := s.beginTransaction(s.rival, audit).submitWrites(insertion)
	s.awaitLockCount(audit, 1)
	duplicate := s.beginTransaction(s.coordinator, audit).submitWrites(makeAdd(bob, 1), insertion).submitCommit()
	duplicate.requirePending()
	original.submitCommit().requireCommit()
	duplicate.requireFailedOperation(1)
}

func TestPrepareBehindAFenceGetsTheCauseOfTheFence(t *testing.T) {
	s := startScript(t)
	delayed := s.holdMessages(messages{class: prepares, from: s.coordinator})
	transfer := s.beginTransaction(s.coordinator, bob).submitWrites(makePut(alice+"/1", "row"))
	delayed.awaitMessage()
	delayed.stopCapturing()
	fence := s.holdMessages(messages{class: appends, key: alice})
	transfer.submitCommit(makeAdd(alice, -101))
	s.awaitEvent("rejection_fenced")
	delayed.releaseMessages()
	s.runFor(quietPeriod / 10)
	fence.releaseMessages()
	transfer.requireFailedOperation(1)
}

func TestDeclinedTransferPassesAnOpenAddOnAnotherOfItsKeys(t *testing.T) {
	s := startScript(t)
	credit := s.beginTransaction(s.rival, bob).submitWrites(makeAdd(bob, 1))
	s.awaitLockCount(bob, 1)
	declined := s.submitBatch(s.coordinator, makePutIfAbsent(audit+"/1", "row"), makeAdd(bob, 101), makeAdd(alice, -101))
	declined.requireFailedOperation(2)
	requireBelow(s, "latency", declined.Completed-declined.Submitted, quietPeriod)
	credit.submitCommit().requireCommit()
	s.requireBalances(100, 101)
}
