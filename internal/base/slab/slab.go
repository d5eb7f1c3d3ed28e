package slab

import (
	"fmt"
	"slices"
	"unsafe"

	"github.com/lemonfield-pay/parakv/internal/base/invariants"
	"github.com/lemonfield-pay/parakv/internal/base/prefetch"
)

const (
	minChunkBytes = 4 << 10
	maxChunkBytes = 512 << 10
	// maxRetainedBytes bounds the memory that a Slab keeps after a burst.
	maxRetainedBytes = 16 << 20
	// Objects are freed and taken in different batches, so a free one has usually left the cache.
	prefetchDistance, maxPrefetchedObjectBytes = 2, 1 << 10
)

// Slab allocates objects in chunks that double in size. Every object must be freed, because a
// chunk keeps alive what any of its objects refers to. The zero value is ready.
type Slab[T any] struct {
	free       []*T
	unused     []T
	chunkBytes int
}

func (s *Slab[T]) getObjectBytes() int { return int(unsafe.Sizeof(s.unused[0])) }

// Take returns a zero object, or the most recently freed one as it was left.
func (s *Slab[T]) Take() *T {
	if last := len(s.free) - 1; last >= 0 {
		object := s.free[last]
		s.free = s.free[:last]
		if last >= prefetchDistance && s.getObjectBytes() <= maxPrefetchedObjectBytes {
			prefetch.LoadObject(s.free[last-prefetchDistance])
		}
		return object
	}
	if len(s.unused) == 0 {
		if s.chunkBytes >= maxRetainedBytes {
			return new(T)
		}
		s.unused = make([]T, 1+min(max(s.chunkBytes, minChunkBytes), maxChunkBytes)/s.getObjectBytes())
		s.chunkBytes += len(s.unused) * s.getObjectBytes()
	}
	object := &s.unused[0]
	s.unused = s.unused[1:]
	return object
}

// Free takes an object that nothing uses any more.
func (s *Slab[T]) Free(object *T) {
	const checkedCount = 64
	if invariants.Enabled && slices.Contains(s.free[max(0, len(s.free)-checkedCount):], object) {
		panic(fmt.Sprintf("an object of type %T is freed twice", object))
	}
	if len(s.free)*s.getObjectBytes() < maxRetainedBytes {
		s.free = append(s.free, object)
	}
}
