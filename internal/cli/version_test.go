package cli

import (
	"regexp"
	"strings"
	"testing"
)

func TestVersionAndCompletionNeedNoCluster(t *testing.T) {
	for commandLine, expected := range map[string]string{
		// scripts/build-release.sh reads the second word.
		"version":                  `^parakv \S+ go1\.\S+ \w+/\w+\n$`,
		"completion zsh":           `^#compdef parakv\n`,
		"__complete insp":          `^inspect\t`,
		"__complete status --wait": `^--wait-healthy\t`,
	} {
		var stdout, stderr strings.Builder
		code := runCommand(t.Context(), strings.Fields(commandLine), strings.NewReader(""), &stdout, &stderr)
		if code != exitSuccess || !regexp.MustCompile(expected).MatchString(stdout.String()) {
			t.Errorf("%s: exit_code=%d stdout=%.200q, expected a match of %s", commandLine, code, &stdout, expected)
		}
	}
}
