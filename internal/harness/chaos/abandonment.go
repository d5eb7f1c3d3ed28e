package chaos

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/lemonfield-pay/parakv/internal/admin/abandonment"
	"github.com/lemonfield-pay/parakv/internal/admin/adminclient"
	"github.com/lemonfield-pay/parakv/internal/admin/clusterstatus"
	"github.com/lemonfield-pay/parakv/internal/harness/localcluster"
	"github.com/lemonfield-pay/parakv/internal/server"
)

// runAbandonment is runDiskLoss with a copy of the intact replica's data directory, so that
// the group waits for the wiped node until it is abandoned. Its disk then returns.
func (r *run) runAbandonment(ctx context.Context) error {
	return r.runUnderMainLoad(ctx, func(*load) error {
		p := sampleElement(r.random, r.partitions)
		lost, copied := p.getLeaseholder(), p.replicas[1].Node
		lostDisk, otherDisk := filepath.Join(r.cluster.GetDirectory(), "data-lost"), filepath.Join(r.cluster.GetDirectory(), "data-other")
		keys, before, err := r.damageReplica(ctx, p, func(localcluster.Node) error {
			r.logFault("detach the disk of node=%d and copy that of node=%d", lost.Number, copied.Number)
			return errors.Join(os.Rename(lost.DataDirectory, lostDisk), os.Rename(copied.DataDirectory, otherDisk),
				os.CopyFS(copied.DataDirectory, os.DirFS(otherDisk)), os.RemoveAll(otherDisk))
		})
		if err != nil {
			return err
		}
		return runSteps(
			func() error { return r.restartNodes(ctx, copied) },
			func() error { return r.abandonAwaitedNode(ctx, before.getNodeID(lost), keys) },
			func() error { return r.awaitRepair(ctx, lost, before) },
			func() error { return r.failNodes(ctx, FailureKill, lost) },
			func() error { return swapDisks(lost, otherDisk, lostDisk) },
			func() error { return r.awaitRejection(ctx, lost) },
			func() error { return swapDisks(lost, lostDisk, otherDisk) },
			func() error { return r.healCluster(ctx) },
		)
	})
}

// swapDisks moves the node's data directory to detached, and attached in its place.
func swapDisks(node localcluster.Node, detached, attached string) error {
	return errors.Join(os.Rename(node.DataDirectory, detached), os.Rename(attached, node.DataDirectory))
}

// abandonAwaitedNode acts as `parakv node abandon`, once the group of keys waits for nodeID.
func (r *run) abandonAwaitedNode(ctx context.Context, nodeID uint32, keys keySpace) error {
	pool := r.cluster.GetAdminPool()
	var plan *abandonment.Plan
	_, err := r.waitForNodes(ctx, fmt.Sprintf("a group that waits for node_id=%d, and for no other", nodeID), func(nodeTotals) bool {
		plan = r.planAbandonment(ctx, pool, nodeID)
		return plan != nil && plan.ResumedGroupCount > 0 && plan.DependentGroupCount == 0
	})
	if err != nil {
		return err
	}
	if !plan.HasLossSigns {
		r.addViolation("the plan to abandon node_id=%d has no sign of loss, although a data directory is a copy", nodeID)
	}
	r.requireNoCommit(ctx, keys)
	r.logFault("abandon node_id=%d", nodeID)
	r.isAbandoning.Store(true)
	return plan.Execute(ctx, pool)
}

// planAbandonment returns nil if no node responds.
func (r *run) planAbandonment(ctx context.Context, pool *adminclient.Pool, nodeID uint32) *abandonment.Plan {
	report, err := clusterstatus.Collect(ctx, pool, localcluster.ListAddresses(r.nodes), 0)
	if err != nil {
		return nil
	}
	return abandonment.MakePlan(report, []uint32{nodeID})
}

// awaitRejection starts an abandoned node, which must exit and keep its store.
func (r *run) awaitRejection(ctx context.Context, node localcluster.Node) error {
	r.logFault("start the abandoned node=%d", node.Number)
	// The node may exit before Restart sees it respond. It stays in killedNodes either way.
	startErr := r.cluster.Restart(ctx, []localcluster.Node{node})
	_, err := r.waitForNodes(ctx, "the rejection of the abandoned node", func(nodeTotals) bool {
		return server.IsAbandoned(node.DataDirectory) && r.cluster.CheckNodesRunning([]localcluster.Node{node}) != nil
	})
	if err != nil {
		return errors.Join(err, startErr)
	}
	if files, _ := os.ReadDir(filepath.Join(node.DataDirectory, "store")); len(files) == 0 {
		r.addViolation("the abandoned node=%d has deleted its store", node.Number)
	}
	return nil
}
