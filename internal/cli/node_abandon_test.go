package cli

import (
	"errors"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/lemonfield-pay/parakv/internal/server/servertest"
)

func TestCopiedNodeWaitsUntilTheStoppedNodeIsAbandoned(t *testing.T) {
	cluster := servertest.StartCluster(t, servertest.Options{})
	requireOutput := func(expectedCode exitCode, expectedText string, arguments ...string) {
		t.Helper()
		var output strings.Builder
		arguments = append(arguments, "--endpoints", cluster.Endpoints[0])
		if code := runCommand(t.Context(), arguments, strings.NewReader(""), &output, &output); code != expectedCode || !strings.Contains(output.String(), expectedText) {
			t.Fatalf("%q has exit_code=%d and output=%q, expected %d and %q", arguments, code, &output, expectedCode, expectedText)
		}
	}
	requireOutput(exitSuccess, "healthy", "status", "--window=0", "--wait-healthy=2m")
	requireOutput(exitSuccess, "", "put", "alice", "100")
	original, copied := cluster.GetConfig(1).DataDirectory, t.TempDir()
	if err := errors.Join(cluster.StopNode(2), cluster.StopNode(1), os.CopyFS(copied, os.DirFS(original)), os.RemoveAll(original),
		os.CopyFS(original, os.DirFS(copied)), cluster.RestartNode(1)); err != nil {
		t.Fatal(err)
	}
	var status strings.Builder
	for deadline := time.Now().Add(time.Minute); !strings.Contains(status.String(), "restarted replicas wait for node") || !strings.Contains(status.String(), "1 of 3 nodes down"); {
		if time.Sleep(healthPollInterval); time.Now().After(deadline) {
			t.Fatalf("status=%q, expected replicas that wait for the one node that is down", &status)
		}
		status.Reset()
		runCommand(t.Context(), []string{"status", "--window=0", "--endpoints", cluster.Endpoints[0]}, strings.NewReader(""), &status, &status)
	}

	requireOutput(exitFailure, "--accept-data-loss is required", "node", "abandon", cluster.Endpoints[2])
	requireOutput(exitFailure, "a node that is down", "node", "abandon", cluster.Endpoints[1], "--accept-data-loss")
	requireOutput(exitSuccess, "no longer wait", "node", "abandon", cluster.Endpoints[2], "--accept-data-loss")
	requireOutput(exitSuccess, "100", "get", "alice", "--timeout=2m")
}
