//go:build !linux

package mvcc

// requestHugePages does nothing, because only Linux offers the operation.
func requestHugePages([]byte) {}
