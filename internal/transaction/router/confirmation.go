package router

import (
	"time"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/network/wire"
)

// A node exchanges heartbeats only with the nodes of its own groups, and no replica is left
// to report a group whose replicas are all silent. Only a response shows that such a route works.

func (r *Router) recordResponse(from kv.NodeID) {
	if missingCount := int(from) + 1 - len(r.confirmedUntil); missingCount > 0 {
		r.confirmedUntil = append(r.confirmedUntil, make([]time.Duration, missingCount)...)
	}
	r.confirmedUntil[from] = r.context.Now + unavailableAfter
}

// IsRouteConfirmed reports whether the router would know of a leaseholder that has been silent for longer than a
// failover takes. Otherwise a call with NeedsConfirmation confirms the route.
func (r *Router) IsRouteConfirmed(group kv.GroupID) bool {
	target, _ := r.findTarget(group)
	if int(target) < len(r.confirmedUntil) && r.context.Now < r.confirmedUntil[target] {
		return true
	}
	return target != 0 && (target == r.context.NodeID || r.context.Liveness.SharesGroup(target))
}

// awaitConfirmation lets all calls for a group share one wire.Locate.
func (r *Router) awaitConfirmation(call *Call) {
	group := call.Group
	r.clearTarget(call)
	if r.confirmations[group] = append(r.confirmations[group], call.id); len(r.confirmations[group]) > 1 {
		return
	}
	r.Call(group, &wire.Locate{}, r.context.Now+parakvv1.MaxTimeout, func(response wire.Message) {
		ids := r.confirmations[group]
		delete(r.confirmations, group)
		for _, id := range ids {
			if waiting := r.findCall(id); waiting != nil {
				r.finish(waiting, response)
			}
		}
	})
}

// confirmsRoute reports whether call is a wire.Locate whose target has named the route's leader.
func (r *Router) confirmsRoute(call *Call, from, leader kv.NodeID) bool {
	_, isLocate := call.Request.(*wire.Locate)
	return isLocate && leader == r.getOrCreateRoute(call.Group).leader && (from == leader || call.isRelayed)
}
