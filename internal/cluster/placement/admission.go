package placement

import (
	"errors"
	"fmt"
	"slices"

	"github.com/lemonfield-pay/parakv/internal/base/hlc"
	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/cluster/directory"
)

// ErrStoreRegistered rejects a store without data whose ID belongs to another node,
// as when a data directory is copied before its node has joined.
var ErrStoreRegistered = errors.New("the store has already joined the cluster; start this node with an empty data directory")

// The errors of CheckDeparture. Only ErrNodeDecommissioning is not final.
var (
	ErrNodeAbandoned       = errors.New("an operator has abandoned the node of this data directory")
	ErrNodeDecommissioning = errors.New("the node of this data directory is being decommissioned; `parakv node activate` lets it join again")
	ErrNodeDecommissioned  = errors.New("the node of this data directory is decommissioned")
	ErrStoreRetired        = errors.New("the store was admitted and retired before its first run")
)

// CheckDeparture rejects a joining store whose node has left the cluster. A store that is not
// listed yet inherits an operator's removal of the quarantined store of its data directory.
func CheckDeparture(d *directory.Directory, storeID, quarantinedStoreID uint64) error {
	for _, id := range []uint64{storeID, quarantinedStoreID} {
		index := slices.IndexFunc(d.Nodes, func(node directory.Node) bool { return id != 0 && node.StoreID == id })
		if index < 0 {
			continue
		}
		switch node := &d.Nodes[index]; {
		case slices.Contains(d.ListAbandonedNodes(), node.ID):
			return ErrNodeAbandoned
		case node.State == directory.NodeDecommissioned:
			return ErrNodeDecommissioned
		case node.State == directory.NodeDecommissioning && id != storeID:
			return ErrNodeDecommissioning
		case node.Retired && id == storeID:
			return ErrStoreRetired
		}
		return nil
	}
	return nil
}

// AdmitNode returns the node's ID, and the next directory unless current already
// lists the node at that address. A new store displaces any other node at the
// address, so the caller must have verified that the address reaches the store.
func AdmitNode(current *directory.Directory, storeID uint64, address, zone string) (kv.NodeID, *directory.Directory, error) {
	if index := slices.IndexFunc(current.Nodes, func(node directory.Node) bool { return node.StoreID == storeID }); index >= 0 {
		node := &current.Nodes[index]
		if node.Retired || node.Zone != zone || node.Address != address {
			return 0, nil, fmt.Errorf("store_id=%016x is node_id=%d with address=%s, zone=%q and retired=%t: %w",
				storeID, node.ID, node.Address, node.Zone, node.Retired, ErrStoreRegistered)
		}
		return node.ID, nil, nil
	}
	switch {
	case !slices.ContainsFunc(current.Nodes, func(node directory.Node) bool { return node.Zone == zone }):
		return 0, nil, fmt.Errorf("zone %q is not one of the cluster's zones", zone)
	case len(current.Nodes) >= hlc.MaxNodeID:
		return 0, nil, fmt.Errorf("the cluster has used all max_node_count=%d node IDs", hlc.MaxNodeID)
	}
	id, next := kv.NodeID(len(current.Nodes)+1), current.MakeSuccessor()
	displaceNodes(next.Nodes, address)
	next.Nodes = append(next.Nodes, directory.Node{ID: id, StoreID: storeID, Address: address, Zone: zone})
	return id, next, nil
}

// MoveNode returns the next directory, in which the node id has address. It
// displaces nobody, because two nodes may swap addresses.
func MoveNode(current *directory.Directory, id kv.NodeID, address string) *directory.Directory {
	next := current.MakeSuccessor()
	next.FindNode(id).Address = address
	return next
}

// ReinstateNode returns the next directory, in which the running node id has its
// address again, or nil if it is retired or no store has joined there. It displaces only
// later nodes and silentNodes, so two running nodes cannot displace each other forever.
func ReinstateNode(current *directory.Directory, id kv.NodeID, silentNodes ...kv.NodeID) *directory.Directory {
	node := current.FindNode(id)
	hasSuccessor := node.State == directory.NodeDecommissioning && hasLaterMemberAtAddress(current, node)
	if node.Retired || (node.HasAddress() && !hasSuccessor && !node.IsQuarantined) {
		return nil
	}
	next := current.MakeSuccessor()
	next.FindNode(id).IsQuarantined = false
	if !node.HasAddress() {
		next.FindNode(id).State = directory.NodeActive
	}
	displaceNodes(next.Nodes[id:], node.Address)
	for _, silent := range silentNodes {
		displaceNodes(next.Nodes[silent-1:silent], node.Address)
	}
	return next
}

func hasLaterMemberAtAddress(d *directory.Directory, node *directory.Node) bool {
	return slices.ContainsFunc(d.Nodes[node.ID:], func(later directory.Node) bool { return later.Address == node.Address && later.IsMember() })
}

// displaceNodes skips a decommissioning node, which is already replaced without the repair delay.
func displaceNodes(nodes []directory.Node, address string) {
	for index := range nodes {
		if node := &nodes[index]; node.Address == address && node.IsMember() {
			node.State, node.DrainedIncarnation = directory.NodeDisplaced, 0
		}
	}
}

// FindQuarantinedNode returns the node whose store a joining store at address has
// replaced, or nil. A store at another address was only a copy.
func FindQuarantinedNode(d *directory.Directory, quarantinedStoreID uint64, address string) *directory.Node {
	for index := range d.Nodes {
		if node := &d.Nodes[index]; quarantinedStoreID != 0 && node.StoreID == quarantinedStoreID && node.Address == address && !node.Retired {
			return node
		}
	}
	return nil
}
