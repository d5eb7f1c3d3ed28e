package leaseholder

import (
	"github.com/lemonfield-pay/parakv/internal/base/limits"
	"github.com/lemonfield-pay/parakv/internal/base/metrics"
	"github.com/lemonfield-pay/parakv/internal/network/wire"
	"github.com/lemonfield-pay/parakv/internal/transaction/eventloop"
)

// sizeClass selects the budgets of a request or transaction.
type sizeClass int

const (
	sizeSmall sizeClass = iota
	sizeLarge
	sizeClassCount
)

// budgets gives large requests only a part of each budget. A transfer therefore
// follows few bytes in the log, and large transactions cannot cause its rejection.
var budgets = [sizeClassCount]struct{ unappliedBytes, lockBytes int }{
	sizeSmall: {limits.UnappliedBudgetBytes, limits.GroupLockBudgetBytes},
	sizeLarge: {limits.UnappliedBudgetBytes / 8, limits.GroupLockBudgetBytes / 4},
}

// maxDelayedBytes is the size from which a delayQueue drops requests.
const maxDelayedBytes = 64 << 20

func classifySize(byteCount int) sizeClass {
	if byteCount <= limits.SmallTransactionBytes {
		return sizeSmall
	}
	return sizeLarge
}

// writeUsage is what a group's writes count against the budgets.
type writeUsage struct {
	// unappliedBytes is the sum of proposal.byteCount, and lockBytes that of participant.lockBytes.
	unappliedBytes, lockBytes int
	delayed                   [sizeClassCount]delayQueue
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
	if l.lockBytes < budgets[sizeLarge].lockBytes && l.unappliedBytes < budgets[sizeLarge].unappliedBytes {
		return true
	}
	byteCount, ownBytes := prepare.CountBytes(), r.participant.lockBytes
	switch {
	case l.lockBytes-ownBytes >= budgets[classifySize(ownBytes+byteCount)].lockBytes:
		l.Context.Metrics.Count(metrics.RequestShed)
		l.finishRequest(r, &wire.PrepareResult{Status: wire.PrepareOverloaded})
	case !l.admitCommand(prepare, r.caller, byteCount):
		l.finishRequest(r, nil)
	default:
		return true
	}
	return false
}

// admitCommand reports whether the log may take the request's command of byteCount
// bytes now. Otherwise it delays the request, or drops it for its caller to re-send.
func (l *Leaseholder) admitCommand(body wire.Message, caller eventloop.Caller, byteCount int) bool {
	class := classifySize(byteCount)
	if l.unappliedBytes < budgets[class].unappliedBytes {
		return true
	}
	if queue := &l.delayed[class]; queue.byteCount < maxDelayedBytes {
		queue.requests = append(queue.requests, delayedRequest{body: wire.Retain(body), caller: caller, byteCount: byteCount})
		queue.byteCount += byteCount
	}
	return false
}

// retryDelayedRequests evaluates the delayed requests that the log can now take.
func (l *Leaseholder) retryDelayedRequests() {
	for class := range l.delayed {
		queue := &l.delayed[class]
		for len(queue.requests) > 0 && l.unappliedBytes < budgets[class].unappliedBytes && l.replica.HasLease(l.Context.Clock.Peek()) {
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

func (l *Leaseholder) addLockBytes(p *participant, byteCount int) {
	p.lockBytes += byteCount
	l.lockBytes += byteCount
}
