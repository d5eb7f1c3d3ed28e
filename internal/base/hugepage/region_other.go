//go:build !linux || race

package hugepage

// mapRegion selects Go's heap. The race detector ignores atomic operations outside it.
func mapRegion(int) (region, aligned []byte) { return nil, nil }
