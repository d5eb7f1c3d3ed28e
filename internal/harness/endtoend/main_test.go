package endtoend

import (
	"context"
	"encoding/json"
	"log"
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/lemonfield-pay/parakv/internal/cli"
	"github.com/lemonfield-pay/parakv/internal/harness/localcluster"
)

const (
	// runAsParakvVariable makes the test binary run the command line.
	runAsParakvVariable = "PARAKV_TEST_RUN_COMMAND"
	// hangTimeout only ends a test that hangs.
	hangTimeout = 3 * time.Minute
)

func TestMain(m *testing.M) {
	if endpoint := os.Getenv(probeEndpointVariable); endpoint != "" {
		if err := runTransferProbe(endpoint); err != nil {
			log.Fatal(err)
		}
		return
	}
	if os.Getenv(runAsParakvVariable) != "" {
		os.Exit(cli.RunMain())
	}
	os.Setenv(runAsParakvVariable, "1")
	// Under -race, a node must exit at a data race, or only its log would show it.
	os.Setenv("GORACE", "halt_on_error=1 atexit_sleep_ms=0")
	os.Exit(m.Run())
}

func newTestContext(t testing.TB) context.Context {
	ctx, cancel := context.WithTimeout(context.Background(), hangTimeout)
	t.Cleanup(cancel)
	return ctx
}

func checkNoError(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// makeDiskDirectory returns an empty directory that a temporary cluster accepts.
// The default temporary directory may be a tmpfs.
func makeDiskDirectory(t testing.TB) string {
	t.Helper()
	directory, err := localcluster.CreateDiskDirectory("")
	checkNoError(t, err)
	t.Cleanup(func() { os.RemoveAll(directory) })
	return directory
}

func newCommand(t testing.TB, arguments ...string) *exec.Cmd {
	t.Helper()
	executable, err := os.Executable()
	checkNoError(t, err)
	return exec.CommandContext(newTestContext(t), executable, arguments...)
}

// runParakv returns the standard output of a command that must succeed.
func runParakv(t testing.TB, arguments ...string) string {
	t.Helper()
	command := newCommand(t, arguments...)
	var stderr strings.Builder
	command.Stderr = &stderr
	stdout, err := command.Output()
	if err != nil {
		t.Fatalf("parakv %s: %v\n%s%s", strings.Join(arguments, " "), err, stdout, &stderr)
	}
	return string(stdout)
}

// runForJSON decodes the last line of a command's standard output.
func runForJSON[Result any](t testing.TB, arguments ...string) (result Result) {
	t.Helper()
	output := strings.TrimSpace(runParakv(t, append(arguments, "--json")...))
	checkNoError(t, json.Unmarshal([]byte(output[strings.LastIndex(output, "\n")+1:]), &result))
	return result
}

// checkRejection requires a command to fail with a message that contains expected.
func checkRejection(t *testing.T, expected string, arguments ...string) {
	t.Helper()
	output, err := newCommand(t, arguments...).CombinedOutput()
	if err == nil || !strings.Contains(string(output), expected) {
		t.Errorf("parakv %s: error %v and output %q, expected a failure with %q", strings.Join(arguments, " "), err, output, expected)
	}
}

func waitUntil(t testing.TB, description string, condition func() bool) {
	t.Helper()
	for deadline := time.Now().Add(hangTimeout); !condition(); time.Sleep(20 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("timeout=%s expired before %s", hangTimeout, description)
		}
	}
}

func startTestCluster(t *testing.T, nodeCount, groupCount int) *localcluster.Cluster {
	t.Helper()
	options := localcluster.GetDefaultOptions()
	options.NodeCount, options.RangeCount, options.GroupCount = nodeCount, 120, groupCount
	return startClusterWithOptions(t, options)
}

func startClusterWithOptions(t testing.TB, options localcluster.Options) *localcluster.Cluster {
	t.Helper()
	cluster, err := localcluster.StartTemporary(newTestContext(t), "", options)
	checkNoError(t, err)
	t.Cleanup(func() {
		if err := cluster.CheckRunning(); err != nil {
			t.Error(err)
		}
		checkNoError(t, cluster.Close())
	})
	return cluster
}
