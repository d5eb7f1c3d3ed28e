package mvcc

import "unsafe"

const minPageBytes = 4 << 10

// makeResidentSlice is make for a table that is accessed at random. It takes the
// page faults, which an event loop would otherwise take one at each access. That
// lasts milliseconds for a large table, so the caller is a background task.
func makeResidentSlice[T any](length int) []T {
	elements := make([]T, length)
	step := max(minPageBytes/int(unsafe.Sizeof(elements[0])), 1)
	for index := 0; index < length; index += step {
		clear(elements[index : index+1])
	}
	return elements
}
