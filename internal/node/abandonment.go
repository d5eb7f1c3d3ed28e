package node

import (
	"fmt"

	"github.com/lemonfield-pay/parakv/internal/base/kv"
)

// AbandonNode makes the restarted replicas of all reachable nodes stop waiting for the
// unreachable node id, although it may hold the only copy of a commit. It calls done on a loop.
func (n *Node) AbandonNode(id kv.NodeID, done func(error)) {
	c := n.control
	c.post(func() {
		switch {
		case c.context.Directory.FindNode(id) == nil:
			done(fmt.Errorf("node_id=%d does not exist", id))
		case id == n.id:
			done(fmt.Errorf("node_id=%d is running", id))
		default:
			c.context.Logger.Warn("an operator has abandoned a node; commits that only it holds are lost", "abandoned_node_id", id)
			n.liveness.AbandonNode(id, c.context.Now)
			done(nil)
		}
	})
}

// abandonReplacedNode handles a new store that asks to join at the address of a node.
// That node has the one faulty disk, and its retirement may need a group that waits for it.
func (c *control) abandonReplacedNode(storeID uint64, address string) {
	for _, node := range c.context.Directory.Nodes {
		if node.Address == address && node.StoreID != storeID && node.HasAddress() {
			c.node.liveness.AbandonNode(node.ID, c.context.Now)
		}
	}
}
