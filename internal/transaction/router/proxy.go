package router

import (
	"time"

	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/network/wire"
	"github.com/lemonfield-pay/parakv/internal/transaction/eventloop"
)

// A partial partition can leave a node its leases, but no relay to another group. Its clients can use another
// coordinator, whereas only it can recover the transactions of its groups. So another node
// makes those calls in its place. The calls of that proxy use no further one.

const (
	// proxyLifetime allows for three lost probes.
	proxyLifetime = 4 * maxProbeInterval
	// Each round of probes also reaches the next rotatingProbeCount nodes that share no group with this one.
	rotatingProbeCount = 3
	// proxyProbeID is combined with a loop's index. As with getProbeID, no call has that ID.
	proxyProbeID wire.CallID = 2 << loopBits
)

// proxyRoute is a node that has reached the leaseholder of a group during this node's outage.
type proxyRoute struct {
	node                   kv.NodeID
	expiresAt, nextProbeAt time.Duration
	// rotationOffset is where the next round starts in the directory's nodes, relative to this node's ID.
	rotationOffset int
}

// IsUnavailableToProxies is IsUnavailable for a call with MayUseProxy.
func (r *Router) IsUnavailableToProxies(group kv.GroupID) bool {
	return r.IsUnavailable(group) && r.findProxy(group) == 0
}

// findProxy returns zero unless a node has answered a recent probe. It sends the next probes if they are due.
func (r *Router) findProxy(group kv.GroupID) kv.NodeID {
	o, now := r.outages[group], r.context.Now
	if o == nil {
		return 0
	}
	if now >= o.proxy.nextProbeAt && r.isMajoritySuspected(group) {
		o.proxy.nextProbeAt = now + maxProbeInterval
		r.probeProxies(group, &o.proxy)
	}
	if now >= o.proxy.expiresAt {
		return 0
	}
	return o.proxy.node
}

func (r *Router) isMajoritySuspected(group kv.GroupID) bool {
	replicas, suspectedCount := r.context.Directory.Groups[group].Replicas, 0
	for _, replica := range replicas {
		if r.context.Liveness.IsSuspected(replica.Node()) {
			suspectedCount++
		}
	}
	return 2*suspectedCount > len(replicas)
}

func (r *Router) probeProxies(group kv.GroupID, proxy *proxyRoute) {
	d, tracker := r.context.Directory, r.context.Liveness
	firstOffset, rotatedCount := proxy.rotationOffset, 0
	for offset := firstOffset; offset < firstOffset+len(d.Nodes); offset++ {
		candidate := &d.Nodes[(int(r.context.NodeID)+offset)%len(d.Nodes)]
		node := candidate.ID
		switch {
		case node == r.context.NodeID || tracker.IsSuspected(node) || d.Groups[group].FindReplica(node) != 0:
			continue
		case node == proxy.node || tracker.SharesGroup(node):
		case rotatedCount < rotatingProbeCount && candidate.IsMember():
			rotatedCount, proxy.rotationOffset = rotatedCount+1, offset+1
		default:
			continue
		}
		r.context.Send(node, wire.Envelope{Origin: r.context.NodeID, Group: group, CallID: proxyProbeID | wire.CallID(r.context.LoopIndex), Body: &wire.Locate{}})
	}
}

func isProxyProbe(id wire.CallID) bool { return id>>loopBits == proxyProbeID>>loopBits }

// recordProxy ignores the Redirect of a node from an earlier release.
func (r *Router) recordProxy(response *wire.Envelope) {
	if o := r.outages[response.Group]; o != nil && response.Body.GetKind() == wire.KindDone {
		o.proxy.node, o.proxy.expiresAt = response.From, r.context.Now+proxyLifetime
	}
}

// sendToProxy reports whether a call without a target has a proxy, and sends it there if that is due.
// The call stays parked, so it is also sent to the group as soon as the outage ends.
func (r *Router) sendToProxy(call *Call) (hasProxy bool) {
	proxy := r.findProxy(call.Group)
	if proxy != 0 && r.context.Now >= call.nextProxySendAt {
		call.nextProxySendAt = r.context.Now + ResendInterval
		r.context.Send(proxy, wire.Envelope{Origin: r.context.NodeID, Group: call.Group, CallID: call.id, Body: call.Request})
	}
	return proxy != 0
}

// IsProxyRequest reports whether envelope is for HandleProxyRequest.
func (r *Router) IsProxyRequest(envelope *wire.Envelope) bool {
	if envelope.Origin != envelope.From || int(envelope.Group) >= len(r.context.Directory.Groups) {
		return false
	}
	switch envelope.Body.(type) {
	case *wire.Locate:
		return isProxyProbe(envelope.CallID)
	case *wire.Recover, *wire.Query:
		return r.context.Directory.Groups[envelope.Group].FindReplica(r.context.NodeID) == 0
	default:
		return false
	}
}

// HandleProxyRequest makes the sender's call. It does not respond if that call fails.
func (r *Router) HandleProxyRequest(envelope *wire.Envelope) {
	caller := eventloop.GetCaller(envelope)
	r.Call(envelope.Group, wire.Retain(envelope.Body), r.context.Now+ResendInterval, func(response wire.Message) {
		switch response := response.(type) {
		case nil:
		case *wire.Redirect: // The leaseholder has answered a Locate.
			r.context.Respond(caller, &wire.Done{})
		case *Moved:
			r.context.Respond(caller, &response.Moved)
		default:
			r.context.Respond(caller, response)
		}
	})
}
