package endtoend

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
)

const repositoryRoot = "../../.."

// manualCommand is a command of a console block, with the output that the page shows below it.
type manualCommand struct{ text, output string }

// parseConsoleBlocks takes lines that start with "$ " as commands, and those with "> " as their continuations.
func parseConsoleBlocks(markdown string) (commands []manualCommand) {
	for _, block := range regexp.MustCompile("(?s)```console\n(.*?)```").FindAllStringSubmatch(markdown, -1) {
		for line := range strings.Lines(block[1]) {
			switch {
			case strings.HasPrefix(line, "$ "):
				commands = append(commands, manualCommand{text: line[2:]})
			case strings.HasPrefix(line, "> "):
				commands[len(commands)-1].text += line[2:]
			default:
				commands[len(commands)-1].output += line
			}
		}
	}
	return commands
}

// compileOutput lets "…" match any text, a timestamp any other, and white space any amount of it.
func compileOutput(shown string) *regexp.Regexp {
	pattern := regexp.MustCompile(`\d{19}`).ReplaceAllLiteralString(regexp.QuoteMeta(strings.Join(strings.Fields(shown), " ")), `\d{19}`)
	return regexp.MustCompile("^" + strings.ReplaceAll(pattern, "…", ".*") + "$")
}

// runManualPage runs the page's commands in one shell, in which parakv is the test binary.
func runManualPage(t *testing.T, page string, clusterDirectories ...string) {
	const separator = "end of a command"
	markdown, err := os.ReadFile(filepath.Join(repositoryRoot, page))
	checkNoError(t, err)
	commands, script := parseConsoleBlocks(string(markdown)), "set -o pipefail\n"
	if len(commands) == 0 {
		t.Fatalf("page=%s has no command", page)
	}
	for _, command := range commands {
		script += fmt.Sprintf("{\n%s} || exit\necho %s\n", command.text, separator)
	}
	executable, err := os.Executable()
	checkNoError(t, err)
	directory := makeDiskDirectory(t)
	checkNoError(t, os.Symlink(executable, filepath.Join(directory, "parakv")))
	t.Cleanup(func() {
		for _, name := range clusterDirectories {
			// A failed page leaves its nodes running. The command fails if the cluster was never started.
			_ = exec.Command(executable, "cluster", "stop", "--directory", filepath.Join(directory, name)).Run() //nolint:noctx // The test's context has ended.
		}
	})
	shell := exec.CommandContext(newTestContext(t), "bash", "-c", script)
	shell.Dir, shell.Env = directory, append(os.Environ(), "PATH="+directory+string(os.PathListSeparator)+os.Getenv("PATH"))
	combined, err := shell.CombinedOutput()
	outputs := strings.Split(string(combined), separator+"\n")
	if err != nil {
		t.Fatalf("command=%q has error=%v and output:\n%s", commands[len(outputs)-1].text, err, outputs[len(outputs)-1])
	}
	for index, command := range commands {
		if !compileOutput(command.output).MatchString(strings.Join(strings.Fields(outputs[index]), " ")) {
			t.Errorf("command=%q printed:\n%s\nexpected:\n%s", command.text, outputs[index], command.output)
		}
	}
}

func TestTutorialPrintsWhatItShows(t *testing.T) {
	runManualPage(t, "docs/guide/tutorial.md", "ledger", "copy")
}

func TestReadmePrintsWhatItShows(t *testing.T) {
	runManualPage(t, "README.md", "ledger")
}
