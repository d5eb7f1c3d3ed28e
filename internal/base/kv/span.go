package kv

import (
	"bytes"
	"slices"

	"github.com/lemonfield-pay/parakv/internal/base/codec"
)

// Span is the keys in [Start, End). An empty End is the end of the key space.
type Span struct {
	Start, End []byte
}

// MakePointSpan returns the span that contains only key.
func MakePointSpan(key []byte) Span { return Span{Start: key, End: NextKey(key)} }

// MakePrefixSpan returns the span of the keys that start with prefix.
func MakePrefixSpan(prefix []byte) Span {
	for index := len(prefix) - 1; index >= 0; index-- {
		if prefix[index] != 0xff {
			return Span{Start: prefix, End: append(prefix[:index:index], prefix[index]+1)}
		}
	}
	return Span{Start: prefix}
}

// NextKey returns the lowest key above key.
func NextKey(key []byte) []byte { return append(key[:len(key):len(key)], 0) }

// Contains reports whether key is in the span.
func (s Span) Contains(key []byte) bool {
	return bytes.Compare(key, s.Start) >= 0 && (len(s.End) == 0 || bytes.Compare(key, s.End) < 0)
}

// Covers reports whether other starts and ends within the span.
func (s Span) Covers(other Span) bool {
	return bytes.Compare(s.Start, other.Start) <= 0 && (len(s.End) == 0 || (len(other.End) > 0 && bytes.Compare(other.End, s.End) <= 0))
}

// IsEmpty reports whether the span contains no key.
func (s Span) IsEmpty() bool { return len(s.End) > 0 && bytes.Compare(s.Start, s.End) >= 0 }

// Intersect returns the keys that are in both spans.
func (s Span) Intersect(other Span) Span {
	if bytes.Compare(other.Start, s.Start) > 0 {
		s.Start = other.Start
	}
	if len(s.End) == 0 || (len(other.End) > 0 && bytes.Compare(other.End, s.End) < 0) {
		s.End = other.End
	}
	return s
}

// MergeSpans returns the union of spans as sorted, disjoint spans. It reuses the slice.
func MergeSpans(spans []Span) []Span {
	slices.SortFunc(spans, func(left, right Span) int { return bytes.Compare(left.Start, right.Start) })
	merged := spans[:0]
	for _, span := range spans {
		last := len(merged) - 1
		switch {
		case span.IsEmpty():
		case last < 0 || (len(merged[last].End) > 0 && bytes.Compare(span.Start, merged[last].End) > 0):
			merged = append(merged, span)
		case len(merged[last].End) > 0 && (len(span.End) == 0 || bytes.Compare(span.End, merged[last].End) > 0):
			merged[last].End = span.End
		}
	}
	return merged
}

// SplitAfter returns the part of the span that a scan has covered once it has
// returned key, and the part that remains.
func (s Span) SplitAfter(key []byte, reverse bool) (covered, remaining Span) {
	if reverse {
		return Span{Start: key, End: s.End}, Span{Start: s.Start, End: key}
	}
	next := NextKey(key)
	return Span{Start: s.Start, End: next}, Span{Start: next, End: s.End}
}

// Code implements codec.Value.
func (s *Span) Code(c *codec.Codec) {
	c.Bytes(&s.Start)
	c.Bytes(&s.End)
}

// Clone returns a copy that shares no bytes with s.
func (s Span) Clone() Span { return Span{Start: bytes.Clone(s.Start), End: bytes.Clone(s.End)} }

// CloneSpans returns a copy of spans that shares no bytes with them.
func CloneSpans(spans []Span) []Span {
	cloned := slices.Clone(spans)
	for index, span := range spans {
		cloned[index] = span.Clone()
	}
	return cloned
}

// LimitKeys returns the first part of s, in scan order, that has at most maxKeyCount > 0 of a set's keys. iterate visits the set
// in that order from start, inclusive, until visit returns false. An empty start is the beginning of the order.
func (s Span) LimitKeys(reverse bool, maxKeyCount int, iterate func(start []byte, visit func(key []byte) bool)) Span {
	start, limited := s.Start, s
	if reverse {
		start = s.End
	}
	var lastKey []byte
	iterate(start, func(key []byte) bool {
		if !s.Contains(key) {
			return bytes.Equal(key, start) // The end of a span is exclusive.
		}
		if maxKeyCount--; maxKeyCount < 0 {
			limited, _ = s.SplitAfter(bytes.Clone(lastKey), reverse)
		}
		lastKey = key
		return maxKeyCount >= 0
	})
	return limited
}
