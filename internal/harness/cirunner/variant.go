package main

import (
	"regexp"
)

// variant is one way to build and run the Go tests.
type variant struct {
	name       string
	buildFlags []string
	// directories limits the variant to the packages in and below them. Nil selects all packages.
	directories []string
	// excludedDirectories is a list of exceptions, so that a new package is tested by default.
	excludedDirectories []string
	// runPattern and skipPattern match the names of top-level tests. Either may be nil.
	runPattern, skipPattern *regexp.Regexp
	// testFlags and environment are passed to each shard.
	testFlags, environment []string
	// minLaneCoreCount raises the size of the variant's lanes.
	minLaneCoreCount int
	// minServerLaneCoreCount does so only for the packages that link the server.
	minServerLaneCoreCount int
}

var allVariants = []variant{
	// This variant is the README's test command.
	{name: "plain"},
	{
		name:       "invariants",
		buildFlags: []string{"-tags=invariants"},
		// The models in spec import no code that has invariants. The others take minutes of real
		// time, and reach that code through the same servers as the tests of internal/server.
		excludedDirectories: []string{"spec", "internal/cli", "internal/harness/conformance", "internal/harness/endtoend"},
	},
	{
		name:             "seeds",
		buildFlags:       []string{"-tags=invariants"},
		directories:      []string{"internal/harness/simulation"},
		runPattern:       regexp.MustCompile("SeedsKeep"),
		testFlags:        []string{"-first-seed=33", "-seed-count=224"},
		minLaneCoreCount: 8,
	},
	{
		name:       "race",
		buildFlags: []string{"-race"},
		excludedDirectories: []string{
			// Each test of these packages runs its code on one goroutine.
			"spec", "internal/cluster/placement", "internal/replication", "internal/transaction", "internal/harness/simulation",
			// These tests need more throughput than the detector permits.
			"examples", "parakvtest", "internal/harness/commitbench", "internal/harness/compatibility",
			"internal/harness/conformance", "internal/harness/endtoend",
		},
		// These tests move up to hundreds of MiB within the timeout of a request or a connection, for which the detector is too slow.
		skipPattern: regexp.MustCompile("TestMultiplexShedsReads|TestLimitsAreInclusive|TestNodeJoinsWithADirectoryAbove|TestFrameSizeLimitIsExact"),
		// By default, the detector maps new shadow memory for each allocation above 64 KiB. Its page faults then interrupt
		// all cores, which stalls a test's nodes for seconds in a virtual machine on a busy host.
		environment: []string{"GORACE=clear_shadow_mmap_threshold=1073741824 no_huge_pages_for_shadow=0"},
		// Instrumented nodes need more CPU time within the same timeouts.
		minServerLaneCoreCount: 3,
	},
	{
		name:        "browser",
		buildFlags:  []string{"-tags=browser"},
		directories: []string{"internal/server"},
		runPattern:  regexp.MustCompile("Browser"),
	},
}

const (
	// defaultLaneCoreCount is the size of the smallest machine on which the tests must pass.
	defaultLaneCoreCount = 2
	// wideLaneCoreCount is for the scripts in .ci/tests, and for wideLaneDirectories.
	wideLaneCoreCount = 4
)

// wideLaneDirectories have tests that lower their load or skip themselves on fewer cores.
var wideLaneDirectories = []string{"internal/harness/endtoend", "internal/server/runtimeconfig"}

func (v variant) includesPackage(p testPackage) bool {
	return !p.isInDirectories(v.excludedDirectories) && (v.directories == nil || p.isInDirectories(v.directories))
}

func (v variant) includesTest(name string) bool {
	if v.skipPattern != nil && v.skipPattern.MatchString(name) {
		return false
	}
	return v.runPattern == nil || v.runPattern.MatchString(name)
}

func (v variant) getLaneCoreCount(p testPackage) int {
	coreCount := max(defaultLaneCoreCount, v.minLaneCoreCount)
	if p.linksServer {
		coreCount = max(coreCount, v.minServerLaneCoreCount)
	}
	if p.isInDirectories(wideLaneDirectories) {
		coreCount = max(coreCount, wideLaneCoreCount)
	}
	return coreCount
}
