package hazards

import (
	"fmt"
	"testing"
	"time"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/harness/simulation"
)

// startScriptWithFullWindow returns the hold that keeps the coordinator's only slot in use.
func startScriptWithFullWindow(t *testing.T) (*script, *capture) {
	s := startScriptWith(t, simulation.Config{MaxActiveRequests: 1})
	replies := s.holdMessages(messages{class: prepareReplies, to: s.coordinator})
	s.submitBatch(s.coordinator, makePut(carol, "1"))
	replies.awaitMessage()
	return s, replies
}

func TestQueuedTransactionTakesNoLockAndKeepsTheOrderOfItsSteps(t *testing.T) {
	s, replies := startScriptWithFullWindow(t)
	transfer := s.beginTransaction(s.coordinator, alice).submitWrites(makeAdd(alice, -10))
	read := transfer.submitGet(alice)
	transfer.submitCommit(makeAdd(bob, 10)).requirePending()
	s.awaitLockCount(alice, 0)
	requireEqual(s, "is_queueing", s.coordinator.GetNode().GetAdmissionState().QueueLength > 0, true)

	replies.releaseMessages()
	read.requireRows("alice=90")
	transfer.requireCommit()
	s.requireBalances(90, 110)
}

func TestQueuedRequestsFailDefinitelyBeforeTheirDeadline(t *testing.T) {
	const timeout = time.Second
	s, _ := startScriptWithFullWindow(t)
	batch := s.createTransaction(s.coordinator, alice, timeout).submitBatch(makeTransfer(10)...)
	interactive := s.createTransaction(s.coordinator, alice, timeout).submitWrites(makeTransfer(10)...).submitCommit()
	for _, transfer := range []*transaction{batch, interactive} {
		transfer.requireError(parakvv1.ErrorReason_ERROR_REASON_OVERLOADED)
		requireBelow(s, "latency", transfer.Completed-transfer.Submitted, timeout*3/4)
	}
	s.healFaults()
	batch.submitBatch(makeTransfer(10)...).requireError(reasonAmbiguous)
	s.requireBalances(100, 100)
}

func TestOutcomeQueriesAndLaterStepsPassAFullWindow(t *testing.T) {
	s := startScriptWith(t, simulation.Config{MaxActiveRequests: 1})
	holder := s.beginTransaction(s.coordinator, alice).submitWrites(makePut(alice, "1"))
	s.awaitLockCount(alice, 1)
	waiter := s.submitBatch(s.coordinator, makePut(alice, "2"))
	waiter.requirePending()

	s.submitOutcomeQuery(s.coordinator, s.beginTransaction(s.coordinator, bob).id).requireOutcome(outcomeAborted)
	holder.submitCommit().requireCommit()
	waiter.requireCommit()
}

func TestRetryStartsBeforeTheQueuedFirstAttempts(t *testing.T) {
	s := startScriptWith(t, simulation.Config{MaxActiveRequests: 8})
	var firstAttempts []*transaction
	for index := range 40 {
		firstAttempts = append(firstAttempts, s.submitBatch(s.coordinator, makePut(fmt.Sprint(alice, index), "value")))
	}
	retry := s.submitRequest(s.coordinator, &parakvv1.Request{Body: &parakvv1.Request_CommitBatch{CommitBatch: &parakvv1.CommitBatchRequest{
		Operations: operations{makeAdd(alice, 1)}, Options: &parakvv1.TransactionOptions{Priority: 1},
	}}})
	retry.requireCommit()
	requireEqual(s, "has a first attempt in the middle of the queue ended", firstAttempts[30].IsDone(), false)
}

func TestBacklogMakesClientsUseMoreCoordinators(t *testing.T) {
	s, _ := startScriptWithFullWindow(t)
	for range 2000 {
		s.submitRequest(s.coordinator, &parakvv1.Request{Body: &parakvv1.Request_Get{Get: makeGetRequest([]string{alice})}})
	}
	s.runFor(50 * time.Millisecond)
	requireBelow(s, "full_load_percent", 100, s.coordinator.GetNode().GetCoordinatorLoadPercent())
}
