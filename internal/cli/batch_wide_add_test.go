package cli

import "testing"

func TestBatchAddsBeyond64BitsAndUpToAMaximum(t *testing.T) {
	shell := startDataShell(t)
	makeFailure := func(failure, value string) string {
		return `{"outcome":"condition_failed","condition":{"operation_index":0,"line":1,"key":"k","failure":"` + failure + `","current_value":"` + value + `","commit_timestamp":"N"}}` + "\n"
	}
	const opening = `{"type":"put","key":"k","value":"5"}` + "\n"
	shell.checkOutput("batch", opening+`{"type":"add","key":"k","wide_delta":"20000000000000000000","with_result":true}`,
		exitSuccess, committedText+"balance line=2 value=20000000000000000005\n")
	for line, failure := range map[string]string{
		`{"type":"add","key":"k","delta":1}`:                                               "not_an_integer",
		`{"type":"add","key":"k","wide_delta":"1","wide_maximum":"20000000000000000005"}`:  "above_maximum",
		`{"type":"add","key":"k","wide_delta":"-1","wide_minimum":"20000000000000000005"}`: "below_minimum",
		`{"type":"add","key":"k","wide_delta":"-20000000000000000006"}`:                    "below_minimum",
		`{"type":"add","key":"k","wide_delta":"170141183460469231731687303715884105727"}`:  "overflow",
	} {
		shell.checkOutput("batch --json", line, exitConditionFailed, makeFailure(failure, "20000000000000000005"))
	}
	shell.checkOutput("batch", `{"type":"add","key":"k","wide_delta":"-20000000000000000000","maximum":5}`, exitSuccess, committedText)
	shell.checkOutput("batch --json", `{"type":"add","key":"k","delta":2,"maximum":6}`, exitConditionFailed, makeFailure("above_maximum", "5"))
	shell.checkOutput("batch", `{"type":"add","key":"k","delta":1,"maximum":6}`, exitSuccess, committedText)
	shell.checkOutput("get k", "", exitSuccess, "6\n")
}
