package main

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"os/exec"
	"slices"
	"strings"
	"time"
)

// The actions of the events that end a test.
const (
	actionPass = "pass"
	actionFail = "fail"
	actionSkip = "skip"
)

// testEvent is one line of the output of `go tool test2json`.
type testEvent struct {
	Action, Test, Output string
	// Elapsed is in seconds.
	Elapsed float64
}

// testResult describes a top-level test that has ended.
type testResult struct {
	name, action string
	elapsed      time.Duration
}

type failure struct{ name, output string }

type shardResult struct {
	usage
	tests    []testResult
	failures []failure
}

// convertToEvents parses the output of a test binary. The converter does not start the
// binary itself, because the binary would inherit that the converter ignores SIGINT.
func convertToEvents(ctx context.Context, converterPath string, testOutput []byte) ([]testEvent, error) {
	command := exec.CommandContext(ctx, converterPath, "-t")
	command.Stdin = bytes.NewReader(testOutput)
	output, err := readOutput(command)
	if err != nil {
		return nil, err
	}
	var events []testEvent
	for line := range bytes.Lines(output) {
		var event testEvent
		err := json.Unmarshal(line, &event)
		if err != nil {
			return nil, fmt.Errorf("decode event=%q: %w", line, err)
		}
		events = append(events, event)
	}
	return events, nil
}

// evaluateShard reports a failure unless the process succeeded and each of expectedNames passed or
// skipped itself. That proves that the shards cover every listed test.
func evaluateShard(expectedNames []string, process processResult, events []testEvent) shardResult {
	result := shardResult{usage: process.usage}
	// outputs includes subtests in their top-level test. The empty name has the output outside of tests.
	outputs := map[string][]string{}
	for _, event := range events {
		name, _, isSubtest := strings.Cut(event.Test, "/")
		if !strings.HasPrefix(event.Output, "=== ") {
			outputs[name] = append(outputs[name], event.Output)
		}
		if name != "" && !isSubtest && slices.Contains([]string{actionPass, actionFail, actionSkip}, event.Action) {
			elapsed := time.Duration(event.Elapsed * float64(time.Second))
			result.tests = append(result.tests, testResult{name: name, action: event.Action, elapsed: elapsed})
		}
	}
	if len(result.tests) == 1 {
		// The time that a test reports excludes its parallel subtests.
		result.tests[0].elapsed = process.elapsed
	}
	missingNames := slices.Clone(expectedNames)
	for _, test := range result.tests {
		missingNames = slices.DeleteFunc(missingNames, func(name string) bool { return name == test.name })
		if test.action == actionFail {
			output := strings.Join(slices.Concat(outputs[test.name], outputs[""]), "")
			result.failures = append(result.failures, failure{name: test.name, output: output})
		}
	}
	if len(missingNames) > 0 || (process.err != nil && len(result.failures) == 0) {
		// A crash or a data race need not belong to the test that ran at the time, so this has all output.
		const framingByte = "\x16"
		output := strings.ReplaceAll(string(process.output), framingByte, "")
		output += fmt.Sprintf("process_error=%v tests_without_result=%v", process.err, missingNames)
		result.failures = append(result.failures, failure{name: "process", output: output})
	}
	return result
}
