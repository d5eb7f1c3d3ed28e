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
//  1. If a small Prepare is overdue, it sends a wire.Locate to the leaseholder, and one through each follower.
//  2. If a relayed one has returned and the direct one takes far longer, the group's calls use that relay.
//  3. After a hold time it compares again. That time doubles, because the link may be fast only while it is unused.

const (
	linkProbeID wire.CallID = 4 << loopBits
	// linkMargin is the age of an overdue Prepare, and the least delay of the direct probe. Both grow with the congestion delay.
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
	holdTime    time.Duration
}

// linkCheck is a comparison whose direct probe has no response yet.
type linkCheck struct {
	group     kv.GroupID
	leader    kv.NodeID
	startedAt time.Duration
	// relay is zero, or the first follower that has passed on a response. The direct probe is then late from lateAt.
	relay  kv.NodeID
	lateAt time.Duration
}

func isLinkProbe(id wire.CallID) bool { return id>>loopBits == linkProbeID>>loopBits }

// isSmallPrepare reports whether a copy of the call is cheap, and its response is due within a round of consensus.
func (c *Call) isSmallPrepare() bool {
	_, isPrepare := c.Request.(*wire.Prepare)
	return isPrepare && c.TransferTime == 0 && !c.waiting && !c.IsDeferred && c.Credit == nil
}

func (r *Router) getLinkMargin() time.Duration {
	return linkMargin + r.context.Liveness.GetCongestionDelay()
}

// checkLinkIfOverdue takes a call whose target is not suspected.
func (r *Router) checkLinkIfOverdue(call *Call) {
	if !call.isRelayed && r.context.Now-call.sentAt >= r.getLinkMargin()+r.context.Liveness.GetRoundTime() && call.isSmallPrepare() {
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
	r.linkChecks = append(r.linkChecks, linkCheck{group: group, leader: route.leader, startedAt: now})
	id := linkProbeID | wire.CallID(r.context.LoopIndex)
	r.context.Send(route.leader, wire.Envelope{Group: group, CallID: id, Body: &wire.Locate{}})
	for _, replica := range r.context.Directory.Groups[group].Replicas {
		if node := replica.Node(); node != route.leader && node != self && !r.context.Liveness.IsSuspected(node) {
			r.context.Send(node, wire.Envelope{Origin: self, Group: group, CallID: id, Body: &wire.Locate{}})
		}
	}
}

// handleLinkProbeResponse takes the leader that the response names.
func (r *Router) handleLinkProbeResponse(group kv.GroupID, from, leader kv.NodeID) {
	index := slices.IndexFunc(r.linkChecks, func(check linkCheck) bool { return check.group == group })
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
			route.relay, route.link, r.hasNewRoute = check.relay, linkState{isSlow: true, nextCheckAt: now + holdTime, holdTime: holdTime}, true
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
