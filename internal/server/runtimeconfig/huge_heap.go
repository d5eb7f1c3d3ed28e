package runtimeconfig

import "github.com/lemonfield-pay/parakv/internal/base/hugepage"

// A heap under load has its headroom and the live objects. The reservation is only address space, but it
// stays far below the memory, because a kernel may refuse a mapping that it could not back.
const (
	maxHugeHeapBytes      = 2 * maxHeadroomLimitBytes
	memoryPerHugeHeapByte = memoryPerHeadroomByte / 2
)

// ReserveHugeHeap puts the heap that a node with memoryBytes uses under load on huge pages.
func ReserveHugeHeap(memoryBytes uint64) *hugepage.Heap {
	return hugepage.ReserveHeap(int(min(memoryBytes/memoryPerHugeHeapByte, maxHugeHeapBytes)))
}
