package linkcheck

import (
	"flag"
	"fmt"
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

const repositoryRoot = "../../.."

var rootDirectory = flag.String("root", repositoryRoot, "the tree to check")

var (
	codeBlockPattern  = regexp.MustCompile("(?ms)^ *```.*?^ *```")
	inlineCodePattern = regexp.MustCompile("`[^`\n]*`")
	linkPattern       = regexp.MustCompile(`\]\(([^)\s]+)\)`)
	headingPattern    = regexp.MustCompile(`(?m)^#+ (.*)$`)
	// punctuationPattern matches what GitHub removes from a heading to form its anchor.
	punctuationPattern = regexp.MustCompile(`[^\pL\pN _-]`)
	// citationPattern matches a document's path from the root, in any kind of file.
	citationPattern = regexp.MustCompile(`(?:^|[^\w/.-])((?:docs|journal|spec)/[\w/-]+\.md(?:#[\w-]+)?)`)

	citingExtensions   = []string{".md", ".go", ".proto", ".sh", ".yml", ".service", ".ts", ".mjs", ".py", ".html"}
	skippedDirectories = []string{".git", ".venv", "node_modules", "licenses", "linkcheck"}
)

func listAnchors(markdown string) (anchors []string) {
	counts := map[string]int{}
	for _, match := range headingPattern.FindAllStringSubmatch(codeBlockPattern.ReplaceAllString(markdown, ""), -1) {
		text := punctuationPattern.ReplaceAllString(linkPattern.ReplaceAllString(match[1], ""), "")
		anchor := strings.ReplaceAll(strings.ToLower(text), " ", "-")
		counts[anchor]++
		if counts[anchor] > 1 {
			anchor = fmt.Sprintf("%s-%d", anchor, counts[anchor]-1)
		}
		anchors = append(anchors, anchor)
	}
	return anchors
}

// listTargets returns paths from the root, each with an optional anchor.
func listTargets(name, content string) (targets []string) {
	if path.Ext(name) == ".md" {
		prose := inlineCodePattern.ReplaceAllString(codeBlockPattern.ReplaceAllString(content, ""), "")
		for _, match := range linkPattern.FindAllStringSubmatch(prose, -1) {
			switch link := match[1]; {
			case strings.HasPrefix(link, "#"):
				targets = append(targets, name+link)
			case !strings.Contains(link, "://"):
				targets = append(targets, path.Join(path.Dir(name), link))
			}
		}
		// An entry of the journal may name a document as it was at the time.
		if strings.HasPrefix(name, "journal/") {
			return targets
		}
		content = linkPattern.ReplaceAllString(content, "")
	}
	for _, match := range citationPattern.FindAllStringSubmatch(content, -1) {
		targets = append(targets, match[1])
	}
	return targets
}

func isExistingTarget(tree fs.FS, target string) bool {
	name, anchor, hasAnchor := strings.Cut(target, "#")
	if !hasAnchor {
		_, err := fs.Stat(tree, name)
		return err == nil
	}
	content, err := fs.ReadFile(tree, name)
	return err == nil && slices.Contains(listAnchors(string(content)), anchor)
}

func findDeadLinks(t *testing.T, tree fs.FS) (deadLinks []string, linkCount int) {
	testcheck.RequireNoError(t, fs.WalkDir(tree, ".", func(name string, entry fs.DirEntry, err error) error {
		switch {
		case err != nil:
			return err
		case entry.IsDir() && slices.Contains(skippedDirectories, entry.Name()):
			return fs.SkipDir
		case entry.IsDir() || !slices.Contains(citingExtensions, path.Ext(name)):
			return nil
		}
		content, err := fs.ReadFile(tree, name)
		for _, target := range listTargets(name, string(content)) {
			linkCount++
			if !isExistingTarget(tree, target) {
				deadLinks = append(deadLinks, name+" -> "+target)
			}
		}
		return err
	}))
	return deadLinks, linkCount
}

func TestEveryLinkHasItsTarget(t *testing.T) {
	deadLinks, linkCount := findDeadLinks(t, os.DirFS(*rootDirectory))
	if len(deadLinks) > 0 || linkCount == 0 {
		t.Errorf("dead_count=%d of link_count=%d:\n%s", len(deadLinks), linkCount, strings.Join(deadLinks, "\n"))
	}
}

func TestCheckerFindsDeadLinks(t *testing.T) {
	deadLinks, _ := findDeadLinks(t, fstest.MapFS{
		"docs/a.md": {Data: []byte("# A `b`, c\n# A b c\n```\n# Code\n[x](code.md)\n```\n[1](#a-b-c-1) [2](#code) [3](../main.go) [4](b.md) [5](../../up) [6](https://example.com)")},
		"main.go":   {Data: []byte("// See docs/a.md#a-b-c, (journal/gone.md) and docs/a.md#d.")},
	})
	expected := []string{"docs/a.md -> docs/a.md#code", "docs/a.md -> docs/b.md", "docs/a.md -> ../up", "main.go -> journal/gone.md", "main.go -> docs/a.md#d"}
	if !slices.Equal(deadLinks, expected) {
		t.Errorf("dead_links=%q, expected %q", deadLinks, expected)
	}
}
