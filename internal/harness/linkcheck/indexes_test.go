package linkcheck

import (
	"io/fs"
	"os"
	"path"
	"regexp"
	"slices"
	"strings"
	"testing"
	"testing/fstest"

	"github.com/lemonfield-pay/parakv/internal/base/testcheck"
)

const knownIssuesPage = "docs/known-issues.md"

var (
	indexPages = []string{"docs/README.md", "journal/README.md", "journal/bugs/README.md"}

	expectedFailurePattern = regexp.MustCompile(`testcheck\.ExpectFailure\(t, "([^"]+)"`)
	testDeclarationPattern = regexp.MustCompile(`(?m)^func (Test\w+)\(`)
	testCitationPattern    = regexp.MustCompile("`(Test[A-Z]\\w+)`")
	// functionLinkPattern matches a link whose text is a function and whose target is its Go file.
	functionLinkPattern = regexp.MustCompile("\\[`(\\w+)`\\]\\(([^)]+\\.go)\\)")
)

// readFiles returns the content of each file whose name ends in suffix, by its path.
func readFiles(t *testing.T, tree fs.FS, suffix string) map[string]string {
	contents := map[string]string{}
	testcheck.RequireNoError(t, fs.WalkDir(tree, ".", func(name string, entry fs.DirEntry, err error) error {
		switch {
		case err != nil:
			return err
		case entry.IsDir() && slices.Contains(skippedDirectories, entry.Name()):
			return fs.SkipDir
		case entry.IsDir() || !strings.HasSuffix(name, suffix):
			return nil
		}
		content, err := fs.ReadFile(tree, name)
		contents[name] = string(content)
		return err
	}))
	return contents
}

func findUnindexedPages(pages map[string]string) (names []string) {
	indexed := slices.Clone(indexPages)
	for _, index := range indexPages {
		indexed = append(indexed, listTargets(index, pages[index])...)
	}
	for name := range pages {
		if (strings.HasPrefix(name, "docs/") || strings.HasPrefix(name, "journal/")) && !slices.Contains(indexed, name) {
			names = append(names, name)
		}
	}
	return names
}

// findUnmatchedIssues returns the titles that have only an entry on the page, or only a test.
func findUnmatchedIssues(page string, testFiles map[string]string) (titles []string) {
	var listedTitles []string
	for _, entry := range strings.Split(page, "\n### ")[1:] {
		title, _, _ := strings.Cut(entry, "\n")
		listedTitles = append(listedTitles, title)
		hasTitle := func(name string) bool { return strings.Contains(testFiles[name], `"`+title+`"`) }
		if !slices.ContainsFunc(listTargets(knownIssuesPage, entry), hasTitle) {
			titles = append(titles, title)
		}
	}
	for _, content := range testFiles {
		for _, match := range expectedFailurePattern.FindAllStringSubmatch(content, -1) {
			if !slices.Contains(listedTitles, match[1]) {
				titles = append(titles, match[1])
			}
		}
	}
	return titles
}

// findMissingTests returns the test names that a page outside the journal cites and no file declares.
func findMissingTests(pages, testFiles map[string]string) (citations []string) {
	isDeclared := map[string]bool{}
	for _, content := range testFiles {
		for _, match := range testDeclarationPattern.FindAllStringSubmatch(content, -1) {
			isDeclared[match[1]] = true
		}
	}
	for name, content := range pages {
		for _, match := range testCitationPattern.FindAllStringSubmatch(content, -1) {
			if !strings.HasPrefix(name, "journal/") && !isDeclared[match[1]] {
				citations = append(citations, name+" -> "+match[1])
			}
		}
	}
	return citations
}

// findMovedFunctions returns the functions that a page under docs/ links to a file that does not declare them.
func findMovedFunctions(pages, goFiles map[string]string) (links []string) {
	for name, content := range pages {
		for _, match := range functionLinkPattern.FindAllStringSubmatch(content, -1) {
			declaration := regexp.MustCompile(`(?m)^func (\(.*?\) )?` + match[1] + `\(`)
			if strings.HasPrefix(name, "docs/") && !declaration.MatchString(goFiles[path.Join(path.Dir(name), match[2])]) {
				links = append(links, name+" -> "+match[1])
			}
		}
	}
	return links
}

func TestEveryLinkedFunctionIsInItsFile(t *testing.T) {
	tree := os.DirFS(repositoryRoot)
	if links := findMovedFunctions(readFiles(t, tree, ".md"), readFiles(t, tree, ".go")); len(links) > 0 {
		t.Errorf("missing functions:\n%s", strings.Join(links, "\n"))
	}
}

func TestEveryPageIsInAnIndex(t *testing.T) {
	if names := findUnindexedPages(readFiles(t, os.DirFS(repositoryRoot), ".md")); len(names) > 0 {
		t.Errorf("pages=%q are in none of index_pages=%q", names, indexPages)
	}
}

func TestKnownIssuesMatchTheirTests(t *testing.T) {
	tree := os.DirFS(repositoryRoot)
	if titles := findUnmatchedIssues(readFiles(t, tree, ".md")[knownIssuesPage], readFiles(t, tree, "_test.go")); len(titles) > 0 {
		t.Errorf("titles=%q need both a heading in %s that links to the test's file, and a call of testcheck.ExpectFailure", titles, knownIssuesPage)
	}
}

func TestEveryCitedTestExists(t *testing.T) {
	tree := os.DirFS(repositoryRoot)
	if citations := findMissingTests(readFiles(t, tree, ".md"), readFiles(t, tree, "_test.go")); len(citations) > 0 {
		t.Errorf("missing tests:\n%s", strings.Join(citations, "\n"))
	}
}

func TestCheckersFindEachKindOfMismatch(t *testing.T) {
	tree := fstest.MapFS{
		"docs/README.md": {Data: []byte("[1](known-issues.md)")},
		"docs/orphan.md": {Data: []byte("[`TestOpen`](../a_test.go), `TestRemoved` and [`Moved`](../a_test.go)")},
		knownIssuesPage:  {Data: []byte("# Issues\n### Open\n[1](../a_test.go)\n### Fixed\n[2](../a_test.go)\n")},
		"a_test.go":      {Data: []byte("func TestOpen(\ntestcheck.ExpectFailure(t, \"Open\"\ntestcheck.ExpectFailure(t, \"Unlisted\"")},
	}
	pages, testFiles := readFiles(t, tree, ".md"), readFiles(t, tree, "_test.go")
	findings := slices.Concat(findUnindexedPages(pages), findUnmatchedIssues(pages[knownIssuesPage], testFiles),
		findMissingTests(pages, testFiles), findMovedFunctions(pages, testFiles))
	expected := []string{"docs/orphan.md", "Fixed", "Unlisted", "docs/orphan.md -> TestRemoved", "docs/orphan.md -> Moved"}
	if !slices.Equal(findings, expected) {
		t.Errorf("findings=%q, expected %q", findings, expected)
	}
}
