//go:build !race

package hugepage

import (
	"syscall"
	"unsafe"
)

// mapRegion returns a mapping and its aligned byteCount bytes, or nil.
func mapRegion(byteCount int) (region, aligned []byte) {
	region, err := syscall.Mmap(-1, 0, byteCount+PageBytes, syscall.PROT_READ|syscall.PROT_WRITE, syscall.MAP_ANON|syscall.MAP_PRIVATE)
	if err != nil {
		return nil, nil
	}
	aligned = region[-uintptr(unsafe.Pointer(&region[0]))%PageBytes:][:byteCount:byteCount]
	if isEnabled.Load() {
		_ = syscall.Madvise(aligned, syscall.MADV_HUGEPAGE) // It fails only if the kernel has no huge pages.
	}
	return region, aligned
}
