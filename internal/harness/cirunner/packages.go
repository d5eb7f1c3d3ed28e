package main

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
)

// testPackage is a package that has test files.
type testPackage struct {
	// directory is relative to the module's root.
	directory string
	// linksServer is set if the test binary contains the server, so its tests can run nodes in real time.
	linksServer bool
}

// isInDirectories reports whether the package is in or below any of directories.
func (p testPackage) isInDirectories(directories []string) bool {
	return slices.ContainsFunc(directories, func(directory string) bool { return strings.HasPrefix(p.directory+"/", directory+"/") })
}

// listTestPackages returns the packages of a variant that match patterns.
func listTestPackages(ctx context.Context, v variant, patterns []string) ([]testPackage, error) {
	arguments := slices.Concat([]string{"list", "-test", "-json=ImportPath,Dir,Deps,Module"}, v.buildFlags, patterns)
	output, err := readOutput(exec.CommandContext(ctx, "go", arguments...))
	if err != nil {
		return nil, err
	}
	var packages []testPackage
	for decoder := json.NewDecoder(bytes.NewReader(output)); decoder.More(); {
		var listed struct {
			ImportPath, Dir string
			Deps            []string
			Module          struct{ Path, Dir string }
		}
		err := decoder.Decode(&listed)
		if err != nil {
			return nil, fmt.Errorf("decode the output of go list: %w", err)
		}
		if !strings.HasSuffix(listed.ImportPath, ".test") {
			continue
		}
		directory, err := filepath.Rel(listed.Module.Dir, listed.Dir)
		if err != nil {
			return nil, err
		}
		p := testPackage{directory: directory, linksServer: slices.ContainsFunc(listed.Deps, func(dependency string) bool {
			importPath, _, _ := strings.Cut(dependency, " ") // A package that is compiled for one test has a suffix.
			return importPath == listed.Module.Path+"/internal/server"
		})}
		if v.includesPackage(p) {
			packages = append(packages, p)
		}
	}
	return packages, nil
}

// formatPatterns returns packages as arguments of the go command.
func formatPatterns(packages []testPackage) (patterns []string) {
	for _, p := range packages {
		patterns = append(patterns, "./"+p.directory)
	}
	return patterns
}

// readOutput runs command and returns its standard output. An error includes the standard error.
func readOutput(command *exec.Cmd) ([]byte, error) {
	var standardError bytes.Buffer
	command.Stderr = &standardError
	output, err := command.Output()
	if err != nil {
		return nil, fmt.Errorf("%s: %w\n%s", filepath.Base(command.Path), err, &standardError)
	}
	return output, nil
}
