package mvcc

import "unsafe"

const (
	minPageBytes  = 4 << 10
	hugePageBytes = 2 << 20
)

// makeResidentSlice is make for a table without pointers that is accessed at
// random. A large one gets huge pages, which spare a page walk at most accesses,
// and its page faults are taken here instead of on an event loop. That takes
// milliseconds, so the caller is a background task.
func makeResidentSlice[T any](length int) []T {
	elements := make([]T, length)
	byteCount := length * int(unsafe.Sizeof(elements[0]))
	if byteCount < hugePageBytes {
		return elements
	}
	memory := unsafe.Slice((*byte)(unsafe.Pointer(&elements[0])), byteCount)
	requestHugePages(memory)
	// MADV_POPULATE_WRITE would lock the address space, and block an event loop
	// whose allocator grows. Stores lock only this mapping.
	for offset := 0; offset < byteCount; offset += minPageBytes {
		memory[offset] = 0
	}
	return elements
}
