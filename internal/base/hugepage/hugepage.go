package hugepage

import (
	"runtime"
	"sync/atomic"
	"syscall"
	"unsafe"
)

const (
	// PageBytes is the size from which a slice is outside Go's heap.
	PageBytes      = 2 << 20
	smallPageBytes = 4 << 10
)

var isEnabled atomic.Bool

// Enable makes later slices of the process use huge pages, which save about a tenth of a node's CPU.
// It is for a process whose event loops have cores of their own: if a hypervisor backs memory on
// first use, each page blocks a core for about 20 ms (journal/unproven-mechanisms.md).
func Enable() { isEnabled.Store(true) }

// Mapping owns the memory of a slice. The slice is valid until Release, and only while
// the Mapping is reachable. It is nil for a slice on Go's heap.
type Mapping struct {
	region  []byte
	cleanup runtime.Cleanup
}

// MakeSlice returns length zeroed elements, which must contain no pointers.
func MakeSlice[T any](length int) (elements []T, mapping *Mapping) {
	var element T
	elementBytes := int(unsafe.Sizeof(element))
	if length*elementBytes >= PageBytes {
		if region, aligned := mapRegion(length * elementBytes); region != nil {
			elements, mapping = CastSlice[T](aligned), &Mapping{region: region}
			mapping.cleanup = runtime.AddCleanup(mapping, unmapRegion, region)
		}
	}
	if mapping == nil {
		elements = make([]T, length)
	}
	// MADV_POPULATE_WRITE would hold the lock of the address space, which a loop needs to grow the heap.
	for index := 0; index < length; index += max(smallPageBytes/elementBytes, 1) {
		clear(elements[index : index+1])
	}
	return elements, mapping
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
