package slab

import "testing"

func TestObjectsAreDistinctUntilFreedAndRetentionIsBounded(t *testing.T) {
	type object [1 << 10]int64
	var s Slab[object]
	var taken []*object
	for index := range int64(2 * maxRetainedBytes / s.getObjectBytes()) {
		taken = append(taken, s.Take())
		taken[index][0] = index + 1
	}
	for index, o := range taken {
		if o[0] != int64(index+1) {
			t.Fatalf("the object at index=%d has value=%d", index, o[0])
		}
		s.Free(o)
	}
	reusedCount := 0
	for s.Take()[0] != 0 {
		reusedCount++
	}
	if reusedCount != len(taken)/2 {
		t.Fatalf("reused_count=%d, expected %d", reusedCount, len(taken)/2)
	}
}
