package router

import (
	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/network/wire"
)

// A leaseholder that starts a transfer announces its successor to the routers, in the same batch of events. They
// then need nothing more from it, also for their outstanding commits. That matters if it is leaving because it is slow.

// announcementID is like getProbeID. A node of an earlier release finds no such call, and ignores the message.
const announcementID wire.CallID = 3 << loopBits

// MakeAnnouncement returns the message that tells the router of a loop which node is taking over the sender's lease.
func MakeAnnouncement(group kv.GroupID, successor kv.NodeID, loop int) wire.Envelope {
	return wire.Envelope{Group: group, CallID: announcementID | wire.CallID(loop), Body: &wire.Redirect{Leader: successor}}
}

func isAnnouncement(id wire.CallID) bool { return id>>loopBits == announcementID>>loopBits }

// handleAnnouncement ignores a delayed one, if the route has changed since.
func (r *Router) handleAnnouncement(group kv.GroupID, from, successor kv.NodeID) {
	if r.getOrCreateRoute(group).leader == from && successor != 0 {
		r.setRoute(group, successor, 0)
		r.recordResponse(successor) // The sender has just heard from it, so no commit needs to confirm the route.
		r.successors[group] = successor
	}
}

// followSuccessors re-sends the Prepares, in one scan for all announcements of a batch of events. The other calls
// hold no lock in another group, or may have state at the predecessor, which its redirect passes on.
func (r *Router) followSuccessors() {
	if len(r.successors) == 0 {
		return
	}
	if r.OnSuccessors != nil {
		r.OnSuccessors(r.successors)
	}
	clear(r.successors)
	for index := range r.slots {
		call := r.slots[index].call
		if call == nil || call.target == 0 || call.isRelayed || call.TransferTime != 0 || call.target == r.getOrCreateRoute(call.Group).leader {
			continue
		}
		if _, isPrepare := call.Request.(*wire.Prepare); isPrepare {
			r.resend(call)
		}
	}
}
