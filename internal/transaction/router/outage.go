package router

import (
	"slices"
	"time"

	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/network/wire"
)

const (
	// The probe interval is a fraction of the outage's age, within these bounds.
	minProbeInterval = 5 * time.Millisecond
	maxProbeInterval = 100 * time.Millisecond
	probeAgeDivisor  = 12
	// unavailableAfter is longer than a failover. After it, calls fail at once.
	unavailableAfter = 1500 * time.Millisecond
	// awaitingUnavailableAfter replaces it once a replica waits for an unreachable node,
	// because no election is then in progress.
	awaitingUnavailableAfter = 250 * time.Millisecond
	// replicaWaitsPerFailover extends unavailableAfter, because a failover waits for many syncs in succession.
	replicaWaitsPerFailover = 10
	// outageLinger is how long a group is probed after the last call for it.
	outageLinger = 5 * time.Second
)

// outage is a period in which the leaseholder of a group is unknown.
type outage struct {
	group       kv.GroupID
	startedAt   time.Duration
	neededAt    time.Duration
	nextProbeAt time.Duration
	// isUnneeded is set from a confirmed report until the first call for the group, which sets refusesAt.
	isUnneeded bool
	// refusesAt is the earliest time at which the group counts as unavailable.
	refusesAt time.Duration
	// cutOffSince is zero, or the first of the successive ticks at which IsCutOff has held.
	cutOffSince time.Duration
	// respondedAt has the time of each node's latest response to a probe.
	respondedAt map[kv.NodeID]time.Duration
	// followedLeaders has the suspected leader that each possible relay has named.
	followedLeaders map[kv.NodeID]kv.NodeID
	// parked may include calls that have finished since.
	parked []wire.CallID
	// awaitedNode, if not zero, is the node for which the replica on waitingNode waits.
	waitingNode, awaitedNode kv.NodeID
	proxy                    proxyRoute
}

// getProbeID returns a call ID that no call has, because serial is never zero.
func (r *Router) getProbeID() wire.CallID { return 1<<loopBits | wire.CallID(r.context.LoopIndex) }

// IsUnavailable reports whether the group has had no reachable leaseholder for
// longer than a failover takes.
func (r *Router) IsUnavailable(group kv.GroupID) bool {
	o := r.outages[group]
	if o == nil {
		return false
	}
	if o.neededAt = r.context.Now; o.isUnneeded {
		// The group may have recovered since the last probe.
		o.isUnneeded, o.refusesAt = false, r.context.Now+reportCheckTimeout
		r.probe(o)
	}
	if r.context.Now < o.refusesAt {
		return false
	}
	age := r.context.Now - o.startedAt
	failoverTime := unavailableAfter
	if age >= failoverTime && !r.isMajoritySuspected(group) {
		failoverTime += replicaWaitsPerFailover * r.getReplicaWait(group)
	}
	return age >= failoverTime || (o.awaitedNode != 0 && age >= awaitingUnavailableAfter)
}

// getReplicaWait returns how long a message may wait for the slowest responding replica of the group, or for congested nodes.
func (r *Router) getReplicaWait(group kv.GroupID) time.Duration {
	tracker := r.context.Liveness
	wait := tracker.GetCongestionDelay()
	for _, replica := range r.context.Directory.Groups[group].Replicas {
		if !tracker.IsSuspected(replica.Node()) {
			wait = max(wait, tracker.GetLogWait(replica.Node()))
		}
	}
	return wait
}

// IsCutOff reports whether this node has no route to the group, and suspects a majority of it. No failover ends that.
func (r *Router) IsCutOff(group kv.GroupID) bool {
	return r.outages[group] != nil && r.isMajoritySuspected(group)
}

// HasBeenCutOff reports whether IsCutOff has held for at least duration.
func (r *Router) HasBeenCutOff(group kv.GroupID, duration time.Duration) bool {
	o := r.outages[group]
	return o != nil && o.cutOffSince != 0 && r.context.Now-o.cutOffSince >= duration && r.isMajoritySuspected(group)
}

// GetAwaitedNode returns the node for which a restarted replica of an unavailable group waits, or zero.
func (r *Router) GetAwaitedNode(group kv.GroupID) kv.NodeID {
	if o := r.outages[group]; o != nil {
		return o.awaitedNode
	}
	return 0
}

func (r *Router) recordAwaitedNode(group kv.GroupID, from, awaited kv.NodeID) {
	if o := r.outages[group]; o != nil && (awaited != 0 || from == o.waitingNode) {
		o.waitingNode, o.awaitedNode = from, awaited
	}
}

func (r *Router) getOrCreateOutage(group kv.GroupID) *outage {
	o := r.outages[group]
	if o == nil {
		o = &outage{group: group, startedAt: r.context.Now, respondedAt: map[kv.NodeID]time.Duration{}, followedLeaders: map[kv.NodeID]kv.NodeID{}}
		r.outages[group] = o
		r.outageOrder = append(r.outageOrder, o)
		r.probe(o)
	}
	o.neededAt = r.context.Now
	return o
}

func (r *Router) park(call *Call) {
	o := r.getOrCreateOutage(call.Group)
	r.clearTarget(call)
	o.parked = append(o.parked, call.id)
}

func (r *Router) probe(o *outage) {
	now := r.context.Now
	o.nextProbeAt = now + min(max((now-o.startedAt)/probeAgeDivisor, minProbeInterval), maxProbeInterval)
	o.parked = slices.DeleteFunc(o.parked, func(id wire.CallID) bool { return r.findCall(id) == nil })
	for _, replica := range r.context.Directory.Groups[o.group].Replicas {
		if !r.context.Liveness.Watch(replica.Node(), now) {
			r.sendLocate(replica.Node(), o.group)
		}
	}
}

func (r *Router) sendLocate(to kv.NodeID, group kv.GroupID) {
	r.context.Send(to, wire.Envelope{Group: group, CallID: r.getProbeID(), Body: &wire.Locate{}})
}

// checkRoute asks the other replicas of a group with a pending call whether
// one of them holds the lease. Otherwise each silent node in a chain of calls
// would cost a suspicion timeout, long after its groups have failed over.
func (r *Router) checkRoute(group kv.GroupID) {
	route := r.getOrCreateRoute(group)
	if r.context.Now < route.nextCheckAt {
		return
	}
	route.nextCheckAt = r.context.Now + maxProbeInterval
	for _, replica := range r.context.Directory.Groups[group].Replicas {
		if replica.Node() != route.leader {
			r.sendLocate(replica.Node(), group)
		}
	}
}

func (r *Router) probeOutages() {
	now := r.context.Now
	r.outageOrder = slices.DeleteFunc(r.outageOrder, func(o *outage) bool {
		if r.outages[o.group] != o {
			return true
		}
		if len(o.parked) == 0 && now-o.neededAt > outageLinger {
			delete(r.outages, o.group)
			return true
		}
		if !r.isMajoritySuspected(o.group) {
			o.cutOffSince = 0
		} else if o.cutOffSince == 0 {
			o.cutOffSince = now
		}
		if now >= o.nextProbeAt {
			r.probe(o)
		}
		return false
	})
}

// handleProbeResponse ends an outage if the sender holds the lease, or if it has relayed the response of a
// leader that this node suspects. Its own response is no proof, because it may have missed that leader's successor.
func (r *Router) handleProbeResponse(group kv.GroupID, from, leader kv.NodeID, isRelayed bool) {
	o := r.outages[group]
	if o == nil && from == leader {
		r.setRoute(group, leader, 0)
	} else if route := r.getOrCreateRoute(group); from == route.relay && leader == route.leader {
		route.reportedAt = 0
	}
	if o == nil {
		return
	}
	if o.respondedAt[from] = r.context.Now; leader == 0 {
		return
	}
	switch {
	case from == leader:
		r.setRoute(group, leader, 0)
	case r.context.Liveness.Watch(leader, r.context.Now):
		if !isRelayed {
			o.followedLeaders[from] = leader
			r.context.Send(from, wire.Envelope{Origin: r.context.NodeID, Group: group, CallID: r.getProbeID(), Body: &wire.Locate{}})
		}
		if !isRelayed || o.followedLeaders[from] != leader {
			return
		}
		r.setRoute(group, leader, from)
	default:
		if r.context.Directory.Groups[group].FindReplica(leader) == 0 {
			r.sendLocate(leader, group)
		}
		if r.context.Now-o.respondedAt[leader] > 2*maxProbeInterval && !r.context.Liveness.IsQuiet(leader) {
			// The leader has a follower, and its response is queued behind the data that it sends.
			o.refusesAt = r.context.Now + unavailableAfter
		}
		return
	}
	delete(r.outages, group)
	for _, id := range o.parked {
		if call := r.findCall(id); call != nil && call.target == 0 {
			call.redirectCount = 0
			r.send(call)
		}
	}
	r.releaseBacklog()
}
