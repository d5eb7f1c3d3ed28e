package liveness

import (
	"cmp"
	"iter"
	"time"
)

// minIsolationProbeTime ends with the suspicion of the peers that started the probe, rounded as in hasAwaitedResponse.
const minIsolationProbeTime = suspicionTimeout - overdueTimeout - heartbeatInterval/2

// iterateOtherZones yields each known peer outside this node's zone that has not retired, with its zone.
func (t *Tracker) iterateOtherZones() iter.Seq2[*peer, string] {
	return func(yield func(*peer, string) bool) {
		ownZone := t.directory.FindNode(t.config.NodeID).Zone
		for p := range t.iteratePeers() {
			if node := t.directory.FindNode(p.id); node != nil && !node.Retired && node.Zone != ownZone && !yield(p, node.Zone) {
				return
			}
		}
	}
}

func (t *Tracker) hasPeerInBothOtherZones(matches func(*peer) bool) bool {
	firstZone := ""
	for p, zone := range t.iterateOtherZones() {
		if !matches(p) {
			continue
		}
		if firstZone = cmp.Or(firstZone, zone); firstZone != zone {
			return true
		}
	}
	return false
}

// findRespondingPeer returns a peer of another zone that has replied within maxAge, or nil.
func (t *Tracker) findRespondingPeer(now, maxAge time.Duration) *peer {
	for p := range t.iterateOtherZones() {
		if p.hasReplied(now, maxAge) {
			return p
		}
	}
	return nil
}

// probeIsolation tells failed peers from the isolation of this node, which sends frequent heartbeats to few others.
// It selects one responding node of another zone for the next heartbeat, or without one, all of them.
func (t *Tracker) probeIsolation(now time.Duration) {
	if !t.hasPeerInBothOtherZones(func(p *peer) bool { return p.suspected.Load() || p.hasAwaitedResponse(now, overdueTimeout) }) {
		t.isolationProbedSince = 0
		return
	}
	responder, ownZone := t.findRespondingPeer(now, overdueTimeout), t.directory.FindNode(t.config.NodeID).Zone
	if t.isolationProbedSince == 0 || responder != nil {
		t.isolationProbedSince = now
	}
	for index := range t.directory.Nodes {
		if node := &t.directory.Nodes[index]; node.Zone != ownZone && node.HasAddress() && (responder == nil || responder.id == node.ID) {
			p := t.getOrCreatePeer(node.ID)
			p.probedUntil = max(p.probedUntil, now+heartbeatInterval)
		}
	}
}

// detectIsolation needs a suspected peer in each other zone, because a node
// without replicas may simply have sent no heartbeat lately.
func (t *Tracker) detectIsolation(now time.Duration) bool {
	return t.isolationProbedSince != 0 && now-t.isolationProbedSince >= minIsolationProbeTime && t.findRespondingPeer(now, suspicionTimeout) == nil &&
		t.hasPeerInBothOtherZones(func(p *peer) bool { return p.suspected.Load() })
}
