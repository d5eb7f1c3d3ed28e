package hazards

import (
	"testing"
	"time"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/network/wire"
)

const reasonCanceled = parakvv1.ErrorReason_ERROR_REASON_CANCELED

// startCancellation returns a function that awaits the response, and checks its may_be_retried.
func (t *transaction) startCancellation() (requireMayBeRetried func(expected bool)) {
	id, err := parakvv1.DecodeTransactionID(t.id)
	t.script.requireSuccess(err)
	var response *parakvv1.CancelTransactionResponse
	t.host.GetNode().CancelTransaction(id, func(result *parakvv1.CancelTransactionResponse) { response = result })
	t.script.runFor(time.Millisecond)
	return func(expected bool) {
		t.script.Helper()
		t.script.waitUntil("the cancellation has a response", func() bool { return response != nil })
		requireEqual(t.script, "may_be_retried", response.MayBeRetried, expected)
	}
}

func TestCanceledDuplicateThatWaitsForItsOriginalGetsNoConflict(t *testing.T) {
	s := startScript(t)
	original := s.beginTransaction(s.rival, carol).submitWrites(makePutIfAbsent(carol, "original"))
	s.awaitLockCount(carol, 1)
	duplicate := s.submitBatch(s.coordinator, makePutIfAbsent(carol, "duplicate"), makeAdd(bob, 10))
	s.runFor(50 * time.Millisecond)
	requireEqual(s, "is_done", duplicate.IsDone(), false)

	duplicate.startCancellation()(false)
	original.submitRollback().awaitSuccess()
	duplicate.requireError(reasonCanceled)
	duplicate.queryOutcome().requireOutcome(outcomeAborted)
}

func TestCancellationEndsADeferredAbort(t *testing.T) {
	s := startScript(t)
	open := s.beginTransaction(s.coordinator, bob).reserveKey(bob)
	replies := s.holdMessages(messages{class: readReplies, to: s.coordinator})
	open.submitCommit(makeAdd(alice, -5000))
	replies.awaitMessage()

	open.startCancellation()(false)
	open.requireError(reasonCanceled)
	replies.releaseMessages()
	s.awaitLockCount(bob, 0)
}

func TestCancellationReplacesTheCauseOfAnAbortThatWaitsForItsRecord(t *testing.T) {
	s := startScript(t)
	s.holdMessages(messages{class: prepares, key: bob, from: s.coordinator})
	aborts := s.holdMessages(messages{class: decisions, from: s.coordinator})
	transfer := s.createTransaction(s.coordinator, alice, time.Second).submitBatch(makeTransfer(10)...)
	aborts.awaitMessage()

	requireMayBeRetried := transfer.startCancellation()
	aborts.releaseMessages()
	transfer.requireError(reasonCanceled)
	requireMayBeRetried(false)
}

func TestCancellationThatFollowsACommitDecisionChangesNothing(t *testing.T) {
	s := startScript(t)
	reader := s.beginTransaction(s.coordinator, alice)
	reader.submitGet(alice).awaitSuccess()
	replies := s.holdMessages(messages{class: matchKinds(wire.KindOutcome), to: s.coordinator})
	reader.submitCommit()
	replies.awaitMessage()

	requireMayBeRetried := reader.startCancellation()
	replies.releaseMessages()
	requireEqual(s, "commit_timestamp", reader.queryOutcome().requireOutcome(outcomeCommitted), reader.requireCommit())
	requireMayBeRetried(true)
	reader.submitRollback().awaitSuccess()
}

func TestCanceledIdleTransactionFailsItsNextStepAfterAnyPause(t *testing.T) {
	for name, pauses := range map[string]struct{ before, after time.Duration }{
		"no pause":                      {},
		"canceled after its idle abort": {before: 1500 * time.Millisecond},
		"resumed after its deadline":    {after: 15 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			s := startScript(t)
			committer, other := s.createTransaction(s.coordinator, alice, 3*time.Second), s.createTransaction(s.coordinator, bob, 3*time.Second)
			for _, open := range []*transaction{committer, other} {
				open.begin.IdleTimeoutMicroseconds = uint64(time.Second.Microseconds())
				open.submitWrites(makeAdd(alice, 1))
			}
			s.runFor(pauses.before + 10*time.Millisecond)
			committer.startCancellation()(false)
			other.startCancellation()(false)
			s.runFor(pauses.after)

			committer.submitCommit().requireError(reasonCanceled)
			other.submitRollback().requireError(reasonCanceled)
			committer.startCancellation()(false)
		})
	}
}

func TestCancellationAfterTheClientGotARetryableFailureReportsThat(t *testing.T) {
	s := startScript(t)
	open := s.beginTransaction(s.coordinator, alice)
	open.begin.IdleTimeoutMicroseconds = uint64(time.Second.Microseconds())
	open.submitWrites(makeAdd(alice, 1)).awaitSuccess()
	s.runFor(1500 * time.Millisecond)
	open.submitGet(bob).requireError(reasonUnavailable)

	open.startCancellation()(true)
	open.submitRollback().awaitSuccess()
	open.startCancellation()(true)
}
