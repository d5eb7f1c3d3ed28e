package coordinator

import (
	"bytes"
	"slices"
	"time"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/transaction/commitstate"
)

// A client retries most failures under a new ID. So a cancellation stops a transaction
// only if CANCELED is the first failure that its client gets, whatever caused the abort.

const (
	// maxCanceledIDCount bounds Coordinator.canceledIDs. They do not expire, because a client may stall for any time.
	maxCanceledIDCount = 1024
	// cancellationPollInterval spaces the checks of a canceled transaction that waits for its record.
	cancellationPollInterval = 10 * time.Millisecond
)

// CancelTransaction aborts the transaction if this loop coordinates it and it can still abort.
// It calls done once the client's response is determined, with true if that is CANCELED.
func (c *Coordinator) CancelTransaction(id parakvv1.TransactionID, done func(isCanceled bool)) {
	meta := ConvertFromClientID(id)
	if t := c.transactions[meta.ID]; t != nil && bytes.Equal(t.encodedID, id.Encode()) {
		t.cancel()
		if !t.getState().HasEnded() {
			c.runAfter(cancellationPollInterval, func() { c.CancelTransaction(id, done) })
			return
		}
	}
	done(c.isCanceled(meta.ID))
}

func (t *transaction) cancel() {
	t.isCancellationRequested = true
	switch state := t.getState(); {
	case state.CanAbort():
		t.abort(newCanceledError(t.meta.ID))
	case t.deferredAbort != nil:
		t.calls.Cancel(t.router)
		t.abortCause = abortCause{failure: newCanceledError(t.meta.ID)}
		t.resumeAbort()
	case state == commitstate.Aborting:
		t.calls.Cancel(t.router) // The read that confirms a failed condition may wait for a lock.
		t.fail(newCanceledError(t.meta.ID))
	case state == commitstate.Aborted && !t.isEndReported:
		t.failure = t.recordCancellation()
	}
}

// recordCancellation returns the failure for the client. It requires that the abort is certain.
func (t *transaction) recordCancellation() *parakvv1.Error {
	if !t.isCanceled(t.meta.ID) {
		t.canceledIDs = append(t.canceledIDs[max(len(t.canceledIDs)+1-maxCanceledIDCount, 0):], t.meta.ID)
	}
	return newCanceledError(t.meta.ID)
}

func (c *Coordinator) isCanceled(id kv.TransactionID) bool { return slices.Contains(c.canceledIDs, id) }

// findCancellation returns the failure of a canceled transaction, and otherwise nil.
func (c *Coordinator) findCancellation(id kv.TransactionID) *parakvv1.Error {
	if !c.isCanceled(id) {
		return nil
	}
	return newCanceledError(id)
}

func newCanceledError(id kv.TransactionID) *parakvv1.Error {
	return parakvv1.NewError(parakvv1.ErrorReason_ERROR_REASON_CANCELED, "an operator canceled transaction %v", id)
}
