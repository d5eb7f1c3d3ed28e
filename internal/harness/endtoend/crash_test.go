package endtoend

import (
	"context"
	"testing"
	"time"

	"github.com/lemonfield-pay/parakv/internal/harness/localcluster"
	"github.com/lemonfield-pay/parakv/internal/harness/workload"
)

func newSmallConfig(cluster *localcluster.Cluster) workload.Config {
	config := workload.GetDefaultConfig()
	config.Endpoints = localcluster.ListAddresses(cluster.ListNodes())
	config.AccountCount, config.Rate, config.ClientCount, config.Audit = 1000, 0, 24, true
	config.Warmup, config.Duration = 0, time.Millisecond
	return config
}

// runVerifiedWorkload runs the load for as long as duringLoad runs.
func runVerifiedWorkload(t *testing.T, config workload.Config, duringLoad func(context.Context, *workload.Load) error) *workload.Report {
	t.Helper()
	config.DuringLoad = duringLoad
	report, err := workload.Run(newTestContext(t), config)
	if err != nil {
		t.Fatalf("seed=%d: %v", config.Seed, err)
	}
	if report.ViolationCount != 0 {
		t.Errorf("seed=%d: violation_count=%d: %q", config.Seed, report.ViolationCount, report.Violations)
	}
	t.Logf("%+v, snapshot_count=%d", report.OutcomeCounts, report.SnapshotCount)
	return report
}

func runSteps(steps ...func() error) error {
	for _, step := range steps {
		if err := step(); err != nil {
			return err
		}
	}
	return nil
}

// The closed loop keeps every client inside a transfer, so each kill interrupts some.
func TestLedgerSurvivesKillAndRestartUnderLoad(t *testing.T) {
	const commitsPerPhase = 300
	for _, fault := range []struct {
		name          string
		selector      localcluster.Selector
		keepsMajority bool
	}{
		{"one node", localcluster.Selector{Numbers: []int{1}}, true},
		{"one zone", localcluster.Selector{Zones: []string{"b"}}, true},
		{"all nodes", localcluster.Selector{All: true}, false},
	} {
		for _, variant := range []struct {
			name       string
			groupCount int
			configure  func(*workload.Config)
		}{
			{"batch with shared groups", 0, func(config *workload.Config) { config.FeeAccountCount = 1 }},
			{"unary gRPC", 0, func(config *workload.Config) { config.API = workload.APIGRPC }},
			{"interactive with one group per range", 120, func(config *workload.Config) { config.API, config.Skew = workload.APIInteractive, 0 }},
		} {
			t.Run(fault.name+", "+variant.name, func(t *testing.T) {
				cluster := startTestCluster(t, 6, variant.groupCount)
				killedNodes, err := cluster.SelectNodes(fault.selector)
				checkNoError(t, err)
				config := newSmallConfig(cluster)
				variant.configure(&config)
				outageCommitCount := 0
				if fault.keepsMajority {
					outageCommitCount = commitsPerPhase
				}
				runVerifiedWorkload(t, config, func(ctx context.Context, load *workload.Load) error {
					return runSteps(
						func() error { return load.WaitForCommits(ctx, commitsPerPhase) },
						func() error { return cluster.Kill(ctx, killedNodes) },
						func() error { return load.WaitForCommits(ctx, outageCommitCount) },
						func() error { return cluster.Restart(ctx, killedNodes) },
						func() error { return cluster.WaitUntilReady(ctx) },
						func() error { return load.WaitForCommits(ctx, commitsPerPhase) },
					)
				})
			})
		}
	}
}

func TestAmbiguousCommitsAreSettledAfterOutage(t *testing.T) {
	for _, api := range []workload.API{workload.APIBatch, workload.APIGRPC} {
		t.Run(string(api), func(t *testing.T) { checkSettlingAfterOutage(t, api) })
	}
}

func checkSettlingAfterOutage(t *testing.T, api workload.API) {
	cluster := startTestCluster(t, 3, 0)
	config := newSmallConfig(cluster)
	config.API, config.Timeout = api, 2*time.Second
	report := runVerifiedWorkload(t, config, func(ctx context.Context, load *workload.Load) error {
		return runSteps(
			func() error { return load.WaitForCommits(ctx, 300) },
			func() error { return cluster.Kill(ctx, cluster.ListNodes()) },
			func() error { return load.WaitForFailures(ctx, 2*config.ClientCount) },
			func() error { return cluster.Restart(ctx, cluster.ListNodes()) },
		)
	})
	if report.AmbiguousCount == 0 {
		t.Errorf("ambiguous_count=0 after an outage that outlasted timeout=%s", config.Timeout)
	}
}
