//go:build !linux

package mvcc

// populateHugePages takes the page faults of memory, which must be zero. Only
// Linux offers huge pages on request.
func populateHugePages(memory []byte) { clear(memory) }
