package hazards

import (
	"testing"
	"time"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
)

// Three debits of alice wait for the failover of bob's group. Each later debit depends on their outcomes.
func TestDebitsOfANearlyEmptyAccountWaitForAFailoverOfAnotherGroup(t *testing.T) {
	s := startScript(t)
	s.commitBatch(makePut(batch, "1000000"))
	crashHosts(s.awaitLeaseholder(bob).Host)
	for range 3 {
		s.submitBatch(s.coordinator, makeTransfer(33)...)
	}
	s.awaitLockCount(alice, 3)
	debits := s.startStream(makeBatchStream("debits", 4*time.Millisecond, makeAdd(alice, -50), makeAdd(batch, 50)))
	credits := s.startStream(makeBatchStream("credits", 4*time.Millisecond, makeAdd(alice, 10), makeAdd(batch, -10)))
	for end := s.cluster.Now() + time.Second; s.cluster.Now() < end; {
		read := s.submitGet(alice, batch)
		read.awaitSuccess()
		requireBelow(s, "read_latency", read.Completed-read.Submitted, time.Second)
	}
	s.stopStreams(time.Second, debits, credits)
	requireEqual(s, "overloaded_count", debits.failures[parakvv1.ErrorReason_ERROR_REASON_OVERLOADED], 0)
}

// A debit of alice stays undecided without the reply of bob's group. Each later debit of 50 depends on its outcome.
func TestQueueBehindAnUndecidedDebitRefusesOnlyTheExcessAddsThatDependOnIt(t *testing.T) {
	const maxQueueLength, excessCount = 32, 8
	s := startScript(t)
	replies := s.holdMessages(messages{class: prepareReplies, key: bob, to: s.coordinator})
	undecided := s.submitBatch(s.coordinator, makeTransfer(60)...)
	s.awaitLockCount(alice, 1)
	s.runFor(1200 * time.Millisecond)
	var debits []*transaction
	for range maxQueueLength + excessCount {
		debits = append(debits, s.submitBatch(s.rival, makeAdd(alice, -50)))
		s.runFor(2 * time.Millisecond)
	}
	for _, refused := range debits[maxQueueLength:] {
		requireEqual(s, "key", string(refused.requireError(parakvv1.ErrorReason_ERROR_REASON_OVERLOADED).Key), alice)
		requireBelow(s, "refusal_latency", refused.Completed-refused.Submitted, 50*time.Millisecond)
	}
	s.submitBatch(s.rival, makeAdd(alice, -5)).requireCommit() // It holds for both outcomes.
	for _, queued := range debits[:maxQueueLength] {
		requireEqual(s, "is_done", queued.IsDone(), false)
	}
	replies.releaseMessages()
	undecided.requireCommit()
	for _, queued := range debits[:maxQueueLength] {
		queued.requireFailedOperation(0)
	}
	s.requireBalances(35, 160)
}
