//go:build !race

package hugepage

import (
	"runtime"
	"runtime/debug"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// reservationPieceBytes bounds what the runtime clears if a piece overlaps memory that it has used before.
const reservationPieceBytes = 16 << 20

// addressRegion is a heapRegion that starts at a multiple of PageBytes. The runtime never unmaps its heap.
type addressRegion struct{ start, byteCount uintptr }

// reserveHeapRegion makes the runtime map about byteCount bytes of heap, by allocating and freeing them without
// an access. Advice for an address that it maps later would be lost. The result is nil if the kernel has no huge pages.
func reserveHeapRegion(byteCount int) (region heapRegion, regionBytes int) {
	previousPercent := debug.SetGCPercent(-1)
	start, end := allocateAdjacentPieces(byteCount / reservationPieceBytes)
	debug.SetGCPercent(previousPercent)
	debug.FreeOSMemory()
	start, end = (start+PageBytes-1)&^(PageBytes-1), end&^(PageBytes-1)
	r := addressRegion{start: start, byteCount: end - start}
	if end <= start || r.advise(0, r.byteCount, unix.MADV_HUGEPAGE) != nil {
		return nil, 0
	}
	return r, int(r.byteCount)
}

// allocateAdjacentPieces returns the addresses from the first piece to the last, which are garbage afterwards.
func allocateAdjacentPieces(pieceCount int) (start, end uintptr) {
	pieces := make([][]byte, pieceCount)
	for index := range pieces {
		pieces[index] = make([]byte, reservationPieceBytes)
		address := uintptr(unsafe.Pointer(&pieces[index][0]))
		if index == 0 {
			start = address
		} else if address < end || address > end+PageBytes {
			break // The heap continues elsewhere.
		}
		end = address + reservationPieceBytes
	}
	runtime.KeepAlive(pieces)
	return start, end
}

func (r addressRegion) advise(offset, byteCount uintptr, advice int) error {
	_, _, errno := syscall.Syscall(unix.SYS_MADVISE, r.start+offset, byteCount, uintptr(advice))
	if errno != 0 {
		return errno
	}
	return nil
}

// populatePage changes no byte, so the runtime may be using the page.
func (r addressRegion) populatePage(offset int) (duration time.Duration, err error) {
	duration = measureCPUTime(func() { err = r.advise(uintptr(offset), PageBytes, unix.MADV_POPULATE_WRITE) })
	return duration, err
}

// limitHugePages ignores errors, which leave the earlier advice in effect.
func (r addressRegion) limitHugePages(offset int) {
	_ = r.advise(0, uintptr(offset), unix.MADV_HUGEPAGE)
	_ = r.advise(uintptr(offset), r.byteCount-uintptr(offset), unix.MADV_NOHUGEPAGE)
}
