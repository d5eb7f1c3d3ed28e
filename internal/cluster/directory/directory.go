package directory

import (
	"slices"

	"github.com/lemonfield-pay/parakv/internal/base/clusterversion"
	"github.com/lemonfield-pay/parakv/internal/base/kv"
)

// Node describes one data directory and the process that serves it.
type Node struct {
	ID kv.NodeID
	// StoreID is a random number that the node chose before it joined. It makes
	// a repeated join request idempotent.
	StoreID uint64
	Address string
	Zone    string
	// Retired is set once no group counts a displaced or decommissioning node. It is final.
	Retired bool
	State   NodeState
	// IsQuarantined is set once a new store has joined from the node's own data
	// directory, so its data is known to be lost.
	IsQuarantined bool
	// DrainedIncarnation is the run of the node to which NodeDraining applies.
	DrainedIncarnation uint32
}

// Group describes one Raft group.
type Group struct {
	ID kv.GroupID
	// Replicas are the intended voters, one per zone. The first is the preferred
	// leaseholder. The group's own log is the authority on its membership. A
	// removed group has none, and its ID is not used again.
	Replicas []kv.ReplicaID
	// InitialMembers are the first voters of a group that was added to a running cluster.
	InitialMembers []kv.ReplicaID
	// Stripe never changes. A node runs a stripe's groups on one event loop, so
	// they share that loop's frames to the same two peers.
	Stripe uint32
	// Generation is the ID of the group's latest accepted handover, as source or target.
	Generation kv.HandoverID
}

// Range is the keys from Start to the Start of the next range.
type Range struct {
	// ID names one span: a split gives new IDs to all parts, and a merge one to its result.
	ID    kv.RangeID
	Start []byte
	Group kv.GroupID
	// SplitVersion is the directory version since which Start has been a boundary, or zero.
	SplitVersion uint64
	// Origin says whether the range may merge into its predecessor.
	Origin BoundaryOrigin
}

// Directory is one version of the cluster's layout.
type Directory struct {
	ClusterID uint64
	Version   uint64
	// ActiveVersion is the cluster version that an operator has finalized. It never decreases.
	ActiveVersion clusterversion.Version
	Settings      Settings
	// LastRangeID is the highest range ID in use.
	LastRangeID kv.RangeID
	// Handovers are pending. A group is in at most one.
	Handovers []Handover
	// Nodes[i].ID is i+1, and Groups[i].ID is i.
	Nodes  []Node
	Groups []Group
	// Ranges are sorted by Start, and the first Start is empty.
	Ranges []Range

	Maintenance Maintenance
	// ExpiryRules are sorted by prefix, and no prefix starts with another.
	ExpiryRules []ExpiryRule
	// Abandonments are in order of version.
	Abandonments []Abandonment
	// Commands have distinct subjects.
	Commands []Command

	// routes has what a lookup needs of each range, compactly.
	routes []route
	// firstRoutes[i] is the first route whose prefix has at least i in its top radixBits.
	firstRoutes []uint32
	// rangeIndexes holds the indexes in Ranges of each group's ranges.
	rangeIndexes  [][]int32
	generationSum uint64
	// groupWithRangesCount is the number of rangeIndexes that are not empty.
	groupWithRangesCount int
}

// FindNode returns the node with the ID, or nil.
func (d *Directory) FindNode(id kv.NodeID) *Node {
	if id == 0 || int(id) > len(d.Nodes) {
		return nil
	}
	return &d.Nodes[id-1]
}

// FindReplica returns the group's intended replica on node, or zero.
func (g *Group) FindReplica(node kv.NodeID) kv.ReplicaID {
	for _, id := range g.Replicas {
		if id.Node() == node {
			return id
		}
	}
	return 0
}

// IsInitial reports whether the group has the replicas that it was founded with.
func (g *Group) IsInitial() bool {
	return !slices.ContainsFunc(g.Replicas, func(id kv.ReplicaID) bool { return id != kv.MakeReplicaID(id.Node(), initialVersion) })
}

// MakeSuccessor returns a copy with the next Version. The caller may change its
// Nodes, replace a group's Replicas, and call the methods of edit.go and boundaries.go.
func (d *Directory) MakeSuccessor() *Directory {
	next := *d
	next.Version++
	next.Nodes, next.Groups = slices.Clone(d.Nodes), slices.Clone(d.Groups)
	return &next
}

func (d *Directory) isDataGroup(group kv.GroupID) bool {
	return group != kv.SystemGroupID && int(group) < len(d.Groups) && !d.Groups[group].IsRemoved()
}

// CountDataGroups leaves out the system group and removed groups.
func (d *Directory) CountDataGroups() int {
	groupCount := 0
	for index := range d.Groups {
		if d.isDataGroup(kv.GroupID(index)) {
			groupCount++
		}
	}
	return groupCount
}

// IsRemoved reports whether RemoveGroup has removed the group.
func (g *Group) IsRemoved() bool { return len(g.Replicas) == 0 }

// MayLackInitialMembers reports whether the group might never reach a majority if
// Replicas[position] is replaced. Only a listed initial member creates its replica, and
// only an accepted handover proves that the initial members have done so.
func (g *Group) MayLackInitialMembers(position int) bool {
	remainingCount := 0
	for index, id := range g.Replicas {
		if index != position && slices.Contains(g.InitialMembers, id) {
			remainingCount++
		}
	}
	return len(g.InitialMembers) > 0 && g.Generation == 0 && remainingCount <= ReplicaCount/2
}

// IsColocated reports whether both groups list the same nodes, in any order.
func (g *Group) IsColocated(other *Group) bool {
	return len(g.Replicas) == len(other.Replicas) &&
		!slices.ContainsFunc(g.Replicas, func(id kv.ReplicaID) bool { return other.FindReplica(id.Node()) == 0 })
}
