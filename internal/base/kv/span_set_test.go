package kv

import (
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"
)

func TestSpanSetContainsExactlyTheKeysOfItsSpans(t *testing.T) {
	const keyCount = 8
	random := rand.New(rand.NewPCG(1, 1))
	// One bound in keyCount is empty, which is the start or the end of the key space.
	makeBound := func() []byte {
		if value := random.IntN(keyCount); value > 0 {
			return []byte{byte(value)}
		}
		return nil
	}
	for range 10_000 {
		spans := make([]Span, random.IntN(5))
		for index := range spans {
			spans[index] = Span{Start: makeBound(), End: makeBound()}
		}
		original, middle := slices.Clone(spans), random.IntN(len(spans)+1)
		set := MakeSpanSet(spans[:middle]).AddSpans(spans[middle:])
		if !reflect.DeepEqual(spans, original) {
			t.Fatalf("spans=%v changed to %v", original, spans)
		}
		cut := Span{Start: makeBound(), End: makeBound()}
		inside, outside := set.Partition([]Span{cut})
		if set.Overlaps(cut) != (len(inside) > 0) || set.Covers(cut) != (len(outside) == 0) || slices.ContainsFunc(slices.Concat(inside, outside), Span.IsEmpty) {
			t.Fatalf("spans=%v cut=%v: overlaps=%t covers=%t inside=%v outside=%v", spans, cut, set.Overlaps(cut), set.Covers(cut), inside, outside)
		}
		if intersection := set.IntersectSpans([]Span{cut}); fmt.Sprint(intersection) != fmt.Sprint(inside) {
			t.Fatalf("spans=%v cut=%v: intersection=%v, expected %v", spans, cut, intersection, inside)
		}
		for value := range byte(keyCount) {
			key := []byte{value}
			if MakeSpanSet(inside).Contains(key) != (cut.Contains(key) && set.Contains(key)) || MakeSpanSet(outside).Contains(key) != (cut.Contains(key) && !set.Contains(key)) {
				t.Fatalf("spans=%v cut=%v key=%v: inside=%v outside=%v", spans, cut, key, inside, outside)
			}
			if expected := slices.ContainsFunc(spans, func(span Span) bool { return span.Contains(key) }); set.Contains(key) != expected {
				t.Fatalf("spans=%v key=%v: Contains=%v, expected %v", spans, key, !expected, expected)
			}
		}
	}
}

func TestDropSpansBeforeKeepsTheSpansThatEndAboveTheKey(t *testing.T) {
	var spans []Span
	for index := range byte(20) {
		spans = append(spans, Span{Start: []byte{2 * index}, End: []byte{2*index + 1}})
	}
	for value := range 2 * len(spans) {
		if kept, expected := DropSpansBefore(spans, []byte{byte(value)}), spans[(value+1)/2:]; !reflect.DeepEqual(kept, expected) {
			t.Errorf("key=%d: kept=%v, expected %v", value, kept, expected)
		}
	}
}
