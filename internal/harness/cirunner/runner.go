package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
)

// runner holds the state of one run. Any goroutine may call its methods.
type runner struct {
	selection
	cores  []int
	pool   *corePool
	report *report
	// workDirectory is removed after the run. Scripts receive it as CI_WORK_DIRECTORY.
	workDirectory string
	// converterPath is the executable of `go tool test2json`.
	converterPath string
}

// runSelection runs both phases on cores, writes the report to output, and returns an error if anything failed.
func runSelection(ctx context.Context, selected selection, cores []int, output io.Writer) error {
	workDirectory, err := os.MkdirTemp("", "parakv-ci-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(workDirectory)
	r := &runner{selection: selected, cores: cores, pool: newCorePool(cores), report: newReport(output), workDirectory: workDirectory}
	converterPath, err := readOutput(exec.CommandContext(ctx, "go", "tool", "-n", "test2json"))
	if err != nil {
		return err
	}
	r.converterPath = strings.TrimSpace(string(converterPath))

	r.report.printProgress("== Checks and compilation, core_count=%d", len(cores))
	packagesByVariant := r.runBuildPhase(ctx)
	if !r.isFiltered {
		// Otherwise the kernel writes gigabytes of build output back while the tests wait for their own syncs.
		syscall.Sync()
	}
	r.report.printProgress("== Tests")
	r.runTestPhase(ctx, packagesByVariant)
	return errors.Join(r.report.printSummary(), ctx.Err())
}

// runBuildPhase returns the packages of each variant.
func (r *runner) runBuildPhase(ctx context.Context) [][]testPackage {
	var jobs sync.WaitGroup
	for _, path := range r.checkScripts {
		jobs.Go(func() { r.report.recordJob(path, r.runOnCores(r.cores, r.newScriptCommand(ctx, path))) })
	}
	packagesByVariant := make([][]testPackage, len(r.variants))
	// Variants that differ only in tags share most dependencies, which concurrent go commands would each compile.
	for _, hasRaceFlag := range []bool{false, true} {
		jobs.Go(func() {
			for index, v := range r.variants {
				if slices.Contains(v.buildFlags, "-race") == hasRaceFlag {
					packagesByVariant[index] = r.compileVariant(ctx, v)
				}
			}
		})
	}
	jobs.Wait()
	return packagesByVariant
}

// compileVariant fills the build cache, so that `go test` only has to link. It returns the variant's packages.
func (r *runner) compileVariant(ctx context.Context, v variant) []testPackage {
	packages, err := listTestPackages(ctx, v, r.packagePatterns)
	if err != nil {
		r.report.recordJob("list the packages of "+v.name, processResult{err: err})
	}
	if len(packages) > 0 {
		arguments := slices.Concat([]string{"list", "-test", "-export", "-f={{/* no output */}}"}, v.buildFlags, formatPatterns(packages))
		r.report.recordJob("compile "+v.name, r.runOnCores(r.cores, newCommand(ctx, "go", arguments...)))
	}
	return packages
}

func (r *runner) runTestPhase(ctx context.Context, packagesByVariant [][]testPackage) {
	var jobs sync.WaitGroup
	for _, path := range r.testScripts {
		jobs.Go(func() {
			r.report.recordJob(path, r.runOnLane(ctx, wideLaneCoreCount, r.newScriptCommand(ctx, path)))
		})
	}
	for index, v := range r.variants {
		if len(packagesByVariant[index]) > 0 {
			jobs.Go(func() { r.report.recordJob("go test of "+v.name, r.runGoTest(ctx, v, packagesByVariant[index])) })
		}
	}
	jobs.Wait()
	r.checkTestCounts()
}

// checkTestCounts fails a run whose patterns match no test, for example after a test was renamed.
func (r *runner) checkTestCounts() {
	var emptyVariants []string
	for _, v := range r.variants {
		if !r.report.hasTests(v.name) {
			emptyVariants = append(emptyVariants, v.name)
		}
	}
	if len(emptyVariants) > 0 && (!r.isFiltered || len(emptyVariants) == len(r.variants)) {
		r.report.recordJob("selection", processResult{err: fmt.Errorf("no test ran in variants=%v", emptyVariants)})
	}
}

func (r *runner) newScriptCommand(ctx context.Context, path string) *exec.Cmd {
	command := newCommand(ctx, "bash", path)
	command.Env = append(command.Environ(), "CI_WORK_DIRECTORY="+r.workDirectory)
	return command
}

// runGoTest runs `go test` for a variant, and the shards of each test binary that it submits.
func (r *runner) runGoTest(ctx context.Context, v variant, packages []testPackage) processResult {
	executable, executableErr := os.Executable()
	root, rootErr := os.Getwd()
	if err := errors.Join(executableErr, rootErr); err != nil {
		return processResult{err: err}
	}
	socketPath := filepath.Join(r.workDirectory, v.name+".socket")
	server, err := serveSubmissions(socketPath, func(binary TestBinary) error {
		index := slices.IndexFunc(packages, func(p testPackage) bool { return filepath.Join(root, p.directory) == binary.Directory })
		if index < 0 {
			return fmt.Errorf("directory=%s is not a package of variant=%s", binary.Directory, v.name)
		}
		return r.runSuite(ctx, suite{variant: v, testPackage: packages[index], binary: binary})
	})
	if err != nil {
		return processResult{err: err}
	}
	defer server.Close()

	patterns := r.packagePatterns
	if v.directories != nil || v.excludedDirectories != nil {
		patterns = formatPatterns(packages)
		// Tests start in this order. The slow packages in server and storage would otherwise end last, beside idle cores.
		slices.Reverse(patterns)
	}
	// The linker has no lane, so it gets the lowest priority. Shards are not its children, and keep theirs.
	arguments := slices.Concat([]string{"-n", "19", "go", "test", "-timeout", "30m"}, v.buildFlags, patterns)
	command := newCommand(ctx, "nice", arguments...)
	goFlags := fmt.Sprintf(`GOFLAGS=%s -count=1 '-exec="%s" %s "%s"'`, os.Getenv("GOFLAGS"), executable, submitCommand, socketPath)
	command.Env = append(command.Environ(), goFlags)
	return r.runOnCores(r.cores, command)
}
