package node

import (
	"fmt"

	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/cluster/placement"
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

// abandonQuarantinedNode ends the wait for the node with the one faulty disk, because
// the system group may be waiting too. An empty data directory proves no fault: the
// node's volume may only be unmounted.
func (c *control) abandonQuarantinedNode(quarantinedStoreID uint64, address string) {
	if node := placement.FindQuarantinedNode(c.context.Directory, quarantinedStoreID, address); node != nil {
		c.node.liveness.AbandonNode(node.ID, c.context.Now)
	}
}
