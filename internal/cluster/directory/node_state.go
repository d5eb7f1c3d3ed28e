package directory

import (
	"slices"

	"github.com/lemonfield-pay/parakv/internal/base/kv"
)

// NodeState is the role of a node in placement.
type NodeState uint8

const (
	// NodeActive nodes hold replicas and leases, and accept requests.
	NodeActive NodeState = iota
	// NodeDraining nodes keep their replicas, but give up leases and reject new requests.
	NodeDraining
	// NodeDecommissioning nodes also give up their replicas.
	NodeDecommissioning
	// NodeDecommissioned nodes have left the cluster for good, and are Retired.
	NodeDecommissioned
	// NodeDisplaced nodes lost their address to a new store, so their disks are empty or
	// unmounted. They are Retired once no group counts them, unless they return first.
	NodeDisplaced
)

func (s NodeState) String() string {
	return [...]string{"active", "draining", "decommissioning", "decommissioned", "displaced"}[s]
}

// IsMember reports whether the node is to hold replicas.
func (n *Node) IsMember() bool { return !n.Retired && n.State <= NodeDraining }

// HasAddress reports whether the node is expected to run at its address.
func (n *Node) HasAddress() bool { return !n.Retired && n.State != NodeDisplaced }

// IsSuccessorOf reports whether the node has joined at the address and in the zone of other, which is being replaced.
func (n *Node) IsSuccessorOf(other *Node) bool {
	return other.ID < n.ID && !other.IsMember() && !other.Retired && other.Address == n.Address && other.Zone == n.Zone
}

// ListLeaseCandidates returns the group's replicas on active nodes, in order of
// preference, or without any, those on decommissioning nodes. The caller must not modify them.
func (d *Directory) ListLeaseCandidates(group kv.GroupID) []kv.ReplicaID {
	replicas := d.Groups[group].Replicas
	isInactive := func(id kv.ReplicaID) bool { return d.FindNode(id.Node()).State != NodeActive }
	if !slices.ContainsFunc(replicas, isInactive) {
		return replicas
	}
	if active := slices.DeleteFunc(slices.Clone(replicas), isInactive); len(active) > 0 {
		return active
	}
	return slices.DeleteFunc(slices.Clone(replicas), func(id kv.ReplicaID) bool { return d.FindNode(id.Node()).State != NodeDecommissioning })
}
