package router

import (
	"slices"
	"time"

	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/base/metrics"
	"github.com/lemonfield-pay/parakv/internal/network/wire"
)

// Heartbeats have their own connection, so they pass a link on which requests queue for seconds. A late response does not
// tell such a link from a busy leaseholder either. So the router compares the paths:
//
//  1. If a small Prepare or Read is overdue, it sends a wire.Locate to the leaseholder, and one through each follower.
//  2. If a relayed one has returned and the direct one takes far longer, the group's calls use that relay.
//  3. After a hold time it compares again. That time doubles, because the link may be fast only while it is unused.
//     An overdue request or a slow relay ends it early, because the relay may have become the slower path.

const (
	// linkProbeBit marks the ID of a probe. The bits below it number the comparisons, since a response may arrive during a later one.
	linkProbeBit wire.CallID = 1 << (slotBits - 1)
	// linkMargin is the age of an overdue request, and the least delay of the direct probe. Both grow with the congestion delay.
	linkMargin = 150 * time.Millisecond
	// The direct probe is late beyond linkMargin plus relayFactor times the relayed one's round trip.
	relayFactor = 4
	// linkCheckInterval spaces the comparisons for a group whose leaseholder is busy.
	linkCheckInterval = time.Second
	// A comparison without a result ends after linkCheckTimeout.
	linkCheckTimeout = 5 * time.Second
	minRelayHoldTime = 4 * time.Second
	maxRelayHoldTime = 64 * time.Second
)

// linkState is the part of a route that describes the direct link to its leader.
type linkState struct {
	// isSlow is set while the route's relay is faster.
	isSlow bool
	// nextCheckAt is the earliest start of the next comparison.
	nextCheckAt time.Duration
	// Until holdEndAt, only an overdue request or a slow relay starts one.
	holdEndAt, holdTime time.Duration
}

// linkCheck is a comparison whose direct probe has no response yet.
type linkCheck struct {
	id        wire.CallID
	group     kv.GroupID
	leader    kv.NodeID
	startedAt time.Duration
	// relay is zero, or the first follower that has passed on a response. The direct probe is then late from lateAt.
	relay  kv.NodeID
	lateAt time.Duration
}

func isLinkProbe(id wire.CallID) bool { return id>>loopBits/linkProbeBit == 1 }

// isSmallRequest reports whether a copy of the call is cheap, and its response is due within a round of consensus.
func (c *Call) isSmallRequest() bool {
	if c.TransferTime != 0 || c.waiting || c.IsDeferred {
		return false
	}
	switch request := c.Request.(type) {
	case *wire.Prepare:
		return c.Credit == nil
	case *wire.Read:
		return !request.IsBulk // A small read takes credit too, if there is some to spare.
	default:
		return false
	}
}

func (r *Router) getLinkMargin() time.Duration {
	return linkMargin + r.context.Liveness.GetCongestionDelay()
}

// checkLinkIfOverdue takes a call whose target is not suspected.
func (r *Router) checkLinkIfOverdue(call *Call) {
	isOverdue := r.context.Now-call.sentAt >= r.getLinkMargin()+r.context.Liveness.GetNearestRoundTime()
	if isOverdue && call.isSmallRequest() && (!call.isRelayed || r.routes[call.Group].link.isSlow) {
		r.startLinkCheckIfDue(call.Group)
	}
}

func (r *Router) startLinkCheckIfDue(group kv.GroupID) {
	route, now, self := r.getOrCreateRoute(group), r.context.Now, r.context.NodeID
	if now < route.link.nextCheckAt || route.leader == self {
		return
	}
	route.link.nextCheckAt = now + linkCheckTimeout
	r.linkChecks = slices.DeleteFunc(r.linkChecks, func(check linkCheck) bool { return check.group == group })
	r.linkCheckCount++
	id := (linkProbeBit|r.linkCheckCount%linkProbeBit)<<loopBits | wire.CallID(r.context.LoopIndex)
	r.linkChecks = append(r.linkChecks, linkCheck{id: id, group: group, leader: route.leader, startedAt: now})
	r.context.Send(route.leader, wire.Envelope{Group: group, CallID: id, Body: &wire.Locate{}})
	for _, replica := range r.context.Directory.Groups[group].Replicas {
		if node := replica.Node(); node != route.leader && node != self && !r.context.Liveness.IsSuspected(node) {
			r.context.Send(node, wire.Envelope{Origin: self, Group: group, CallID: id, Body: &wire.Locate{}})
		}
	}
}

// handleLinkProbeResponse takes the leader that the response names.
func (r *Router) handleLinkProbeResponse(id wire.CallID, group kv.GroupID, from, leader kv.NodeID) {
	index := slices.IndexFunc(r.linkChecks, func(check linkCheck) bool { return check.id == id && check.group == group })
	if index < 0 {
		return
	}
	check, route, now := &r.linkChecks[index], r.getOrCreateRoute(group), r.context.Now
	switch {
	case from == check.leader:
		if route.leader == check.leader {
			route.link.isSlow, route.link.nextCheckAt = false, now+linkCheckInterval
		}
		r.linkChecks = slices.Delete(r.linkChecks, index, index+1)
	case check.relay == 0 && leader == check.leader:
		check.relay, check.lateAt = from, check.startedAt+r.getLinkMargin()+relayFactor*(now-check.startedAt)
	}
}

// endLinkChecks moves the routes whose direct probe is late to their relay.
func (r *Router) endLinkChecks() {
	now := r.context.Now
	r.linkChecks = slices.DeleteFunc(r.linkChecks, func(check linkCheck) bool {
		route := r.getOrCreateRoute(check.group)
		switch {
		case route.leader != check.leader:
		case check.relay != 0 && now >= check.lateAt:
			r.context.Metrics.Count(metrics.SlowLinkDetected)
			holdTime := min(max(2*route.link.holdTime, minRelayHoldTime), maxRelayHoldTime)
			route.link = linkState{isSlow: true, nextCheckAt: now + linkCheckInterval, holdEndAt: now + holdTime, holdTime: holdTime}
			route.relay, r.hasNewRoute = check.relay, true
		case now-check.startedAt < linkCheckTimeout:
			return false
		default:
			route.link.isSlow = false // No relay has reached the leader either.
		}
		return true
	})
}

// prefersRelay reports whether the group's calls avoid a slow link to its leader.
func (r *Router) prefersRelay(route *route) bool {
	return route.link.isSlow && !r.context.Liveness.IsSuspected(route.relay)
}

// hasRelayHoldEnded reports whether a call through the relay of a slow link starts a comparison.
func (r *Router) hasRelayHoldEnded(route *route) bool {
	return route.link.isSlow && (r.context.Now >= route.link.holdEndAt || r.context.Liveness.IsSlow(route.relay))
}
