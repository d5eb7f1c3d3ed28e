package cli

import (
	"bufio"
	"context"
	"io"
	"net"
	"os"
	"strconv"
	"strings"
	"testing"

	"github.com/lemonfield-pay/parakv/internal/base/testcheck"
)

// runWithDevCluster calls use with the endpoints of `parakv dev`, and then requires a clean exit.
func runWithDevCluster(t *testing.T, use func(endpoints string), flags ...string) {
	t.Helper()
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	output, outputWriter := io.Pipe()
	var errorOutput strings.Builder
	codes := make(chan exitCode, 1)
	go func() {
		codes <- runCommand(ctx, append([]string{"dev", "--base-port=0"}, flags...), nil, outputWriter, &errorOutput)
		outputWriter.Close()
	}()
	isServed := false
	for lines := bufio.NewScanner(output); !isServed && lines.Scan(); {
		endpoints, found := strings.CutPrefix(lines.Text(), "endpoints: ")
		if found {
			use(endpoints)
			isServed = true
		}
	}
	stop()
	if code := <-codes; code != exitSuccess || !isServed {
		t.Fatalf("exit_code=%d is_served=%t stderr=%q", code, isServed, &errorOutput)
	}
}

func requireDevOutput(t *testing.T, arguments string, expectedCode exitCode, expectedOutput string) {
	t.Helper()
	var output strings.Builder
	code := runCommand(t.Context(), strings.Fields(arguments), nil, &output, &output)
	if code != expectedCode || !strings.Contains(output.String(), expectedOutput) {
		t.Errorf("%s: exit_code=%d output=%q, expected %d and %q", arguments, code, &output, expectedCode, expectedOutput)
	}
}

func TestDevReopensItsDirectoryOnOtherPorts(t *testing.T) {
	directory := t.TempDir()
	runWithDevCluster(t, func(endpoints string) {
		requireDevOutput(t, "put alice 100 --endpoints "+endpoints, exitSuccess, "committed")
		requireDevOutput(t, "settings show --endpoints "+endpoints, exitSuccess, "change-retention   24h")
		requireDevOutput(t, "settings set --change-retention 1h --endpoints "+endpoints, exitSuccess, "")
		requireDevOutput(t, "dev --base-port=0 --directory "+directory, exitFailure, "another node may be using it")
	}, "--directory", directory)
	runWithDevCluster(t, func(endpoints string) {
		requireDevOutput(t, "get alice --endpoints "+endpoints, exitSuccess, "100")
		requireDevOutput(t, "settings show --endpoints "+endpoints, exitSuccess, "change-retention   1h")
	}, "--directory", directory)
}

func TestDevDeletesItsTemporaryData(t *testing.T) {
	directory := t.TempDir()
	t.Setenv("TMPDIR", directory)
	runWithDevCluster(t, func(endpoints string) {
		requireDevOutput(t, "put alice 100 --endpoints "+endpoints, exitSuccess, "committed")
	})
	if entries, err := os.ReadDir(directory); err != nil || len(entries) > 0 {
		t.Errorf("entries=%v error=%v, expected an empty directory", entries, err)
	}
}

func TestDevNamesAnUnusablePort(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	testcheck.RequireNoError(t, err)
	defer listener.Close()
	requireDevOutput(t, "dev --base-port "+strconv.Itoa(listener.Addr().(*net.TCPAddr).Port), exitFailure, "address already in use")
	requireDevOutput(t, "dev --base-port 65535", exitFailure, "--base-port=65535 must be between 0 and 65533")
}
