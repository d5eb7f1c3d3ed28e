package clusterstatus

import (
	"fmt"
	"slices"
)

// addActions says what an operator can do about the groups that need one.
func (b *reportBuilder) addActions(contradictedNodeIDs []uint32) {
	var zones []string
	downNodes := map[string][]AwaitedNode{}
	for _, awaited := range b.AwaitedNodes {
		if awaited.IsUp {
			b.addAction("Node %d is running, but the replicas that wait for it cannot reach it at %s. Check the network between the zones.", awaited.NodeID, awaited.Address)
			continue
		}
		if b.abandonedNodeIDs[awaited.NodeID] {
			b.addAction("Replicas wait for the abandoned node %d until the command is repeated. Before you start another node, run `parakv node abandon %[1]d --dry-run`.", awaited.NodeID)
			continue
		}
		if len(downNodes[awaited.Zone]) == 0 {
			zones = append(zones, awaited.Zone)
		}
		downNodes[awaited.Zone] = append(downNodes[awaited.Zone], awaited)
	}
	for _, zone := range zones {
		b.addWaitAction(zone, downNodes[zone])
	}
	b.addSharedLossAction()
	var requiredNodeIDs, abandonedNodeIDs []uint32
	for _, group := range b.UnavailableGroups {
		if len(group.DownNodeIDs) > 1 {
			requiredNodeIDs = MergeNodeIDs(requiredNodeIDs, group.DownNodeIDs...)
		}
	}
	for _, node := range b.Nodes {
		if node.IsAbandoned {
			abandonedNodeIDs = MergeNodeIDs(abandonedNodeIDs, node.NodeID)
		}
	}
	requiredNodeIDs = slices.DeleteFunc(requiredNodeIDs, func(nodeID uint32) bool { return b.abandonedNodeIDs[nodeID] })
	if len(requiredNodeIDs) > 0 {
		b.addAction("Groups have two replicas down. Start node %s without emptying a disk.", FormatNodeIDs(requiredNodeIDs))
	}
	if len(abandonedNodeIDs) > 0 {
		b.addAction("Node %s is abandoned. Start it with an empty data directory, or remove it with `parakv node decommission`. Save its data first, which may be the only copy of some commits.", FormatNodeIDs(abandonedNodeIDs))
	}
	if len(contradictedNodeIDs) > 0 {
		b.addAction("Stop node %s, save its data directory, and start it with an empty one.", FormatNodeIDs(contradictedNodeIDs))
	}
}

// addSharedLossAction covers the groups that wait although all their voters are reachable.
func (b *reportBuilder) addSharedLossAction() {
	hasLossSigns := map[uint32]bool{}
	for _, node := range b.Nodes {
		hasLossSigns[node.NodeID] = len(node.LossSigns) > 0
	}
	var nodeIDs []uint32
	for _, group := range b.UnavailableGroups {
		suspectIDs := slices.DeleteFunc(slices.Clone(group.UnconfirmedNodeIDs), func(nodeID uint32) bool { return !hasLossSigns[nodeID] })
		if len(suspectIDs) > 1 && len(group.AwaitedNodeIDs) == 0 {
			nodeIDs = MergeNodeIDs(nodeIDs, suspectIDs...)
		}
	}
	if len(nodeIDs) > 0 {
		b.addAction("Nodes %s started on outdated or damaged logs, so commits may be on no disk. If the wait lasts, stop node %d and run `parakv node abandon %[2]d --dry-run`.",
			FormatNodeIDs(nodeIDs), nodeIDs[0])
	}
}

func (b *reportBuilder) addWaitAction(zone string, nodes []AwaitedNode) {
	if first := nodes[0]; len(nodes) == 1 {
		b.addAction("Start node %d, at %s in zone %q, with its disk. If that is lost, run `parakv node abandon %d --dry-run`.", first.NodeID, first.Address, zone, first.NodeID)
		return
	}
	var nodeIDs []uint32
	for _, node := range nodes {
		nodeIDs = append(nodeIDs, node.NodeID)
	}
	b.addAction("Start nodes %s in zone %q with their disks. If those are lost, run `parakv node abandon --zone %q --dry-run`.", FormatNodeIDs(nodeIDs), zone, zone)
}

func (b *reportBuilder) addAction(format string, arguments ...any) {
	b.Actions = append(b.Actions, fmt.Sprintf(format, arguments...))
}
