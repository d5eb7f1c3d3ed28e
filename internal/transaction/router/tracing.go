package router

import (
	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/base/tracing"
)

// TraceHandledCall adds the round trip of a Prepare to trace, and returns where it was sent.
// Only the Prepare's handler may call it, before it starts another call.
func (r *Router) TraceHandledCall(trace *tracing.Trace) (kv.GroupID, kv.NodeID) {
	call, path := r.handledCall, tracing.Path{}
	if r.handledPath != nil {
		path = *r.handledPath
		if r.resultSender == call.target {
			path.Receive(r.context.Delivery, tracing.LeaderWork)
		} else {
			path.Receive(r.context.Delivery, tracing.FollowerWork)
		}
	}
	trace.AddPath(&path, tracing.MakeInstant(call.sentAt), r.context.GetBatchInstant())
	return call.Group, call.target
}
