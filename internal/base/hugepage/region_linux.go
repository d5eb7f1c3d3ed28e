//go:build !race

package hugepage

import (
	"syscall"
	"unsafe"
)

// mapRegion returns a mapping and its aligned, resident byteCount bytes, or nil.
func mapRegion(byteCount int) (region, aligned []byte) {
	region, err := syscall.Mmap(-1, 0, byteCount+PageBytes, syscall.PROT_READ|syscall.PROT_WRITE, syscall.MAP_ANON|syscall.MAP_PRIVATE)
	if err != nil {
		return nil, nil
	}
	aligned = region[-uintptr(unsafe.Pointer(&region[0]))%PageBytes:][:byteCount:byteCount]
	_ = syscall.Madvise(aligned, syscall.MADV_HUGEPAGE) // Without it the pages are small.
	for offset := 0; offset < byteCount; offset += smallPageBytes {
		touchPage(&aligned[offset])
	}
	return region, aligned
}

// touchPage takes a page fault, which in a virtual machine can last over 10 ms for a
// huge page. The scheduler treats it as a system call, so it delays no stop-the-world.
// A real one, such as MADV_POPULATE_WRITE, would hold the address space's lock, which
// any goroutine needs to grow the heap.
//
//go:nosplit
func touchPage(address *byte) {
	enterSystemCall()
	*address = 0
	exitSystemCall()
}

// The runtime keeps both functions linkable: see go.dev/issue/67401.
//
//go:linkname enterSystemCall runtime.entersyscall
func enterSystemCall()

//go:linkname exitSystemCall runtime.exitsyscall
func exitSystemCall()
