package chaos

import (
	"context"
	"fmt"
	"io/fs"
	"maps"
	"path/filepath"
	"strings"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/base/timers"
	"github.com/lemonfield-pay/parakv/internal/harness/localcluster"
)

// UpgradeMetrics describe the finalization.
type UpgradeMetrics struct {
	FinalizedVersion uint32 `json:"finalized_version"`
	// RefusedStartCount is the number of data directories on which the earlier binary then exited.
	RefusedStartCount int `json:"refused_start_count"`
}

// runUpgrade rolls the cluster to Config.NextExecutable, back and forward again, finalizes, and restarts every node on
// the new formats. One drained node is down at a time, so every request must be served.
func (r *run) runUpgrade(ctx context.Context) error {
	r.report.UpgradeMetrics = &UpgradeMetrics{}
	earlier, next := r.cluster.GetExecutable(), r.config.NextExecutable
	initial, err := r.placement.GetUpgradeStatus(ctx)
	if err != nil {
		return err
	}
	skipCheck := func(localcluster.Node) error { return nil }
	checkRefusal := func(node localcluster.Node) error {
		if r.report.FinalizedVersion == initial.ActiveVersion {
			return nil // The next release changes no format.
		}
		return r.requireRefusedStart(ctx, earlier, node)
	}
	return r.runUnderMainLoad(ctx, func(main *load) error {
		start := r.readClock()
		err := runSteps(
			func() error { return r.restartInTurn(ctx, next, skipCheck) },
			func() error { return r.restartInTurn(ctx, earlier, skipCheck) },
			func() error { return r.restartInTurn(ctx, next, skipCheck) },
			func() error { return r.finalizeUpgrade(ctx) },
			func() error { return timers.SleepFor(ctx, r.config.Duration) },
			func() error { return r.restartInTurn(ctx, next, checkRefusal) },
		)
		main.requireService(interval{start, r.readClock()})
		return err
	})
}

func (r *run) finalizeUpgrade(ctx context.Context) error {
	r.logFault("finalize")
	status, err := r.placement.FinalizeUpgrade(ctx)
	r.report.FinalizedVersion = status.GetActiveVersion()
	return err
}

// restartInTurn drains and stops each node, calls checkStopped, and starts the node with executable.
func (r *run) restartInTurn(ctx context.Context, executable string, checkStopped func(localcluster.Node) error) error {
	for _, node := range r.nodes {
		totals, err := r.waitForNodes(ctx, "full replication", r.isFullyReplicated)
		if err != nil {
			return err
		}
		r.logFault("restart node=%d executable=%s", node.Number, executable)
		nodes := []localcluster.Node{node}
		err = runSteps(
			func() error { return r.placement.DrainNode(ctx, totals.getNodeID(node), func(*parakvv1.NodeLayout) {}) },
			func() error { return r.cluster.Stop(ctx, nodes) },
			func() error { return checkStopped(node) },
			func() error { return r.startWithExecutable(ctx, executable, node) },
			func() error { return r.cluster.WaitUntilReady(ctx) },
		)
		if err != nil {
			return err
		}
	}
	return nil
}

func (r *run) startWithExecutable(ctx context.Context, executable string, node localcluster.Node) error {
	r.cluster.SetExecutable(executable)
	return r.cluster.Restart(ctx, []localcluster.Node{node})
}

// requireRefusedStart requires that executable exits on the data directory of the stopped node, and changes no file in it.
func (r *run) requireRefusedStart(ctx context.Context, executable string, node localcluster.Node) error {
	before, err := describeFiles(node.DataDirectory)
	if err != nil {
		return err
	}
	refusal := fmt.Sprint(r.startWithExecutable(ctx, executable, node))
	if !strings.Contains(refusal, "store has format_version=") {
		return fmt.Errorf("node=%d started with executable=%s and error=%q after the finalization, expected a refusal of its store", node.Number, executable, refusal)
	}
	after, err := describeFiles(node.DataDirectory)
	if err == nil && !maps.Equal(before, after) {
		return fmt.Errorf("executable=%s changed the files of node=%d from %v to %v", executable, node.Number, before, after)
	}
	r.report.RefusedStartCount++
	return err
}

// describeFiles returns each file below directory, with its size and time of modification unless it is empty, as a lock file is.
func describeFiles(directory string) (map[string]string, error) {
	descriptions := map[string]string{}
	err := filepath.Walk(directory, func(path string, info fs.FileInfo, err error) error {
		if err != nil {
			return err
		}
		descriptions[path] = ""
		if !info.IsDir() && info.Size() > 0 {
			descriptions[path] = fmt.Sprint(info.Size(), info.ModTime().UnixNano())
		}
		return nil
	})
	return descriptions, err
}
