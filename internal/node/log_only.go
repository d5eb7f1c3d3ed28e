package node

import (
	"fmt"
	"math"
	"time"
)

// replaceLogOnlyNodeIfApproved gives up the data of a node that has lost its rows, once
// none of its groups needs its vote.
func (c *controlLoop) replaceLogOnlyNodeIfApproved() {
	n := c.node
	if !n.config.Store.HasLostRows() || !n.IsReady() {
		return
	}
	deadline := time.Duration(math.MaxInt64)
	visitShards(n.shards, func(s *shard) { deadline = s.host.LimitReplacementDeadline(deadline) }, func() {
		if n.environment.ReadMonotonic() < deadline {
			n.reportDataLoss(fmt.Errorf("%w: the store is corrupt, and every group has a majority without this node", ErrDataLoss))
		}
	})
}
