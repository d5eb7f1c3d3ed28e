package upgrade

import (
	"cmp"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/base/clusterversion"
	"github.com/lemonfield-pay/parakv/internal/cluster/placement"
	"github.com/lemonfield-pay/parakv/internal/network/wire"
)

// DescribeStatus returns the versions of the cluster and of each member.
func DescribeStatus(reports *placement.LoadReport) *parakvv1.UpgradeStatus {
	status := &parakvv1.UpgradeStatus{ActiveVersion: uint32(reports.Directory.ActiveVersion), State: getState(reports)}
	for _, node := range reports.Directory.Nodes {
		if !node.HasAddress() {
			continue
		}
		described := &parakvv1.NodeVersions{NodeId: uint32(node.ID), Address: node.Address, Zone: node.Zone}
		status.Nodes = append(status.Nodes, described)
		if report := reports.GetNodeReport(node.ID); report != nil {
			versions := &report.Versions
			described.Reachable, described.Release = true, versions.Release
			described.MinSupportedVersion, described.MaxSupportedVersion = uint32(versions.Supported.Min), uint32(versions.Supported.Max)
			described.MarkedVersion, described.WrittenVersion = uint32(versions.Marked), getWrittenVersion(versions)
		}
	}
	return status
}

// getWrittenVersion returns the lowest version of the node's directory and replicas.
func getWrittenVersion(versions *wire.VersionReport) uint32 {
	return uint32(min(versions.Active, cmp.Or(versions.Replicas.Min, versions.Active)))
}

func getState(reports *placement.LoadReport) parakvv1.UpgradeState {
	active := reports.Directory.ActiveVersion
	hasNode := func(matches func(*wire.VersionReport) bool) bool {
		return len(listMembers(reports, func(report *wire.NodeReport) bool { return report != nil && matches(&report.Versions) })) > 0
	}
	_, refusal := FindTarget(reports)
	switch {
	case hasNode(func(node *wire.VersionReport) bool {
		return node.Marked > active || getWrittenVersion(node) < uint32(active)
	}), active.HasGate(clusterversion.HistoryTimes) && reports.Directory.HasUndatedAbandonment():
		return parakvv1.UpgradeState_UPGRADE_STATE_FINALIZING
	case !hasNode(func(node *wire.VersionReport) bool { return node.Supported.Max > active }):
		return parakvv1.UpgradeState_UPGRADE_STATE_FINALIZED
	case refusal != nil:
		return parakvv1.UpgradeState_UPGRADE_STATE_ROLLING
	}
	return parakvv1.UpgradeState_UPGRADE_STATE_READY
}
