package mvcc

import "unsafe"

const hugePageBytes = 2 << 20

// makeResidentSlice is make for a table without pointers that is accessed at
// random. A large one gets huge pages, which spare a page walk at most accesses,
// and its page faults are taken here instead of on an event loop. That takes
// milliseconds, so the caller is a background task.
func makeResidentSlice[T any](length int) []T {
	elements := make([]T, length)
	if byteCount := length * int(unsafe.Sizeof(elements[0])); byteCount >= hugePageBytes {
		populateHugePages(unsafe.Slice((*byte)(unsafe.Pointer(&elements[0])), byteCount))
	}
	return elements
}
