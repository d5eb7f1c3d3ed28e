package kv

import (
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
		for value := range byte(keyCount) {
			key := []byte{value}
			if expected := slices.ContainsFunc(spans, func(span Span) bool { return span.Contains(key) }); set.Contains(key) != expected {
				t.Fatalf("spans=%v key=%v: Contains=%v, expected %v", spans, key, !expected, expected)
			}
		}
	}
}
