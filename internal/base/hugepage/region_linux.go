//go:build !race

package hugepage

import (
	"sync/atomic"
	"syscall"
	"time"
	"unsafe"
)

// maxFaultDuration is about ten times as long as clearing a huge page.
const maxFaultDuration = 2 * time.Millisecond

// hasSlowFaults ends the use of huge pages in the process. If a hypervisor backs memory
// on first use, each one blocks a core for about 20 ms, and every thread that waits for it.
// Small pages cost about 7 µs per transfer: see journal/store-stalls.md.
var hasSlowFaults atomic.Bool

// mapRegion returns a mapping and its aligned, resident byteCount bytes, or nil.
func mapRegion(byteCount int) (region, aligned []byte) {
	region, err := syscall.Mmap(-1, 0, byteCount+PageBytes, syscall.PROT_READ|syscall.PROT_WRITE, syscall.MAP_ANON|syscall.MAP_PRIVATE)
	if err != nil {
		return nil, nil
	}
	aligned = region[-uintptr(unsafe.Pointer(&region[0]))%PageBytes:][:byteCount:byteCount]
	usesHugePages := !hasSlowFaults.Load() && syscall.Madvise(aligned, syscall.MADV_HUGEPAGE) == nil
	// MADV_POPULATE_WRITE would hold the address space's lock, which any goroutine needs to grow the heap.
	offset := 0
	for ; usesHugePages && offset < byteCount && !hasSlowFaults.Load(); offset += smallPageBytes {
		start := time.Now()
		if aligned[offset] = 0; offset%PageBytes == 0 && time.Since(start) > maxFaultDuration {
			hasSlowFaults.Store(true)
		}
	}
	if nextPage := (offset + PageBytes - 1) / PageBytes * PageBytes; nextPage < byteCount {
		_ = syscall.Madvise(aligned[nextPage:], syscall.MADV_NOHUGEPAGE) // It fails only if the kernel has no huge pages.
	}
	for ; offset < byteCount; offset += smallPageBytes {
		aligned[offset] = 0
	}
	return region, aligned
}
