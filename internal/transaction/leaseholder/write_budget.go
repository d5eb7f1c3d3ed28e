package leaseholder

import (
	"time"

	"github.com/lemonfield-pay/parakv/internal/base/budget"
	"github.com/lemonfield-pay/parakv/internal/base/limits"
	"github.com/lemonfield-pay/parakv/internal/base/metrics"
	"github.com/lemonfield-pay/parakv/internal/network/wire"
	"github.com/lemonfield-pay/parakv/internal/transaction/eventloop"
)

// A transfer follows few bytes in the log, and large transactions cannot cause its rejection.
var (
	unappliedLimits = budget.Limits{SmallBytes: limits.UnappliedBudgetBytes, LargeBytes: limits.UnappliedBudgetBytes / 8}
	lockLimits      = budget.Limits{SmallBytes: limits.GroupLockBudgetBytes, LargeBytes: limits.GroupLockBudgetBytes / 4}
)

// maxDelayedBytes is the size from which a delayQueue drops requests.
const maxDelayedBytes = 64 << 20

// writeUsage is what a group's writes count against the budgets.
type writeUsage struct {
	// unappliedBytes is the sum of proposal.byteCount, and lockBytes that of participant.lockBytes.
	unappliedBytes, lockBytes int
	// nextSpaceReportAt spaces the calls of reportLargeHolders.
	nextSpaceReportAt time.Duration
	// delayed has the queue of small requests, and then that of large ones.
	delayed [2]delayQueue
}

// delayQueue holds requests until earlier entries are applied. They have had no
// effect, as if the network delayed them. Applying an entry waits for no
// transaction, so this wait cannot be part of a deadlock.
type delayQueue struct {
	requests  []delayedRequest
	byteCount int
}

type delayedRequest struct {
	body      wire.Message
	caller    eventloop.Caller
	byteCount int
}

// admitPrepare reports whether the budgets allow the Prepare now. Otherwise it
// ends the request, after rejecting or delaying the Prepare.
func (l *Leaseholder) admitPrepare(r *request, prepare *wire.Prepare) bool {
	if l.lockBytes < lockLimits.LargeBytes && l.unappliedBytes < unappliedLimits.LargeBytes {
		return true
	}
	byteCount, ownBytes := prepare.CountBytes(), r.participant.lockBytes
	switch {
	case l.lockBytes-ownBytes >= lockLimits.GetLimit(ownBytes+byteCount):
		l.refuseForLockSpace(r)
	case !l.admitCommand(prepare, r.caller, byteCount):
		l.finishRequest(r, nil)
	default:
		return true
	}
	return false
}

// refuseForLockSpace rejects a Prepare for which the locks of other transactions leave no space.
func (l *Leaseholder) refuseForLockSpace(r *request) {
	l.Context.Metrics.Count(metrics.RequestShed)
	l.reportLargeHolders(r.participant)
	l.finishRequest(r, &wire.PrepareResult{Status: wire.PrepareOverloaded})
}

// admitCommand reports whether the log may take the request's command of byteCount
// bytes now. Otherwise it delays the request, or drops it for its caller to re-send.
func (l *Leaseholder) admitCommand(body wire.Message, caller eventloop.Caller, byteCount int) bool {
	if l.unappliedBytes < unappliedLimits.GetLimit(byteCount) {
		return true
	}
	queue := &l.delayed[0]
	if !budget.IsSmall(byteCount) {
		queue = &l.delayed[1]
	}
	if queue.byteCount < maxDelayedBytes {
		queue.requests = append(queue.requests, delayedRequest{body: wire.Retain(body), caller: caller, byteCount: byteCount})
		queue.byteCount += byteCount
	}
	return false
}

// retryDelayedRequests evaluates the delayed requests that the log can now take.
func (l *Leaseholder) retryDelayedRequests() {
	for index := range l.delayed {
		queue := &l.delayed[index]
		for len(queue.requests) > 0 && l.unappliedBytes < unappliedLimits.GetLimit(queue.requests[0].byteCount) && l.replica.HasLease(l.Context.Clock.Peek()) {
			oldest := queue.requests[0]
			queue.requests[0], queue.requests = delayedRequest{}, queue.requests[1:]
			queue.byteCount -= oldest.byteCount
			l.dispatch(oldest.body, oldest.caller)
			l.locks.RetryWoken()
		}
	}
}

func (l *Leaseholder) redirectDelayedRequests() {
	for _, queue := range l.delayed {
		for _, r := range queue.requests {
			l.Context.Respond(r.caller, &wire.Redirect{})
		}
	}
	clear(l.delayed[:])
}

// CountLockBytes returns the size of the Prepares whose transactions still have their locks.
func (l *Leaseholder) CountLockBytes() int { return l.lockBytes }

func (l *Leaseholder) addLockBytes(p *participant, byteCount int) {
	p.lockBytes += byteCount
	l.lockBytes += byteCount
}
