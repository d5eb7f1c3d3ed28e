package router

import (
	"cmp"
	"container/heap"
	"math"
	"slices"
	"time"

	"github.com/lemonfield-pay/parakv/internal/base/bulkshare"
	"github.com/lemonfield-pay/parakv/internal/base/metrics"
	"github.com/lemonfield-pay/parakv/internal/network/wire"
)

// Every read names the most bytes that its result may have. Beyond a small size, it first needs that many bytes of credit from
// the loop that will receive the result. So the bulk data ahead of a commit is bounded on each link and in each loop.
//
//   - A call holds credit only while a leaseholder works on it. It returns the credit when it waits
//     for a lock or a route, so the lane is part of no deadlock.
//   - Reads of transactions go first and never pause, because commits may wait for their locks.
//   - A get has no partial result, so its work is lost if it times out. One that is overdue goes next, oldest first, and no longer pauses.
//   - The other reads share the lane equally by bytes, and pause as bulkshare.Background.

const (
	// lanePieceCount is the credit of a loop. Beside commits, it shrinks by laneShrinkDivisor, and a result by resultShrinkDivisor.
	lanePieceCount      = 16
	laneShrinkDivisor   = 16
	resultShrinkDivisor = 8
	// A call of a get is shed only when 1/lastReserveDivisor of its time is left.
	lastReserveDivisor = 8
)

// BulkFlow is the calls of one read.
type BulkFlow struct {
	// IsForeground is set for a read in a transaction.
	IsForeground bool
	// OverdueAt is zero, or the time from which the read is overdue.
	OverdueAt time.Duration
	// serial orders the flows by their first call, and nextTag is the tag of the next one, unless the lane has passed that.
	serial, nextTag int64
}

// flowClass orders the queue.
type flowClass uint8

const (
	flowForeground flowClass = iota
	flowOverdue
	flowBackground
)

func (f *BulkFlow) getClass(now time.Duration) flowClass {
	switch {
	case f.IsForeground:
		return flowForeground
	case f.OverdueAt != 0 && now >= f.OverdueAt:
		return flowOverdue
	default:
		return flowBackground
	}
}

// IsBackground reports whether the read pauses as bulkshare.Background.
func (f *BulkFlow) IsBackground(now time.Duration) bool { return f.getClass(now) == flowBackground }

// Credit is the size of a call's result in the bulk lane.
type Credit struct {
	Flow  *BulkFlow
	Bytes int
	state creditState
}

type creditState uint8

const (
	creditNone creditState = iota
	creditQueued
	creditHeld
	// creditReturned is that of a call that waits for a lock. Its target already has it, so a resend needs no credit.
	creditReturned
)

// bulkLane is a start-time fair queue: a call's tag is the bytes that its flow has requested before it.
type bulkLane struct {
	// queue may include calls that have finished.
	queue                 bulkHeap
	heldBytes             int
	currentTag, flowCount int64
}

type bulkCall struct {
	id        wire.CallID
	flow      *BulkFlow
	class     flowClass
	tag       int64
	expiresAt time.Duration
}

// bulkHeap implements heap.Interface.
type bulkHeap []bulkCall

func (h bulkHeap) Len() int             { return len(h) }
func (h bulkHeap) Swap(left, right int) { h[left], h[right] = h[right], h[left] }
func (h *bulkHeap) Push(call any)       { *h = append(*h, call.(bulkCall)) }

func (h bulkHeap) Less(left, right int) bool {
	first, second := &h[left], &h[right]
	if first.class == flowOverdue && second.class == flowOverdue {
		return cmp.Or(cmp.Compare(first.flow.serial, second.flow.serial), cmp.Compare(first.tag, second.tag)) < 0
	}
	return cmp.Or(cmp.Compare(first.class, second.class), cmp.Compare(first.tag, second.tag), cmp.Compare(first.flow.serial, second.flow.serial)) < 0
}

func (h *bulkHeap) Pop() any {
	last := (*h)[len(*h)-1]
	*h = (*h)[:len(*h)-1]
	return last
}

// GetBulkResultBytes returns the credit that a call should request, unless one row needs more.
func (r *Router) GetBulkResultBytes() int {
	return r.context.Bulk.ShrinkUnit(r.context.Now, r.context.PieceBytes, resultShrinkDivisor)
}

// GetBulkScanBytes is GetBulkResultBytes for a scan, whose results for one range follow each other. So
// without commits, one of them may take the whole lane.
func (r *Router) GetBulkScanBytes() int {
	return r.context.Bulk.ShrinkUnit(r.context.Now, lanePieceCount*r.context.PieceBytes, lanePieceCount*resultShrinkDivisor)
}

// GetLaneBytes returns the credit of the loop.
func (r *Router) GetLaneBytes() int {
	return r.context.Bulk.ShrinkUnit(r.context.Now, lanePieceCount*r.context.PieceBytes, laneShrinkDivisor)
}

// HasSpareCredit reports whether a read of unknown size may take credit, which saves a round trip if its result is large.
func (r *Router) HasSpareCredit() bool {
	return len(r.lane.queue) == 0 && r.lane.heldBytes < r.GetLaneBytes()/2 && r.context.Bulk.GetDueTime(bulkshare.Background) <= r.context.Now
}

// getCreditTime returns when the next call of a flow can get credit, unless a result frees some first.
func (r *Router) getCreditTime(class flowClass) time.Duration {
	switch {
	case r.lane.heldBytes >= r.GetLaneBytes():
		return math.MaxInt64
	case class != flowBackground:
		return 0
	default:
		return r.context.Bulk.GetDueTime(bulkshare.Background)
	}
}

// acquireCredit reports whether call may be sent now. Otherwise it has queued the call.
func (r *Router) acquireCredit(call *Call, isResend bool) bool {
	credit, lane := call.Credit, &r.lane
	switch {
	case credit.state == creditHeld || (credit.state == creditReturned && isResend):
		return true
	case credit.state == creditQueued:
		return false
	}
	flow, remainingTime := credit.Flow, call.Deadline-r.context.Now
	if flow.serial == 0 {
		lane.flowCount++
		flow.serial = lane.flowCount
	}
	queued := bulkCall{id: call.id, flow: flow, class: flow.getClass(r.context.Now), tag: max(flow.nextTag, lane.currentTag), expiresAt: r.context.Now + remainingTime/2}
	flow.nextTag = queued.tag + int64(credit.Bytes)
	if len(lane.queue) == 0 && r.getCreditTime(queued.class) <= r.context.Now {
		r.grantCredit(call, queued)
		return true
	}
	if flow.OverdueAt != 0 {
		queued.expiresAt = call.Deadline - remainingTime/lastReserveDivisor
	}
	r.clearTarget(call)
	credit.state = creditQueued
	r.context.Metrics.Count(metrics.LargeReadQueued)
	heap.Push(&lane.queue, queued)
	return false
}

func (r *Router) grantCredit(call *Call, granted bulkCall) {
	call.Credit.state = creditHeld
	r.lane.heldBytes += call.Credit.Bytes
	if read, isRead := call.Request.(*wire.Read); isRead && granted.class == flowOverdue {
		read.IsBackground = false
	} else {
		r.lane.currentTag = max(r.lane.currentTag, granted.tag)
	}
}

// returnCredit accepts a nil credit. A queued call stays queued.
func (r *Router) returnCredit(credit *Credit, next creditState) {
	if credit == nil || credit.state == creditQueued {
		return
	}
	if credit.state == creditHeld {
		r.lane.heldBytes -= credit.Bytes
	}
	credit.state = next
}

func (r *Router) getNextBulkSendTime() time.Duration {
	if len(r.lane.queue) == 0 {
		return math.MaxInt64
	}
	return r.getCreditTime(r.lane.queue[0].class)
}

func (r *Router) sendBulkCalls() {
	for r.getNextBulkSendTime() <= r.context.Now {
		next := heap.Pop(&r.lane.queue).(bulkCall)
		if call := r.findCall(next.id); call != nil {
			r.grantCredit(call, next)
			r.send(call)
		}
	}
}

// tickBulkLane promotes the calls that have become overdue, and refuses those that have expired.
func (r *Router) tickBulkLane() {
	var expiredIDs []wire.CallID
	r.lane.queue = slices.DeleteFunc(r.lane.queue, func(queued bulkCall) bool {
		if r.context.Now >= queued.expiresAt {
			expiredIDs = append(expiredIDs, queued.id)
		}
		return r.context.Now >= queued.expiresAt || r.findCall(queued.id) == nil
	})
	for index := range r.lane.queue {
		r.lane.queue[index].class = r.lane.queue[index].flow.getClass(r.context.Now)
	}
	heap.Init(&r.lane.queue)
	for _, id := range expiredIDs {
		if call := r.findCall(id); call != nil {
			r.context.Metrics.Count(metrics.RequestShed)
			r.finish(call, &Shed{})
		}
	}
}

// Shed is the response to a call that got no credit in time. It is never sent.
type Shed struct{ wire.Done }
