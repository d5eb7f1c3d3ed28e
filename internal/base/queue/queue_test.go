package queue

import (
	"slices"
	"testing"
)

func TestDeleteMatchesTheStandardFunctionAndLeavesALongTailInPlace(t *testing.T) {
	const length = 2 * shortLength
	original := make([]int, length)
	for index := range original {
		original[index] = index + 1
	}
	for start := range length {
		for end := start; end <= length; end++ {
			items := slices.Clone(original)
			actual := Delete(items, start, end)
			if expected := slices.Delete(slices.Clone(original), start, end); !slices.Equal(actual, expected) {
				t.Fatalf("start=%d end=%d: items=%v, expected %v", start, end, actual, expected)
			}
			if end < shortLength/2 && &actual[len(actual)-1] != &items[length-1] {
				t.Fatalf("start=%d end=%d moved the last item", start, end)
			}
		}
	}
}
