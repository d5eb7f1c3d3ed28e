package placement

import (
	"cmp"
	"slices"
	"time"

	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/cluster/directory"
)

// silentReceiverDelay is how long a copy waits for a silent receiver, which may only be restarting.
const silentReceiverDelay = 10 * time.Second

func (r *round) updateSilentNodes() {
	silentSince := map[kv.NodeID]time.Duration{}
	for _, node := range r.Directory.Nodes {
		if !node.Retired && r.nodes[node.ID] == nil {
			silentSince[node.ID] = cmp.Or(r.silentSince[node.ID], r.now)
		}
	}
	r.silentSince = silentSince
}

func (r *round) isCopyBlocked(receiver kv.NodeID) bool {
	since, isSilent := r.silentSince[receiver]
	return r.isDiskFull(receiver) || (isSilent && r.now-since >= silentReceiverDelay)
}

// redirectBlockedCopies replaces each listed replica that is no voter yet and is on a silent node or a full disk, where
// its copy never finishes. The planner starts no such copy, but either may happen during one.
func (r *round) redirectBlockedCopies() {
	if len(r.fullDisks)+len(r.silentSince) == 0 {
		return
	}
	replicaCounts, maxReplicaCount := countReplicas(r.next), computeMaxReplicaCount(r.next)
	for index := range r.next.Groups {
		group := &r.next.Groups[index]
		report := r.groups[group.ID]
		for position, listed := range group.Replicas {
			if report == nil || !r.isCopyBlocked(listed.Node()) || hasNode(report.Voters, listed.Node()) || group.MayLackInitialMembers(position) {
				continue
			}
			receiver := r.chooseOtherReceiver(listed.Node(), report.Voters, replicaCounts)
			if receiver != 0 && (replicaCounts[receiver] < maxReplicaCount || hasNode(report.Voters, receiver)) {
				group.Replicas, r.hasChanged = slices.Clone(group.Replicas), true
				group.Replicas[position] = kv.MakeReplicaID(receiver, r.next.Version)
				replicaCounts[receiver]++
			}
		}
	}
}

// chooseOtherReceiver returns the node that takes a replica instead of blocked, or zero if the copy is to wait.
func (r *round) chooseOtherReceiver(blocked kv.NodeID, voters []kv.ReplicaID, replicaCounts map[kv.NodeID]int) kv.NodeID {
	var receivers []kv.NodeID
	for _, node := range r.Planner.members {
		switch {
		case !r.next.AreInOneZone(node, blocked):
		case hasNode(voters, node) && r.isAvailable(node):
			// The move only balances. It is cancelled only if it could hold up an evacuation, because
			// that frees the receiver's space, and so starts the same copy again.
			if slices.ContainsFunc(r.next.Nodes, func(other directory.Node) bool {
				return replicaCounts[other.ID] > 0 && r.isAvailable(other.ID) && !slices.Contains(r.Planner.members, other.ID)
			}) {
				return node
			}
			return 0
		case r.isAvailable(node) && !r.isDiskFull(node):
			receivers = append(receivers, node)
		}
	}
	if len(receivers) == 0 {
		return 0
	}
	return findLeastLoaded(receivers, replicaCounts)
}
