package bufferpool

import (
	"slices"
	"sync"
	"weak"

	"github.com/lemonfield-pay/parakv/internal/base/invariants"
)

const (
	// minWeakBytes is the smallest buffer that is worth the mutex and a weak pointer.
	minWeakBytes = 64 << 10
	// maxWeakBufferCount bounds the search of WeakPool.Grow.
	maxWeakBufferCount = 32
	// A new buffer has 1/slackDivisor more capacity than requested, so that it fits later requests of a similar size.
	slackDivisor = 8
)

// WeakPool reuses large buffers until the next garbage collection, which frees those that are not in use.
// Periodic work, such as a flush, thereby causes no collections and retains no memory. A sync.Pool would
// keep a copy per processor, and ignore the sizes. The zero value is ready, and any goroutine may call it.
type WeakPool struct {
	mutex sync.Mutex
	free  []weak.Pointer[[]byte]
}

// Grow is slices.Grow. If it replaces buffer, it frees that.
func (p *WeakPool) Grow(buffer []byte, byteCount int) []byte {
	totalBytes := len(buffer) + byteCount
	if totalBytes <= cap(buffer) || totalBytes < minWeakBytes {
		return slices.Grow(buffer, byteCount)
	}
	grown := p.takeBuffer(totalBytes)
	if grown == nil {
		grown = make([]byte, 0, totalBytes+totalBytes/slackDivisor)
	}
	grown = append(grown, buffer...)
	p.Free(buffer)
	return grown
}

// takeBuffer returns an empty buffer with a capacity of byteCount to 1.5 times that, or nil.
func (p *WeakPool) takeBuffer(byteCount int) []byte {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for index, pointer := range slices.Backward(p.free) {
		buffer := pointer.Value()
		if buffer != nil && cap(*buffer) >= byteCount && cap(*buffer) <= byteCount+byteCount/2 {
			p.free = slices.Delete(p.free, index, index+1)
			return *buffer
		}
	}
	return nil
}

// Free takes a buffer that nothing uses any more, up to its capacity.
func (p *WeakPool) Free(buffer []byte) {
	if cap(buffer) < minWeakBytes {
		return
	}
	invariants.PoisonBytes(buffer)
	pointer := weak.Make(new(buffer[:0]))
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if len(p.free) == maxWeakBufferCount {
		p.free = slices.Delete(p.free, 0, 1)
	}
	p.free = append(p.free, pointer)
}
