package placement

import (
	"cmp"
	"slices"

	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/cluster/directory"
)

// maxRepairFactor limits a node to this many times the replicas of a node in the
// smallest zone, so that the few survivors of a large zone do not fill their disks.
const maxRepairFactor = 4

// Health is what the system group's leaseholder knows of a node.
type Health uint8

const (
	// HealthUnknown nodes neither lose nor receive replicas.
	HealthUnknown Health = iota
	HealthLive
	// HealthLost nodes are retired, are displaced and silent, or were silent for the repair delay.
	HealthLost
)

// ReplaceLostReplicas returns the next directory, in which each lost replica is
// on the live node of its zone that has the fewest, or nil if nothing changes.
// A group without a live majority is left alone, since it cannot add a replica.
// During a move, only a report in latest, which may be nil, shows that majority.
func ReplaceLostReplicas(current *directory.Directory, getHealth func(*directory.Node) Health, latest *LoadReport) *directory.Directory {
	health := make([]Health, len(current.Nodes)+1)
	for index := range current.Nodes {
		health[index+1] = getHealth(&current.Nodes[index])
	}
	if !slices.Contains(health, HealthLost) {
		return nil
	}
	replicaCounts, maxReplicaCount := countReplicas(current), computeMaxReplicaCount(current)
	var next *directory.Directory
	for _, group := range current.Groups {
		position, liveCount := -1, 0
		for index, replica := range group.Replicas {
			switch health[replica.Node()] {
			case HealthLive:
				liveCount++
			case HealthLost:
				position = index
			case HealthUnknown:
				if position < 0 && latest.isReplacingLostVoter(current, group.ID, replica, health) {
					position = index
				}
			}
		}
		if position < 0 || (liveCount <= len(group.Replicas)/2 && !latest.hasLiveVoters(group.ID, health)) {
			continue
		}
		if group.MayLackInitialMembers(position) {
			// It has no ranges, so it is dropped once its handover is withdrawn.
			if current.FindHandover(group.ID) == nil {
				next = cmp.Or(next, current.MakeSuccessor())
				_ = next.RemoveGroup(group.ID)
			}
			continue
		}
		target := chooseRepairTarget(current, current.FindNode(group.Replicas[position].Node()).Zone, health, replicaCounts, latest)
		if target == 0 || replicaCounts[target] >= maxReplicaCount {
			continue
		}
		if next == nil {
			next = current.MakeSuccessor()
		}
		replicas := slices.Clone(group.Replicas)
		replicas[position] = kv.MakeReplicaID(target, next.Version)
		next.Groups[group.ID].Replicas = replicas
		replicaCounts[target]++
	}
	return next
}

func computeMaxReplicaCount(d *directory.Directory) int {
	zones := newTopology(d, (*directory.Node).IsMember).members
	minZoneSize := max(1, min(len(zones[0]), len(zones[1]), len(zones[2])))
	return maxRepairFactor * max(d.CountDataGroups()+1, minZoneSize) / minZoneSize
}

// chooseRepairTarget returns the live node of zone with the fewest replicas, an
// active one with disk space if possible, or zero.
func chooseRepairTarget(d *directory.Directory, zone string, health []Health, replicaCounts map[kv.NodeID]int, latest *LoadReport) kv.NodeID {
	isPreferred := func(node, other *directory.Node) bool {
		if latest.isDiskFull(node.ID) != latest.isDiskFull(other.ID) {
			return latest.isDiskFull(other.ID)
		}
		return cmp.Or(cmp.Compare(node.State, other.State), replicaCounts[node.ID]-replicaCounts[other.ID]) < 0
	}
	var target *directory.Node
	for index := range d.Nodes {
		node := &d.Nodes[index]
		if node.Zone == zone && health[node.ID] == HealthLive && (target == nil || isPreferred(node, target)) {
			target = node
		}
	}
	if target == nil {
		return 0
	}
	return target.ID
}

func countReplicas(d *directory.Directory) map[kv.NodeID]int {
	counts := map[kv.NodeID]int{}
	for _, group := range d.Groups {
		for _, replica := range group.Replicas {
			counts[replica.Node()]++
		}
	}
	return counts
}

func (s *LoadReport) hasLiveVoters(group kv.GroupID, health []Health) bool {
	if s == nil || s.groups[group] == nil {
		return false
	}
	liveCount, report := 0, s.groups[group]
	for _, id := range report.HealthyVoters {
		if int(id.Node()) < len(health) && health[id.Node()] == HealthLive {
			liveCount++
		}
	}
	return liveCount > directory.ReplicaCount/2
}

// isReplacingLostVoter reports whether listed is no voter yet, and its zone's voter is lost.
// The repair delay protects no data on listed then.
func (s *LoadReport) isReplacingLostVoter(d *directory.Directory, group kv.GroupID, listed kv.ReplicaID, health []Health) bool {
	if s == nil || s.groups[group] == nil || slices.Contains(s.groups[group].Voters, listed) {
		return false
	}
	return slices.ContainsFunc(s.groups[group].Voters, func(voter kv.ReplicaID) bool {
		node := d.FindNode(voter.Node())
		return node != nil && node.Zone == d.FindNode(listed.Node()).Zone && health[node.ID] == HealthLost
	})
}
