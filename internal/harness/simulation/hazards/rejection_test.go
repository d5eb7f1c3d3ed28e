package hazards

import (
	"testing"
	"time"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/harness/simulation"
)

// submitRejected submits a request that admission rejects, because no restore is running.
func (s *script) submitRejected(host *simulation.Host, request *parakvv1.Request) call {
	request.RestoreId = 7
	return s.submitRequest(host, request)
}

func (t *transaction) makeTransferRequest() *parakvv1.Request {
	return &parakvv1.Request{Body: &parakvv1.Request_CommitBatch{CommitBatch: &parakvv1.CommitBatchRequest{Operations: makeTransfer(10), TransactionId: t.id}}}
}

func TestSecondDeliveryOfACommittedBatchGetsNoDefiniteError(t *testing.T) {
	const timeout = time.Second
	for name, deliverAgain := range map[string]func(*script, *transaction) call{
		"same node":                func(s *script, t *transaction) call { return s.submitRequest(t.host, t.makeTransferRequest()) },
		"other node":               func(s *script, t *transaction) call { return s.submitRequest(s.rival, t.makeTransferRequest()) },
		"rejected by admission":    func(s *script, t *transaction) call { return s.submitRejected(t.host, t.makeTransferRequest()) },
		"rejected by another node": func(s *script, t *transaction) call { return s.submitRejected(s.rival, t.makeTransferRequest()) },
		"past the deadline": func(s *script, t *transaction) call {
			s.runFor(3 * timeout)
			return s.submitRequest(t.host, t.makeTransferRequest())
		},
		"after the coordinator forgot the ID": func(s *script, t *transaction) call {
			s.runFor(15 * timeout)
			return s.submitRequest(t.host, t.makeTransferRequest())
		},
		"restarted node": func(s *script, t *transaction) call {
			crashHosts(t.host)
			s.restartHosts(t.host)
			return s.submitRequest(t.host, t.makeTransferRequest())
		},
		"node that is not ready": func(s *script, t *transaction) call {
			crashHosts(t.host)
			t.host.Restart()
			s.waitUntil("the node is open", func() bool { return t.host.GetNode() != nil })
			return s.submitRequest(t.host, t.makeTransferRequest())
		},
		"commit step": func(_ *script, t *transaction) call {
			t.begin = nil
			return t.submitCommit().call
		},
		"first step at another node": func(s *script, t *transaction) call {
			t.host = s.rival
			return t.submitWrites(makeTransfer(10)...).call
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := startScript(t)
			transfer := s.createTransaction(s.coordinator, alice, timeout).submitBatch(makeTransfer(10)...)
			transfer.requireCommit()
			s.waitUntilConverged()
			failure := deliverAgain(s, transfer).requireError(reasonAmbiguous)
			s.submitOutcomeQuery(s.observer, failure.TransactionId).requireOutcome(outcomeCommitted)
			s.requireBalances(90, 110)
		})
	}
}

func TestDeliveryAfterADefiniteErrorDoesNotCommit(t *testing.T) {
	for name, deliverFirst := range map[string]func(*script, *transaction) call{
		"other node whose forwarding fails": func(s *script, t *transaction) call {
			s.holdMessages(messages{class: forwardedRequests})
			return s.submitRequest(s.rival, t.makeTransferRequest())
		},
		"rejected by another node": func(s *script, t *transaction) call { return s.submitRejected(s.rival, t.makeTransferRequest()) },
		"rejected by admission":    func(s *script, t *transaction) call { return s.submitRejected(t.host, t.makeTransferRequest()) },
		"commit step": func(_ *script, t *transaction) call {
			t.begin = nil
			return t.submitCommit().call
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := startScript(t)
			transfer := s.beginTransaction(s.coordinator, alice)
			deliverFirst(s, transfer).requireError(reasonUnavailable)
			if response := transfer.submitBatch(makeTransfer(10)...).awaitResponse(); response.GetError() == nil {
				s.Fatalf("response=%v, expected an error", response)
			}
			s.requireBalances(100, 100)
		})
	}
}

func TestRejectedDeliveryDuringACommitGetsNoDefiniteError(t *testing.T) {
	s := startScript(t)
	transfer, replies := s.stageTransfer(parakvv1.DefaultTransactionTimeout)
	second := s.submitRejected(transfer.host, transfer.makeTransferRequest())
	second.requirePending()
	replies.releaseMessages()
	transfer.requireCommit()
	second.requireError(reasonAmbiguous)
}

func TestRejectedStepAbortsItsTransaction(t *testing.T) {
	s := startScript(t)
	transfer := s.beginTransaction(s.coordinator, bob).submitWrites(makeAdd(bob, 10))
	debit := s.submitRejected(transfer.host, &parakvv1.Request{Body: &parakvv1.Request_Step{
		Step: &parakvv1.TransactionStep{TransactionId: transfer.id, Operations: operations{makeAdd(alice, -10)}},
	}})
	transfer.submitCommit()
	debit.requireError(reasonUnavailable)
	transfer.requireError(reasonUnavailable)
	s.requireBalances(100, 100)
}
