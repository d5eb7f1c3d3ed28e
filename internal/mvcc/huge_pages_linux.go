package mvcc

import (
	"os"
	"unsafe"

	"golang.org/x/sys/unix"
)

// requestHugePages discards the pages of memory, which must be zero, so that its
// next use faults in huge ones. That only affects speed, so errors are ignored.
func requestHugePages(memory []byte) {
	pageMask := os.Getpagesize() - 1
	memory = memory[int(-uintptr(unsafe.Pointer(&memory[0])))&pageMask:]
	memory = memory[:len(memory)&^pageMask]
	_ = unix.Madvise(memory, unix.MADV_DONTNEED)
	_ = unix.Madvise(memory, unix.MADV_HUGEPAGE)
}
