package client

import (
	"sync"

	"github.com/lemonfield-pay/parakv/internal/base/invariants"
)

// byteBuffer holds an encoded request or frame until it is sent. It is not kept until
// the response, so that the next request finds it in the core's cache.
type byteBuffer struct{ bytes []byte }

// maxPooledBytes covers the frame of a chunk.
const maxPooledBytes = largeRequestBytes + 16<<10

var byteBufferPool = sync.Pool{New: func() any { return &byteBuffer{} }}

func takeByteBuffer() *byteBuffer { return byteBufferPool.Get().(*byteBuffer) }

func (b *byteBuffer) release() {
	if cap(b.bytes) <= maxPooledBytes {
		invariants.PoisonBytes(b.bytes)
		b.bytes = b.bytes[:0]
		byteBufferPool.Put(b)
	}
}
