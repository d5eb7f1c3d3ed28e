package placement

import (
	"fmt"
	"slices"

	"github.com/lemonfield-pay/parakv/internal/directory"
	"github.com/lemonfield-pay/parakv/internal/hlc"
	"github.com/lemonfield-pay/parakv/internal/kv"
)

// AdmitNode returns the node's ID, and the next directory unless current already
// lists the node at that address. A new store displaces any other node at the
// address, so the caller must have verified that the address reaches the store.
func AdmitNode(current *directory.Directory, storeID uint64, address, zone string) (kv.NodeID, *directory.Directory, error) {
	index := slices.IndexFunc(current.Nodes, func(node directory.Node) bool { return node.StoreID == storeID })
	switch {
	case index >= 0 && current.Nodes[index].Retired:
		return 0, nil, fmt.Errorf("node %d is retired, because another node took its address", index+1)
	case index >= 0 && current.Nodes[index].Zone != zone:
		return 0, nil, fmt.Errorf("node %d is in zone %q and cannot move to zone %q", index+1, current.Nodes[index].Zone, zone)
	case index >= 0 && current.Nodes[index].Address == address:
		return current.Nodes[index].ID, nil, nil
	case !slices.ContainsFunc(current.Nodes, func(node directory.Node) bool { return node.Zone == zone }):
		return 0, nil, fmt.Errorf("zone %q is not one of the cluster's zones", zone)
	case index < 0 && len(current.Nodes) >= hlc.MaxNodeID:
		return 0, nil, fmt.Errorf("the cluster has used all max_node_count=%d node IDs", hlc.MaxNodeID)
	}
	next := current.MakeSuccessor()
	if index < 0 {
		// A known node that moves displaces nobody: two nodes may swap addresses.
		displaceNodes(next.Nodes, address)
		index = len(next.Nodes)
		next.Nodes = append(next.Nodes, directory.Node{ID: kv.NodeID(index + 1), StoreID: storeID, Zone: zone})
	}
	next.Nodes[index].Address = address
	return next.Nodes[index].ID, next, nil
}

// ReinstateNode returns the next directory, in which the displaced node id is
// active again, or nil if it is retired or not displaced. It displaces only later
// nodes, so two running nodes cannot displace each other forever.
func ReinstateNode(current *directory.Directory, id kv.NodeID) *directory.Directory {
	node := current.FindNode(id)
	if node.Retired || node.State != directory.NodeDisplaced {
		return nil
	}
	next := current.MakeSuccessor()
	next.FindNode(id).State = directory.NodeActive
	displaceNodes(next.Nodes[id:], node.Address)
	return next
}

// displaceNodes skips a decommissioning node, which is already replaced without the repair delay.
func displaceNodes(nodes []directory.Node, address string) {
	for index := range nodes {
		if node := &nodes[index]; node.Address == address && node.IsMember() {
			node.State, node.DrainedIncarnation = directory.NodeDisplaced, 0
		}
	}
}
