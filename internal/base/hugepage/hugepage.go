package hugepage

import (
	"runtime"
	"syscall"
	"unsafe"
)

const (
	// PageBytes is the size from which a slice is outside Go's heap.
	PageBytes      = 2 << 20
	smallPageBytes = 4 << 10
)

// Mapping owns the memory of a slice. The slice is valid until Release, and only while
// the Mapping is reachable. It is nil for a slice on Go's heap.
type Mapping struct {
	region  []byte
	cleanup runtime.Cleanup
}

// MakeSlice returns length zeroed elements, which must contain no pointers.
func MakeSlice[T any](length int) ([]T, *Mapping) {
	var element T
	elementBytes := int(unsafe.Sizeof(element))
	if length*elementBytes >= PageBytes {
		if region, aligned := mapRegion(length * elementBytes); region != nil {
			mapping := &Mapping{region: region}
			mapping.cleanup = runtime.AddCleanup(mapping, unmapRegion, region)
			return CastSlice[T](aligned), mapping
		}
	}
	elements := make([]T, length)
	for index := 0; index < length; index += max(smallPageBytes/elementBytes, 1) {
		clear(elements[index : index+1])
	}
	return elements, nil
}

// Release returns the memory to the system. It may be called once.
func (m *Mapping) Release() {
	if m != nil {
		m.cleanup.Stop()
		unmapRegion(m.region)
	}
}

func unmapRegion(region []byte) { _ = syscall.Munmap(region) }

// CastSlice reinterprets the whole capacity of elements. Neither type may contain pointers.
func CastSlice[To, From any](elements []From) []To {
	var to To
	var from From
	return unsafe.Slice((*To)(unsafe.Pointer(unsafe.SliceData(elements))), uintptr(cap(elements))*unsafe.Sizeof(from)/unsafe.Sizeof(to))
}
