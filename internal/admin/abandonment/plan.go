package abandonment

import (
	"fmt"
	"slices"
	"strconv"

	"github.com/lemonfield-pay/parakv/internal/admin/clusterstatus"
	"github.com/lemonfield-pay/parakv/internal/base/buildinfo"
	"github.com/lemonfield-pay/parakv/internal/base/clusterversion"
)

// lostRowsSign is the loss sign of a node with clusterstatus.Node.HasLostRows.
const lostRowsSign = "rows_lost"

// onlyCopySign marks one of clusterstatus.Group.RowSourceNodeIDs, whose tables may have damage that it has not found.
const onlyCopySign = "only_copy"

// Plan is the effect of an abandonment, and the JSON output of `parakv node abandon`.
type Plan struct {
	// NodeIDs are the nodes to abandon.
	NodeIDs []uint32 `json:"node_ids"`
	// ResumedGroupCount groups, with ResumedRangeCount ranges, wait for no other node.
	ResumedGroupCount int    `json:"resumed_group_count"`
	ResumedRangeCount uint32 `json:"resumed_range_count"`
	// Survivors have the other replicas of the groups that wait for NodeIDs.
	Survivors    []Survivor `json:"survivors"`
	HasLossSigns bool       `json:"has_loss_signs"`
	// DependentGroupCount groups have a replica on one of NodeIDs and another on one of
	// RequiredNodeIDs, which are down. They could regain a majority only through those.
	DependentGroupCount int      `json:"dependent_group_count"`
	RequiredNodeIDs     []uint32 `json:"required_node_ids"`
	// DamagedGroupCount groups have a survivor that has lost its rows. They do not count as resumed: if the
	// other survivor is behind that one's log, only NodeIDs have their rows.
	DamagedGroupCount int `json:"damaged_group_count"`
	// SingleCopyGroupCount groups have rows that only one survivor holds.
	SingleCopyGroupCount int `json:"single_copy_group_count"`
	// OtherDownNodeIDs are the remaining members that are down.
	OtherDownNodeIDs []uint32 `json:"other_down_node_ids"`
	// ResumesSystemGroup is set if that is one of the resumed groups. Directory changes then wait for OtherDownNodeIDs.
	ResumesSystemGroup bool `json:"resumes_system_group"`
	// OutdatedNodeIDs are running nodes that would continue feeds or snapshots across the abandonment, at once or after a rollback.
	OutdatedNodeIDs []uint32 `json:"outdated_node_ids,omitempty"`
	// IsRecordPending is as in parakvv1.AbandonNodeResponse, for any node. Execute sets it.
	IsRecordPending bool `json:"is_record_pending,omitempty"`

	upAddresses []string
}

// Survivor is a running node on whose disk the waiting groups would rely.
type Survivor struct {
	NodeID uint32 `json:"node_id"`
	Zone   string `json:"zone"`
	// IsUnconfirmed is set if one of those replicas cannot tell whether it has lost entries.
	IsUnconfirmed bool `json:"is_unconfirmed"`
	// LossSigns is empty if the node found nothing wrong with its log or its rows.
	LossSigns []string `json:"loss_signs"`
}

// SelectNode returns the ID of the node that name identifies, which must be down and awaited
// by a group. Only its ID identifies a node whose address another has taken.
func SelectNode(report *clusterstatus.Report, name string) (uint32, error) {
	for _, awaited := range report.AwaitedNodes {
		if !awaited.IsUp && (name == strconv.Itoa(int(awaited.NodeID)) || (name == awaited.Address && !awaited.IsDisplaced)) {
			return awaited.NodeID, nil
		}
	}
	return 0, fmt.Errorf("NODE=%.80q is not the ID or address of a node that is down and that a group waits for; see 'parakv status'", name)
}

// SelectZone returns the nodes of zone that are down, of which a group must wait for one.
func SelectZone(report *clusterstatus.Report, zone string) (nodeIDs []uint32, err error) {
	for _, awaited := range report.AwaitedNodes {
		if !awaited.IsUp && awaited.Zone == zone {
			nodeIDs = append(nodeIDs, awaited.NodeID)
		}
	}
	if len(nodeIDs) == 0 {
		return nil, fmt.Errorf("--zone=%.80q has no node that is down and that a group waits for; see 'parakv status'", zone)
	}
	for _, node := range report.Nodes {
		if node.Zone == zone && isDownMember(node) {
			nodeIDs = clusterstatus.MergeNodeIDs(nodeIDs, node.NodeID)
		}
	}
	return nodeIDs, nil
}

func isDownMember(node clusterstatus.Node) bool {
	return node.State != clusterstatus.NodeStateUp && !node.IsAbandoned
}

// MakePlan assesses the abandonment of nodeIDs.
func MakePlan(report *clusterstatus.Report, nodeIDs []uint32) *Plan {
	p := &Plan{NodeIDs: nodeIDs, Survivors: []Survivor{}, RequiredNodeIDs: []uint32{}, OtherDownNodeIDs: []uint32{}}
	isSelected := func(nodeID uint32) bool { return slices.Contains(nodeIDs, nodeID) }
	hasLostRows := map[uint32]bool{}
	for _, node := range report.Nodes {
		hasLostRows[node.NodeID] = node.HasLostRows
	}
	var survivorIDs, unconfirmedIDs, rowSourceIDs []uint32
	for _, group := range report.UnavailableGroups {
		missingIDs := clusterstatus.MergeNodeIDs(group.DownNodeIDs, group.AwaitedNodeIDs...)
		if !slices.ContainsFunc(missingIDs, isSelected) {
			continue
		}
		replicaIDs := slices.Concat(group.ReplicaNodeIDs, group.UnconfirmedNodeIDs)
		isDamaged := slices.ContainsFunc(replicaIDs, func(nodeID uint32) bool { return hasLostRows[nodeID] })
		if isDamaged {
			p.DamagedGroupCount++
		}
		if len(group.RowSourceNodeIDs) > 0 {
			p.SingleCopyGroupCount++
			rowSourceIDs = clusterstatus.MergeNodeIDs(rowSourceIDs, group.RowSourceNodeIDs...)
		}
		if requiredIDs := slices.DeleteFunc(missingIDs, isSelected); len(requiredIDs) > 0 {
			p.DependentGroupCount++
			p.RequiredNodeIDs = clusterstatus.MergeNodeIDs(p.RequiredNodeIDs, requiredIDs...)
		} else if len(group.AwaitedNodeIDs) > 0 {
			if !isDamaged {
				p.ResumedGroupCount, p.ResumedRangeCount = p.ResumedGroupCount+1, p.ResumedRangeCount+group.RangeCount
			}
			p.ResumesSystemGroup = p.ResumesSystemGroup || group.GroupID == 0
		}
		survivorIDs = clusterstatus.MergeNodeIDs(survivorIDs, replicaIDs...)
		unconfirmedIDs = clusterstatus.MergeNodeIDs(unconfirmedIDs, group.UnconfirmedNodeIDs...)
	}
	for _, node := range report.Nodes {
		switch {
		case node.State == clusterstatus.NodeStateUp:
			p.upAddresses = append(p.upAddresses, node.Address)
			if isOutdatedRelease(node.Version, clusterversion.Version(report.ClusterVersion)) {
				p.OutdatedNodeIDs = append(p.OutdatedNodeIDs, node.NodeID)
			}
			if slices.Contains(survivorIDs, node.NodeID) {
				p.addSurvivor(node, slices.Contains(unconfirmedIDs, node.NodeID), slices.Contains(rowSourceIDs, node.NodeID))
			}
		case isDownMember(node) && !isSelected(node.NodeID) && !slices.Contains(p.RequiredNodeIDs, node.NodeID):
			p.OtherDownNodeIDs = clusterstatus.MergeNodeIDs(p.OtherDownNodeIDs, node.NodeID)
		}
	}
	return p
}

// isOutdatedRelease takes a buildinfo.GetVersion. Builds before v0.1.0 cannot run beside a later one.
func isOutdatedRelease(version string, activeVersion clusterversion.Version) bool {
	switch buildinfo.ParseRelease(version) {
	case "v0.1.0", "v0.1.1":
		return true
	case "v0.1.2", "v0.2.1":
		// They raise no history horizon, which is all that ends a read at a converted time after a rollback to v0.1.1.
		return !activeVersion.HasGate(clusterversion.HistoryTimes)
	default:
		return false
	}
}

// addSurvivor ignores the signs in the log of a node whose replicas in these groups were confirmed since.
func (p *Plan) addSurvivor(node clusterstatus.Node, isUnconfirmed, isRowSource bool) {
	survivor := Survivor{NodeID: node.NodeID, Zone: node.Zone, IsUnconfirmed: isUnconfirmed, LossSigns: []string{}}
	if isUnconfirmed {
		survivor.LossSigns = append(survivor.LossSigns, node.LossSigns...)
	}
	if node.HasLostRows {
		survivor.LossSigns = append(survivor.LossSigns, lostRowsSign)
	}
	if isRowSource && !node.HasLostRows {
		survivor.LossSigns = append(survivor.LossSigns, onlyCopySign)
	}
	p.Survivors, p.HasLossSigns = append(p.Survivors, survivor), p.HasLossSigns || len(survivor.LossSigns) > 0
}
