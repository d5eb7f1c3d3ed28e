package mvcc

import (
	"slices"

	"github.com/lemonfield-pay/parakv/internal/base/kv"
)

// bounds is the Pebble keys in [lower, upper).
type bounds struct {
	lower, upper []byte
}

func (b bounds) isEmpty() bool { return compareKeys(b.lower, b.upper) >= 0 }

func (b bounds) intersect(other bounds) bounds {
	if compareKeys(other.upper, b.upper) < 0 {
		b.upper = other.upper
	}
	return bounds{lower: chooseHigherKey(b.lower, other.lower), upper: b.upper}
}

// mergeBounds sorts a non-empty list in place and joins the bounds that touch.
func mergeBounds(list []bounds) []bounds {
	slices.SortFunc(list, func(left, right bounds) int { return compareKeys(left.lower, right.lower) })
	merged := list[:1]
	for _, keys := range list[1:] {
		if last := &merged[len(merged)-1]; compareKeys(keys.lower, last.upper) <= 0 {
			last.upper = chooseHigherKey(last.upper, keys.upper)
		} else {
			merged = append(merged, keys)
		}
	}
	return merged
}

// makeBounds returns the bounds of a span, which must not be empty.
func makeBounds(space keyspace, span kv.Span) bounds {
	upperSpace := space
	if len(span.End) == 0 {
		upperSpace++
	}
	return bounds{lower: appendPrefix(nil, space, span.Start), upper: appendPrefix(nil, upperSpace, span.End)}
}

var (
	allKeyLogRows = makeBounds(keyspaceKeyLog, kv.Span{})
	// allMetadata includes the key log and the rows of the format.
	allMetadata = bounds{allKeyLogRows.lower, allOutcomes.lower}
	allOutcomes = makeBounds(keyspaceOutcome, kv.Span{})
	allVersions = makeBounds(keyspaceVersion, kv.Span{})
	allMarkers  = makeBounds(keyspaceMarker, kv.Span{})
)

// makeVersionBounds returns the bounds of the versions of spans.
func makeVersionBounds(spans []kv.Span) []bounds {
	result := make([]bounds, 0, len(spans))
	for _, span := range spans {
		if !span.IsEmpty() {
			result = append(result, makeBounds(keyspaceVersion, span))
		}
	}
	return result
}
