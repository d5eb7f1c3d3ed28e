package cli

import (
	"context"
	"regexp"
	"slices"
	"strings"
	"testing"
)

// cancellingWriter calls cancel once it has received a transaction, as a signal would.
type cancellingWriter struct {
	strings.Builder
	cancel context.CancelFunc
}

func (w *cancellingWriter) Write(data []byte) (int, error) {
	if strings.Contains(string(data), "commit_timestamp") {
		w.cancel()
	}
	return w.Builder.Write(data)
}

func TestChangesPrintsTransactionsAndEndsCleanlyAtASignal(t *testing.T) {
	shell := startDataShell(t)
	commit := func(batch string) string {
		stdout, _ := shell.runCommand(exitSuccess, batch, "batch")
		return strings.TrimSpace(strings.TrimPrefix(stdout, "committed commit_timestamp="))
	}
	const opening = `{"type":"put","key":"a/1","value":"100"}`
	if _, stderr := shell.runCommand(exitFailure, "", "changes", "--after", commit(opening)); !strings.Contains(stderr, "--change-retention") {
		t.Errorf("stderr=%q, expected the setting that enables the feed", stderr)
	}
	var settingsOutput strings.Builder
	if runCommand(t.Context(), []string{"settings", "set", "--change-retention=1h", "--endpoints", shell.endpoints}, nil, &settingsOutput, &settingsOutput) != exitSuccess {
		t.Fatal(&settingsOutput)
	}
	start := commit(opening)
	end := commit(`{"type":"add","key":"a/1","delta":-10}` + "\n" + `{"type":"delete","key":"a/2"}` + "\n" + `{"type":"put","key":"b","value":"1"}`)
	expected := `{"commit_timestamp":"` + end + `","changes":[{"key":"a/1","value":"90","is_deleted":false},{"key":"a/2","value":"","is_deleted":true}]}` + "\n"
	positionLines := regexp.MustCompile(`{"resolved_timestamp":"\d+"}\n`)

	stdout, _ := shell.runCommand(exitSuccess, "", "changes", "--after", start, "--until", end, "--prefix", "a/")
	if positionLines.ReplaceAllString(stdout, "") != expected || !strings.HasSuffix(stdout, `{"resolved_timestamp":"`+end+`"}`+"\n") {
		t.Errorf("stdout=%q, expected %q and its position", stdout, expected)
	}

	for untilFlag, expectedCode := range map[string]exitCode{"": exitSuccess, "--until=2100-01-01T00:00:00Z": exitFailure} {
		ctx, cancel := context.WithCancel(t.Context())
		output, stderr := &cancellingWriter{cancel: cancel}, &strings.Builder{}
		arguments := slices.Concat([]string{"changes", "--endpoints", shell.endpoints, "--prefix=a/", "--after", start}, strings.Fields(untilFlag))
		code := runCommand(ctx, arguments, strings.NewReader(""), output, stderr)
		cancel()
		if code != expectedCode || strings.Contains(stderr.String(), "interrupted at") != (code == exitFailure) || strings.Contains(stderr.String(), "cancel") {
			t.Errorf("%q: exit code=%d stderr=%q, expected %d", untilFlag, code, stderr, expectedCode)
		}
		if positionLines.ReplaceAllString(output.String(), "") != expected || strings.HasSuffix(output.String(), expected) {
			t.Errorf("%q: stdout=%q, expected %q and a position", untilFlag, output, expected)
		}
	}
}

func FuzzTimeFlag(f *testing.F) {
	for _, text := range []string{"0", "1", "18446744073709551615", "2030-01-01T12:00:00.1234567+01:00", "1970-01-01T00:00:00Z", "2113-01-01T00:00:00Z"} {
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		var parsed, repeated timeFlag
		if parsed.Set(text) == nil && (parsed == 0 || repeated.Set(parsed.String()) != nil || repeated != parsed) {
			t.Fatalf("text=%q has timestamp=%d, which parses as %d", text, parsed, repeated)
		}
	})
}
