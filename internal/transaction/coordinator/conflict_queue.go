package coordinator

import (
	"slices"
	"time"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/base/metrics"
	"github.com/lemonfield-pay/parakv/internal/transaction/commitstate"
)

// A transaction counts against the conflictLimit from its first step with a contended key. At the limit, that step waits
// here before it takes any lock. It leaves the admission window, so that it delays no request for other keys.

// conflictQueueDivisor leaves most of a loop's transactions, and half of its lock waiters, to other keys.
const conflictQueueDivisor = 4

// conflictQueue has the transactions that wait for the conflictLimit. They may have started or ended since.
type conflictQueue struct {
	// retries start first, because their clients have already waited.
	retries, firstAttempts []kv.TransactionID
}

func (q *conflictQueue) countQueued() int { return len(q.retries) + len(q.firstAttempts) }

// contentionStage is the state of a transaction in the conflictLimit.
type contentionStage uint8

const (
	contentionNone contentionStage = iota
	contentionQueued
	contentionCounted
)

type contentionState struct {
	stage   contentionStage
	isRetry bool
	// expiresAt is the end of the wait in contentionQueued.
	expiresAt time.Duration
}

// hasContendedKey ignores the span of a scan. Otherwise one busy span would delay the scans of all others.
func (c *Coordinator) hasContendedKey(s *step) bool {
	limit := &c.conflictLimit
	return limit.hasContendedKeys() && (slices.ContainsFunc(s.get.GetKeys(), limit.isContended) ||
		slices.ContainsFunc(s.operations, func(operation *parakvv1.Operation) bool { return limit.isContended(operation.GetKey()) }))
}

// passConflictLimit reports whether s may run now. Otherwise it has queued or aborted the transaction.
func (t *transaction) passConflictLimit(s *step) bool {
	if t.contention.stage == contentionCounted || !t.hasContendedKey(s) {
		return true
	}
	queue := &t.conflictQueue
	switch {
	case queue.countQueued() == 0 && !t.conflictLimit.isReached():
		t.countAsContending()
		return true
	case queue.countQueued() >= t.maxTransactionCount/conflictQueueDivisor:
		t.abortAtConflictLimit()
		return false
	case t.contention.isRetry:
		queue.retries = append(queue.retries, t.meta.ID)
	default:
		queue.firstAttempts = append(queue.firstAttempts, t.meta.ID)
	}
	t.context.Metrics.Count(metrics.TransactionQueued)
	remainingTime := min(s.deadline, t.convertToMonotonic(t.meta.ID.Deadline)) - t.context.Now
	t.contention.stage, t.contention.expiresAt = contentionQueued, t.context.Now+remainingTime/2
	t.requestTick()
	t.admitWaitingSteps()
	return false
}

func (t *transaction) countAsContending() {
	t.contention.stage = contentionCounted
	t.conflictLimit.openCount++
}

func (t *transaction) isInConflictQueue() bool {
	return t.contention.stage == contentionQueued && t.getState() == commitstate.Open
}

func (t *transaction) abortAtConflictLimit() {
	t.context.Metrics.Count(metrics.RequestShed)
	t.abort(parakvv1.NewError(parakvv1.ErrorReason_ERROR_REASON_OVERLOADED,
		"too many transactions of node %d conflict on the keys of this one to start it before its deadline; use Add, or spread the writes over more keys", t.context.NodeID))
}

// leaveConflictQueue runs the step that has waited.
func (t *transaction) leaveConflictQueue() {
	t.countAsContending()
	t.isStepRunning = false
	t.runSteps()
}

// HasStartableTransaction reports whether StartQueuedTransactions has work.
func (c *Coordinator) HasStartableTransaction() bool {
	return c.conflictQueue.countQueued() > 0 && !c.conflictLimit.isReached()
}

// StartQueuedTransactions must follow each batch of events.
func (c *Coordinator) StartQueuedTransactions() {
	for c.HasStartableTransaction() {
		ids := &c.conflictQueue.firstAttempts
		if len(c.conflictQueue.retries) > 0 {
			ids = &c.conflictQueue.retries
		}
		t := c.transactions[(*ids)[0]]
		*ids = (*ids)[1:]
		if t != nil && t.isInConflictQueue() {
			t.leaveConflictQueue()
		}
	}
}

// recordOutcome ends the transaction's part in the conflictLimit. failure is nil for a commit.
func (t *transaction) recordOutcome(failure *parakvv1.Error) {
	limit, isCounted := &t.conflictLimit, t.contention.stage == contentionCounted
	t.contention.stage = contentionNone
	if isCounted {
		limit.openCount--
	}
	switch {
	case failure == nil && isCounted:
		limit.commitCount++
	case failure.GetReason() == reasonConflict:
		limit.recordConflict(t.context.Now, failure.Key, isCounted)
	}
}
