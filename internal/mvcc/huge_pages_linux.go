package mvcc

import (
	"os"
	"slices"
	"unsafe"

	"golang.org/x/sys/unix"
)

// populateHugePages replaces the pages of memory, which must be zero, with huge
// ones. That only affects speed, so errors are ignored.
func populateHugePages(memory []byte) {
	pageMask := os.Getpagesize() - 1
	memory = memory[int(-uintptr(unsafe.Pointer(&memory[0])))&pageMask:]
	memory = memory[:len(memory)&^pageMask]
	_ = unix.Madvise(memory, unix.MADV_DONTNEED)
	_ = unix.Madvise(memory, unix.MADV_HUGEPAGE)
	// Each call is short, because the heap cannot grow during it.
	for pages := range slices.Chunk(memory, hugePageBytes) {
		_ = unix.Madvise(pages, unix.MADV_POPULATE_WRITE)
	}
}
