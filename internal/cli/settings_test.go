package cli

import (
	"strings"
	"testing"

	"github.com/lemonfield-pay/parakv/internal/server/servertest"
)

func TestSettingsSetChangesOnlyValidGivenValues(t *testing.T) {
	endpoints := servertest.StartCluster(t, servertest.Options{}).Endpoints
	const changed = `{"history_retention_microseconds":7200000000,"outcome_retention_microseconds":86400000000,` +
		`"change_retention_microseconds":0,"repair_delay_microseconds":60000000,"max_blocking_time_microseconds":500000}`
	for index, step := range []struct {
		arguments      string
		expectedCode   exitCode
		expectedOutput string
	}{
		{"show", exitSuccess, "max-blocking-time  3.2s"},
		{"set --history-retention 2h --change-retention 30m --repair-delay 1m", exitSuccess, "change-retention   30m0s"},
		{"set --change-retention 0 --max-blocking-time 500ms --json", exitSuccess, changed},
		{"set", exitFailure, "pass at least one of --history-retention"},
		{"set --repair-delay 2m --outcome-retention 0", exitFailure, "outcome_retention_microseconds=0 must be between"},
		{"set --history-retention -1h", exitFailure, "--history-retention=-1h0m0s must be at least 1ms"},
		{"set --change-retention 1ns", exitFailure, "--change-retention=1ns must be at least 1ms"},
		{"set --history-retention 900000h", exitFailure, "(100 years)"},
		{"show --json", exitSuccess, changed},
	} {
		var output strings.Builder
		arguments := strings.Fields("settings " + step.arguments + " --endpoints " + endpoints[index%len(endpoints)])
		code := runCommand(t.Context(), arguments, strings.NewReader(""), &output, &output)
		if code != step.expectedCode || !strings.Contains(output.String(), step.expectedOutput) {
			t.Errorf("%s: exit_code=%d output=%q, expected %d and %q", step.arguments, code, &output, step.expectedCode, step.expectedOutput)
		}
	}
}
