package coordinator

import (
	"slices"
	"time"

	"github.com/lemonfield-pay/parakv/internal/transaction/commitstate"
	"github.com/lemonfield-pay/parakv/internal/transaction/locktable"
)

// A failed condition is reported only if the transaction's reads still hold. The writers that wait for a reservation would
// change its key first in every attempt. So a transaction with reservations confirms the condition before it releases them.

// The deferral lasts at most for the longer of these.
const (
	maxAbortDeferral           = locktable.StalledLockAge / 2
	maxAbortDeferralRoundCount = 8
)

// deferredAbort has the actions of an abort that the state machine has already begun.
type deferredAbort struct {
	actions  commitstate.Outbox
	resumeAt time.Duration
}

func (t *transaction) shouldDeferAbort() bool {
	if t.abortCause.conditionKey == nil || t.isAbortUrgent() {
		return false
	}
	return t.reservedSpans.CountSpans() > 0 || slices.ContainsFunc(t.keys, func(entry keyEntry) bool { return entry.isReserved })
}

// isAbortUrgent reports whether an older transaction waits, which the confirming read may need, or a step is near its deadline.
func (t *transaction) isAbortUrgent() bool {
	return t.woundKey != nil || t.isCommitLate(t.getMinCommitTimeout()) || t.hasOverdueStep()
}

func (t *transaction) deferAbort(event commitstate.Event) {
	t.deferredAbort = &deferredAbort{resumeAt: t.context.Now + max(maxAbortDeferral, maxAbortDeferralRoundCount*t.context.Liveness.GetRoundTime())}
	t.machine.Step(event, &t.deferredAbort.actions)
	t.calls.Cancel(t.router)
	t.requestTick()
	t.confirmCondition(t.abortCause.conditionKey, t.abortCause.failure)
}

// resumeAbort confirms the condition again, unless abortCause has been replaced.
func (t *transaction) resumeAbort() {
	deferred := t.deferredAbort
	t.deferredAbort = nil
	t.performActions(&deferred.actions)
}
