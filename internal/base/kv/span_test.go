package kv

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"
)

// sampleKeys includes adjacent keys and prefixes of one another.
var sampleKeys = [][]byte{{0}, []byte("a"), []byte("a\x00"), []byte("a\x00\x00"), []byte("ab"), []byte("b"), {0xff}, {0xff, 0xff}}

func sampleSpan(random *rand.Rand) Span {
	bounds := append([][]byte{nil}, sampleKeys...)
	return Span{Start: sampleElement(random, bounds), End: sampleElement(random, bounds)}
}

func TestIntersectionHasTheKeysOfBothSpans(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for range 5000 {
		left, right := sampleSpan(random), sampleSpan(random)
		both := left.Intersect(right)
		for _, key := range sampleKeys {
			if expected := left.Contains(key) && right.Contains(key); both.Contains(key) != expected || (expected && both.IsEmpty()) {
				t.Fatalf("intersection of %q and %q is %q; key=%q, expected contained=%t", left, right, both, key, expected)
			}
		}
	}
}

func TestMergedSpansAreTheSortedDisjointUnion(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for range 5000 {
		spans := []Span{sampleSpan(random), sampleSpan(random), sampleSpan(random), sampleSpan(random)}
		merged := MergeSpans(slices.Clone(spans))
		for index, span := range merged {
			if span.IsEmpty() || (index > 0 && (len(merged[index-1].End) == 0 || bytes.Compare(merged[index-1].End, span.Start) >= 0)) {
				t.Fatalf("spans=%q: merged=%q has an empty, unsorted or adjacent span", spans, merged)
			}
		}
		for _, key := range sampleKeys {
			containsKey := func(span Span) bool { return span.Contains(key) }
			if slices.ContainsFunc(spans, containsKey) != slices.ContainsFunc(merged, containsKey) {
				t.Fatalf("spans=%q and merged=%q differ on key=%q", spans, merged, key)
			}
		}
	}
}

func TestSplitAfterCoversTheLastKeyAndThoseBeforeIt(t *testing.T) {
	for reverse, direction := range map[bool]int{false: 1, true: -1} {
		for _, lastKey := range sampleKeys {
			covered, remaining := Span{}.SplitAfter(lastKey, reverse)
			for _, key := range sampleKeys {
				if expected := direction*bytes.Compare(key, lastKey) <= 0; covered.Contains(key) != expected || remaining.Contains(key) == expected {
					t.Errorf("reverse=%t last_key=%q: covered=%q remaining=%q misplace key=%q", reverse, lastKey, covered, remaining, key)
				}
			}
		}
	}
}

func TestPointSpanHasOneKeyAndDoesNotWriteToItsBuffer(t *testing.T) {
	buffer := []byte("ab")
	span := MakePointSpan(buffer[:1])
	for _, key := range sampleKeys {
		if span.Contains(key) != (string(key) == "a") {
			t.Errorf("span=%q is wrong about key=%q", span, key)
		}
	}
	if string(buffer) != "ab" {
		t.Errorf("buffer=%q, expected it unchanged", buffer)
	}
}

func TestLimitedSpanHasTheFirstKeysInScanOrder(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for range 5000 {
		span, reverse, maxKeyCount := sampleSpan(random), random.IntN(2) == 0, 1+random.IntN(4)
		ordered, direction := slices.Clone(sampleKeys), 1
		if reverse {
			slices.Reverse(ordered)
			direction = -1
		}
		listKeys := func(s Span) [][]byte {
			return slices.DeleteFunc(slices.Clone(ordered), func(key []byte) bool { return !s.Contains(key) })
		}
		limited := span.LimitKeys(reverse, maxKeyCount, func(start []byte, visit func([]byte) bool) {
			for _, key := range ordered {
				if (len(start) == 0 || direction*bytes.Compare(key, start) >= 0) && !visit(key) {
					return
				}
			}
		})
		expected := listKeys(span)
		if expected = expected[:min(len(expected), maxKeyCount)]; !slices.EqualFunc(listKeys(limited), expected, bytes.Equal) {
			t.Fatalf("span=%q reverse=%t max_key_count=%d has keys=%q, expected %q", span, reverse, maxKeyCount, listKeys(limited), expected)
		}
	}
}
