package rowcodec

import (
	"slices"

	"github.com/lemonfield-pay/parakv/internal/base/kv"
)

// Bounds is the Pebble keys in [lower, upper).
type Bounds struct {
	Lower, Upper []byte
}

func (b Bounds) IsEmpty() bool { return CompareKeys(b.Lower, b.Upper) >= 0 }

func (b Bounds) Intersect(other Bounds) Bounds {
	if CompareKeys(other.Upper, b.Upper) < 0 {
		b.Upper = other.Upper
	}
	return Bounds{Lower: ChooseHigherKey(b.Lower, other.Lower), Upper: b.Upper}
}

// MergeBounds sorts a non-empty list in place and joins the bounds that touch.
func MergeBounds(list []Bounds) []Bounds {
	slices.SortFunc(list, func(left, right Bounds) int { return CompareKeys(left.Lower, right.Lower) })
	merged := list[:1]
	for _, keys := range list[1:] {
		if last := &merged[len(merged)-1]; CompareKeys(keys.Lower, last.Upper) <= 0 {
			last.Upper = ChooseHigherKey(last.Upper, keys.Upper)
		} else {
			merged = append(merged, keys)
		}
	}
	return merged
}

// MakeBounds returns the bounds of a span, which must not be empty.
func MakeBounds(space Keyspace, span kv.Span) Bounds {
	upperSpace := space
	if len(span.End) == 0 {
		upperSpace++
	}
	return Bounds{Lower: AppendPrefix(nil, space, span.Start), Upper: AppendPrefix(nil, upperSpace, span.End)}
}

var (
	AllKeyLogRows = MakeBounds(KeyspaceKeyLog, kv.Span{})
	// AllMetadata includes the key log and the rows of the format.
	AllMetadata = Bounds{AllKeyLogRows.Lower, AllOutcomes.Lower}
	AllOutcomes = MakeBounds(KeyspaceOutcome, kv.Span{})
	AllVersions = MakeBounds(KeyspaceVersion, kv.Span{})
	AllChanges  = Bounds{AllVersions.Upper, AppendChangePrefix(nil, endChangePeriod, nil)}
	// AllMarkers has rows only in a store of format version 2, until the first merge. Their keys
	// start with a timestamp, which sorts above every change period from the year 1979 on.
	AllMarkers = Bounds{AllChanges.Upper, AppendPrefix(nil, KeyspaceChange+1, nil)}
)

// MakeVersionBounds returns the bounds of the versions of spans.
func MakeVersionBounds(spans []kv.Span) []Bounds {
	result := make([]Bounds, 0, len(spans))
	for _, span := range spans {
		if !span.IsEmpty() {
			result = append(result, MakeBounds(KeyspaceVersion, span))
		}
	}
	return result
}
