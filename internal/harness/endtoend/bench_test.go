package endtoend

import (
	"context"
	"encoding/json"
	"errors"
	"net"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/lemonfield-pay/parakv/client"
	"github.com/lemonfield-pay/parakv/internal/harness/localcluster"
	"github.com/lemonfield-pay/parakv/internal/harness/workload"
)

func isEmptyDirectory(directory string) bool {
	entries, err := os.ReadDir(directory)
	return err == nil && len(entries) == 0
}

func TestDemoVerifiesLedgerAndCleansUp(t *testing.T) {
	directory := makeDiskDirectory(t)
	output := runParakv(t, "demo", "--directory", directory)
	for _, expected := range []string{"killed with SIGKILL", "Round trip R", "verified: 0 violations"} {
		if !strings.Contains(output, expected) {
			t.Errorf("the output lacks %q:\n%s", expected, output)
		}
	}
	if !isEmptyDirectory(directory) {
		t.Errorf("the demo left files in %s", directory)
	}
}

func TestBenchReportsContractFields(t *testing.T) {
	result := runForJSON[map[string]any](t, "bench", "--local", "--nodes=3", "--ranges=60", "--groups=6", "--accounts=1000", "--rate=200",
		"--duration=2s", "--seed=7", "--key-layout=sequential", "--commit-protocol=two-round", "--audit", "--histograms")
	for field, expected := range map[string]any{
		"rate": 200.0, "duration": 2.0, "accounts": 1000.0, "seed": 7.0, "api": "batch", "skew": 0.99, "fee_accounts": 0.0,
		"key_layout": "sequential", "reads_per_transfer": 0.1, "audit": true, "commit_protocol": "two-round",
		"node_count": 3.0, "range_count": 60.0, "group_count": 6.0, "violation_count": 0.0,
	} {
		if result[field] != expected {
			t.Errorf("%s=%v, expected %v", field, result[field], expected)
		}
	}
	for field, minimum := range map[string]float64{
		"offered_per_second": 1, "committed_per_second": 1, "cpu_microseconds_per_transfer": 1, "peak_node_memory_bytes": 1,
		"retry_count": 0, "rejected_count": 0, "failed_count": 0, "ambiguous_count": 0, "unresolved_lock_count": 0,
		"snapshot_count": 1, "read_p99_ms": 0.001,
		// One round trip between zones takes 2 ms, and two-round needs two.
		"consensus_round_trip_ms": 2, "commit_p50_ms": 4, "commit_p99_ms": 4,
		"transfer_p50_ms": 4, "transfer_p99_ms": 4, "transfer_p999_ms": 4, "worst_10s_transfer_p99_ms": 4,
	} {
		if value, isNumber := result[field].(float64); !isNumber || value < minimum {
			t.Errorf("%s=%v, expected at least %v", field, result[field], minimum)
		}
	}
}

func TestMixedBenchMeasuresEveryRequest(t *testing.T) {
	result := runForJSON[map[string]any](t, "bench", "--local", "--nodes=3", "--ranges=60", "--accounts=20000", "--rate=500",
		"--duration=2s", "--seed=7", "--key-layout=text", "--mixed", "--repeats-per-transfer=0.1")
	if result["violation_count"] != 0.0 || result["reads_per_transfer"] != 1.0 || result["repeats_per_transfer"] != 0.1 {
		t.Errorf("result=%v, expected no violation, the reads of --mixed and the repeats of the flag", result)
	}
	for _, name := range []string{"rejection", "decline", "duplicate", "repeat", "read", "hottest_read", "statement", "audit_open", "audit"} {
		if value, _ := result[name+"_p99_ms"].(float64); value <= 0 {
			t.Errorf("%s_p99_ms=%v, expected a positive number", name, result[name+"_p99_ms"])
		}
	}
}

func TestConcurrentRunsVerifyTheirOwnLedgers(t *testing.T) {
	cluster := startTestCluster(t, 3, 0)
	for _, node := range cluster.ListNodes() {
		t.Run("zone "+node.Zone, func(t *testing.T) {
			t.Parallel()
			config := newSmallConfig(cluster)
			config.Seed, config.Zone, config.Discovery, config.Endpoints = 1, node.Zone, false, []string{node.Address}
			runVerifiedWorkload(t, config, func(ctx context.Context, load *workload.Load) error { return load.WaitForCommits(ctx, 500) })
		})
	}
}

func TestBenchMergeAddsUpReports(t *testing.T) {
	endpoint := startTestCluster(t, 3, 0).ListNodes()[0].Address
	arguments, expectedCount := []string{"bench", "merge"}, 0
	for _, flag := range []string{"--node-figures=false", "--api=grpc"} {
		output := runParakv(t, "bench", "--endpoints", endpoint, "--accounts=1000", "--rate=200", "--duration=1s", "--json", "--histograms", flag)
		var report workload.Report
		checkNoError(t, json.Unmarshal([]byte(output), &report))
		path := filepath.Join(t.TempDir(), "report.json")
		checkNoError(t, os.WriteFile(path, []byte("an earlier line\n"+output), 0o600))
		arguments, expectedCount = append(arguments, path), expectedCount+report.CommittedCount
	}
	merged := runForJSON[workload.Report](t, arguments...)
	if merged.GeneratorCount != 2 || merged.CommittedCount != expectedCount || merged.TransferP99MS == 0 || merged.ConsensusRoundTripMS == 0 {
		t.Errorf("merged report %+v, expected 2 generators, committed_count=%d, a p99 and R", merged, expectedCount)
	}
	checkRejection(t, "is not a JSON report", "bench", "merge", os.DevNull)
}

func TestWorkloadDetectsDeletedRow(t *testing.T) {
	const auditRowBytes = 100
	cluster := startTestCluster(t, 3, 0)
	config := newSmallConfig(cluster)
	config.DuringLoad = func(ctx context.Context, load *workload.Load) error {
		db, err := client.Connect(ctx, client.Config{Endpoints: config.Endpoints})
		if err != nil {
			return err
		}
		defer db.Close()
		if err := load.WaitForCommits(ctx, 100); err != nil {
			return err
		}
		for row, err := range db.Scan(ctx, client.Span{}, client.ScanOptions{}) {
			if err == nil && len(row.Value) != auditRowBytes {
				continue
			} else if err == nil {
				_, err = db.Delete(ctx, row.Key)
			}
			return err
		}
		return nil
	}
	report, err := workload.Run(newTestContext(t), config)
	checkNoError(t, err)
	if report.ViolationCount != 1 || !strings.Contains(report.Violations[0], "is missing") {
		t.Errorf("violations %q, expected one missing row", report.Violations)
	}
}

func TestTemporaryClusterEndsWithItsOwner(t *testing.T) {
	for _, signal := range []syscall.Signal{syscall.SIGKILL, syscall.SIGINT} {
		t.Run(signal.String(), func(t *testing.T) {
			directory := makeDiskDirectory(t)
			owner := newCommand(t, "bench", "--local", "--directory", directory, "--nodes=3", "--ranges=6", "--accounts=100", "--rate=50", "--duration=3m")
			checkNoError(t, owner.Start())
			var cluster *localcluster.Cluster
			waitUntil(t, "the cluster is initialized", func() bool {
				paths, _ := filepath.Glob(filepath.Join(directory, "*"))
				if cluster == nil && len(paths) == 1 {
					cluster, _ = localcluster.Open(paths[0])
				}
				if cluster == nil {
					return false
				}
				_, err := cluster.Describe(t.Context())
				return err == nil
			})
			defer cluster.Close()
			checkNoError(t, cluster.Pause(t.Context(), cluster.ListNodes()[:1]))

			checkNoError(t, owner.Process.Signal(signal))
			if owner.Wait() == nil {
				t.Error("the interrupted benchmark has exit code 0")
			}
			waitUntil(t, "the cluster's directory is deleted", func() bool { return isEmptyDirectory(directory) })
			for _, node := range cluster.ListNodes() {
				waitUntil(t, "the port of "+node.Address+" is closed", func() bool {
					connection, err := net.Dial("tcp", node.Address)
					if err == nil {
						connection.Close()
					}
					return errors.Is(err, syscall.ECONNREFUSED)
				})
			}
		})
	}
}

func TestBenchRejectsInvalidFlags(t *testing.T) {
	for flags, expected := range map[string]string{
		"":                                        "[endpoints local] is required",
		"--local --rate=-1":                       "rate=-1 must be between",
		"--local --skew=NaN":                      "skew=NaN must be between",
		"--local --accounts=1":                    "accounts=1 must be between",
		"--local --duration=0s":                   "duration=0s must be between",
		"--local --api=sql":                       `api="sql" must be one of`,
		"--local --key-layout=sorted":             `key-layout="sorted" must be one of`,
		"--local --commit-protocol=one":           `commit-protocol="one" must be one of`,
		"--local --clients=5":                     "clients=5 needs rate=0",
		"--local --nodes=2":                       "nodes=2 must be between",
		"--local --ranges=5 --groups=6":           "groups=6 must be between 1 and ranges=5",
		"--local --zone-delay=-1ms":               "zone-delay=-1ms must not be negative",
		"--local --base-port=65530":               "base-port=65530 must be between",
		"--local=false --nodes=3":                 "nodes=3 needs --local",
		"--local --nodes=3 --node-flag=--no-such": "unknown flag: --no-such",
	} {
		checkRejection(t, expected, append([]string{"bench"}, strings.Fields(flags)...)...)
	}
}
