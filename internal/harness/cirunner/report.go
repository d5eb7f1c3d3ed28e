package main

import (
	"cmp"
	"fmt"
	"io"
	"slices"
	"strings"
	"sync"
	"time"
)

// slowestRowCount is the length of the tables of the slowest packages and tests.
const slowestRowCount = 25

// timing is a row of those tables.
type timing struct {
	name string
	usage
}

// report prints a line for each job and suite that ends, and collects the summary. Any goroutine may call it.
type report struct {
	startedAt time.Time

	mutex              sync.Mutex
	output             io.Writer
	suites, tests      []timing
	skippedTests       []string
	failures           []failure
	testCountByVariant map[string]int
}

func newReport(output io.Writer) *report {
	return &report{startedAt: time.Now(), output: output, testCountByVariant: map[string]int{}}
}

func (r *report) printProgress(format string, arguments ...any) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.printProgressLocked(format, arguments...)
}

func (r *report) printProgressLocked(format string, arguments ...any) {
	fmt.Fprintf(r.output, "[%4.0fs] %s\n", time.Since(r.startedAt).Seconds(), fmt.Sprintf(format, arguments...))
}

// recordJob records a script or a go command.
func (r *report) recordJob(name string, process processResult) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	status := "ok  "
	if process.err != nil {
		status = "FAIL"
		r.failures = append(r.failures, failure{name: name, output: removePassedPackages(string(process.output)) + process.err.Error()})
	}
	r.printProgressLocked("%s %s %.1fs", status, name, process.elapsed.Seconds())
}

// removePassedPackages removes the lines that `go test` prints for packages that did not fail.
func removePassedPackages(output string) string {
	lines := slices.DeleteFunc(slices.Collect(strings.Lines(output)), func(line string) bool {
		return strings.HasPrefix(line, "ok  \t") || strings.HasPrefix(line, "?   \t")
	})
	return strings.Join(lines, "")
}

// recordSuite returns an error that names the failures of the shards, if they have any.
func (r *report) recordSuite(s suite, shards []shardResult) error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	total := timing{name: s.getName()}
	testCount := 0
	var failedNames []string
	for _, shard := range shards {
		total.elapsed += shard.elapsed
		total.reservedTime += shard.reservedTime
		total.cpuTime += shard.cpuTime
		testCount += len(shard.tests)
		for _, test := range shard.tests {
			name := s.getName() + " " + test.name
			r.tests = append(r.tests, timing{name: name, usage: usage{elapsed: test.elapsed}})
			if test.action == actionSkip {
				r.skippedTests = append(r.skippedTests, name)
			}
		}
		for _, f := range shard.failures {
			failedNames = append(failedNames, f.name)
			r.failures = append(r.failures, failure{name: s.getName() + " " + f.name, output: f.output})
		}
	}
	r.suites = append(r.suites, total)
	r.testCountByVariant[s.variant.name] += testCount
	if len(failedNames) > 0 {
		r.printProgressLocked("FAIL %s failures=%v", s.getName(), failedNames)
		return fmt.Errorf("failures=%v", failedNames)
	}
	r.printProgressLocked("ok   %s %.1fs test_count=%d", s.getName(), total.elapsed.Seconds(), testCount)
	return nil
}

func (r *report) hasTests(variantName string) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.testCountByVariant[variantName] > 0
}

// printSummary returns an error if the run had a failure.
func (r *report) printSummary() error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if len(r.tests) > 0 {
		r.printTestTables()
	}
	slices.SortStableFunc(r.failures, func(a, b failure) int { return cmp.Compare(a.name, b.name) })
	for _, f := range r.failures {
		fmt.Fprintf(r.output, "\n== Output of %s\n%s\n", f.name, strings.TrimRight(f.output, "\n"))
	}
	fmt.Fprintln(r.output)
	for _, f := range r.failures {
		fmt.Fprintln(r.output, "FAIL", f.name)
	}
	totals := fmt.Sprintf("test_count=%d skipped_count=%d failure_count=%d elapsed=%v",
		len(r.tests), len(r.skippedTests), len(r.failures), time.Since(r.startedAt).Round(time.Second))
	if len(r.failures) > 0 {
		return fmt.Errorf("FAIL: %s", totals)
	}
	fmt.Fprintln(r.output, "PASS:", totals)
	return nil
}

func (r *report) printTestTables() {
	fmt.Fprintf(r.output, "\n== Slowest packages, in seconds summed over shards\n%8s %8s %8s\n", "elapsed", "reserved", "cpu")
	for _, row := range selectSlowest(r.suites) {
		fmt.Fprintf(r.output, "%8.1f %8.1f %8.1f  %s\n", row.elapsed.Seconds(), row.reservedTime.Seconds(), row.cpuTime.Seconds(), row.name)
	}
	fmt.Fprintln(r.output, "\n== Slowest tests, in seconds")
	for _, row := range selectSlowest(r.tests) {
		fmt.Fprintf(r.output, "%8.1f  %s\n", row.elapsed.Seconds(), row.name)
	}
	fmt.Fprintln(r.output, "\n== Tests that skipped themselves")
	for _, name := range slices.Sorted(slices.Values(r.skippedTests)) {
		fmt.Fprintln(r.output, name)
	}
}

func selectSlowest(rows []timing) []timing {
	sorted := slices.SortedFunc(slices.Values(rows), func(a, b timing) int { return cmp.Compare(b.elapsed, a.elapsed) })
	return sorted[:min(len(sorted), slowestRowCount)]
}
