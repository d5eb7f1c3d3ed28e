package hazards

import (
	"testing"
	"time"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/node"
	"github.com/lemonfield-pay/parakv/internal/transaction/coordinator"
)

const (
	statePending   = parakvv1.TransactionState_TRANSACTION_STATE_PENDING
	stateStaging   = parakvv1.TransactionState_TRANSACTION_STATE_STAGING
	stateCommitted = parakvv1.TransactionState_TRANSACTION_STATE_COMMITTED
)

func (t *transaction) requireState(expected parakvv1.TransactionState) *parakvv1.InspectTransactionResponse {
	s := t.script
	s.Helper()
	var inspection coordinator.Inspection
	s.observer.GetNode().InspectTransaction(t.id, stepTimeout, func(result coordinator.Inspection) { inspection = result })
	s.waitUntil("the inspection has a result", func() bool { return inspection != coordinator.Inspection{} })
	if inspection.Response.GetState() != expected {
		s.Fatalf("inspection=%v, expected state=%v", inspection, expected)
	}
	return inspection.Response
}

func TestInspectionDoesNotFenceATransactionWithoutARecord(t *testing.T) {
	s := startScript(t)
	transfer := s.beginTransaction(s.coordinator, alice)
	transfer.requireState(statePending)

	commitTimestamp := transfer.submitBatch(makeTransfer(10)...).requireCommit()
	s.awaitRecordCount(alice, 0)
	requireEqual(s, "commit_timestamp", transfer.requireState(stateCommitted).CommitTimestamp, uint64(commitTimestamp))
}

func TestInspectionDoesNotRecoverAStagingRecord(t *testing.T) {
	s := startScript(t)
	transfer, replies := s.stageTransfer(stepTimeout)
	staging := transfer.requireState(stateStaging)
	requireEqual(s, "in_flight_key_count", len(staging.InFlightKeys), 1)
	requireEqual(s, "in_flight_key", string(staging.InFlightKeys[0]), bob)
	requireEqual(s, "commit_timestamp", staging.CommitTimestamp, 0)
	s.runFor(quietPeriod)
	transfer.requireState(stateStaging)
	s.requireEventCount("recovery_started", 0)

	replies.releaseMessages()
	transfer.requireCommit()
}

func TestInspectionPastTheDeadlineDoesNotReportAProposedCommitAsAborted(t *testing.T) {
	const timeout = 100 * time.Millisecond
	s := startScript(t)
	leader, _, _ := s.getInitialMembers(carol)
	appends := s.holdMessages(messages{class: replication, key: carol, from: leader})
	put := s.createTransaction(s.coordinator, carol, timeout).submitBatch(makePut(carol, "1"))
	s.awaitProposal(carol, leader)
	s.runFor(2 * timeout)
	put.requireState(statePending)

	appends.releaseMessages()
	s.submitGet(carol).requireRows("carol=1")
	put.requireState(stateCommitted)
}

func TestLockListShowsAWaitingReadWithoutATransaction(t *testing.T) {
	s := startScript(t)
	transfer, replies := s.stageTransfer(stepTimeout)
	read := s.submitGet(bob)
	s.awaitEvent("lock_wait")
	var list *parakvv1.ListLocksResponse
	s.awaitLeaseholder(bob).Host.GetNode().ListLocks(node.LockQuery{Limit: 10}, func(response *parakvv1.ListLocksResponse) { list = response })
	s.waitUntil("the locks are listed", func() bool { return list != nil })
	requireEqual(s, "wait_count", len(list.Waits), 1)
	requireEqual(s, "waiter_id", string(list.Waits[0].TransactionId), "")
	requireEqual(s, "blocker_id", string(list.Waits[0].BlockerTransactionId), string(transfer.id))
	replies.releaseMessages()
	read.requireRows("bob=110")
}
