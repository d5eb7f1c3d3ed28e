package main

import (
	"flag"
	"fmt"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
)

// selection is the part of a full run that the command line requests.
type selection struct {
	variants []variant
	// checkScripts run in the first phase, and testScripts in the second.
	checkScripts, testScripts []string
	packagePatterns           []string
	testPattern               *regexp.Regexp
	// isFiltered is set if the command line limits the packages or the tests.
	isFiltered bool
	// repeatCount is the number of processes that run each shard.
	repeatCount int
}

func parseSelection(arguments []string) (selection, error) {
	s := selection{
		variants:        slices.Clone(allVariants),
		checkScripts:    listScripts(".ci/checks"),
		testScripts:     listScripts(".ci/tests"),
		packagePatterns: []string{"./..."},
	}
	flags := flag.NewFlagSet(".ci/run [flags] [packages]", flag.ContinueOnError)
	jobNames := flags.String("only", "", "run only these `jobs`, separated by commas: "+strings.Join(s.listJobNames(), ","))
	testPattern := flags.String("run", "", "run only the top-level tests that match this `regexp`")
	flags.IntVar(&s.repeatCount, "count", 1, "run each shard this many times, each in a new process")
	err := flags.Parse(arguments)
	if err != nil {
		return s, err
	}
	if s.repeatCount < 1 {
		return s, fmt.Errorf("count=%d, expected at least 1", s.repeatCount)
	}
	s.testPattern, err = regexp.Compile(*testPattern)
	if err != nil {
		return s, fmt.Errorf("run=%q: %w", *testPattern, err)
	}
	if flags.NArg() > 0 {
		s.packagePatterns = flags.Args()
	}
	s.isFiltered = flags.NArg() > 0 || *testPattern != ""
	if *jobNames != "" {
		err = s.keepJobs(strings.Split(*jobNames, ","))
	} else if s.isFiltered {
		s.checkScripts, s.testScripts = nil, nil
	}
	return s, err
}

func listScripts(directory string) []string {
	paths, _ := filepath.Glob(directory + "/*.sh") // Only a malformed pattern fails.
	return paths
}

func getScriptName(path string) string { return strings.TrimSuffix(filepath.Base(path), ".sh") }

func (s *selection) listJobNames() (names []string) {
	for _, v := range s.variants {
		names = append(names, v.name)
	}
	for _, path := range slices.Concat(s.checkScripts, s.testScripts) {
		names = append(names, getScriptName(path))
	}
	slices.Sort(names)
	return slices.Compact(names)
}

// keepJobs removes the variants and scripts that are not in names.
func (s *selection) keepJobs(names []string) error {
	for _, name := range names {
		if !slices.Contains(s.listJobNames(), name) {
			return fmt.Errorf("unknown job=%q, expected one of %v", name, s.listJobNames())
		}
	}
	isUnselected := func(path string) bool { return !slices.Contains(names, getScriptName(path)) }
	s.checkScripts = slices.DeleteFunc(s.checkScripts, isUnselected)
	s.testScripts = slices.DeleteFunc(s.testScripts, isUnselected)
	s.variants = slices.DeleteFunc(s.variants, func(v variant) bool { return !slices.Contains(names, v.name) })
	return nil
}
