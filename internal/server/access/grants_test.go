package access

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/lemonfield-pay/parakv/internal/base/testcheck"
)

func TestPrefixesKeepTheirText(t *testing.T) {
	const content = "\ufeff# A comment.\r\n007:\r\n  read: [010, 1e3, no, \"null\", konto/ü, !!binary /wA=]\r\n  write:\r\n    - &shared 2024-01-01\r\nother: {read: [*shared]}\r\nnothing:\r\n"
	grants, err := parseGrants([]byte(content), nil)
	testcheck.RequireNoError(t, err)
	for key, isExpected := range map[string]bool{
		"010x": true, "1e3": true, "no": true, "null": true, "konto/ü1": true, "\xff\x00": true, "2024-01-01/": true, "8": false, "1000": false, "false": false, "\xff": false,
	} {
		if grants["007"].readable.Contains([]byte(key)) != isExpected {
			t.Errorf("key=%q, expected is_readable=%t", key, isExpected)
		}
	}
	if grants["007"].writable.CountSpans() != 1 || !grants["other"].readable.Contains([]byte("2024-01-01")) || grants["nothing"].readable.CountSpans() != 0 {
		t.Errorf("grants=%+v", grants)
	}
}

func TestInvalidGrantsNameTheirCause(t *testing.T) {
	for content, expected := range map[string]string{
		"":                                   "the file is empty",
		"# only a comment":                   "the file is empty",
		"null":                               "the file is empty",
		"a: {reads: [x]}":                    "field reads not found",
		"a: {read: x}":                       "line 1",
		"a: {read: [[x]]}":                   "line 1",
		"a:\n  read:\n    -\n":               "line 3: the prefix is null",
		"a:\n  read:\n    - !lock/\n":        "line 3: \"!\" starts a YAML tag",
		"a:\n  read:\n    - ! b/\n":          "line 3: \"!\" starts a YAML tag",
		"a: {read: [!not b/]}":               "starts a YAML tag",
		"!not a: {read: [b/]}":               "starts a YAML tag",
		"a:\n  read:\n    - !!binary\n":      "the prefix is empty",
		"a:\n  read:\n    - !!str\n":         "the prefix is empty",
		"a:\n  read:\n    - >\n":             "the prefix is empty",
		"a:\n  read:\n    - |\n      b/\n":   "start a YAML block",
		"a:\n  read:\n    - &x lock/\n":      "anchor that nothing refers to",
		"a:\n  read:\n    - user #1/\n":      "is a YAML comment",
		"a: {read: [!<!> b/]}":               "starts a YAML tag",
		"a: {read: [!\u0085 b/]}":            "starts a YAML tag",
		"a: {read: [!\u2028 b/]}":            "starts a YAML tag",
		"a: {read: [!\u2029 b/]}":            "starts a YAML tag",
		"a: {read: [!!binary '']}":           "the prefix is empty",
		"a: {write: [~]}":                    "the prefix is null",
		"a: {read: [x]}\na: {read: [y]}":     "already defined",
		"a: {read: [x]}\n---\nb: {read: []}": "more than one YAML document",
	} {
		if _, err := parseGrants([]byte(content), nil); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("content=%q has error=%v, expected %q", content, err, expected)
		}
	}
}

func TestInvalidOrMissingFileKeepsTheGrants(t *testing.T) {
	const valid = "a: {read: [x]}"
	var policy Policy
	directory := t.TempDir()
	path := filepath.Join(directory, GrantsFile)
	for _, step := range []struct {
		change          func() error
		isError         bool
		expectedContent string
	}{
		{func() error { return nil }, false, ""},
		{func() error { return os.WriteFile(path, []byte(valid), 0o600) }, false, valid},
		{func() error { return os.WriteFile(path, nil, 0o600) }, true, valid},
		{func() error { return os.WriteFile(path, []byte("{}"+strings.Repeat(" ", 1<<20)), 0o600) }, true, valid},
		{func() error { return os.Remove(path) }, true, valid},
	} {
		testcheck.RequireNoError(t, step.change())
		_, _ = policy.ReloadGrants(directory) // A change takes two polls.
		_, err := policy.ReloadGrants(directory)
		if content, _ := policy.DescribeGrants(); (err != nil) != step.isError || content != step.expectedContent {
			t.Fatalf("content=%q error=%v, expected content=%q is_error=%t", content, err, step.expectedContent, step.isError)
		}
	}
}
