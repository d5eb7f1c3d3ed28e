package chaos

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/lemonfield-pay/parakv/internal/base/metrics"
	"github.com/lemonfield-pay/parakv/internal/base/timers"
	"github.com/lemonfield-pay/parakv/internal/harness/history"
	"github.com/lemonfield-pay/parakv/internal/harness/localcluster"
)

const (
	underReplicatedKeyCount = 20
	// probeTimeout bounds a request that is expected to get no response.
	probeTimeout = time.Second
)

// DiskMetrics describe the repair of a node that lost data.
type DiskMetrics struct {
	OldNodeID uint32 `json:"old_node_id"`
	NewNodeID uint32 `json:"new_node_id"`
	// RepairMS runs from the return of the intact replica to full replication.
	RepairMS               float64 `json:"repair_ms"`
	SnapshotInstalledCount int     `json:"snapshot_installed_count"`
}

// runDiskLoss restarts a node with an empty data directory.
func (r *run) runDiskLoss(ctx context.Context) error {
	return r.runUnderMainLoad(ctx, func(*load) error {
		p := sampleElement(r.random, r.partitions)
		_, before, err := r.damageReplica(ctx, p, func(node localcluster.Node) error {
			r.logFault("wipe node=%d", node.Number)
			return r.cluster.Wipe(ctx, []localcluster.Node{node})
		})
		if err != nil {
			return err
		}
		return r.awaitRepair(ctx, p.getLeaseholder(), before)
	})
}

// runDiskRollback restarts a node from an earlier copy of its data directory.
func (r *run) runDiskRollback(ctx context.Context) error {
	return r.runUnderMainLoad(ctx, func(*load) error {
		p, copyDirectory := sampleElement(r.random, r.partitions), filepath.Join(r.cluster.GetDirectory(), "data-copy")
		// The copy of a paused node is what a snapshot of its volume would hold.
		err := runSteps(
			func() error { return r.failNodes(ctx, FailurePause, p.getLeaseholder()) },
			func() error { return timers.SleepFor(ctx, probeTimeout) },
			func() error { return os.CopyFS(copyDirectory, os.DirFS(p.getLeaseholder().DataDirectory)) },
			func() error { return r.healCluster(ctx) },
			func() error { return timers.SleepFor(ctx, warmupTime) },
		)
		if err != nil {
			return err
		}
		_, before, err := r.damageReplica(ctx, p, func(node localcluster.Node) error {
			r.logFault("roll back node=%d", node.Number)
			return errors.Join(os.RemoveAll(node.DataDirectory), os.Rename(copyDirectory, node.DataDirectory))
		})
		if err == nil {
			err = r.awaitRepair(ctx, p.getLeaseholder(), before)
		}
		// A copy that the node rejected to open would only repeat disk-loss.
		if err == nil && r.usage.EventCounts[metrics.RollbackDetected.String()] == 0 {
			return fmt.Errorf("no peer exposed the rollback: event=%s did not occur", metrics.RollbackDetected)
		}
		return err
	})
}

// damageReplica commits writes on only two replicas of a partition. It damages
// the preferred leaseholder's disk and keeps the other replica down, while the
// third, which lacks the writes, returns. Those two form a majority that must
// not serve. It returns the keys of the writes, and a sample from before the faults.
func (r *run) damageReplica(ctx context.Context, p partition, damageDisk func(localcluster.Node) error) (keys keySpace, before nodeTotals, err error) {
	damaged, intact, lagging := p.getLeaseholder(), p.replicas[1].Node, p.replicas[2].Node
	keys = keySpace{namespace: "endangered", partitions: []partition{p}}
	var writes []history.Operation
	for number := range underReplicatedKeyCount {
		writes = append(writes, history.Operation{Type: history.OperationPut, Key: keys.formatKey("%d", number), Value: "acknowledged"})
	}
	err = runSteps(
		func() (err error) { before, err = r.sampleNodes(ctx); return err },
		// A paused node would find the writes in its socket buffers.
		func() error { return r.failNodes(ctx, FailurePartition, lagging) },
		func() error { return r.waitForEvent(ctx, before, metrics.PromiseWithdrawn) },
		func() error { return r.commitThrough(ctx, intact, writes) },
		func() error { return r.failNodes(ctx, FailureKill, damaged, intact) },
		func() error { return damageDisk(damaged) },
		func() error { return r.cluster.Heal(ctx) },
		func() error { return r.restartNodes(ctx, damaged) },
		func() error { return r.probeKeys(ctx, listKeys(writes)) },
	)
	if err == nil {
		r.requireNoCommit(ctx, keys)
	}
	return keys, before, err
}

func (r *run) commitThrough(ctx context.Context, coordinator localcluster.Node, writes []history.Operation) error {
	db, err := r.connectToCoordinator(ctx, coordinator)
	if err == nil {
		_, err = r.commitBatch(ctx, db, writes)
	}
	return err
}

// probeKeys reads the keys for the configured duration. A rejection is right, and
// the history check judges a response.
func (r *run) probeKeys(ctx context.Context, keys []string) error {
	for sequence, end := 0, time.Now().Add(r.config.Duration); time.Now().Before(end); sequence++ {
		probeContext, cancel := context.WithTimeout(ctx, probeTimeout)
		_ = r.readKeys(probeContext, r.clients.getClient(sequence), keys)
		cancel()
		if err := timers.SleepFor(ctx, pollInterval); err != nil {
			return err
		}
	}
	return nil
}

func (r *run) awaitRepair(ctx context.Context, damaged localcluster.Node, before nodeTotals) error {
	healedAt := r.readClock()
	if err := r.healCluster(ctx); err != nil {
		return err
	}
	repaired, err := r.sampleNodes(ctx)
	if err != nil {
		return err
	}
	scenarioMetrics := &DiskMetrics{
		OldNodeID: before.getNodeID(damaged), NewNodeID: repaired.getNodeID(damaged), RepairMS: convertToMilliseconds(r.readClock() - healedAt),
		SnapshotInstalledCount: repaired.countEventsSince(before, metrics.SnapshotInstalled),
	}
	r.report.DiskMetrics = scenarioMetrics
	if scenarioMetrics.NewNodeID == scenarioMetrics.OldNodeID {
		r.addViolation("node=%d lost data and still has node_id=%d", damaged.Number, scenarioMetrics.OldNodeID)
	} else if scenarioMetrics.SnapshotInstalledCount == 0 {
		return fmt.Errorf("no replica of node=%d was rebuilt from a snapshot", damaged.Number)
	}
	return nil
}
