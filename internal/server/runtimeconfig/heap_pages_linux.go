package runtimeconfig

import (
	"unsafe"

	"golang.org/x/sys/unix"
)

// populateChunkBytes bounds the time for which the kernel locks the address space.
const populateChunkBytes = 2 << 20

// useHugePages asks for huge pages at the addresses of block. The returned function makes them
// resident without changing their contents, so it may run after the heap has reused them.
// An old kernel rejects either request, which costs only speed.
func useHugePages(block []byte) (populate func()) {
	_ = unix.Madvise(block, unix.MADV_HUGEPAGE)
	start, size := uintptr(unsafe.Pointer(&block[0])), uintptr(len(block))
	return func() {
		for offset := uintptr(0); offset < size; offset += populateChunkBytes {
			_, _, _ = unix.Syscall(unix.SYS_MADVISE, start+offset, min(populateChunkBytes, size-offset), unix.MADV_POPULATE_WRITE)
		}
	}
}
