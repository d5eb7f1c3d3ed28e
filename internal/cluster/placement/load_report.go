package placement

import (
	"slices"

	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/cluster/directory"
	"github.com/lemonfield-pay/parakv/internal/network/wire"
)

// LoadReport is a directory with the reports that the nodes sent at about the same time.
type LoadReport struct {
	Directory *directory.Directory
	// nodes and groups lack those that did not respond or have no leaseholder.
	nodes  map[kv.NodeID]*wire.NodeReport
	groups map[kv.GroupID]*wire.GroupReport
}

// NewLoadReport keeps reports, whose values may be nil.
func NewLoadReport(d *directory.Directory, reports map[kv.NodeID]*wire.NodeReport) *LoadReport {
	s := &LoadReport{Directory: d, nodes: reports, groups: make(map[kv.GroupID]*wire.GroupReport, len(d.Groups))}
	for _, node := range d.Nodes {
		if report := reports[node.ID]; report != nil {
			for index := range report.Groups {
				s.groups[report.Groups[index].Group] = &report.Groups[index]
			}
		}
	}
	return s
}

// Rebase returns the same reports with a later directory.
func (s *LoadReport) Rebase(d *directory.Directory) *LoadReport {
	return &LoadReport{Directory: d, nodes: s.nodes, groups: s.groups}
}

// GetNodeReport returns nil if the node did not respond.
func (s *LoadReport) GetNodeReport(id kv.NodeID) *wire.NodeReport { return s.nodes[id] }

// HasLeaseholder reports whether a node has reported the group's lease.
func (s *LoadReport) HasLeaseholder(group kv.GroupID) bool { return s.groups[group] != nil }

// isAvailable reports whether the node responded and is not about to be stopped.
func (s *LoadReport) isAvailable(id kv.NodeID) bool {
	node, report := s.Directory.FindNode(id), s.nodes[id]
	return report != nil && !node.Retired && (node.State != directory.NodeDraining || report.Incarnation > node.DrainedIncarnation)
}

// hasListedVoters reports whether the group has carried out what the directory lists.
func (s *LoadReport) hasListedVoters(group *directory.Group) bool {
	report := s.groups[group.ID]
	return report != nil && !report.IsChanging && len(report.Voters) == len(group.Replicas) &&
		!slices.ContainsFunc(group.Replicas, func(id kv.ReplicaID) bool { return !slices.Contains(report.Voters, id) })
}

// isStable also requires every voter to be healthy and available.
func (s *LoadReport) isStable(group *directory.Group) bool {
	return s.hasListedVoters(group) && len(s.groups[group.ID].HealthyVoters) == len(group.Replicas) &&
		!slices.ContainsFunc(group.Replicas, func(id kv.ReplicaID) bool { return !s.isAvailable(id.Node()) })
}

func hasNode(replicas []kv.ReplicaID, node kv.NodeID) bool {
	return slices.ContainsFunc(replicas, func(id kv.ReplicaID) bool { return id.Node() == node })
}
