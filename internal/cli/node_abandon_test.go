package cli

import (
	"errors"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	healthv1 "google.golang.org/grpc/health/grpc_health_v1"

	"github.com/lemonfield-pay/parakv/internal/admin/adminclient"
	"github.com/lemonfield-pay/parakv/internal/base/metrics"
	"github.com/lemonfield-pay/parakv/internal/server"
	"github.com/lemonfield-pay/parakv/internal/server/servertest"
)

// commandCluster runs commands against all nodes of a cluster.
type commandCluster struct {
	t *testing.T
	*servertest.Cluster
}

func (c commandCluster) requireSuccess(err error) {
	c.t.Helper()
	if err != nil {
		c.t.Fatal(err)
	}
}

func (c commandCluster) runCommand(arguments ...string) (exitCode, string) {
	var output strings.Builder
	code := runCommand(c.t.Context(), append(arguments, "--endpoints", strings.Join(c.Endpoints, ",")), strings.NewReader(""), &output, &output)
	return code, output.String()
}

func (c commandCluster) requireOutput(expectedCode exitCode, expectedText string, arguments ...string) {
	c.t.Helper()
	if code, output := c.runCommand(arguments...); code != expectedCode || !strings.Contains(output, expectedText) {
		c.t.Fatalf("%q has exit_code=%d and output=%q, expected %d and %q", arguments, code, output, expectedCode, expectedText)
	}
}

// waitForOutput repeats the command until its output contains expectedText.
func (c commandCluster) waitForOutput(expectedText string, arguments ...string) {
	c.t.Helper()
	for deadline := time.Now().Add(time.Minute); ; time.Sleep(healthPollInterval) {
		if _, output := c.runCommand(arguments...); strings.Contains(output, expectedText) {
			return
		} else if time.Now().After(deadline) {
			c.t.Fatalf("%q has output=%q, expected %q", arguments, output, expectedText)
		}
	}
}

func (c commandCluster) requireStoredData(index int) {
	c.t.Helper()
	for _, name := range []string{"store", "log"} {
		if files, err := os.ReadDir(filepath.Join(c.GetConfig(index).DataDirectory, name)); len(files) == 0 {
			c.t.Fatalf("directory=%s of node_index=%d has no files: %v", name, index, err)
		}
	}
}

// waitForReadiness waits until the metric parakv_ready and the health service both report expected.
func (c commandCluster) waitForReadiness(index int, expected bool) {
	c.t.Helper()
	pool := adminclient.Pool{}
	defer pool.Close()
	connection, err := pool.GetConnection(c.Endpoints[index])
	c.requireSuccess(err)
	for deadline := time.Now().Add(time.Minute); ; time.Sleep(healthPollInterval) {
		health, err := healthv1.NewHealthClient(connection).Check(c.t.Context(), &healthv1.HealthCheckRequest{Service: "readiness"})
		c.requireSuccess(err)
		response, err := http.Get("http://" + c.GetHTTPAddress(index) + "/metrics")
		c.requireSuccess(err)
		metrics, err := io.ReadAll(response.Body)
		c.requireSuccess(errors.Join(err, response.Body.Close()))
		if isReady := strings.Contains(string(metrics), "\nparakv_ready 1"); isReady == expected && (health.Status == healthv1.HealthCheckResponse_SERVING) == expected {
			return
		} else if time.Now().After(deadline) {
			c.t.Fatalf("node_index=%d has is_ready=%t and health=%v, expected readiness=%t", index, isReady, health.Status, expected)
		}
	}
}

func (c commandCluster) countLogTruncations(index int) uint64 {
	c.t.Helper()
	pool := adminclient.Pool{}
	defer pool.Close()
	status := pool.GetStatuses(c.t.Context(), c.Endpoints[index:index+1])[0]
	c.requireSuccess(status.Err)
	return status.EventCounts[metrics.LogTruncated.String()]
}

// restartOnCopy replaces the node's data directory with a file copy of it.
func (c commandCluster) restartOnCopy(index int) {
	original, copied := c.GetConfig(index).DataDirectory, c.t.TempDir()
	c.requireSuccess(errors.Join(c.StopNode(index), os.CopyFS(copied, os.DirFS(original)), os.RemoveAll(original),
		os.CopyFS(original, os.DirFS(copied)), c.RestartNode(index)))
}

func TestCopiedNodeWaitsUntilTheStoppedNodeIsAbandoned(t *testing.T) {
	cluster := commandCluster{t, servertest.StartCluster(t, servertest.Options{})}
	cluster.requireOutput(exitSuccess, "healthy", "status", "--window=0", "--wait-healthy=2m")
	cluster.requireOutput(exitSuccess, "", "put", "alice", "100")
	cluster.requireSuccess(cluster.StopNode(2))
	cluster.restartOnCopy(1)
	cluster.waitForOutput("1 of 3 nodes down", "status", "--window=0")
	cluster.waitForOutput("--dry-run", "status", "--window=0")
	// The second start finds the log intact, and must remember that it is a copy.
	cluster.requireSuccess(cluster.RestartNode(1))
	cluster.waitForOutput("log_copied", "node", "abandon", cluster.Endpoints[2], "--dry-run")
	cluster.waitForOutput("waits for the unreachable node", "get", "alice", "--timeout=2s")
	cluster.waitForReadiness(0, false)
	cluster.waitForReadiness(1, false)

	lostZone := "--zone=" + cluster.GetConfig(2).Zone
	cluster.requireOutput(exitSuccess, `"has_loss_signs":true`, "node", "abandon", lostZone, "--dry-run", "--json")
	cluster.requireOutput(exitFailure, "either a NODE or --zone", "node", "abandon", "--dry-run")
	cluster.requireOutput(exitFailure, "either a NODE or --zone", "node", "abandon", "1", lostZone, "--dry-run")
	cluster.requireOutput(exitFailure, "no node that is down", "node", "abandon", "--zone="+cluster.GetConfig(1).Zone, "--accept-data-loss")
	cluster.requireOutput(exitFailure, "--accept-data-loss is required", "node", "abandon", cluster.Endpoints[2])
	cluster.requireOutput(exitFailure, "a node that is down", "node", "abandon", cluster.Endpoints[1], "--accept-data-loss")
	cluster.requireOutput(exitSuccess, "no longer wait", "node", "abandon", lostZone, "--accept-data-loss")
	cluster.waitForReadiness(0, true)
	cluster.waitForReadiness(1, true)
	cluster.waitForOutput("is abandoned", "status", "--window=0")
	cluster.requireOutput(exitSuccess, "100", "get", "alice", "--timeout=2m")

	// The first start is rejected by a peer, and the second by the data directory itself.
	cluster.requireSuccess(cluster.RestartNode(2))
	for _, err := range []error{cluster.WaitForExit(2), cluster.RestartNode(2)} {
		if err == nil || !strings.Contains(err.Error(), "belongs to an abandoned node") {
			t.Fatalf("error=%v, expected the rejection of an abandoned node", err)
		}
	}
	cluster.requireStoredData(2)
	cluster.requireOutput(exitSuccess, "", "put", "alice", "101")
	cluster.requireSuccess(cluster.WipeNode(2))
	cluster.requireOutput(exitSuccess, "healthy", "status", "--window=0", "--wait-healthy=2m")
}

// startClusterWithOnlyCopy returns a cluster that waits for the stopped node 0, and whose node 2 needs the rows of node 1.
func startClusterWithOnlyCopy(t *testing.T) commandCluster {
	cluster := commandCluster{t, servertest.StartCluster(t, servertest.Options{
		Configure: func(_ int, config *server.Config) { config.CheckpointLogBytes = 32 << 10 },
	})}
	cluster.requireOutput(exitSuccess, "healthy", "status", "--window=0", "--wait-healthy=2m")
	cluster.requireSuccess(cluster.StopNode(2))
	cluster.requireOutput(exitSuccess, "", "put", "alice", "100", "--timeout=1m")
	// After its restart, node 1 has no entry that precedes its latest checkpoint. The first two may have started before a put was applied.
	for endCount := cluster.countLogTruncations(1) + 3; cluster.countLogTruncations(1) < endCount; {
		cluster.requireOutput(exitSuccess, "", "put", "filler", strings.Repeat("v", 2000), "--timeout=1m")
	}
	cluster.requireSuccess(cluster.StopNode(0))
	cluster.restartOnCopy(1)
	cluster.requireSuccess(cluster.RestartNode(2))
	cluster.waitForOutput("only_copy", "node", "abandon", cluster.Endpoints[0], "--dry-run")
	return cluster
}

func TestAbandonmentIsRefusedWhileOneSurvivorHasTheOnlyCopyOfRows(t *testing.T) {
	cluster := startClusterWithOnlyCopy(t)
	cluster.requireOutput(exitFailure, "--accept-unavailable-groups", "node", "abandon", cluster.Endpoints[0], "--accept-data-loss")
	cluster.requireSuccess(cluster.RestartNode(0))
	cluster.requireOutput(exitSuccess, "healthy", "status", "--window=0", "--wait-healthy=2m")
	cluster.requireOutput(exitSuccess, "100", "get", "alice", "--timeout=2m")
}

func TestAcceptedAbandonmentResumesTheGroupsOfAnIntactOnlyCopy(t *testing.T) {
	cluster := startClusterWithOnlyCopy(t)
	cluster.waitForOutput("no longer wait", "node", "abandon", cluster.Endpoints[0], "--accept-data-loss", "--accept-unavailable-groups")
	cluster.requireOutput(exitSuccess, "100", "get", "alice", "--timeout=2m")
}
