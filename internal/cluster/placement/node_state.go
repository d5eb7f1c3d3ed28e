package placement

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/cluster/directory"
)

// SetNodeState returns the next directory. It rejects a change that would cost a
// group its majority or a zone.
func SetNodeState(s *LoadReport, id kv.NodeID, state directory.NodeState) (*directory.Directory, error) {
	node, report := s.Directory.FindNode(id), s.nodes[id]
	var incarnation uint32
	var err error
	switch {
	case node == nil:
		return nil, fmt.Errorf("node %d does not exist", id)
	case node.State == directory.NodeDecommissioned && state == directory.NodeDecommissioning:
		return s.Directory.MakeSuccessor(), nil
	case !node.HasAddress():
		return nil, fmt.Errorf("node %d has left the cluster", id)
	case state == directory.NodeDraining && node.State == directory.NodeDecommissioning:
		return nil, fmt.Errorf("node %d is being decommissioned; activate it first", id)
	case state == directory.NodeActive && node.State == directory.NodeDecommissioning && hasLaterMemberAtAddress(s.Directory, node):
		return nil, fmt.Errorf("node %d cannot be activated, because another store has joined at its address=%s", id, node.Address)
	case state == directory.NodeDraining && report == nil:
		return nil, fmt.Errorf("node %d does not respond", id)
	case state == directory.NodeDraining:
		incarnation, err = report.Incarnation, cmp.Or(s.checkDiskSpaceWithout(id), s.checkMajoritiesWithout(id))
	case state == directory.NodeDecommissioning && node.State != state:
		err = s.checkDecommission(node)
	}
	if err != nil {
		return nil, err
	}
	next := s.Directory.MakeSuccessor()
	next.FindNode(id).State, next.FindNode(id).DrainedIncarnation = state, incarnation
	return next, nil
}

func (s *LoadReport) checkDecommission(node *directory.Node) error {
	receivers := slices.DeleteFunc(slices.Clone(s.Directory.Nodes), func(other directory.Node) bool {
		return other.ID == node.ID || other.Zone != node.Zone || !other.IsMember() || !s.isAvailable(other.ID)
	})
	if len(receivers) == 0 {
		return fmt.Errorf("node %d is the last active node of zone %q, and every group needs a replica there; add a node first", node.ID, node.Zone)
	}
	// A silent node serves nothing, so its decommission may as well wait for space.
	if s.nodes[node.ID] != nil && countReplicas(s.Directory)[node.ID] > 0 && !slices.ContainsFunc(receivers, func(other directory.Node) bool { return !s.isDiskFull(other.ID) }) {
		return fmt.Errorf("no node of zone %q has disk space and an intact store for the replicas of node %d; free space or add a node first", node.Zone, node.ID)
	}
	return s.checkMajoritiesWithout(node.ID)
}

// checkMajoritiesWithout requires a majority on other nodes in each group that
// has, or is about to have, a voter on node. If node is already silent, a group with a leaseholder
// has that majority even with a voter that is behind, which on an exhausted disk never catches up.
func (s *LoadReport) checkMajoritiesWithout(node kv.NodeID) error {
	for index := range s.Directory.Groups {
		group := &s.Directory.Groups[index]
		report := s.groups[group.ID]
		if report == nil {
			if hasNode(group.Replicas, node) {
				return fmt.Errorf("%s has a replica on node %d and no reachable leaseholder", describeGroup(group.ID), node)
			}
			continue
		}
		if !hasNode(group.Replicas, node) && !hasNode(report.Voters, node) {
			continue
		}
		isSilent := s.nodes[node] == nil && !hasNode(report.HealthyVoters, node)
		for _, id := range slices.Concat(report.Voters, group.Replicas) {
			isBehind := !isSilent && slices.Contains(report.Voters, id) && !slices.Contains(report.HealthyVoters, id)
			if peer := s.Directory.FindNode(id.Node()); peer == nil || (peer.Zone != s.Directory.FindNode(node).Zone && (isBehind || !s.isAvailable(peer.ID))) {
				return fmt.Errorf("%s would have no majority without node %d, because its replica on node %d is unreachable, behind or draining", describeGroup(group.ID), node, id.Node())
			}
		}
	}
	return nil
}

// finishNodeStates activates the drained nodes that have restarted, and retires
// the decommissioning and displaced nodes that no group needs any more.
func (r *round) finishNodeStates() {
	for index := range r.next.Nodes {
		switch node := &r.next.Nodes[index]; {
		case node.State == directory.NodeDraining && r.isAvailable(node.ID):
			node.State, node.DrainedIncarnation, r.hasChanged = directory.NodeActive, 0, true
		case node.State == directory.NodeDecommissioning && r.IsUnreferenced(node.ID):
			node.State, node.Retired, r.hasChanged = directory.NodeDecommissioned, true, true
		case node.State == directory.NodeDisplaced && !node.Retired && r.IsUnreferenced(node.ID):
			node.Retired, r.hasChanged = true, true
		}
	}
}

// IsUnreferenced needs a report of every group, since any of them may still count the node.
func (s *LoadReport) IsUnreferenced(node kv.NodeID) bool {
	if report := s.nodes[node]; report != nil && (report.ReplicaCount > 0 || report.IsCoordinating) {
		return false
	}
	for _, group := range s.Directory.Groups {
		if report := s.groups[group.ID]; !group.IsRemoved() && (report == nil || hasNode(group.Replicas, node) || hasNode(report.Voters, node)) {
			return false
		}
	}
	return true
}

// describeGroup names a group as `parakv status` does.
func describeGroup(id kv.GroupID) string {
	if id == kv.SystemGroupID {
		return "the system group"
	}
	return fmt.Sprint("group ", id)
}
