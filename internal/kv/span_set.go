package kv

import (
	"bytes"
	"slices"
	"sort"
)

// SpanSet is a union of spans with a membership test in logarithmic time. The
// zero value is empty.
type SpanSet struct {
	// spans are sorted, disjoint and not empty.
	spans []Span
}

// MakeSpanSet returns the union of spans. It may keep the slice, and does not change it.
func MakeSpanSet(spans []Span) SpanSet {
	for index, span := range spans {
		if span.IsEmpty() || (index > 0 && !spans[index-1].endsBy(span.Start)) {
			return SpanSet{MergeSpans(slices.Clone(spans))}
		}
	}
	return SpanSet{spans}
}

// endsBy reports whether every key of the span is below key.
func (s Span) endsBy(key []byte) bool { return len(s.End) > 0 && bytes.Compare(s.End, key) <= 0 }

// AddSpans returns the union of the set and a copy of spans.
func (s SpanSet) AddSpans(spans []Span) SpanSet { return MakeSpanSet(slices.Concat(s.spans, spans)) }

// CountSpans returns the number of disjoint spans.
func (s SpanSet) CountSpans() int { return len(s.spans) }

// ListSpans returns the disjoint spans in key order. The caller must not change them.
func (s SpanSet) ListSpans() []Span { return s.spans }

// Contains reports whether key is in the set.
func (s SpanSet) Contains(key []byte) bool {
	index := sort.Search(len(s.spans), func(index int) bool { return !s.spans[index].endsBy(key) })
	return index < len(s.spans) && bytes.Compare(s.spans[index].Start, key) <= 0
}
