package auditlog

import (
	"context"
	"encoding/json"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/lemonfield-pay/parakv/internal/base/testcheck"
)

func newTestLog(t *testing.T) *Log {
	return New(filepath.Join(t.TempDir(), "audit.log"), slog.New(slog.DiscardHandler))
}

// readLines returns a line that is not JSON as the event "cut".
func readLines(t *testing.T, path string) (lines []Line) {
	content, err := os.ReadFile(path)
	testcheck.RequireNoError(t, err)
	for text := range strings.Lines(string(content)) {
		line := Line{Event: "cut"}
		_ = json.Unmarshal([]byte(text), &line)
		lines = append(lines, line)
	}
	return lines
}

func requireEvents(t *testing.T, path string, expected ...string) {
	t.Helper()
	var events []string
	for _, line := range readLines(t, path) {
		events = append(events, line.Event)
	}
	if !slices.Equal(events, expected) {
		t.Fatalf("events=%q, expected %q", events, expected)
	}
}

func TestActionIsInTheFileBeforeItRuns(t *testing.T) {
	log := newTestLog(t)
	testcheck.RequireNoError(t, os.WriteFile(log.path, []byte(`{"time":"20`), fileMode))
	recordResult, err := log.RecordAction(Actor{Name: "two\nlines"}, "action", nil)
	testcheck.RequireNoError(t, err)
	requireEvents(t, log.path, "cut", "start", "action")

	testcheck.RequireNoError(t, os.Rename(log.path, log.path+".1"))
	recordResult(nil)
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	log.Run(ctx)
	requireEvents(t, log.path, "result", "stop")
}

func TestEveryDenialIsCountedInBoundedLines(t *testing.T) {
	const clientCount, denialCount = 4, 5000
	log := newTestLog(t)
	// The file fails at first, and the lines wait.
	testcheck.RequireNoError(t, os.Mkdir(log.path, 0o700))
	var clients sync.WaitGroup
	for range clientCount {
		clients.Go(func() {
			for index := range denialCount {
				log.RecordDenial(Actor{Address: "10.0.0.1:1"}, fmt.Sprint(index%100), "cause")
				if index%500 == 0 && log.Flush() == nil {
					t.Error("a flush to a directory succeeded")
				}
			}
		})
	}
	clients.Wait()
	if _, err := log.RecordAction(Actor{}, "action", nil); err == nil || !log.IsFailing() {
		t.Fatalf("error=%v is_failing=%t, expected a refusal", err, log.IsFailing())
	}
	testcheck.RequireNoError(t, os.Remove(log.path))
	testcheck.RequireNoError(t, log.Flush())
	lines, totalCount := readLines(t, log.path), uint64(0)
	for _, line := range lines {
		totalCount += line.Count
	}
	if totalCount != clientCount*denialCount+1 || len(lines) > 1+2*(maxDenialLineCount+1) || log.IsFailing() {
		t.Errorf("line_count=%d denial_count=%d is_failing=%t", len(lines), totalCount, log.IsFailing())
	}
}
