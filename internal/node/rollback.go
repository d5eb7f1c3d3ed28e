package node

import (
	"fmt"
	"slices"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/cluster/placement"
	"github.com/lemonfield-pay/parakv/internal/network/wire"
)

// handleRollbackProof quarantines the store, unless that would leave a group with an abandoned voter
// without a majority for good. The node then waits for the operator, who may accept the store.
func (c *controlLoop) handleRollbackProof(witness kv.NodeID, seen wire.Run) {
	n := c.node
	cause := fmt.Errorf("%w: node %d saw run_id=%016x of incarnation %d reach log position %d, which incarnation %d, started at position %d, does not continue",
		ErrDataLoss, witness, seen.ID, seen.Incarnation, seen.LogPosition, n.run.Incarnation, n.run.LogPosition)
	wasDeferred := n.liveness.IsAwaitingAcceptance()
	if !n.liveness.DeferRollback(witness, seen) {
		n.reportDataLoss(cause)
		return
	}
	if !wasDeferred {
		c.context.Logger.Warn("the store is outdated; it is kept only if a group of an abandoned node needs it, which `parakv status` then shows", "cause", cause)
	}
	if len(c.lossSigns) == 0 {
		c.lossSigns = []parakvv1.LossSign{parakvv1.LossSign_LOSS_SIGN_LOG_CHANGED}
	}
	if c.isCheckingRollback {
		return
	}
	c.isCheckingRollback = true
	n.CollectLoadReport(func(report *placement.LoadReport) {
		isNeeded := false
		visitShards(n.shards, func(s *shard) {
			for _, replica := range s.host.DescribeReplicas(nil) {
				isLeaderless := !report.HasLeaseholder(replica.Group) && !s.context.Directory.Groups[replica.Group].IsRemoved()
				isNeeded = isNeeded || (isLeaderless && slices.ContainsFunc(replica.AwaitedNodes, n.liveness.IsFenced))
			}
		}, func() {
			c.post(func() {
				if c.isCheckingRollback = false; !isNeeded && n.liveness.IsAwaitingAcceptance() {
					n.reportDataLoss(cause)
				}
			})
		})
	})
}
