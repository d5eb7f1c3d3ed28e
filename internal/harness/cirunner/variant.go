package main

import (
	"regexp"
	"slices"
	"strings"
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
}

var allVariants = []variant{
	// This variant is the README's test command.
	{name: "plain"},
	{
		name:       "invariants",
		buildFlags: []string{"-tags=invariants"},
		// The models in spec import no code that has invariants. The other two take minutes of real
		// time, and reach that code through the same servers as the tests of internal/server.
		excludedDirectories: []string{"spec", "internal/cli", "internal/harness/endtoend"},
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
			"examples", "internal/harness/commitbench", "internal/harness/compatibility", "internal/harness/endtoend",
		},
		// These tests move up to hundreds of MiB within the timeout of a request or a connection, for which the detector is too slow.
		skipPattern: regexp.MustCompile("TestMultiplexShedsReads|TestLimitsAreInclusive|TestNodeJoinsWithADirectoryAbove|TestFrameSizeLimitIsExact"),
		// By default, the detector maps new shadow memory for each allocation above 64 KiB. Its page faults then interrupt
		// all cores, which stalls a test's nodes for seconds in a virtual machine on a busy host.
		environment: []string{"GORACE=clear_shadow_mmap_threshold=1073741824 no_huge_pages_for_shadow=0"},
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
	// clusterLaneCoreCount leaves slack for tests that run several nodes in real time.
	clusterLaneCoreCount = 4
)

func (v variant) includesPackage(p testPackage) bool {
	containsPackage := func(directory string) bool { return strings.HasPrefix(p.directory+"/", directory+"/") }
	if slices.ContainsFunc(v.excludedDirectories, containsPackage) {
		return false
	}
	return v.directories == nil || slices.ContainsFunc(v.directories, containsPackage)
}

func (v variant) includesTest(name string) bool {
	if v.skipPattern != nil && v.skipPattern.MatchString(name) {
		return false
	}
	return v.runPattern == nil || v.runPattern.MatchString(name)
}

func (v variant) getLaneCoreCount(p testPackage) int {
	if p.linksServer {
		return max(v.minLaneCoreCount, clusterLaneCoreCount)
	}
	return max(v.minLaneCoreCount, defaultLaneCoreCount)
}
