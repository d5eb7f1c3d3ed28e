package liveness

import (
	"slices"
	"time"
)

const (
	// overdueTimeout is how long a heartbeat may be without a response before the peer's zone is probed.
	overdueTimeout = 2 * heartbeatInterval
	// minZoneProbeInterval bounds the heartbeats that a peer with frequent pauses causes.
	minZoneProbeInterval = 5 * time.Second
)

// probeSilentZone sends heartbeats to every node of a zone whose replicas have just gone silent, until
// each responds. A node watches few others, so after a failover it would otherwise spend a
// suspicionTimeout on each coordinator and leaseholder that lost power with its leader.
func (t *Tracker) probeSilentZone(now time.Duration) {
	if now < t.nextZoneProbeAt {
		return
	}
	zone := t.findSilentZone(now)
	if zone == "" {
		return
	}
	t.nextZoneProbeAt = now + minZoneProbeInterval
	for index := range t.directory.Nodes {
		if node := &t.directory.Nodes[index]; node.Zone == zone && node.HasAddress() {
			t.getOrCreatePeer(node.ID).probedUntil = now + watchDuration
		}
	}
}

// findSilentZone returns the only zone in which every peer that shares a group is overdue, or "". Overdue
// peers in a second zone suggest a pause of this node. A suspected peer needs no probe, and
// a lost connection reports itself.
func (t *Tracker) findSilentZone(now time.Duration) (zone string) {
	var responsiveZones []string
	for p := range t.iteratePeers() {
		node := t.directory.FindNode(p.id)
		switch {
		case node == nil || p.replicaCount.Load() == 0 || p.suspected.Load():
		case !p.hasAwaitedResponse(now, overdueTimeout):
			responsiveZones = append(responsiveZones, node.Zone)
		case zone != "" && zone != node.Zone:
			return ""
		default:
			zone = node.Zone
		}
	}
	if slices.Contains(responsiveZones, zone) {
		return ""
	}
	return zone
}
