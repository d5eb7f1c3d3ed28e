package cli

import (
	"context"
	"io"
	"strings"
	"testing"
	"time"
)

func TestInterruptedReadDoesNotWaitForItsBlockedOutput(t *testing.T) {
	shell := startDataShell(t)
	shell.runCommand(exitSuccess, "", "put", "a", "1")
	for _, commandLine := range []string{"get a", "scan", "export", "export --unordered"} {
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
			if hasTimedOut := !timeout.Stop(); hasTimedOut || code != exitFailure {
				t.Errorf("exit_code=%d has_timed_out=%t, expected exit_code=%d while the pipe is open", code, hasTimedOut, exitFailure)
			}
		})
	}
}
