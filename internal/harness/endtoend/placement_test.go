package endtoend

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/admin/adminclient"
	"github.com/lemonfield-pay/parakv/internal/base/timers"
	"github.com/lemonfield-pay/parakv/internal/harness/localcluster"
	"github.com/lemonfield-pay/parakv/internal/harness/workload"
)

func formatEndpoints(nodes ...localcluster.Node) string {
	return "--endpoints=" + strings.Join(localcluster.ListAddresses(nodes), ",")
}

// runWithoutFailures runs change under a light load, of which no request may fail.
func runWithoutFailures(t *testing.T, cluster *localcluster.Cluster, change func(context.Context) error) {
	t.Helper()
	config := workload.GetDefaultConfig()
	config.Endpoints, config.AccountCount, config.Rate = localcluster.ListAddresses(cluster.ListNodes()), 2000, 300
	config.Warmup, config.Duration = 0, workload.GetDefaultConfig().Warmup
	config.DuringLoad = func(ctx context.Context, load *workload.Load) error {
		if err := change(ctx); err != nil {
			return err
		}
		return load.WaitForCommits(ctx, 100)
	}
	report, err := workload.Run(newTestContext(t), config)
	checkNoError(t, err)
	requireNoFailures(t, report)
}

func requireNoFailures(t testing.TB, report *workload.Report) {
	t.Helper()
	if report.FailedCount+report.AmbiguousCount+report.FailedReadCount+report.ViolationCount > 0 {
		t.Errorf("%+v failed_read_count=%d violations=%q, expected no failure", report.OutcomeCounts, report.FailedReadCount, report.Violations)
	}
}

// restartInTurn drains, stops and starts each node. No drained node may hold a lease.
func restartInTurn(ctx context.Context, cluster *localcluster.Cluster, placement *adminclient.Placement) error {
	statuses, err := cluster.GetStatus(ctx)
	if err != nil {
		return err
	}
	for index, status := range statuses {
		if err := placement.DrainNode(ctx, status.Report.GetNodeId(), func(*parakvv1.NodeLayout) {}); err != nil {
			return err
		}
		if drained, err := cluster.GetStatus(ctx); err != nil || drained[index].Report.GetLeasedGroupCount() > 0 || drained[index].Report.GetLeadsSystemGroup() {
			return fmt.Errorf("node=%d holds a lease after its drain: %w", status.Number, err)
		}
		nodes := []localcluster.Node{status.Node}
		if err := cluster.Stop(ctx, nodes); err != nil {
			return err
		}
		if err := cluster.Restart(ctx, nodes); err != nil {
			return err
		}
		if err := cluster.WaitUntilReady(ctx); err != nil {
			return err
		}
	}
	return nil
}

func TestRollingRestartFailsNoTransfer(t *testing.T) {
	t.Parallel()
	cluster := startTestCluster(t, 4, 0)
	placement := cluster.NewPlacement()
	runWithoutFailures(t, cluster, func(ctx context.Context) error {
		if err := restartInTurn(ctx, cluster, placement); err != nil {
			return err
		}
		return placement.WaitForLayout(ctx, func(layout *parakvv1.Layout) (bool, error) {
			return !slices.ContainsFunc(layout.Nodes, func(node *parakvv1.NodeLayout) bool {
				return node.State != parakvv1.NodeState_NODE_STATE_ACTIVE || node.LeasedGroupCount == 0
			}), nil
		})
	})
}

func TestNodeCommandsReplaceANodeAndRejectUnsafeSteps(t *testing.T) {
	t.Parallel()
	cluster := startTestCluster(t, 3, 0)
	nodes := cluster.ListNodes()
	directory, endpoints := "--directory="+cluster.GetDirectory(), formatEndpoints(nodes[0])
	runParakv(t, "put", "key", "value", endpoints)
	checkRejection(t, "neither the ID nor the address", "node", "drain", "9", endpoints)
	checkRejection(t, "last active node of zone", "node", "decommission", nodes[0].Address, endpoints)
	runParakv(t, "node", "drain", nodes[1].Address, endpoints)
	checkRejection(t, "would have no majority", "node", "drain", nodes[2].Address, endpoints)
	if output := runParakv(t, "placement", "show", endpoints); !strings.Contains(output, " drained ") {
		t.Errorf("output=%q shows no drained node", output)
	}
	runParakv(t, "node", "activate", nodes[1].Address, endpoints)

	runParakv(t, "cluster", "add", "--nodes=1", directory)
	runParakv(t, "node", "decommission", nodes[0].Address, endpoints)
	waitUntil(t, "the decommissioned node deletes its data", func() bool {
		_, err := os.Stat(filepath.Join(nodes[0].DataDirectory, "log"))
		return os.IsNotExist(err)
	})
	checkRejection(t, "belongs to a decommissioned node", "cluster", "restart", "--node=1", directory)
	runParakv(t, "cluster", "stop", directory)
	runParakv(t, "cluster", "start", directory)
	// Node 3 needs the added node for a majority.
	runParakv(t, "cluster", "kill", "--node=2", directory)
	if value := runParakv(t, "get", "key", formatEndpoints(nodes[2])); !strings.Contains(value, "value") {
		t.Errorf("value=%q, expected %q", value, "value")
	}
	runParakv(t, "cluster", "restart", "--node=2", directory)
}

func TestPlacementCommandsSplitRangesAndChangeSettings(t *testing.T) {
	endpoints := formatEndpoints(startTestCluster(t, 3, 0).ListNodes()...)
	checkRejection(t, "max_range_bytes=5 must be between", "placement", "set", "--max-range-bytes=5", endpoints)
	checkRejection(t, "pass at least one of", "placement", "set", endpoints)
	checkRejection(t, "keys[0]", "placement", "split", "", endpoints)
	runParakv(t, "placement", "set", "--paused", endpoints)
	if output, expected := runParakv(t, "placement", "set", "--max-range-bytes=1000000", endpoints), "--max-range-bytes=1000000 --groups=0"; !strings.Contains(output, expected) || !strings.Contains(output, "--paused=true") {
		t.Errorf("output=%q, expected %q and --paused=true", output, expected)
	}
	for range 2 {
		if output := runParakv(t, "placement", "split", "apple", "apricot", "apple", endpoints); !strings.Contains(output, "122 ranges") {
			t.Errorf("output=%q, expected 122 ranges", output)
		}
	}
	if layout := runForJSON[map[string]any](t, "placement", "show", endpoints); layout["range_count"] == nil {
		t.Errorf("layout=%v has no range_count", layout)
	}
}

// Each prefix starts in one range, so without a split at most five nodes have any load.
func TestTextKeysSpreadOverAllNodesUnderLoad(t *testing.T) {
	const rate = 1200
	cluster := startTestCluster(t, 9, 0)
	config := newSmallConfig(cluster)
	config.EnableMixedRequests()
	config.KeyLayout, config.Rate, config.ClientCount, config.Skew, config.Audit = workload.KeyLayoutText, rate, 0, 0, false
	if runtime.GOMAXPROCS(0) <= 2 {
		// The rate can exceed the capacity of two cores, and the nodes then rightly refuse the excess.
		config.Rate, config.ClientCount = 0, 256
	}
	report := runVerifiedWorkload(t, config, func(ctx context.Context, _ *workload.Load) error {
		for {
			layout, err := cluster.NewPlacement().GetLayout(ctx)
			if err != nil {
				return err
			}
			if layout.GroupCount == layout.DesiredGroupCount && !slices.ContainsFunc(layout.Nodes, func(node *parakvv1.NodeLayout) bool {
				return float64(node.KeysPerSecond) < rate/3
			}) {
				return nil
			}
			if err := timers.SleepFor(ctx, time.Second); err != nil {
				return fmt.Errorf("layout=%v: %w", layout, err)
			}
		}
	})
	if requireNoFailures(t, report); report.FailedStatementCount > 0 {
		t.Errorf("failed_statement_count=%d, expected 0", report.FailedStatementCount)
	}
}
