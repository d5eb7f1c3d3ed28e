package upgrade

import (
	"errors"
	"fmt"

	"github.com/lemonfield-pay/parakv/internal/base/buildinfo"
	"github.com/lemonfield-pay/parakv/internal/base/clusterversion"
	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/cluster/directory"
	"github.com/lemonfield-pay/parakv/internal/cluster/placement"
	"github.com/lemonfield-pay/parakv/internal/network/wire"
)

// The reasons for which a finalization is refused. None changes the active version.
var (
	ErrNodeMissing   = errors.New("a node did not respond")
	ErrMixedReleases = errors.New("the nodes run different releases")
	ErrNodeUnmarked  = errors.New("a node has not confirmed its marker")
)

// listMembers returns the nodes that are expected to run and whose report matches. The report of a silent node is nil.
func listMembers(reports *placement.LoadReport, matches func(*wire.NodeReport) bool) (ids []kv.NodeID) {
	for _, node := range reports.Directory.Nodes {
		if node.HasAddress() && matches(reports.GetNodeReport(node.ID)) {
			ids = append(ids, node.ID)
		}
	}
	return ids
}

// ListMissingNodes returns the members without a report.
func ListMissingNodes(reports *placement.LoadReport) []kv.NodeID {
	return listMembers(reports, func(report *wire.NodeReport) bool { return report == nil })
}

// FindTarget returns the highest version of the members' binaries, if that is the same for all.
func FindTarget(reports *placement.LoadReport) (clusterversion.Version, error) {
	if missing := ListMissingNodes(reports); len(missing) > 0 {
		return 0, fmt.Errorf("%w: start or decommission node_ids=%v; see 'parakv status'", ErrNodeMissing, missing)
	}
	target := reports.Directory.ActiveVersion
	for _, id := range listMembers(reports, func(*wire.NodeReport) bool { return true }) {
		target = max(target, reports.GetNodeReport(id).Versions.Supported.Max)
	}
	outdated := listMembers(reports, func(report *wire.NodeReport) bool { return report.Versions.Supported.Max < target })
	if len(outdated) > 0 {
		return 0, fmt.Errorf("%w: node_ids=%v lack cluster_version=%d; restart them with the new binary", ErrMixedReleases, outdated, target)
	}
	// A leaseholder of v0.2.0 does not stop its feeds for EndPositionsOfEarlierReleases, so they would pass the new date.
	if target > reports.Directory.ActiveVersion && endsPositions(reports.Directory) {
		outdated = listMembers(reports, func(report *wire.NodeReport) bool { return buildinfo.ParseRelease(report.Versions.Release) == "v0.2.0" })
		if len(outdated) > 0 {
			return 0, fmt.Errorf("%w: node_ids=%v run v0.2.0, which cannot end the feeds after an earlier release's abandonment; restart them with the new binary", ErrMixedReleases, outdated)
		}
	}
	return target, nil
}

// endsPositions reports whether the finalization that follows d ends all feed positions.
func endsPositions(d *directory.Directory) bool {
	return !d.ActiveVersion.HasGate(clusterversion.HistoryTimes) && d.HasAbandonmentOfEarlierRelease()
}

// RaiseVersion returns the successor of the reports' directory in which target is active.
func RaiseVersion(reports *placement.LoadReport, target clusterversion.Version) (*directory.Directory, error) {
	unmarked := listMembers(reports, func(report *wire.NodeReport) bool { return report == nil || report.Versions.Marked < target })
	if len(unmarked) > 0 {
		return nil, fmt.Errorf("%w: node_ids=%v stopped, stalled or joined meanwhile; the others may already need cluster_version=%d, so keep the new binary and repeat the command",
			ErrNodeUnmarked, unmarked, target)
	}
	next := reports.Directory.MakeSuccessor()
	next.ActiveVersion = max(next.ActiveVersion, target)
	if endsPositions(reports.Directory) {
		next.EndPositionsOfEarlierReleases()
	}
	return next, nil
}
