package bufferpool

import (
	"sync"

	"github.com/lemonfield-pay/parakv/internal/base/invariants"
)

// A buffer of a capacity between these bounds is large. A new one costs more in page faults
// than its copy does, and a piece of a large request needs several on each node.
const MinLargeBytes, maxLargeBytes = 128 << 10, 4 << 20

var largeBuffers sync.Pool

// GrowLarge returns buffer with a capacity of at least byteCount more bytes if a freed large
// buffer has that, and otherwise buffer itself. Any goroutine may call it.
func GrowLarge(buffer []byte, byteCount int) []byte {
	totalBytes := len(buffer) + byteCount
	if totalBytes <= cap(buffer) || totalBytes < MinLargeBytes || totalBytes > maxLargeBytes {
		return buffer
	}
	// One that is too small is dropped, so the pool adapts to the sizes in use.
	if freed, isFound := largeBuffers.Get().(*[]byte); isFound && cap(*freed) >= totalBytes {
		return append((*freed)[:0], buffer...)
	}
	return buffer
}

// FreeLarge takes a buffer that nothing uses any more, up to its capacity. Any goroutine may call it.
func FreeLarge(buffer []byte) {
	if cap(buffer) >= MinLargeBytes && cap(buffer) <= maxLargeBytes {
		invariants.PoisonBytes(buffer)
		largeBuffers.Put(new(buffer))
	}
}
