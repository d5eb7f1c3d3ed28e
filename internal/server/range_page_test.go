package server

import (
	"bytes"
	"slices"
	"testing"

	"github.com/lemonfield-pay/parakv/internal/cluster/directory"
)

func TestNextPageOfRangesStartsAtAReadableKey(t *testing.T) {
	layout := &directory.Directory{}
	for _, start := range []string{"", "a/secret", "b/1", "b/2", "c/secret", "d/1", "e/secret"} {
		layout.Ranges = append(layout.Ranges, directory.Range{Start: []byte(start)})
	}
	mayRead := func(key []byte) bool { return !bytes.HasSuffix(key, []byte("secret")) }
	for start, expected := range map[string][]string{
		"": {"", "b/1"}, "a/z": {"", "b/1"}, "b/1": {"b/1", "b/2"}, "b/2": {"b/2", "d/1"}, "c/z": {"b/2", "d/1"}, "d/1": {"d/1", ""}, "f": {"d/1", ""},
	} {
		page := buildRangePage(layout, []byte(start), mayRead, rangeOverheadBytes+len("b/1"))
		if len(page.Ranges) != 1 || !slices.Equal([]string{string(page.Ranges[0].Start), string(page.NextStart)}, expected) {
			t.Errorf("start=%q has page=%v, expected one range and the next start, %q", start, page, expected)
		}
	}
}
