package placement

import (
	"slices"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/cluster/directory"
)

// DescribeLayout returns where the leases, replicas, bytes and load are.
func (s *LoadReport) DescribeLayout() *parakvv1.Layout {
	d := s.Directory
	layout := &parakvv1.Layout{
		DirectoryVersion: d.Version, RangeCount: uint32(len(d.Ranges)),
		GroupCount: uint32(d.CountDataGroups()), DesiredGroupCount: uint32(CountDesiredGroups(d)),
		Settings: DescribeSettings(d.Settings),
	}
	nodes := make([]*parakvv1.NodeLayout, len(d.Nodes)+1)
	for _, node := range d.Nodes {
		nodes[node.ID] = s.describeNode(&node)
		if node.HasAddress() || node.State == directory.NodeDecommissioned {
			layout.Nodes = append(layout.Nodes, nodes[node.ID])
		}
	}
	triples, zones := map[triple]bool{}, newTopology(d, (*directory.Node).IsMember)
	for index := range d.Groups {
		group := &d.Groups[index]
		if group.IsRemoved() {
			continue
		}
		if !s.hasListedVoters(group) || d.FindHandover(group.ID) != nil {
			layout.ChangingGroupCount++
		}
		if group.ID == kv.SystemGroupID {
			continue
		}
		triples[zones.findSite(d, group.Replicas).nodes] = true
		for _, id := range group.Replicas {
			node, report := nodes[id.Node()], s.groups[group.ID]
			switch node.ReplicaCount++; {
			case report == nil:
			case slices.Contains(report.Voters, id):
				node.StoredBytes += report.Bytes
			default:
				node.IncomingReplicaCount++
			}
		}
	}
	for _, handover := range d.Handovers {
		for _, id := range d.Groups[handover.Source].Replicas {
			nodes[id.Node()].HandoverCount++
		}
	}
	layout.TripleCount = uint32(len(triples))
	return layout
}

func (s *LoadReport) describeNode(node *directory.Node) *parakvv1.NodeLayout {
	report := s.nodes[node.ID]
	described := &parakvv1.NodeLayout{
		NodeId: uint32(node.ID), Address: node.Address, Zone: node.Zone, State: ConvertNodeState(node.State), Reachable: report != nil,
	}
	if report == nil {
		return described
	}
	described.Drained = node.State != directory.NodeActive && report.IsDraining && len(report.Groups) == 0 && !report.IsCoordinating
	for _, group := range report.Groups {
		if group.Group != kv.SystemGroupID && int(group.Group) < len(s.Directory.Groups) {
			described.LeasedGroupCount++
			described.LeasedRangeCount += uint32(s.Directory.CountRanges(group.Group))
			described.KeysPerSecond += group.Load
		}
	}
	return described
}

// ConvertNodeState returns the API's value for state.
func ConvertNodeState(state directory.NodeState) parakvv1.NodeState {
	if state == directory.NodeDisplaced {
		state = directory.NodeDraining // It rejects requests until it is reinstated.
	}
	return parakvv1.NodeState(state + 1)
}
