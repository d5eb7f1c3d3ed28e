package kv

import (
	"bytes"
	"slices"
	"sort"

	"github.com/lemonfield-pay/parakv/internal/base/codec"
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
	following := s.findSpansFrom(key)
	return len(following) > 0 && bytes.Compare(following[0].Start, key) <= 0
}

// findSpansFrom returns the spans that end above key.
func (s SpanSet) findSpansFrom(key []byte) []Span {
	return s.spans[sort.Search(len(s.spans), func(index int) bool { return !s.spans[index].endsBy(key) }):]
}

// DropSpansBefore returns those of the sorted and disjoint spans that end above key. It is fastest if it drops few.
func DropSpansBefore(spans []Span, key []byte) []Span {
	const maxLinearCount = 4
	for range maxLinearCount {
		if len(spans) == 0 || !spans[0].endsBy(key) {
			return spans
		}
		spans = spans[1:]
	}
	return SpanSet{spans}.findSpansFrom(key)
}

// Overlaps reports whether any key of span is in the set.
func (s SpanSet) Overlaps(span Span) bool {
	following := s.findSpansFrom(span.Start)
	return len(following) > 0 && !following[0].Intersect(span).IsEmpty()
}

// Covers reports whether every key of span is in the set.
func (s SpanSet) Covers(span Span) bool {
	_, outside := s.Partition([]Span{span})
	return len(outside) == 0
}

// Partition cuts spans into the parts that are in the set and the others, in order.
func (s SpanSet) Partition(spans []Span) (inside, outside []Span) {
	for _, rest := range spans {
		hasRest := !rest.IsEmpty()
		for _, own := range s.findSpansFrom(rest.Start) {
			part := own.Intersect(rest)
			if !hasRest || part.IsEmpty() {
				break
			}
			if bytes.Compare(rest.Start, part.Start) < 0 {
				outside = append(outside, Span{Start: rest.Start, End: part.Start})
			}
			inside, rest.Start, hasRest = append(inside, part), part.End, !bytes.Equal(part.End, rest.End)
		}
		if hasRest {
			outside = append(outside, rest)
		}
	}
	return inside, outside
}

// IntersectSpans returns the parts of spans that are in the set. The caller must not change them.
// The span of all keys costs no allocation.
func (s SpanSet) IntersectSpans(spans []Span) []Span {
	if len(spans) == 1 && len(spans[0].Start) == 0 && len(spans[0].End) == 0 {
		return s.spans
	}
	var inside []Span
	for _, span := range spans {
		following := s.findSpansFrom(span.Start)
		following = following[:sort.Search(len(following), func(index int) bool { return following[index].Intersect(span).IsEmpty() })]
		inside = slices.Grow(inside, len(following))
		for _, own := range following {
			inside = append(inside, own.Intersect(span))
		}
	}
	return inside
}

// RemoveSpans returns the keys of the set that are not in removed.
func (s SpanSet) RemoveSpans(removed SpanSet) SpanSet {
	_, outside := removed.Partition(s.spans)
	return SpanSet{outside}
}

// Code implements codec.Value.
func (s *SpanSet) Code(c *codec.Codec) {
	spans := s.spans
	if c.IsDecoding() {
		spans = nil
	}
	if codec.Slice(c, &spans, (*Span).Code); c.IsDecoding() {
		// A set outlives the entry or checkpoint that it came from.
		for index, span := range spans {
			spans[index] = Span{Start: bytes.Clone(span.Start), End: bytes.Clone(span.End)}
		}
		*s = MakeSpanSet(spans)
	}
}
