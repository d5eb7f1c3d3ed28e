package main

import (
	"context"
	"fmt"
	"os/exec"
	"regexp"
	"slices"
	"strings"
	"sync"
)

// maxShardCount bounds how often a package pays for the start of a process and for its fixtures.
// It does not depend on the machine, so a test has the same predecessors in its process everywhere.
const maxShardCount = 32

// testNamePattern matches the lines of -test.list that -test.run can select. A fuzz target runs its seed corpus.
var testNamePattern = regexp.MustCompile(`(?m)^(Test|Fuzz|Example)[\pL\pN_]*$`)

// suite is the tests of one package in one variant.
type suite struct {
	variant     variant
	testPackage testPackage
	binary      TestBinary
}

func (s suite) getName() string { return s.variant.name + " ./" + s.testPackage.directory }

func (s suite) newCommand(ctx context.Context, arguments ...string) *exec.Cmd {
	command := newCommand(ctx, s.binary.Path, slices.Concat(s.binary.Arguments, arguments)...)
	command.Dir = s.binary.Directory
	command.Env = append(command.Environ(), s.variant.environment...)
	return command
}

// runSuite runs the selected tests of a suite in shards, and returns an error if any shard fails.
func (r *runner) runSuite(ctx context.Context, s suite) error {
	listing, err := readOutput(s.newCommand(ctx, "-test.list=."))
	if err != nil {
		return fmt.Errorf("list the tests: %w", err)
	}
	testNames := slices.DeleteFunc(testNamePattern.FindAllString(string(listing), -1), func(name string) bool {
		return !s.variant.includesTest(name) || !r.testPattern.MatchString(name)
	})
	if len(testNames) == 0 {
		return nil
	}
	shards := slices.Repeat(splitIntoShards(testNames), r.repeatCount)
	results := make([]shardResult, len(shards))
	var processes sync.WaitGroup
	for index, shard := range shards {
		processes.Go(func() { results[index] = r.runShard(ctx, s, shard) })
	}
	processes.Wait()
	if ctx.Err() != nil {
		return ctx.Err()
	}
	return r.report.recordSuite(s, results)
}

// splitIntoShards assigns the tests in turn, because tests with similar names tend to be similarly slow.
// A package and its external test package may declare the same name, which selects both tests.
func splitIntoShards(testNames []string) [][]string {
	testNames = slices.Compact(slices.Sorted(slices.Values(testNames)))
	shards := make([][]string, min(len(testNames), maxShardCount))
	for index, name := range testNames {
		shards[index%len(shards)] = append(shards[index%len(shards)], name)
	}
	return shards
}

func (r *runner) runShard(ctx context.Context, s suite, testNames []string) shardResult {
	arguments := append([]string{"-test.v=test2json", "-test.run=^(" + strings.Join(testNames, "|") + ")$"}, s.variant.testFlags...)
	process := r.runOnLane(ctx, s.variant.getLaneCoreCount(s.testPackage), s.newCommand(ctx, arguments...))
	events, err := convertToEvents(ctx, r.converterPath, process.output)
	if err != nil {
		return shardResult{failures: []failure{{name: "test2json", output: err.Error()}}}
	}
	return evaluateShard(testNames, process, events)
}
