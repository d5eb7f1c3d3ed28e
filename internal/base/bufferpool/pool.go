package bufferpool

import (
	"bytes"
	"math/bits"

	"github.com/lemonfield-pay/parakv/internal/base/invariants"
	"github.com/lemonfield-pay/parakv/internal/base/prefetch"
)

const (
	// A buffer of size class n has a capacity of 1<<n bytes.
	minSizeClass, maxSizeClass = 6, 16
	// maxFreeBytesPerClass bounds the memory that a Pool keeps after a burst.
	maxFreeBytesPerClass = 1 << 20
	// maxPrefetchedBytes of the next free buffer are loaded, which covers a lock.
	maxPrefetchedBytes = 256
)

// Pool holds free buffers by size class. The zero Pool is empty.
type Pool struct {
	free [maxSizeClass + 1][][]byte
}

func getSizeClass(byteCount int) int { return max(minSizeClass, bits.Len(uint(byteCount-1))) }

// CopyBytes returns a copy of data, or nil if it is empty. It uses the most recently
// freed buffer, which is likely still in the cache.
func (p *Pool) CopyBytes(data []byte) []byte {
	switch class := getSizeClass(len(data)); {
	case len(data) == 0:
		return nil
	case class > maxSizeClass:
		return bytes.Clone(data)
	case len(p.free[class]) == 0:
		return append(make([]byte, 0, 1<<class), data...)
	default:
		free, last := p.free[class], len(p.free[class])-1
		buffer := free[last]
		free[last], p.free[class] = nil, free[:last]
		if last > 0 {
			prefetch.LoadBytes(free[last-1][:min(len(data), maxPrefetchedBytes)])
		}
		return append(buffer, data...)
	}
}

// FreeBytes takes a buffer that nothing uses any more, up to its capacity.
func (p *Pool) FreeBytes(buffer []byte) {
	invariants.PoisonBytes(buffer)
	if class := getSizeClass(cap(buffer)); class <= maxSizeClass && cap(buffer) == 1<<class && len(p.free[class])<<class < maxFreeBytesPerClass {
		p.free[class] = append(p.free[class], buffer[:0])
	}
}
