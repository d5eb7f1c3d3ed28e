package coordinator

import (
	"slices"
	"time"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/base/hlc"
	"github.com/lemonfield-pay/parakv/internal/base/metrics"
	"github.com/lemonfield-pay/parakv/internal/transaction/commitstate"
)

const (
	// maxAbortMargin limits the part of a long timeout that is kept for the abort.
	maxAbortMargin = 500 * time.Millisecond
	// maxCheckInterval bounds the effect of a step of cluster time, or a longer round, on a timeout.
	maxCheckInterval = 200 * time.Millisecond
)

func getAbortMargin(timeout time.Duration) time.Duration { return min(timeout/4, maxAbortMargin) }

// getMinCommitTimeout returns the time that an abort needs to give a definite response:
// a timer's delay and one replicated command. No commit starts with less, or continues unless isAwaitingSyncs.
func (c *Coordinator) getMinCommitTimeout() time.Duration {
	commandTime, _ := c.context.Liveness.GetCommandTime()
	return parakvv1.MinCommitTimeout + commandTime
}

// isAwaitingSyncs reports whether a staged commit may only be waiting for its syncs. An abort would wait for later ones.
func (t *transaction) isAwaitingSyncs() bool {
	_, syncTime := t.context.Liveness.GetCommandTime()
	return t.hasAwaitedOnlySyncs(syncTime) || t.isAwaitingSlowSyncs()
}

// isAwaitingSlowSyncs allows for syncs that take slowSyncFactor times the estimate, until the deadline. The
// abort's syncs would then be as slow, so the time that is kept for it would not suffice. A failover ends that allowance.
func (t *transaction) isAwaitingSlowSyncs() bool {
	const slowSyncFactor = 2
	_, syncTime := t.context.Liveness.GetCommandTime()
	return t.hasAwaitedOnlySyncs(min(slowSyncFactor*syncTime, t.commitDeadline-t.stageStartedAt)) && !t.calls.IsAwaitingFailover(t.router)
}

// hasAwaitedOnlySyncs reports whether the commit was staged less than maxDuration ago. After a wait for a lock, its syncs may have only begun.
func (t *transaction) hasAwaitedOnlySyncs(maxDuration time.Duration) bool {
	return t.getState() == commitstate.Staged && t.context.Now-t.stageStartedAt < maxDuration && !t.hasWaited
}

// convertToMonotonic returns the monotonic time at which cluster time reaches timestamp.
func (c *Coordinator) convertToMonotonic(timestamp hlc.Timestamp) time.Duration {
	return c.context.Now + timestamp.Sub(c.context.Clock.Peek())
}

// LimitDeadline returns the deadline of transactionID, if that is valid and precedes deadline.
func (c *Coordinator) LimitDeadline(transactionID []byte, deadline time.Duration) time.Duration {
	if len(transactionID) == 0 {
		return deadline
	}
	meta, failure := c.parseTransactionID(transactionID)
	if failure != nil {
		return deadline
	}
	return min(deadline, c.convertToMonotonic(meta.ID.Deadline))
}

// getStepDeadline applies the deadline in cluster time that a commit may carry. Unlike the
// request's timeout, it accounts for the time that the request spent on its way.
func (c *Coordinator) getStepDeadline(commit *parakvv1.CommitTransaction, requestDeadline time.Duration) time.Duration {
	deadline := commit.GetDeadlineMicroseconds()
	if deadline == 0 || deadline > c.context.Clock.Peek().Add(parakvv1.MaxTimeout).Microseconds() {
		return requestDeadline
	}
	return min(requestDeadline, c.convertToMonotonic(hlc.MakeTimestamp(deadline, 0)))
}

// isCommitLate reports whether a commit with operations is queued and has less than minTimeout left.
func (t *transaction) isCommitLate(minTimeout time.Duration) bool {
	return t.commitDeadline != 0 && t.commitDeadline-t.context.Now < minTimeout
}

func (t *transaction) abortLateCommit() {
	t.context.Metrics.Count(metrics.TransactionTimedOut)
	t.abort(parakvv1.NewError(reasonUnavailable, "transaction %v reached its deadline before it could commit: remaining_time=%v is below min_commit_timeout=%v",
		t.meta.ID, max(t.commitDeadline-t.context.Now, 0).Round(time.Microsecond), t.getMinCommitTimeout().Round(time.Microsecond)))
}

// getNextCheckTime returns a time before which tick has nothing to do, unless requestTick is called.
func (t *transaction) getNextCheckTime(clusterTime hlc.Timestamp) time.Duration {
	now := t.context.Now
	if t.getState().HasEnded() {
		return now + maxCheckInterval
	}
	if t.woundKey != nil || t.deferredAbort != nil {
		return now
	}
	checkAt := min(now+maxCheckInterval, now+t.abortAfter.Sub(clusterTime), now+t.idleTimeout)
	if len(t.steps) == 0 {
		checkAt = min(checkAt, t.getIdleDeadline())
	}
	if t.hasWaited && t.connection != nil && t.isKeptOpen() {
		// From then on, another event loop may mark the connection as silent.
		checkAt = min(checkAt, t.connection.getActivityTime()+t.getBlockingLimit())
	}
	if t.isInConflictQueue() {
		checkAt = min(checkAt, t.contention.expiresAt)
	}
	if t.commitDeadline != 0 {
		checkAt = min(checkAt, t.commitDeadline-2*t.getMinCommitTimeout())
	}
	for _, s := range t.steps {
		checkAt = min(checkAt, s.abortAt)
	}
	return checkAt
}

// requestTick requires a transaction that is not removed.
func (t *transaction) requestTick() { t.transactionOrder[t.position].checkAt = 0 }

func (t *transaction) hasOverdueStep() bool {
	return slices.ContainsFunc(t.steps, func(s *step) bool { return t.context.Now >= s.abortAt })
}
