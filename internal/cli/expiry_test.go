package cli

import (
	"strings"
	"testing"

	"github.com/lemonfield-pay/parakv/internal/server/servertest"
)

func TestDeletionCommandsPreviewAndNeedConfirmation(t *testing.T) {
	endpoints := servertest.StartCluster(t, servertest.Options{}).Endpoints
	runLine := func(arguments string) (exitCode, string) {
		var output strings.Builder
		code := runCommand(t.Context(), strings.Fields(arguments+" --endpoints "+endpoints[0]), strings.NewReader(""), &output, &output)
		return code, output.String()
	}
	runLine("settings set --change-retention 1h")
	runLine("put audit/1 old")
	_, second := runLine("put audit/2 new --json")
	secondTimestamp := strings.Split(strings.SplitAfter(second, `"commit_timestamp":"`)[1], `"`)[0]
	for _, step := range []struct {
		arguments      string
		expectedCode   exitCode
		expectedOutput string
	}{
		{"put balance/1 5", exitSuccess, ""},
		{"delete-span --confirm", exitFailure, `"prefix" not set`},
		{"delete-span --prefix= --confirm", exitFailure, "would select every row"},
		{"expiry set --prefix= --after 1h --confirm", exitFailure, "would select every row"},
		{"expiry set --prefix audit/ --after 999ms --confirm", exitFailure, "--after=999ms must be between 1s and 100 years"},
		{"expiry set --prefix audit/ --after 1h", exitFailure, "2 rows have prefix=\"audit/\", of which 0 are older than 1h0m0s.\n  audit/1\n  audit/2\nparakv: the rule was not set"},
		{"expiry remove --prefix audit/", exitFailure, `no rule has --prefix="audit/"`},
		{"expiry set --prefix audit/ --after 1h --confirm --json", exitSuccess, `{"row_count":2,"expired_row_count":0,"sample_keys":["audit/1","audit/2"]}`},
		{"expiry set --prefix audit/ --after 800000h --confirm", exitSuccess, "audit/\t800000h0m0s"},
		{"expiry set --prefix audit/1 --after 1h --confirm", exitFailure, `overlaps the expiry rule with prefix="audit/"`},
		{"expiry set --prefix ff00 --encoding hex --after 2h --confirm", exitSuccess, "0 rows have"},
		{"expiry list --json", exitFailure, "is not UTF-8"},
		{"expiry remove --prefix audit/", exitSuccess, ""},
		{"expiry list --json --encoding hex", exitSuccess, `{"prefix":"ff00","age_microseconds":7200000000}`},
		{"delete-span --prefix audit/", exitFailure, "  audit/1\n  audit/2\nparakv: no row was deleted"},
		{"delete-span --prefix audit/ --older-than " + secondTimestamp + " --confirm", exitSuccess, "  audit/1\nDeleted 1 rows."},
		{"delete-span --prefix audit/ --older-than 2100-01-01T00:00:00Z --confirm --json", exitSuccess, "\"sample_keys\":[\"audit/2\"]}\n{\"deleted_row_count\":1}"},
		{"scan --json", exitSuccess, `{"key":"balance/1"`},
	} {
		code, output := runLine(step.arguments)
		if code != step.expectedCode || !strings.Contains(output, step.expectedOutput) {
			t.Errorf("%s: exit_code=%d output=%q, expected %d and %q", step.arguments, code, output, step.expectedCode, step.expectedOutput)
		}
	}
	_, last := runLine("put end 1 --json")
	lastTimestamp := strings.Split(strings.SplitAfter(last, `"commit_timestamp":"`)[1], `"`)[0]
	const expectedChange = `"changes":[{"key":"audit/2","value":"","is_deleted":true}],"deletion_cause":"delete-span"}`
	if _, changes := runLine("changes --after " + secondTimestamp + " --until " + lastTimestamp); !strings.Contains(changes, expectedChange) {
		t.Errorf("changes=%q, expected %q", changes, expectedChange)
	}
}
