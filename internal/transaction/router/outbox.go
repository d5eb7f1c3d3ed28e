package router

import (
	"cmp"
	"slices"
	"time"

	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/base/metrics"
	"github.com/lemonfield-pay/parakv/internal/base/pacing"
	"github.com/lemonfield-pay/parakv/internal/base/prefetch"
	"github.com/lemonfield-pay/parakv/internal/network/wire"
)

// maxBatchBytes ends a batch, so that its evaluation is one short step of the leaseholder.
const maxBatchBytes = 64 << 10

// maxRetainedCallCount bounds the capacity that the queue of a group keeps after a burst.
const maxRetainedCallCount = 1024

// outbox holds the calls of the current batch interval. It names them by ID, so a call that ends or
// is reused before the batch leaves is left out.
type outbox struct {
	pacer pacing.Pacer
	// queuedCalls is indexed by group, and queuedGroups lists the groups that have any.
	queuedCalls  [][]wire.CallID
	queuedGroups []kv.GroupID
	sendAt       time.Duration
	batch        wire.PrepareBatch
	result       wire.PrepareResult
}

func (r *Router) queueCall(call *Call) {
	if len(r.queuedGroups) == 0 {
		r.sendAt = r.context.ScheduleBatch(&r.pacer, r.context.Pacing.GetInterval())
	}
	if call.isQueued {
		return
	}
	if missingCount := int(call.Group) + 1 - len(r.queuedCalls); missingCount > 0 {
		r.queuedCalls = append(r.queuedCalls, make([][]wire.CallID, missingCount)...)
	}
	ids := &r.queuedCalls[call.Group]
	if len(*ids) == 0 {
		r.queuedGroups = append(r.queuedGroups, call.Group)
	}
	call.isQueued, *ids = true, append(*ids, call.id)
}

// GetNextSendTime returns when SendDueCalls has calls to send.
func (r *Router) GetNextSendTime() time.Duration {
	if len(r.queuedGroups) == 0 {
		return r.getNextBulkSendTime()
	}
	return min(r.sendAt, r.getNextBulkSendTime())
}

// SendDueCalls sends the batch if it is due. Consecutive Prepares for a group share a message.
func (r *Router) SendDueCalls() {
	r.followSuccessors()
	r.sendBulkCalls()
	if len(r.queuedGroups) == 0 || r.context.Now < r.sendAt {
		return
	}
	slices.Sort(r.queuedGroups)
	callCount, totalBytes := 0, 0
	for _, group := range r.queuedGroups {
		ids := r.queuedCalls[group]
		callCount, totalBytes = callCount+len(ids), totalBytes+r.sendGroupCalls(ids)
		r.queuedCalls[group] = ids[:0]
		if cap(ids) > maxRetainedCallCount {
			r.queuedCalls[group] = nil
		}
	}
	r.context.Metrics.Add(metrics.CallSent, uint64(callCount))
	r.context.Metrics.Add(metrics.CallBytes, uint64(totalBytes))
	r.queuedGroups = r.queuedGroups[:0]
}

// sendGroupCalls returns the size of the Prepares that it has sent.
func (r *Router) sendGroupCalls(ids []wire.CallID) (totalBytes int) {
	// first is the first call of the open batch.
	var first *Call
	batchBytes := 0
	for _, id := range ids {
		call := r.findCall(id)
		if call == nil {
			continue
		}
		if call.isQueued = false; call.target == 0 {
			continue // It lost its route, and is sent when it has another.
		}
		prepare, isPrepare := call.Request.(*wire.Prepare)
		if first != nil && (!isPrepare || batchBytes >= maxBatchBytes || !first.sharesRoute(call)) {
			r.sendBatch(first)
			first, batchBytes = nil, 0
		}
		if !isPrepare {
			r.sendRequest(call, call.id, call.Request)
			continue
		}
		prepareBytes := prepare.CountBytes()
		first, batchBytes, totalBytes = cmp.Or(first, call), batchBytes+prepareBytes, totalBytes+prepareBytes
		r.batch.AddItem(call.id, prepare)
	}
	if first != nil {
		r.sendBatch(first)
	}
	return totalBytes
}

func (c *Call) sharesRoute(other *Call) bool {
	return c.target == other.target && c.isRelayed == other.isRelayed
}

func (r *Router) sendBatch(first *Call) {
	r.sendRequest(first, 0, &r.batch)
	clear(r.batch.Items)
	r.batch.Items = r.batch.Items[:0]
}

// sendRequest sends request on the route of call.
func (r *Router) sendRequest(call *Call, id wire.CallID, request wire.Message) {
	if read, isRead := request.(*wire.Read); isRead && read.Fresh {
		request = r.queryLocalVoter(call, read)
	}
	envelope := wire.Envelope{Group: call.Group, CallID: id, Body: request, MayWait: call.MayWait}
	if call.isRelayed {
		envelope.Origin = r.context.NodeID
	}
	r.context.Send(call.target, envelope)
}

func (r *Router) handleBatchResult(batch *wire.BatchResult) {
	for index := range batch.Acknowledgements {
		if call := r.findCall(batch.Acknowledgements[index].CallID); call != nil {
			prefetch.LoadLine(&call.Handle)
			prefetch.LoadLine(&call.id)
		}
	}
	for index := range batch.Acknowledgements {
		acknowledgement := &batch.Acknowledgements[index]
		if call := r.findCall(acknowledgement.CallID); call != nil {
			r.result, r.handledPath = acknowledgement.GetResult(), &acknowledgement.Path
			r.finish(call, &r.result)
		}
	}
}
