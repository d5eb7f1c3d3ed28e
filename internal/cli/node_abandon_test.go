package cli

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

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

func TestCopiedNodeWaitsUntilTheStoppedNodeIsAbandoned(t *testing.T) {
	cluster := commandCluster{t, servertest.StartCluster(t, servertest.Options{})}
	cluster.requireOutput(exitSuccess, "healthy", "status", "--window=0", "--wait-healthy=2m")
	cluster.requireOutput(exitSuccess, "", "put", "alice", "100")
	original, copied := cluster.GetConfig(1).DataDirectory, t.TempDir()
	cluster.requireSuccess(errors.Join(cluster.StopNode(2), cluster.StopNode(1), os.CopyFS(copied, os.DirFS(original)), os.RemoveAll(original),
		os.CopyFS(original, os.DirFS(copied)), cluster.RestartNode(1)))
	cluster.waitForOutput("1 of 3 nodes down", "status", "--window=0")
	cluster.waitForOutput("restarted replicas wait for node", "status", "--window=0")

	cluster.requireOutput(exitFailure, "--accept-data-loss is required", "node", "abandon", cluster.Endpoints[2])
	cluster.requireOutput(exitFailure, "a node that is down", "node", "abandon", cluster.Endpoints[1], "--accept-data-loss")
	cluster.requireOutput(exitSuccess, "no longer wait", "node", "abandon", cluster.Endpoints[2], "--accept-data-loss")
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
