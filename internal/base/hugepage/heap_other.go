//go:build !linux || race

package hugepage

// reserveHeapRegion leaves the heap as it is. The race detector would allocate shadow memory for the reservation.
func reserveHeapRegion(int) (region heapRegion, regionBytes int) { return nil, 0 }
