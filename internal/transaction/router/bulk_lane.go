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
//   - The other reads share the lane equally by bytes, and pause as bulkshare.Background.

const (
	// lanePieceCount is the credit of a loop. Beside commits, it shrinks by laneShrinkDivisor, and a result by resultShrinkDivisor.
	lanePieceCount      = 16
	laneShrinkDivisor   = 16
	resultShrinkDivisor = 8
)

// BulkFlow is the calls of one read.
type BulkFlow struct {
	// IsForeground is set for a read in a transaction.
	IsForeground bool
	// nextTag is the tag of its next call, unless the lane has passed that.
	nextTag int64
}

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
	queue      bulkHeap
	heldBytes  int
	currentTag int64
}

type bulkCall struct {
	id           wire.CallID
	isForeground bool
	tag          int64
	expiresAt    time.Duration
}

// bulkHeap implements heap.Interface.
type bulkHeap []bulkCall

func (h bulkHeap) Len() int             { return len(h) }
func (h bulkHeap) Swap(left, right int) { h[left], h[right] = h[right], h[left] }
func (h *bulkHeap) Push(call any)       { *h = append(*h, call.(bulkCall)) }

func (h bulkHeap) Less(left, right int) bool {
	if h[left].isForeground != h[right].isForeground {
		return h[left].isForeground
	}
	return cmp.Or(cmp.Compare(h[left].tag, h[right].tag), cmp.Compare(h[left].expiresAt, h[right].expiresAt)) < 0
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

func (r *Router) getLaneBytes() int {
	return r.context.Bulk.ShrinkUnit(r.context.Now, lanePieceCount*r.context.PieceBytes, laneShrinkDivisor)
}

// HasSpareCredit reports whether a read of unknown size may take credit, which saves a round trip if its result is large.
func (r *Router) HasSpareCredit() bool {
	return len(r.lane.queue) == 0 && r.lane.heldBytes < r.getLaneBytes()/2 && r.context.Bulk.GetDueTime(bulkshare.Background) <= r.context.Now
}

// getCreditTime returns when the next call of a flow can get credit, unless a result frees some first.
func (r *Router) getCreditTime(isForeground bool) time.Duration {
	switch {
	case r.lane.heldBytes >= r.getLaneBytes():
		return math.MaxInt64
	case isForeground:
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
	tag := max(credit.Flow.nextTag, lane.currentTag)
	credit.Flow.nextTag = tag + int64(credit.Bytes)
	if len(lane.queue) == 0 && r.getCreditTime(credit.Flow.IsForeground) <= r.context.Now {
		r.grantCredit(credit, tag)
		return true
	}
	r.clearTarget(call)
	credit.state = creditQueued
	r.context.Metrics.Count(metrics.LargeReadQueued)
	heap.Push(&lane.queue, bulkCall{id: call.id, isForeground: credit.Flow.IsForeground, tag: tag, expiresAt: r.context.Now + (call.Deadline-r.context.Now)/2})
	return false
}

func (r *Router) grantCredit(credit *Credit, tag int64) {
	credit.state = creditHeld
	r.lane.heldBytes += credit.Bytes
	r.lane.currentTag = max(r.lane.currentTag, tag)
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
	return r.getCreditTime(r.lane.queue[0].isForeground)
}

func (r *Router) sendBulkCalls() {
	for r.getNextBulkSendTime() <= r.context.Now {
		next := heap.Pop(&r.lane.queue).(bulkCall)
		if call := r.findCall(next.id); call != nil {
			r.grantCredit(call.Credit, next.tag)
			r.send(call)
		}
	}
}

// shedBulkCalls refuses the calls that have spent half of their time in the queue.
func (r *Router) shedBulkCalls() {
	var expiredIDs []wire.CallID
	r.lane.queue = slices.DeleteFunc(r.lane.queue, func(queued bulkCall) bool {
		if r.context.Now >= queued.expiresAt {
			expiredIDs = append(expiredIDs, queued.id)
		}
		return r.context.Now >= queued.expiresAt || r.findCall(queued.id) == nil
	})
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
