package server

import (
	"bytes"
	"slices"
	"testing"

	"github.com/lemonfield-pay/parakv/internal/cluster/directory"
)

func TestNextPageOfRangesStartsAtAReadableKey(t *testing.T) {
	var ranges []directory.Range
	for _, start := range []string{"", "a/secret", "b/1", "b/2", "c/secret", "d/1", "e/secret"} {
		ranges = append(ranges, directory.Range{Start: []byte(start)})
	}
	mayRead := func(key []byte) bool { return !bytes.HasSuffix(key, []byte("secret")) }
	for firstIndex, expected := range [][]string{{"", "b/1"}, {"", "b/1"}, {"b/1", "b/2"}, {"b/2", "d/1"}, {"b/2", "d/1"}, {"d/1", ""}, {"d/1", ""}} {
		page := buildRangePage(ranges, firstIndex, mayRead, rangeOverheadBytes+len("b/1"))
		if len(page.Ranges) != 1 || !slices.Equal([]string{string(page.Ranges[0].Start), string(page.NextStart)}, expected) {
			t.Errorf("first_index=%d has page=%v, expected one range and the next start, %q", firstIndex, page, expected)
		}
	}
}
