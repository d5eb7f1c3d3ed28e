package router

import (
	"slices"

	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/base/metrics"
	"github.com/lemonfield-pay/parakv/internal/network/wire"
)

// Moved is the response to a call whose keys have left its group. The loop's
// directory has that handover, so the handler can route the keys again. The
// router does so itself for a wire.RecordRequest.
type Moved struct {
	wire.Moved
	Call *Call
}

// movedCall is a call that waits for the directory to reach a group's generation.
type movedCall struct {
	Moved
	id wire.CallID
	// from knows of the handover.
	from kv.NodeID
}

func (r *Router) handleMoved(call *Call, from kv.NodeID, moved wire.Moved) {
	r.clearTarget(call)
	pending := movedCall{Moved: Moved{Moved: moved, Call: call}, id: call.id, from: from}
	if r.reroute(pending) {
		return
	}
	if !slices.ContainsFunc(r.moved, func(other movedCall) bool { return other.Call.Group == call.Group }) {
		r.context.RequestRoutes(from, call.Group, moved.Generation)
	}
	r.moved = append(r.moved, pending)
}

// RerouteCalls continues the calls that waited for a newer directory, and asks
// again for the others.
func (r *Router) RerouteCalls() {
	waiting := r.moved
	r.moved = nil
	for _, pending := range waiting {
		if pending.Call.id == pending.id && pending.Call.target == 0 {
			r.handleMoved(pending.Call, pending.from, pending.Moved.Moved)
		}
	}
}

// maxReroutesPerBatch ends a batch in which a local group keeps rejecting keys that
// the directory assigns to it. Those calls then time out, and the loop serves the others.
const maxReroutesPerBatch = 1024

// reroute reports false if the directory is too old, or the call must wait for a tick.
func (r *Router) reroute(pending movedCall) bool {
	call, d := pending.Call, r.context.Directory
	if d.Groups[call.Group].Generation < pending.Generation {
		return false
	}
	if r.reroutedAt != r.context.Now {
		r.reroutedAt, r.rerouteCount = r.context.Now, 0
	}
	if r.rerouteCount++; r.rerouteCount > maxReroutesPerBatch {
		return false
	}
	r.context.Metrics.Count(metrics.RequestRerouted)
	if request, isForRecord := call.Request.(wire.RecordRequest); isForRecord {
		// A new call ID keeps a late response of the old group from being taken for the new one's.
		r.Cancel(call)
		call.Group = d.FindGroup(request.GetRecordKey())
		r.Start(call)
	} else {
		r.finish(call, &pending.Moved)
	}
	return true
}
