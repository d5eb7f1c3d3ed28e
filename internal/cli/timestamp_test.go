package cli

import (
	"encoding/json"
	"regexp"
	"strings"
	"testing"

	"github.com/lemonfield-pay/parakv/internal/base/testcheck"
)

func runTimestampCommand(t *testing.T, arguments ...string) (output string, code exitCode) {
	var combined strings.Builder
	code = runCommand(t.Context(), append([]string{"timestamp"}, arguments...), strings.NewReader(""), &combined, &combined)
	return combined.String(), code
}

func TestTimestampConvertsInBothDirections(t *testing.T) {
	for arguments, expected := range map[string]string{
		"2030-01-01T13:00:00+01:00":  "timestamp=7755772723200004095 time=2030-01-01T12:00:00Z\n",
		"7755772723200004097 --json": `{"timestamp":"7755772723200004097","time":"2030-01-01T12:00:00.000001Z"}` + "\n",
	} {
		if output, code := runTimestampCommand(t, strings.Fields(arguments)...); output != expected || code != exitSuccess {
			t.Errorf("%s: output=%q code=%d, expected %q", arguments, output, code, expected)
		}
	}
	for _, invalid := range []string{"0", "yesterday", "2030-01-01", "1969-12-31T23:59:59Z", "2200-01-01T00:00:00Z", "18446744073709551616"} {
		if output, code := runTimestampCommand(t, invalid); code != exitFailure || !strings.Contains(output, "expected a positive commit timestamp") {
			t.Errorf("%s: output=%q code=%d, expected a failure", invalid, output, code)
		}
	}
}

func TestBatchPrintsBalancesAndPastReadsTakeATime(t *testing.T) {
	shell := startDataShell(t)
	// The put makes the balance independent of a read, which a stall of the machine could fail.
	const transfer = `{"type":"put_if_absent","key":"alice","value":"100"}` + "\n\n" + `{"type":"add","key":"alice","delta":-30,"with_result":true}`
	stdout, _ := shell.runCommand(exitSuccess, transfer, "batch", "--json")
	original := regexp.MustCompile(`"commit_timestamp":"(\d+)".*"balances":\[{"operation_index":1,"line":3,"value":"70"}]`).FindStringSubmatch(stdout)
	if original == nil {
		t.Fatalf("stdout=%q, expected the balance 70", stdout)
	}
	if stdout, _ = shell.runCommand(exitConditionFailed, transfer, "batch", "--json"); !strings.Contains(stdout, `"commit_timestamp":"`+original[1]+`"`) {
		t.Errorf("stdout=%q, expected commit_timestamp=%s", stdout, original[1])
	}
	shell.checkOutput("batch", `{"type":"delete","key":"alice"}`+"\n"+transfer+"\n"+`{"type":"delete","key":"alice"}`, exitSuccess, committedText+"balance line=4 value=unknown\n")

	var converted map[string]string
	stdout, _ = runTimestampCommand(t, original[1], "--json")
	testcheck.RequireNoError(t, json.Unmarshal([]byte(stdout), &converted))
	shell.checkOutput("get alice --at "+converted["time"], "", exitSuccess, "70\n")
	shell.checkOutput("export --at "+converted["time"], "", exitSuccess, `{"key":"alice","value":"70"}`+"\n")
}
