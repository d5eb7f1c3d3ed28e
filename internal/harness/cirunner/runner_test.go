//go:build linux

package main

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/lemonfield-pay/parakv/internal/base/affinity"
	"github.com/lemonfield-pay/parakv/internal/base/testcheck"
)

// TestMain lets `go test -exec` start this binary in place of the runner's.
func TestMain(m *testing.M) {
	if len(os.Args) > 1 && os.Args[1] == submitCommand {
		main()
		return
	}
	os.Exit(m.Run())
}

// formatTestFile returns a test file in which recordCall appends a name to the package's calls.log.
func formatTestFile(declarations string) string {
	return `package sample
import ("fmt"; "os"; "testing")
var _ testing.T
func recordCall(name string) {
	file, _ := os.OpenFile("calls.log", os.O_APPEND|os.O_CREATE|os.O_WRONLY, 0o600)
	fmt.Fprintln(file, name)
	file.Close()
}
` + declarations
}

// enterModule makes a new module with files the working directory.
func enterModule(t *testing.T, files map[string]string) {
	t.Chdir(t.TempDir())
	files["go.mod"] = "module sample\ngo 1.26\n"
	for path, content := range files {
		testcheck.RequireNoError(t, os.MkdirAll(filepath.Dir(path), 0o700))
		testcheck.RequireNoError(t, os.WriteFile(path, []byte(content), 0o600))
	}
}

func runVariants(t *testing.T, variants []variant, arguments ...string) (output string, err error) {
	selected, err := parseSelection(arguments)
	testcheck.RequireNoError(t, err)
	selected.variants = variants
	cores, err := affinity.ListCores()
	testcheck.RequireNoError(t, err)
	var builder strings.Builder
	err = runSelection(t.Context(), selected, cores, &builder)
	return builder.String(), err
}

func checkCalls(t *testing.T, directory string, expected ...string) {
	t.Helper()
	content, _ := os.ReadFile(filepath.Join(directory, "calls.log")) // It is absent without calls.
	actual := slices.Sorted(strings.FieldsSeq(string(content)))
	slices.Sort(expected)
	if !slices.Equal(actual, expected) {
		t.Errorf("directory=%s has calls=%v, expected %v", directory, actual, expected)
	}
}

func checkOutput(t *testing.T, output string, expectedParts ...string) {
	t.Helper()
	for _, expected := range expectedParts {
		if !strings.Contains(output, expected) {
			t.Errorf("output lacks %q:\n%s", expected, output)
		}
	}
}

func TestEveryTestFuzzSeedAndExampleRunsOnce(t *testing.T) {
	declarations := `
func FuzzInput(f *testing.F) { f.Add("added"); f.Fuzz(func(t *testing.T, input string) { recordCall(input) }) }
func BenchmarkUnused(b *testing.B) { recordCall("benchmark") }
func Example() {
	recordCall("example")
	// Output:
}
`
	expected := []string{"added", "stored", "example"}
	// Some of the names are prefixes of others.
	for index := range 2*maxShardCount + 1 {
		declarations += fmt.Sprintf("func TestÜ%d(t *testing.T) { t.Parallel(); recordCall(t.Name()) }\n", index)
		expected = append(expected, fmt.Sprintf("TestÜ%d", index))
	}
	enterModule(t, map[string]string{
		"a/a_test.go":                    formatTestFile(declarations),
		"a/testdata/fuzz/FuzzInput/seed": "go test fuzz v1\nstring(\"stored\")\n",
	})
	output, err := runVariants(t, []variant{{name: "plain"}})
	checkOutput(t, output, "Slowest packages", "Slowest tests", fmt.Sprintf("PASS: test_count=%d ", len(expected)-1))
	testcheck.RequireNoError(t, err)
	checkCalls(t, "a", expected...)
}

func TestEveryFailureIsReportedWithItsOutput(t *testing.T) {
	enterModule(t, map[string]string{
		".ci/checks/lint.sh":   `echo artifact >"$CI_WORK_DIRECTORY/file"; echo lint message >&2; exit 1`,
		".ci/tests/example.sh": `echo "found $(cat "$CI_WORK_DIRECTORY/file")"; exit 1`,
		"failing/a_test.go":    formatTestFile(`func TestA(t *testing.T) { t.Run("case", func(t *testing.T) { t.Error("subtest message") }) }`),
		"crashing/a_test.go":   formatTestFile(`func TestB(t *testing.T) { go panic("panic message"); select {} }`),
		"invalid/a_test.go":    formatTestFile(`func TestC(t *testing.T) { undefinedName() }`),
		"passing/a_test.go":    formatTestFile(`func TestD(t *testing.T) { t.Log("hidden message"); recordCall("passed") }`),
		"teardown/a_test.go": formatTestFile(`var hasRun bool
			func TestE(t *testing.T) { hasRun = true }
			func TestMain(m *testing.M) { m.Run(); if hasRun { os.Exit(3) } }`),
		"omitting/a_test.go": formatTestFile(`func TestF(t *testing.T) {}
			func TestMain(m *testing.M) { os.Args = append(os.Args, "-test.skip=TestF"); m.Run() }`),
	})
	output, err := runVariants(t, []variant{{name: "plain"}})
	testcheck.CheckErrorText(t, err, "FAIL")
	checkOutput(t, output, "lint message", "found artifact", "FAIL plain ./failing TestA", "subtest message", "panic message",
		"undefinedName", "process_error=exit status 3", "process_error=<nil> tests_without_result=[TestF]", "FAIL\tsample/failing")
	if strings.Contains(output, "hidden message") {
		t.Errorf("output has the log of a passed test:\n%s", output)
	}
	checkCalls(t, "passing", "passed")
}

func TestVariantSelectsPackagesTestsTagsFlagsAndEnvironment(t *testing.T) {
	file := formatTestFile(`func TestKept(t *testing.T) { recordCall(fmt.Sprint(os.Getenv("SAMPLE"), testing.Short())) }
		func TestSkipped(t *testing.T) { recordCall("skipped") }`)
	enterModule(t, map[string]string{"a/nested/a_test.go": file, "ab/a_test.go": "//go:build sample\n\n" + file})
	output, err := runVariants(t, []variant{{
		name: "tagged", buildFlags: []string{"-tags=sample"}, excludedDirectories: []string{"a"},
		skipPattern: regexp.MustCompile("Skipped"), testFlags: []string{"-test.short"}, environment: []string{"SAMPLE=short:"},
	}})
	checkOutput(t, output, "PASS: test_count=1 ")
	testcheck.RequireNoError(t, err)
	checkCalls(t, "a/nested")
	checkCalls(t, "ab", "short:true")
}

func TestCommandLineSelectsAndRepeatsTests(t *testing.T) {
	file := formatTestFile(`func TestA(t *testing.T) { recordCall("a") }
		func TestB(t *testing.T) { recordCall("b") }`)
	enterModule(t, map[string]string{"first/a_test.go": file, "second/a_test.go": file, ".ci/checks/lint.sh": "exit 1"})
	_, err := runVariants(t, []variant{{name: "plain"}}, "-run=TestB", "-count=2", "./second")
	testcheck.RequireNoError(t, err)
	checkCalls(t, "first")
	checkCalls(t, "second", "b", "b")

	output, err := runVariants(t, []variant{{name: "plain"}}, "-run=TestMisspelled", "./second")
	testcheck.CheckErrorText(t, err, "failure_count=1")
	checkOutput(t, output, "no test ran in variants=[plain]")
}

func TestOnlyFlagSelectsJobs(t *testing.T) {
	enterModule(t, map[string]string{".ci/checks/a.sh": "", ".ci/checks/b.sh": "", ".ci/tests/b.sh": "", ".ci/tests/c.sh": ""})
	selected, err := parseSelection([]string{"-only=race,b"})
	testcheck.RequireNoError(t, err)
	if names := selected.listJobNames(); !slices.Equal(names, []string{"b", "race"}) {
		t.Errorf("jobs=%v, expected b and race", names)
	}
	for argument, expected := range map[string]string{"-only=d": `unknown job="d"`, "-count=0": "count=0", "-run=(": `run="("`} {
		_, err := parseSelection([]string{argument})
		testcheck.CheckErrorText(t, err, expected)
	}
}

func TestPackagesThatLinkTheServerAreDetected(t *testing.T) {
	enterModule(t, map[string]string{
		"internal/server/server.go":      "package server",
		"internal/server/server_test.go": "package server",
		"untested/untested.go":           "package untested\nimport _ \"sample/internal/server\"",
		"client/client_test.go":          "package client_test\nimport _ \"sample/untested\"",
		"codec/codec_test.go":            "package codec",
	})
	packages, err := listTestPackages(t.Context(), variant{}, []string{"./..."})
	testcheck.RequireNoError(t, err)
	if expected := []testPackage{{"client", true}, {"codec", false}, {"internal/server", true}}; !slices.Equal(packages, expected) {
		t.Errorf("packages=%v, expected %v", packages, expected)
	}
}

func TestProcessIsLimitedToItsLane(t *testing.T) {
	cores, err := affinity.ListCores()
	testcheck.RequireNoError(t, err)
	r := &runner{pool: newCorePool(cores), workDirectory: t.TempDir()}
	result := r.runOnLane(t.Context(), 1, newCommand(t.Context(), "cat", "/proc/self/status"))
	testcheck.RequireNoError(t, result.err)
	checkOutput(t, string(result.output), fmt.Sprintf("Cpus_allowed_list:\t%d\n", cores[0]))
}
