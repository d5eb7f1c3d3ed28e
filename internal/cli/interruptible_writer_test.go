package cli

import (
	"context"
	"io"
	"path/filepath"
	"strings"
	"testing"
	"time"
)

func TestInterruptedCommandDoesNotWaitForItsBlockedOutput(t *testing.T) {
	shell := startDataShell(t)
	shell.runCommand(exitSuccess, "", "put", "a", "1")
	for commandLine, expectedCode := range map[string]exitCode{
		"get a": exitFailure, "scan": exitFailure, "export": exitFailure, "export --unordered": exitFailure,
		"put b 1": exitSuccess, "delete c": exitSuccess, "export " + filepath.Join(t.TempDir(), "rows"): exitSuccess,
	} {
		t.Run(commandLine, func(t *testing.T) {
			t.Parallel()
			ctx, interrupt := context.WithCancel(t.Context())
			reader, writer := io.Pipe()
			defer reader.Close()
			go func() {
				_, _ = reader.Read(make([]byte, 1))
				interrupt()
			}()
			timeout := time.AfterFunc(time.Minute, func() { reader.Close() })
			code := runCommand(ctx, append(strings.Fields(commandLine), "--endpoints", shell.endpoints), nil, writer, writer)
			if hasTimedOut := !timeout.Stop(); hasTimedOut || code != expectedCode {
				t.Errorf("exit_code=%d has_timed_out=%t, expected exit_code=%d while the pipe is open", code, hasTimedOut, expectedCode)
			}
		})
	}
}

func TestFailedExportWaitsForTheReaderOfItsError(t *testing.T) {
	shell := startDataShell(t)
	reader, writer := io.Pipe()
	go func() {
		defer writer.Close()
		runCommand(t.Context(), []string{"export", "--at=5", "--endpoints", shell.endpoints}, nil, writer, writer)
	}()
	_, _ = reader.Read(make([]byte, 1))
	time.Sleep(2 * interruptedWriteTimeout)
	if message, _ := io.ReadAll(reader); !strings.HasSuffix(string(message), "\n") {
		t.Errorf("message=%q, expected the rest of a line", message)
	}
}
