package router

import (
	"slices"
	"time"

	"github.com/lemonfield-pay/parakv/internal/base/metrics"
	"github.com/lemonfield-pay/parakv/internal/network/wire"
)

// Only the leaseholder knows the size of a read's result, and only the caller knows when that result has left the link.
// So in a burst, the leaseholder refuses large reads without wire.Read.IsBulk, and each router repeats a few at a time with it.

// maxLargeReadCount results of one event loop can precede a small one on a link.
const maxLargeReadCount = 8

// largeReadQueue names its calls by ID, and may include some that have finished.
type largeReadQueue struct {
	queued []queuedRead
	// unrouted reads return to queued at the next tick. Parked ones would all reach the next leaseholder at once.
	unrouted []queuedRead
	sent     []wire.CallID
}

type queuedRead struct {
	id        wire.CallID
	expiresAt time.Duration
}

// queueLargeRead reports whether response is a refusal after which the call waits for its turn.
func (r *Router) queueLargeRead(call *Call, response wire.Message) bool {
	result, isResult := response.(*wire.ReadResult)
	read, isRead := call.Request.(*wire.Read)
	if !isResult || !isRead || !result.IsShed || result.QueueKey != nil || !read.IsRefusable(call.id) {
		return false
	}
	if call.target == 0 {
		return true // It refuses an earlier delivery, and the call already waits.
	}
	r.clearTarget(call)
	r.context.Metrics.Count(metrics.LargeReadQueued)
	r.largeReads.queued = append(r.largeReads.queued, queuedRead{id: call.id, expiresAt: r.context.Now + (call.Deadline-r.context.Now)/2})
	if call.OnWaiting != nil {
		call.OnWaiting()
	}
	return true
}

// sendLargeReads fills the free turns. A read that waits for a lock or a route gives up its turn, so the queue is part of no deadlock.
func (r *Router) sendLargeReads() {
	q := &r.largeReads
	if len(q.queued) == 0 {
		return
	}
	q.sent = slices.DeleteFunc(q.sent, func(id wire.CallID) bool {
		call := r.findCall(id)
		return call == nil || call.waiting || call.target == 0
	})
	for ; len(q.queued) > 0 && len(q.sent) < maxLargeReadCount; q.queued = q.queued[1:] {
		switch call := r.findCall(q.queued[0].id); {
		case call == nil:
		case r.IsRouted(call.Group):
			read := new(*call.Request.(*wire.Read))
			read.IsBulk, call.Request, q.sent = true, read, append(q.sent, call.id)
			r.send(call)
		default:
			r.getOrCreateOutage(call.Group)
			q.unrouted = append(q.unrouted, q.queued[0])
		}
	}
}

// tickLargeReads sheds the reads that have spent half of their time in the queue.
func (r *Router) tickLargeReads() {
	q := &r.largeReads
	if len(q.unrouted) > 0 {
		q.queued, q.unrouted = append(q.unrouted, q.queued...), nil
	}
	var expiredIDs []wire.CallID
	q.queued = slices.DeleteFunc(q.queued, func(read queuedRead) bool {
		if r.context.Now >= read.expiresAt {
			expiredIDs = append(expiredIDs, read.id)
		}
		return r.context.Now >= read.expiresAt
	})
	for _, id := range expiredIDs {
		if call := r.findCall(id); call != nil {
			r.context.Metrics.Count(metrics.RequestShed)
			r.finish(call, &wire.ReadResult{IsShed: true})
		}
	}
	r.sendLargeReads()
}
