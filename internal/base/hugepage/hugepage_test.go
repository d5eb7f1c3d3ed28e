package hugepage

import (
	"runtime"
	"testing"
)

func TestSlicesAreZeroedAndSurviveCollections(t *testing.T) {
	for _, length := range []int{0, 1, PageBytes/8 - 1, PageBytes / 8, PageBytes/4 + 3} {
		elements, mapping := MakeSlice[uint64](length)
		if len(elements) != length || cap(elements) != length {
			t.Fatalf("length=%d and capacity=%d, expected %d", len(elements), cap(elements), length)
		}
		for index := range elements {
			elements[index] += uint64(index)
		}
		runtime.GC()
		for index, element := range elements {
			if element != uint64(index) {
				t.Fatalf("length=%d: element=%d, expected %d", length, element, index)
			}
		}
		mapping.Release()
	}
}
