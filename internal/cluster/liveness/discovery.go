package liveness

import (
	"slices"
	"time"

	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/cluster/directory"
)

// discoveryTimeout is how long all replicas of the system group may be silent before a node
// asks other nodes for their directory version.
const discoveryTimeout = 3 * reportInterval

// sendDiscoveryHeartbeats sends heartbeats to the next directory.ReplicaCount nodes in turn, if no
// replica of the system group replies. The cached directory may list only replicas whose nodes
// have left the cluster, and a reply reports the newer version.
func (t *Tracker) sendDiscoveryHeartbeats(now time.Duration) {
	hasReplied := func(replica kv.ReplicaID) bool {
		return t.getOrCreatePeer(replica.Node()).hasReplied(now, discoveryTimeout)
	}
	system, nodes := &t.directory.Groups[kv.SystemGroupID], t.directory.Nodes
	if now < t.nextDiscoveryAt || now < t.startedAt+discoveryTimeout || slices.ContainsFunc(system.Replicas, hasReplied) {
		return
	}
	t.nextDiscoveryAt = now + reportInterval
	for visitedCount, sentCount := 0, 0; visitedCount < len(nodes) && sentCount < directory.ReplicaCount; visitedCount++ {
		t.discoveryIndex = (t.discoveryIndex + 1) % len(nodes)
		// The offset keeps all nodes from choosing the same peers during an outage of the system group.
		node := &nodes[(t.discoveryIndex+int(t.config.NodeID))%len(nodes)]
		if node.ID == t.config.NodeID || !node.HasAddress() || system.FindReplica(node.ID) != 0 {
			continue
		}
		if p := t.getOrCreatePeer(node.ID); !p.isMonitored(now) {
			t.sendHeartbeat(p, now)
			sentCount++
		}
	}
}
