package access

import (
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"golang.org/x/text/encoding/unicode"

	"github.com/lemonfield-pay/parakv/internal/base/testcheck"
)

func generateGrantsFile(random *rand.Rand) string {
	var content strings.Builder
	for nameIndex := range 1 + random.IntN(3) {
		fmt.Fprintf(&content, "name%d:\n", nameIndex)
		for _, permission := range []string{"read", "write"}[random.IntN(2):] {
			var prefixes []string
			for range 1 + random.IntN(3) {
				prefix := []string{"balance/", "balance/vip/", "rate/EUR", "job 1/"}[random.IntN(4)]
				prefixes = append(prefixes, fmt.Sprintf([]string{"%s", "%s", `"%s"`, "'%s'"}[random.IntN(4)], prefix))
			}
			if random.IntN(2) == 0 {
				fmt.Fprintf(&content, "  %s: [%s]\n", permission, strings.Join(prefixes, ", "))
			} else {
				fmt.Fprintf(&content, "  %s:\n    - %s\n", permission, strings.Join(prefixes, "\n    - "))
			}
		}
	}
	return content.String()
}

func TestTruncatedGrantsAddNoAccess(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	for range 100 {
		content := generateGrantsFile(random)
		complete, err := parseGrants([]byte(content), map[string]*Grant{})
		testcheck.RequireNoError(t, err)
		for length := range len(content) {
			for _, previous := range []map[string]*Grant{{}, complete} {
				truncated, _ := parseGrants([]byte(content[:length]), previous)
				for name, grant := range truncated {
					if !complete[name].includes(grant) {
						t.Fatalf("content=%q gives name=%s keys that content=%q does not", content[:length], name, content)
					}
				}
			}
		}
	}
}

// shownPrefixPattern reads the items of a line without YAML: text in quotes, or from a list's punctuation to the next.
var shownPrefixPattern = regexp.MustCompile(`"([^"]*)"|'([^']*)'|(?m:(?:- |\[|, )+ *([^\s"'][^,\]\n]*))`)

func TestInsertedSymbolsGrantOnlyWhatTheTextShows(t *testing.T) {
	random, loadedCount := rand.New(rand.NewPCG(2, 0)), 0
	symbols := []string{"!", "! ", "!!", "!x ", "!!str", "&", "&x ", "*", "|", ">", "| ", "~", "%", "@", "`", "?"}
	for range 5000 {
		content := generateGrantsFile(random)
		starts := regexp.MustCompile(`- |\[|, `).FindAllStringIndex(content, -1)
		offset := starts[random.IntN(len(starts))][1]
		rest := content[offset:]
		if random.IntN(3) == 0 {
			rest = rest[strings.IndexAny(rest, ",]\n"):]
		}
		content = content[:offset] + symbols[random.IntN(len(symbols))] + rest
		grants, err := parseGrants([]byte(content), nil)
		if err == nil {
			loadedCount++
		}
		var shownPrefixes []string
		for _, match := range shownPrefixPattern.FindAllStringSubmatch(content, -1) {
			shownPrefixes = append(shownPrefixes, strings.Join(match[1:], ""))
		}
		for _, grant := range grants {
			for _, span := range grant.readable.ListSpans() {
				if !slices.Contains(shownPrefixes, string(span.Start)) {
					t.Fatalf("content=%q grants prefix=%q, but shows %q", content, span.Start, shownPrefixes)
				}
			}
		}
	}
	if loadedCount == 0 {
		t.Error("no changed file has loaded")
	}
}

func TestGrantsLoadAsEditorsAndGeneratorsSaveThem(t *testing.T) {
	const content = "a:\n  read:\n    - rate/ #rates\n    - \"! b\" # Important! \n    - !!binary |\n      /wA=\n    - !!str 007\n    - >-\n      folded/\n    - balance/"
	wide, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(content)
	testcheck.RequireNoError(t, err)
	for _, saved := range []string{content, wide, "\ufeff" + strings.ReplaceAll(content, "\n", "\r\n")} {
		grants, err := parseGrants([]byte(saved), nil)
		testcheck.RequireNoError(t, err)
		reloaded, err := parseGrants([]byte(saved), grants)
		testcheck.RequireNoError(t, err)
		var prefixes []string
		for _, span := range reloaded["a"].readable.ListSpans() {
			prefixes = append(prefixes, string(span.Start))
		}
		if expected := []string{"! b", "007", "balance/", "folded/", "rate/", "\xff\x00"}; !slices.Equal(prefixes, expected) || reloaded["a"] != grants["a"] {
			t.Errorf("content=%q has prefixes=%q, expected %q in the same grant", saved, prefixes, expected)
		}
	}
}

func TestGrantsThatAreBeingCopiedAreNotLoaded(t *testing.T) {
	const content = "a: {read: [x]}\nb: {read: [y]}\n"
	var policy Policy
	directory := t.TempDir()
	for index, length := range []int{len(content) / 2, len(content), len(content)} {
		testcheck.RequireNoError(t, os.WriteFile(filepath.Join(directory, GrantsFile), []byte(content[:length]), 0o600))
		if hasChanged, err := policy.ReloadGrants(directory); err != nil || hasChanged != (index == 2) {
			t.Errorf("poll_index=%d has_changed=%t error=%v", index, hasChanged, err)
		}
	}
}

func FuzzParseGrants(f *testing.F) {
	f.Add([]byte(generateGrantsFile(rand.New(rand.NewPCG(3, 0)))))
	f.Add([]byte("a: &a\n  read:\n    - &p !!binary /wA=\n    - *p\nb: {<<: *a}"))
	f.Fuzz(func(t *testing.T, content []byte) {
		grants, _ := parseGrants(content, nil)
		for name, grant := range grants {
			if grant.readable.Contains(nil) && !strings.ContainsAny(string(content), `"'`) {
				t.Errorf("name=%q has all keys without an empty prefix in quotes", name)
			}
		}
	})
}
