package hazards

import (
	"testing"
	"time"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
)

func TestReadOnlyCommitHasItsOutcomeAfterItsCoordinatorCrashes(t *testing.T) {
	s := startScript(t)
	reading := s.beginTransaction(s.coordinator, alice)
	readTimestamp := reading.submitGet(alice, bob).requireRows("alice=100 bob=100")
	s.commitBatch(makeTransfer(10)...)
	requireEqual(s, "commit_timestamp", reading.submitCommit().requireCommit(), readTimestamp)
	crashHosts(s.coordinator)
	requireEqual(s, "commit_timestamp", reading.queryOutcome().requireOutcome(outcomeCommitted), readTimestamp)
	s.awaitRecordCount(alice, 0)
	requireEqual(s, "commit_timestamp", reading.queryOutcome().requireOutcome(outcomeCommitted), readTimestamp)
}

func TestReadOnlyTransactionCannotCommitAfterItsOutcomeWasAborted(t *testing.T) {
	s := startScript(t)
	reading := s.beginTransaction(s.coordinator, alice)
	reading.submitGet(alice).requireRows("alice=100")
	reading.queryOutcome().requireOutcome(outcomeAborted)
	reading.submitCommit().requireError(reasonUnavailable)
}

// makeCollidingTransaction returns a transaction whose ID differs from that of t only in its record key.
func (t *transaction) makeCollidingTransaction(recordKey string) *transaction {
	fields, err := parakvv1.DecodeTransactionID(t.id)
	t.script.requireSuccess(err)
	fields.RecordKey = []byte(recordKey)
	colliding := t.script.beginTransaction(t.host, recordKey)
	colliding.id = fields.Encode()
	return colliding
}

func TestIDWithAnotherRecordKeyDoesNotShareARecord(t *testing.T) {
	s := startScript(t)
	transfer, replies := s.stageTransfer(parakvv1.DefaultTransactionTimeout)
	transfer.makeCollidingTransaction(alice + "/other").queryOutcome().requireOutcome(outcomeAborted)
	s.runFor(quietPeriod)
	replies.releaseMessages()
	transfer.requireCommit()
	s.requireBalances(90, 110)
}

func TestIDWithAnotherRecordKeyDoesNotShareARecovery(t *testing.T) {
	s := startScript(t)
	transfer := s.submitBatch(s.coordinator, makeTransfer(10)...)
	transfer.requireCommit()
	s.waitUntilConverged()
	colliding := transfer.makeCollidingTransaction(alice + "/other")
	first, second := colliding.queryOutcome(), transfer.queryOutcome()
	first.requireOutcome(outcomeAborted)
	second.requireOutcome(outcomeCommitted)
}

func TestIDWithAnotherRecordKeyDoesNotShareARejection(t *testing.T) {
	s := startScript(t)
	transfer := s.submitBatch(s.coordinator, makeTransfer(10)...)
	transfer.requireCommit()
	first := s.submitRejected(s.rival, transfer.makeCollidingTransaction(carol).makeTransferRequest())
	second := s.submitRejected(s.rival, transfer.makeTransferRequest())
	first.requireError(reasonUnavailable)
	second.requireError(reasonAmbiguous)
}

func TestStepWithAnotherRecordKeyDoesNotJoinATransaction(t *testing.T) {
	s := startScript(t)
	transfer := s.beginTransaction(s.coordinator, alice).submitWrites(makeAdd(alice, -10))
	colliding := *transfer
	colliding.id = transfer.makeCollidingTransaction(carol).id
	colliding.submitCommit().requireError(reasonUnavailable)
	transfer.submitCommit(makeAdd(bob, 10)).requireCommit()
	s.requireBalances(90, 110)
}

func TestIDWithAnotherIncarnationHasItsOwnOutcome(t *testing.T) {
	s := startScript(t)
	transfer := s.submitBatch(s.coordinator, makeTransfer(10)...)
	transfer.requireCommit()
	for bit := range 32 {
		fields, err := parakvv1.DecodeTransactionID(transfer.id)
		s.requireSuccess(err)
		fields.Incarnation ^= 1 << bit
		s.submitOutcomeQuery(s.observer, fields.Encode()).requireOutcome(outcomeAborted)
	}
	transfer.queryOutcome().requireOutcome(outcomeCommitted)
}

func TestIDThatRepeatsANonceAfterARestartIsAnotherTransaction(t *testing.T) {
	s := startScript(t)
	first := s.createTransaction(s.coordinator, alice, time.Minute).submitBatch(makeTransfer(10)...)
	firstTimestamp := first.requireCommit()
	crashHosts(s.coordinator)
	s.restartHosts(s.coordinator)
	fields, err := parakvv1.DecodeTransactionID(first.id)
	s.requireSuccess(err)
	fields.Incarnation = s.coordinator.GetNode().DescribeCluster().Incarnation
	second := s.createTransaction(s.coordinator, alice, time.Minute)
	second.id = fields.Encode()
	secondTimestamp := second.submitBatch(makeTransfer(5)...).requireCommit()
	s.submitGet(alice, bob).requireRows("alice=85 bob=115")
	requireEqual(s, "first_timestamp", first.queryOutcome().requireOutcome(outcomeCommitted), firstTimestamp)
	requireEqual(s, "second_timestamp", second.queryOutcome().requireOutcome(outcomeCommitted), secondTimestamp)
}

func TestReplayedStepsOfAnEndedTransactionAreAnsweredInOrder(t *testing.T) {
	s := startScript(t)
	transfer := s.beginTransaction(s.coordinator, alice).submitCommit(makeTransfer(10)...)
	transfer.requireCommit()
	s.waitUntilConverged()
	write := transfer.submitWrites(makeAdd(bob, 1)).call
	transfer.begin = &parakvv1.BeginTransaction{}
	begin, rollback := transfer.submitWrites().call, transfer.submitRollback()
	write.requireError(reasonAmbiguous)
	begin.requireError(reasonAmbiguous)
	rollback.awaitSuccess()
	requireEqual(s, "is_in_order", write.Completed <= begin.Completed && begin.Completed <= rollback.Completed, true)
}
