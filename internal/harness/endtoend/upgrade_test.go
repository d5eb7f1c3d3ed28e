package endtoend

import (
	"context"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lemonfield-pay/parakv/internal/base/clusterversion"
	"github.com/lemonfield-pay/parakv/internal/harness/chaos"
	"github.com/lemonfield-pay/parakv/internal/harness/localcluster"
	"github.com/lemonfield-pay/parakv/internal/harness/workload"
)

// buildNextRelease returns a binary whose highest cluster version changes a peer message, a log entry and the store's formats.
func buildNextRelease(t testing.TB) string {
	t.Helper()
	path := filepath.Join(t.TempDir(), "parakv-next")
	output, err := exec.CommandContext(t.Context(), "go", "build", "-pgo=off", "-tags=nextversion", "-buildvcs=false", "-o", path, "github.com/lemonfield-pay/parakv/cmd/parakv").CombinedOutput()
	if err != nil {
		t.Fatalf("go build: %v\n%s", err, output)
	}
	return path
}

func TestRollingUpgradeAndRollbackFailNoRequest(t *testing.T) {
	arguments := slices.Concat(briefChaosArguments, []string{"--scenario=upgrade", "--nodes=3", "--next-executable=" + buildNextRelease(t)})
	report := runForJSON[chaos.Report](t, arguments...)
	if report.FailedCount+report.AmbiguousCount+report.ViolationCount > 0 || report.CommittedCount == 0 {
		t.Errorf("report=%+v, expected commits and no failed or ambiguous request", report)
	}
	if report.FinalizedVersion != uint32(clusterversion.Rehearsal) || report.RefusedStartCount != report.NodeCount {
		t.Errorf("finalized_version=%d refused_start_count=%d, expected %d and %d", report.FinalizedVersion, report.RefusedStartCount, clusterversion.Rehearsal, report.NodeCount)
	}
}

func TestUpgradeCommandsRefuseUntilEveryNodeRunsTheNextRelease(t *testing.T) {
	next := buildNextRelease(t)
	cluster := startTestCluster(t, 3, 0)
	ctx, nodes, earlier := newTestContext(t), cluster.ListNodes(), cluster.GetExecutable()
	endpoints := formatEndpoints(nodes...)
	requireOutput := func(expected string, arguments ...string) {
		t.Helper()
		output := runParakv(t, append(arguments, endpoints)...)
		if !strings.Contains(output, expected) {
			t.Fatalf("%v: output=%q, expected %q", arguments, output, expected)
		}
	}
	restartNodes := func(restarted []localcluster.Node) {
		checkNoError(t, cluster.Restart(ctx, restarted))
		runParakv(t, "status", "--wait-healthy=2m", endpoints)
	}
	requireOutput("No upgrade is in progress", "upgrade", "finalize")

	cluster.SetExecutable(next)
	restartNodes(nodes[:2])
	requireOutput("UPGRADE_STATE_ROLLING", "upgrade", "status", "--json")
	checkRejection(t, "the nodes run different releases", "upgrade", "finalize", endpoints)
	checkNoError(t, cluster.Stop(ctx, nodes[2:]))
	checkRejection(t, "a node did not respond", "upgrade", "finalize", endpoints)
	requireOutput("unreachable", "upgrade", "status")
	restartNodes(nodes[2:])
	requireOutput("UPGRADE_STATE_FINALIZED", "upgrade", "finalize", "--json")

	cluster.SetExecutable(earlier)
	checkNoError(t, cluster.Wipe(ctx, nodes[2:]))
	refusal := cluster.Restart(ctx, nodes[2:])
	waitUntil(t, "the joining node exited", func() bool {
		if refusal == nil {
			refusal = cluster.CheckRunning()
		}
		return refusal != nil
	})
	if !strings.Contains(refusal.Error(), clusterversion.ErrUnsupported.Error()) {
		t.Errorf("the join of the earlier release ended with error=%v, expected %v", refusal, clusterversion.ErrUnsupported)
	}
	cluster.SetExecutable(next)
	restartNodes(nodes[2:])
}

// BenchmarkRollingUpgrade rolls 9 nodes under load to the next release, back and forward again, and finalizes.
func BenchmarkRollingUpgrade(b *testing.B) {
	const maxTransferMS = 250
	next := buildNextRelease(b)
	cluster := startClusterWithOptions(b, localcluster.GetDefaultOptions())
	config, placement := makeBenchmarkConfig(cluster), cluster.NewPlacement()
	config.DuringLoad = func(ctx context.Context, _ *workload.Load) error {
		for _, executable := range []string{next, cluster.GetExecutable(), next} {
			cluster.SetExecutable(executable)
			if err := restartInTurn(ctx, cluster, placement); err != nil {
				return err
			}
		}
		start := time.Now()
		_, err := placement.FinalizeUpgrade(ctx)
		b.ReportMetric(time.Since(start).Seconds(), "finalize-s")
		time.Sleep(stillPeriod)
		return err
	}
	report := runWorkload(b, config)
	var bySecond []float64
	for _, second := range report.Timeline {
		bySecond = append(bySecond, second.TransferMaxMS)
	}
	b.Logf("transfer_p99_ms=%.1f; longest transfer of each second, in ms: %.0f", report.TransferP99MS, bySecond)
	b.ReportMetric(0, "ns/op")
	b.ReportMetric(report.TransferMaxMS, "max-ms")
	if report.TransferMaxMS > maxTransferMS {
		b.Errorf("transfer_max_ms=%.0f, expected at most %d", report.TransferMaxMS, maxTransferMS)
	}
}
