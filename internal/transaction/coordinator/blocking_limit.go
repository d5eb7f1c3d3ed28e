package coordinator

import (
	"slices"
	"time"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/base/metrics"
	"github.com/lemonfield-pay/parakv/internal/base/pacing"
	"github.com/lemonfield-pay/parakv/internal/network/wire"
	"github.com/lemonfield-pay/parakv/internal/transaction/commitstate"
)

// An open transaction keeps its locks and memory for as long as its client takes. That harms nobody until another
// request needs them, and then it does not matter whether the client is dead, paused or only slow. So one rule
// covers all: an open transaction is aborted once it has blocked other requests for its blocking limit.
//
//  1. A leaseholder repeats a wire.Push with BlockedKey while any request waits for a lock of the transaction,
//     or is refused because of the size of its locks.
//  2. The coordinator adds up the time between these reports, except while the transaction itself waits for the cluster.
//  3. At the limit, or at the first report after the client has been idle for that long, it aborts the transaction.
//  4. The retry has twice the limit, so that a slow transaction can finish, up to the setting max-blocking-time.
//  5. The coordinator tells the leaseholders whether the transaction has reached its limit or idle timeout. If so,
//     they give the first attempts that were queued behind it a shorter limit on their idle time.

// maxLimitDoublingCount takes the limit past parakvv1.MaxTimeout.
const maxLimitDoublingCount = 10

// blockingState is what a transaction has used of its blocking limit.
type blockingState struct {
	// elapsed is the time for which it has blocked other requests.
	elapsed time.Duration
	// reportedAt is the time of the latest report, or zero.
	reportedAt time.Duration
	// abortCount counts the attempts that were aborted at their limit.
	abortCount uint32
	// blockedGroups are the leaseholders that have asked for the wire.LimitStatus.
	blockedGroups []awaitingGroup
}

func (t *transaction) getBlockingLimit() time.Duration {
	doubled := pacing.InitialBlockingLimit << min(t.blocking.abortCount, maxLimitDoublingCount)
	return max(min(doubled, t.context.Directory.Settings.MaxBlockingTime), t.MinBlockingLimit)
}

// isKeptOpen reports whether the transaction is interactive and has not started to commit.
func (t *transaction) isKeptOpen() bool {
	return t.getState() == commitstate.Open && (len(t.steps) == 0 || !t.steps[0].isCommit)
}

// addBlockedGroup responds to each report, because a response may be lost and a new leaseholder has none.
func (t *transaction) addBlockedGroup(group awaitingGroup) {
	if !slices.Contains(t.blocking.blockedGroups, group) {
		t.blocking.blockedGroups = append(t.blocking.blockedGroups, group)
	}
	t.sendLimitStatus(group, wire.LimitNotReached)
}

func (t *transaction) sendLimitStatus(to awaitingGroup, status wire.LimitStatus) {
	progress := &wire.Progress{ID: t.meta.ID}
	progress.SetLimitStatus(status)
	t.sendToGroup(to, progress)
}

// handleBlockingReport follows the report that a request waits for the transaction's lock on key. idleLimit is that of wire.Push.
func (t *transaction) handleBlockingReport(key []byte, idleLimit time.Duration) {
	if t.isInConflictQueue() {
		t.leaveConflictQueue() // An earlier step took the lock, and the transactions that fill the limit may wait for it.
		return
	}
	if !t.isKeptOpen() {
		return
	}
	previousReportAt := t.blocking.reportedAt
	t.blocking.reportedAt = t.context.Now
	gap := t.context.Now - previousReportAt
	if previousReportAt != 0 && gap <= pacing.MaxBlockingReportGap && !t.isWaitingForCluster() {
		t.blocking.elapsed += gap
	}
	limit := t.getBlockingLimit()
	if max(t.blocking.elapsed, t.getIdleTime(), t.getSilenceTime()) < limit {
		t.checkIdleLimit(key, idleLimit)
		return
	}
	t.connection.markSilent()
	failure := parakvv1.NewError(reasonConflict, "transaction %v stayed open for blocking_limit=%v while another request needed its lock on key %.200q or the space of its locks", t.meta.ID, limit, key)
	failure.Key = slices.Clone(key)
	t.abortAtBlockingLimit(failure)
}

// checkIdleLimit spares a retry after an abort at either limit, so a slow transaction loses at most one attempt to it.
func (t *transaction) checkIdleLimit(key []byte, idleLimit time.Duration) {
	if idleLimit == 0 || t.blocking.abortCount > 0 || t.getIdleTime() < max(idleLimit, t.MinBlockingLimit) {
		return
	}
	t.connection.markSilentSince(t.idleSince) // Until then, the client may have been waiting for responses.
	failure := parakvv1.NewError(reasonConflict, "transaction %v was idle for idle_limit=%v while another request needed its lock on key %.200q, whose previous holder had reached its blocking limit",
		t.meta.ID, idleLimit.Round(time.Millisecond), key)
	failure.Key = slices.Clone(key)
	t.abortAtLimit(failure)
}

// reportLimitReached precedes the abort, because the leaseholders need the status before the release of the locks.
func (t *transaction) reportLimitReached() {
	for _, group := range t.blocking.blockedGroups {
		t.sendLimitStatus(group, wire.LimitReached)
	}
}

// reportIdleRollback follows the arrival of a rollback step. The Go client enforces the idle timeout itself,
// by a rollback. Its timer can start before idleSince after a pipelined write, so 90% of the timeout suffice.
func (t *transaction) reportIdleRollback() {
	if len(t.steps) == 1 && t.context.Now-t.idleSince >= t.idleTimeout-t.idleTimeout/10 {
		t.reportLimitReached()
	}
}

// abortAtLimit applies to either limit.
func (t *transaction) abortAtLimit(failure *parakvv1.Error) {
	t.context.Metrics.Count(metrics.BlockingLimitReached)
	t.reportLimitReached()
	t.connection.recordLimit(t.context.Now)
	t.blocking.abortCount++
	t.abort(failure)
}

// isWaitingForCluster reports whether a call of the transaction waits for a lock, or for a failover.
func (t *transaction) isWaitingForCluster() bool {
	return t.calls.IsWaiting() || t.calls.IsAwaitingFailover(t.router)
}

// getIdleTime returns for how long the transaction has waited for its client's next step.
func (t *transaction) getIdleTime() time.Duration {
	if len(t.steps) > 0 {
		return 0
	}
	return t.context.Now - t.idleSince
}

// getSilenceTime returns for how long the client seems to have been gone, or zero. A client that waits for a response
// need not send anything, so its silence counts only if it has promised heartbeats or has left another transaction
// to reach the limit. A transaction with a queued commit no longer depends on its client.
func (t *transaction) getSilenceTime() time.Duration {
	if (!t.sendsHeartbeats && !t.connection.isMarkedSilent()) || slices.ContainsFunc(t.steps, func(s *step) bool { return s.isCommit }) {
		return 0
	}
	if t.sendsHeartbeats {
		return t.context.Now - t.connection.getActivityTime()
	}
	return t.context.Now - t.connection.getSilenceStart()
}

// abortAtBlockingLimit reports the retryable failure, unless a retry would get no higher limit.
func (t *transaction) abortAtBlockingLimit(failure *parakvv1.Error) {
	if limit := t.getBlockingLimit(); limit == t.context.Directory.Settings.MaxBlockingTime {
		actual := max(t.blocking.elapsed, t.getIdleTime(), t.getSilenceTime())
		failure.Reason = parakvv1.ErrorReason_ERROR_REASON_LIMIT_EXCEEDED
		failure.Message += "; that is the cluster's max-blocking-time, so shorten the transaction or raise that setting"
		failure.Limit = &parakvv1.ExceededLimit{Name: "max_blocking_time_milliseconds", Limit: uint64(limit.Milliseconds()), Actual: uint64(actual.Milliseconds())}
	}
	t.abortAtLimit(failure)
}

// checkSilentWaiter aborts a transaction that waits for a lock on a connection that is marked as silent.
// Each such transaction would otherwise get the lock in turn, and block the others again.
func (t *transaction) checkSilentWaiter() {
	if !t.connection.isMarkedSilent() || !t.isKeptOpen() || !t.calls.IsWaiting() {
		return
	}
	if limit := t.getBlockingLimit(); t.getSilenceTime() >= limit {
		t.context.Metrics.Count(metrics.TransactionTimedOut)
		t.abort(parakvv1.NewError(reasonUnavailable,
			"transaction %v waited for a lock, and its connection sent nothing for blocking_limit=%v while another of its transactions blocked requests", t.meta.ID, limit))
	}
}

// checkIdleMemory applies the blocking limit to the memory budget, for which requests are refused instead of waiting.
// It spares a transaction whose client is active, because large transactions would otherwise evict each other.
func (t *transaction) checkIdleMemory() {
	if !t.isLarge() || !t.isKeptOpen() || t.memoryBudget.GetUsedBytes() < t.getAdmissionBytes() {
		return
	}
	if limit := t.getBlockingLimit(); t.getIdleTime() >= limit {
		t.abortAtBlockingLimit(parakvv1.NewError(parakvv1.ErrorReason_ERROR_REASON_OVERLOADED,
			"transaction %v was idle for blocking_limit=%v with retained_bytes=%d while the memory budget of node %d was full", t.meta.ID, limit, t.retainedBytes, t.context.NodeID))
	}
}

// getIdleDeadline returns when a transaction without steps reaches its idle timeout. With heartbeats, only the silence of its
// connection counts: the node cannot tell a pause of the client from a slow transfer of a response or of the next step.
func (t *transaction) getIdleDeadline() time.Duration {
	switch {
	case !t.sendsHeartbeats:
		return t.idleSince + t.idleTimeout
	case t.connection.isInputPaused.Load():
		return t.context.Now + t.idleTimeout
	default:
		return max(t.idleSince, t.connection.getActivityTime()) + t.idleTimeout
	}
}
