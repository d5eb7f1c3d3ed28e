package hazards

import (
	"fmt"
	"testing"
	"time"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/base/testcheck"
	"github.com/lemonfield-pay/parakv/internal/network/wire"
)

var (
	forwardedRequests  = matchKinds(wire.KindForwardedRequest)
	forwardedResponses = matchKinds(wire.KindForwardedResponse)
)

// beginForwarded returns a transaction with an ID of the coordinator, whose requests go to the rival.
func (s *script) beginForwarded() *transaction {
	t := s.beginTransaction(s.coordinator, alice)
	t.host = s.rival
	return t
}

func TestBatchCommitsThroughAnotherNodeThanThatOfItsID(t *testing.T) {
	s := startScript(t)
	transfer := s.beginForwarded().submitBatch(makeTransfer(10)...)
	if committed, queried := transfer.requireCommit(), transfer.queryOutcome().requireOutcome(outcomeCommitted); committed != queried {
		s.Fatalf("commit_timestamp=%v, but the outcome has %v", committed, queried)
	}
	s.beginForwarded().submitBatch(makeTransfer(91)...).requireError(parakvv1.ErrorReason_ERROR_REASON_CONDITION_FAILED)
	s.requireBalances(90, 110)
}

func TestStepsRunThroughAnotherNodeThanThatOfTheirID(t *testing.T) {
	s := startScript(t)
	transfer := s.beginForwarded().submitWrites(makeAdd(alice, -10))
	transfer.submitGet(alice).requireRows(alice + "=90")
	transfer.submitCommit(makeAdd(bob, 10)).requireCommit()
	s.requireBalances(90, 110)
}

func TestRepeatedForwardingAppliesOnce(t *testing.T) {
	s := startScript(t)
	requests := s.recordMessages(messages{class: forwardedRequests})
	s.beginForwarded().submitBatch(makeTransfer(10)...).requireCommit()
	if requests.countMessages() != 1 {
		s.Fatalf("request_count=%d, expected 1", requests.countMessages())
	}
	requests.releaseMessages()
	s.runFor(time.Second)
	s.requireBalances(90, 110)
}

func TestForwardedBatchThatArrivesAfterItsDefiniteErrorDoesNotCommit(t *testing.T) {
	s := startScript(t)
	requests := s.holdMessages(messages{class: forwardedRequests})
	s.beginForwarded().submitBatch(makeTransfer(10)...).requireError(reasonUnavailable)
	requests.releaseMessages()
	s.runFor(time.Second)
	s.requireBalances(100, 100)
}

// The forwarding node cannot tell whether the commit is that of this batch or of another with its ID.
func TestLostResponseOfAForwardedCommitIsAmbiguous(t *testing.T) {
	s := startScript(t)
	s.holdMessages(messages{class: forwardedResponses})
	s.beginForwarded().submitBatch(makeTransfer(10)...).requireError(reasonAmbiguous)
	s.requireBalances(90, 110)
}

const forwardedTimeout = 300 * time.Millisecond

// submitForwardedTransfer returns at the instant at which the coordinator responds, and holds that response.
func (s *script) submitForwardedTransfer() (*transaction, *capture) {
	responses := s.holdMessages(messages{class: forwardedResponses})
	transfer := s.createTransaction(s.coordinator, alice, forwardedTimeout)
	transfer.host = s.rival
	transfer.submitBatch(makeTransfer(10)...)
	responses.awaitMessage()
	return transfer, responses
}

func TestForwardedCommitIsDefiniteIfItsResponseFollowsItsDeadline(t *testing.T) {
	s := startScript(t)
	transfer, responses := s.submitForwardedTransfer()
	s.runFor(forwardedTimeout)
	transfer.requirePending()
	responses.releaseMessages()
	transfer.requireCommit()
}

func TestForwardedCommitIsDefiniteIfItsCoordinatorLearnsOfItAfterItsDeadline(t *testing.T) {
	s := startScript(t)
	replies := s.holdMessages(messages{class: matchKinds(wire.KindPrepareResult, wire.KindBatchResult, wire.KindOutcome), to: s.coordinator})
	decisions := s.holdMessages(messages{class: decisions, from: s.coordinator})
	requests := s.recordMessages(messages{class: forwardedRequests})
	transfer := s.createTransaction(s.coordinator, alice, forwardedTimeout)
	transfer.host = s.rival
	transfer.submitBatch(makeTransfer(10)...)
	s.awaitLockCount(bob, 1)
	transfer.queryOutcome().requireOutcome(outcomeCommitted)
	s.runFor(forwardedTimeout)
	transfer.requirePending()
	requireBelow(s, "min_request_count", 1, requests.countMessages())
	replies.releaseMessages()
	decisions.releaseMessages()
	transfer.requireCommit()
	s.requireBalances(90, 110)
}

func TestForwardedCommitEndsSoonAfterItsDeadlineIfNoResponseCanFollow(t *testing.T) {
	for name, loseResponse := range map[string]func(*script, *capture){
		"lost response": func(_ *script, responses *capture) { responses.dropMessages() },
		"crash": func(s *script, responses *capture) {
			s.runFor(forwardedTimeout + quietPeriod)
			crashHosts(s.coordinator)
			responses.dropMessages()
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := startScript(t)
			transfer, responses := s.submitForwardedTransfer()
			loseResponse(s, responses)
			transfer.requireError(reasonAmbiguous)
			requireBelow(s, "latency", transfer.Completed-transfer.Submitted, forwardedTimeout+time.Second)
			s.requireBalances(90, 110)
		})
	}
}

func TestBatchWithTheIDOfAFailedNodeGetsAPromptDefiniteError(t *testing.T) {
	for name, injectFault := range map[string]func(*script){
		"crash": func(s *script) { crashHosts(s.coordinator) },
		"restart": func(s *script) {
			crashHosts(s.coordinator)
			s.restartHosts(s.coordinator)
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := startScript(t)
			transfer := s.beginForwarded()
			injectFault(s)
			transfer.submitBatch(makeTransfer(10)...).requireError(reasonUnavailable)
			if latency := transfer.Completed - transfer.Submitted; latency > time.Second {
				s.Fatalf("latency=%v, expected at most 1s", latency)
			}
			s.requireBalances(100, 100)
		})
	}
}

func TestForwardedTransactionsOfASilentClientShareOneBlockingLimit(t *testing.T) {
	s := startScript(t)
	connection := s.rival.Connect()
	s.queueLockingReads(40, func(int) *transaction {
		open := s.beginForwarded()
		open.connection = connection
		return open
	})
	transfer := s.submitBatch(s.observer, makeTransfer(10)...)
	transfer.requireCommit()
	var violation error
	if latency, limit := transfer.Completed-transfer.Submitted, blockingLimit+maxReleaseDelay; latency >= limit {
		violation = fmt.Errorf("latency=%v, expected below %v", latency, limit)
	}
	testcheck.ExpectFailure(t, "Forwarded transactions of a paused client block a key in turn", violation)
}
