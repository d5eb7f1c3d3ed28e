package coordinator

import (
	"bytes"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/base/metrics"
	"github.com/lemonfield-pay/parakv/internal/base/tracing"
	"github.com/lemonfield-pay/parakv/internal/network/wire"
	"github.com/lemonfield-pay/parakv/internal/storage/command"
	"github.com/lemonfield-pay/parakv/internal/transaction/commitstate"
)

// abortCause is what the client is told once an abort is certain.
type abortCause struct {
	failure *parakvv1.Error
	// conditionKey is set if the operations on it seem to fail. failure is then optional, and applies if they do not.
	conditionKey []byte
	// keyRead has validThrough if the rejection read that key, and the version unless its value is large.
	keyRead keyReadResult
}

func (t *transaction) abort(failure *parakvv1.Error) { t.abortForCondition(nil, failure) }

// abortForCondition aborts because the operations on key cannot succeed.
func (t *transaction) abortForCondition(key []byte, unconfirmed *parakvv1.Error) {
	t.abortCause = abortCause{failure: unconfirmed, conditionKey: key}
	t.requestAbort(false)
}

// requestAbort need not ask the record if this or a deferred rejection is fenced.
func (t *transaction) requestAbort(isFenced bool) {
	t.beginStage(tracing.SecondRound)
	event := commitstate.Event{Kind: commitstate.AbortRequested}
	if isFenced || t.deferredRejection != nil {
		event.Kind = commitstate.PrepareFenced
	}
	if t.shouldDeferAbort() {
		t.deferAbort(event)
	} else {
		t.applyEvent(event)
	}
}

// handleRejection aborts, unless a key exists and the first operation may fail for the same reason. A repeated
// transfer finds all its rows, but only the rejection of its first operation needs no confirming read.
func (t *transaction) handleRejection(result *wire.PrepareResult) {
	switch {
	case !t.isFirstResultAwaited(result):
		t.abortForRejection(result)
	case t.deferredRejection == nil:
		t.deferredRejection = &wire.PrepareResult{Status: result.Status, Key: bytes.Clone(result.Key), IsFenced: true}
	}
}

// resumeRejection aborts once the deferred rejection has nothing to wait for.
func (t *transaction) resumeRejection() {
	if result := t.deferredRejection; result != nil && t.getState() == commitstate.Staged && !t.isFirstResultAwaited(result) {
		t.abortForRejection(result)
	}
}

// isFirstResultAwaited is false while any Prepare waits for a lock, which may take far longer than a read.
func (t *transaction) isFirstResultAwaited(result *wire.PrepareResult) bool {
	if result.Status != wire.PrepareConditionFailed || !result.IsFenced || t.getState() != commitstate.Staged || t.calls.IsWaiting() {
		return false
	}
	first := &t.keys[0]
	if first.write.Requires&t.keys[t.getOrCreateKeyIndex(result.Key)].write.Requires&kv.RequireAbsent == 0 {
		return false
	}
	for call := range t.calls.IterateOutstanding() {
		if call.Group == t.getGroup(first) {
			return true
		}
	}
	return false
}

// abortForRejection follows a rejection that names a key.
func (t *transaction) abortForRejection(result *wire.PrepareResult) {
	switch {
	case result.Status == wire.PrepareConflict:
		t.abortCause = abortCause{failure: newChangedKeyError(result.Key)}
	case result.Status == wire.PrepareQueueFull:
		t.abortCause = abortCause{failure: newQueueFullError(result.Key)}
	case result.Version != nil:
		t.abortCause = abortCause{conditionKey: result.Key, keyRead: keyReadResult{versions: []kv.Version{*result.Version}, validThrough: result.LockTimestamp}}
	default:
		t.abortCause = abortCause{conditionKey: result.Key, keyRead: keyReadResult{validThrough: result.LockTimestamp}}
	}
	t.requestAbort(result.IsFenced)
}

// notifyAbort sends the resolutions first: behind the Decide, locks would stay until that is replicated.
func (t *transaction) notifyAbort() {
	t.resolver.SendDueBatches()
	t.router.Notify(t.recordGroup, &wire.Decide{Decide: command.Decide{ID: t.meta.ID, RecordKey: t.meta.RecordKey, Decision: command.MakeAbort()}})
}

func (t *transaction) reportAbort() {
	switch cause := t.abortCause; {
	case cause.conditionKey != nil:
		t.confirmCondition(cause.conditionKey, cause.failure)
	case cause.failure != nil:
		t.fail(cause.failure)
	default:
		t.fail(parakvv1.NewError(reasonUnavailable, "transaction %v was aborted by recovery", t.meta.ID))
	}
}

// fail ends a transaction whose abort is certain.
func (t *transaction) fail(failure *parakvv1.Error) {
	t.applyEvent(commitstate.Event{Kind: commitstate.AbortReported})
	t.context.Metrics.Count(metrics.TransactionAborted)
	t.abortedIDs.Add(t.meta.ID)
	if t.isCancellationRequested {
		failure = t.recordCancellation()
	}
	t.failSteps(failure)
}

func (t *transaction) failSteps(failure *parakvv1.Error) {
	t.recordOutcome(failure)
	failure.Priority = uint64(t.getRetryPriority())
	t.failure, t.idleSince = failure, t.context.Now
	t.finishTrace()
	t.runSteps()
}
