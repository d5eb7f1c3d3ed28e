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
	usesHugePages := !processFaults.hasSlowFaults() && syscall.Madvise(aligned, syscall.MADV_HUGEPAGE) == nil
	// MADV_POPULATE_WRITE would hold the address space's lock, which any goroutine needs to grow the heap.
	hugeBytes := 0
	for ; usesHugePages && hugeBytes < byteCount && !processFaults.hasSlowFaults(); hugeBytes += PageBytes {
		processFaults.observeFault(measureCPUTime(func() { aligned[hugeBytes] = 0 }))
	}
	if hugeBytes < byteCount {
		_ = syscall.Madvise(aligned[hugeBytes:], syscall.MADV_NOHUGEPAGE) // It fails only if the kernel has no huge pages.
	}
	// The kernel may have used a small page for any fault.
	for offset := 0; offset < byteCount; offset += smallPageBytes {
		aligned[offset] = 0
	}
	return region, aligned
}
