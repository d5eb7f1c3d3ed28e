package node

import (
	"math/rand/v2"
	"slices"

	"github.com/lemonfield-pay/parakv/internal/cluster/directory"
)

// Release v0.1.0 ignores directory.Maintenance.GetNodeIDOffset, and may run beside this one or after a rollback.
// A restored cluster that has such a member must accept its timestamps, and records that in the directory.
// The run IDs of v0.1.0 are odd and those of later releases even, so every frame shows the difference.

func isRunWithoutOffset(runID uint64) bool { return runID%2 == 1 }

// chooseRun sets the random seed and the ID of the node's run.
func (n *Node) chooseRun(incarnation uint32) {
	n.randomSeed = rand.New(rand.NewPCG(n.config.Seed, uint64(incarnation))).Uint64() | 1
	n.run.Incarnation, n.run.ID = incarnation, max(n.randomSeed-1, 2)
	if n.config.IgnoresNodeIDOffset {
		n.run.ID = n.randomSeed
	}
}

// storeDirectory changes the clock first, so that no request that next admits gets a timestamp with an earlier node ID offset.
func (n *Node) storeDirectory(next *directory.Directory) {
	n.updateClockOffset(next)
	n.config.Store.SetAbandonmentTime(next.GetAbandonmentTime())
	n.directory.Store(next)
}

func (n *Node) updateClockOffset(d *directory.Directory) {
	if !n.config.IgnoresNodeIDOffset {
		n.clock.SetNodeIDOffset(n.getNodeIDOffset(d))
	}
}

// getNodeIDOffset anticipates the record of an abandonment, because groups resume before d has it. Any goroutine may call it.
func (n *Node) getNodeIDOffset(d *directory.Directory) uint32 {
	if n.HasUnrecordedAbandonment(d) {
		return d.GetNextNodeIDOffset()
	}
	return d.Maintenance.GetNodeIDOffset()
}

// needsPlainNodeIDs reports whether d has an offset that a member ignores or has ignored, and does not record that yet.
func (n *Node) needsPlainNodeIDs(d *directory.Directory) bool {
	if d.AcceptsPlainNodeIDs() || n.config.IgnoresNodeIDOffset {
		return false
	}
	return n.hasIgnoredOffset || slices.ContainsFunc(d.Nodes, func(member directory.Node) bool {
		return !member.Retired && member.ID != n.id && isRunWithoutOffset(n.liveness.GetPeerRunID(member.ID))
	})
}

// admitPlainNodeIDsIfDue repeats a failed change at a later tick.
func (c *controlLoop) admitPlainNodeIDsIfDue() {
	if c.isAdmittingPlainNodeIDs || !c.node.needsPlainNodeIDs(c.context.Directory) {
		return
	}
	c.isAdmittingPlainNodeIDs = true
	c.directoryCache.EditDirectory(func(current *directory.Directory) (*directory.Directory, error) {
		next := current.MakeSuccessor()
		next.AdmitPlainNodeIDs()
		return next, nil
	}, func(current, _ *directory.Directory) bool { return current.AcceptsPlainNodeIDs() }, func(err error) {
		c.isAdmittingPlainNodeIDs = false
		if err == nil {
			c.node.config.Logger.Warn("a node of this restored cluster has run v0.1.0, so the cluster no longer refuses the timestamps of its source")
		}
	})
}
