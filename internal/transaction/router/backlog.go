package router

import (
	"container/heap"
	"time"

	"github.com/lemonfield-pay/parakv/internal/base/hlc"
	"github.com/lemonfield-pay/parakv/internal/base/metrics"
	"github.com/lemonfield-pay/parakv/internal/network/wire"
)

// Thousands of commits wait for one failover. Sent at once, they would fill the new leaseholder's queue
// for hundreds of milliseconds, and each step of a recovery, a read or a retry would pass through that queue.
// They hold no lock yet, so they wait here instead, and start in the order of their priorities.

const (
	// Up to maxUnpacedCount waiting commits start at once, so a lease transfer delays no other group.
	maxUnpacedCount = 128
	// minInFlightLimit is the calls of about 300 transfers. The limit doubles with each limitDoublingTime,
	// so a backlog also ends if long round trips or unanswered calls need a higher one.
	minInFlightLimit  = 2048
	limitDoublingTime = 250 * time.Millisecond
	maxDoublingCount  = 16
)

// backlog has the calls with a Priority whose groups are routed.
type backlog struct {
	// calls may include some that have been cancelled.
	calls     priorityHeap
	startedAt time.Duration
	// inFlightCount is the calls that a leaseholder was working on at the last Tick, and those sent since.
	inFlightCount int
	// waitingCount also has the calls with a Priority whose groups are not routed yet.
	waitingCount int
	isReleasing  bool
}

type backlogCall struct {
	priority hlc.Timestamp
	id       wire.CallID
}

// priorityHeap implements heap.Interface. The oldest transaction is first.
type priorityHeap []backlogCall

func (h priorityHeap) Len() int                  { return len(h) }
func (h priorityHeap) Less(left, right int) bool { return h[left].priority < h[right].priority }
func (h priorityHeap) Swap(left, right int)      { h[left], h[right] = h[right], h[left] }
func (h *priorityHeap) Push(call any)            { *h = append(*h, call.(backlogCall)) }

func (h *priorityHeap) Pop() any {
	last := (*h)[len(*h)-1]
	*h = (*h)[:len(*h)-1]
	return last
}

// HasBacklog reports whether a commit that holds no lock must first start a call with a Priority,
// because it would otherwise overtake older ones.
func (r *Router) HasBacklog() bool { return len(r.backlog.calls) > 0 && !r.backlog.isReleasing }

func (r *Router) addToBacklog(call *Call) {
	if len(r.backlog.calls) == 0 {
		r.backlog.startedAt = r.context.Now
	}
	heap.Push(&r.backlog.calls, backlogCall{call.Priority, call.id})
}

// countInFlightCalls scans the slots only if there is or may soon be a backlog.
func (r *Router) countInFlightCalls() (count int) {
	if len(r.backlog.calls) == 0 && len(r.outageOrder) == 0 {
		return 0
	}
	for index := range r.slots {
		if call := r.slots[index].call; call != nil && call.target != 0 && !call.waiting {
			count++
		}
	}
	return count
}

// releaseBacklog runs the handlers of the oldest calls, until their requests have reached the limit.
func (r *Router) releaseBacklog() {
	b := &r.backlog
	if len(b.calls) == 0 {
		return
	}
	limit := minInFlightLimit << min((r.context.Now-b.startedAt)/limitDoublingTime, maxDoublingCount)
	b.isReleasing = true
	for len(b.calls) > 0 && (b.inFlightCount < limit || b.waitingCount <= maxUnpacedCount) {
		if call := r.findCall(heap.Pop(&b.calls).(backlogCall).id); call != nil {
			r.finish(call, &wire.Done{})
		}
	}
	if b.isReleasing = false; len(b.calls) == 0 {
		b.calls = nil // The array is as large as the longest backlog.
	} else {
		r.context.Metrics.Count(metrics.BacklogPaced)
	}
}
