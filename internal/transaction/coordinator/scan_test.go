package coordinator

import (
	"slices"
	"strings"
	"testing"

	"github.com/lemonfield-pay/parakv/internal/base/kv"
)

func TestShortenedBoundsLieBetweenTheRequestedAndTheRemainingSpan(t *testing.T) {
	bounds := []string{""}
	for _, prefix := range []string{"a", "b", "\xff"} {
		for _, filler := range []string{"\x00", "m", "\xff"} {
			bounds = append(bounds, prefix, prefix+strings.Repeat(filler, 300), prefix+strings.Repeat(filler, 1000))
		}
	}
	slices.Sort(bounds)
	bounds = slices.Compact(bounds)
	var spans []kv.Span
	for _, start := range bounds {
		for _, end := range bounds {
			if span := (kv.Span{Start: []byte(start), End: []byte(end)}); !span.IsEmpty() {
				spans = append(spans, span)
			}
		}
	}
	countBoundBytes := func(span kv.Span) int { return max(len(span.Start), len(span.End)) }
	for _, remaining := range spans {
		for _, requested := range spans {
			if !remaining.Covers(requested) {
				continue
			}
			shortened := shortenBounds(remaining, requested)
			if !remaining.Covers(shortened) || !shortened.Covers(requested) || countBoundBytes(shortened) > countBoundBytes(requested)+256 {
				t.Fatalf("shortened=%.8q for remaining=%.8q and requested=%.8q", shortened, remaining, requested)
			}
		}
	}
}
