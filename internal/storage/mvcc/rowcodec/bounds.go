package rowcodec

import (
	"slices"

	"github.com/lemonfield-pay/parakv/internal/base/codec"
	"github.com/lemonfield-pay/parakv/internal/base/kv"
)

// Bounds is the Pebble keys in [lower, upper).
type Bounds struct {
	Lower, Upper []byte
}

func (b Bounds) IsEmpty() bool { return CompareKeys(b.Lower, b.Upper) >= 0 }

// Contains reports whether key is within the bounds.
func (b Bounds) Contains(key []byte) bool {
	return CompareKeys(b.Lower, key) <= 0 && CompareKeys(key, b.Upper) < 0
}

// Overlaps reports whether a key is within both bounds.
func (b Bounds) Overlaps(other Bounds) bool { return !b.Intersect(other).IsEmpty() }

// IsRowInterval reports whether the bounds are two ascending prefixes within AllRows.
func (b Bounds) IsRowInterval() bool {
	isPrefix := func(key []byte) bool { return len(key) >= prefixOverheadBytes && key[len(key)-1] == 0 }
	return isPrefix(b.Lower) && isPrefix(b.Upper) && !b.IsEmpty() && AllRows.Contains(b.Lower) && CompareKeys(b.Upper, AllRows.Upper) <= 0
}

// Code implements codec.Value.
func (b *Bounds) Code(c *codec.Codec) {
	c.Bytes(&b.Lower)
	c.Bytes(&b.Upper)
}

// GetVersionSpan is the inverse of MakeBounds for prefixes within AllVersions.
func (b Bounds) GetVersionSpan() kv.Span {
	return kv.Span{Start: TrimPrefix(b.Lower), End: TrimPrefix(b.Upper)}
}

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
	// AllRows is the outcomes, versions and changes, which belong to replicas.
	AllRows = Bounds{AllOutcomes.Lower, AllChanges.Upper}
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
