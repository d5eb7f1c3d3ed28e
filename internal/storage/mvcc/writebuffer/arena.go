package writebuffer

import (
	"slices"
	"sync/atomic"

	"github.com/lemonfield-pay/parakv/internal/base/prefetch"
	"github.com/lemonfield-pay/parakv/internal/storage/mvcc/rowcodec"
)

const (
	addressOffsetBits = 21
	// addressBits leaves room for a hash tag in the same word.
	addressBits   = 40
	minChunkBytes = 4 << 10
	MaxChunkBytes = 1 << addressOffsetBits
	// maxHeapChunkBytes limits the chunks that a commit allocates if the pool has none.
	maxHeapChunkBytes = 64 << 10
	// LargeRowBytes is the size from which a row is a chunk of its own.
	LargeRowBytes = MaxChunkBytes / 8
)

// rowAddress is a chunk index and an offset in an arena. Addresses are positive
// and increase in the order of appending.
type rowAddress uint64

// arena stores rows in chunks that the garbage collector does not scan. One
// goroutine appends at a time. Any may read a row whose address it has been given.
type arena struct {
	// chunks starts with an empty chunk, so that no address is zero.
	chunks atomic.Pointer[[][]byte]
	// free is the unused end of the last chunk. It starts at nextAddress.
	free        []byte
	nextAddress rowAddress
	// pool may be nil. pooledChunks are those that it can take back.
	pool         *Pool
	pooledChunks [][]byte
	// largeRows are the rows that largeRowPool takes back.
	largeRows [][]byte
	// abbreviator is that of all sort entries of the arena.
	abbreviator
}

func newArena(pool *Pool, keys abbreviator) *arena {
	a := &arena{pool: pool, abbreviator: keys}
	a.chunks.Store(&[][]byte{nil})
	return a
}

// appendBatchRow takes ownership of a large row, which a Batch took from largeRowPool, and copies a small one.
func (a *arena) appendBatchRow(r rowcodec.Row) rowAddress {
	if len(r) < LargeRowBytes {
		return a.appendRow(r)
	}
	a.largeRows = append(a.largeRows, r)
	return a.appendRowAsChunk(r)
}

func (a *arena) appendRowAsChunk(r rowcodec.Row) rowAddress {
	address := a.appendChunk(r)
	a.nextAddress = a.appendChunk(a.free)
	return address
}

// appendRow copies r, whatever its size.
func (a *arena) appendRow(r rowcodec.Row) rowAddress {
	if len(r) >= LargeRowBytes {
		return a.appendRowAsChunk(slices.Clone(r))
	}
	if len(r) > len(a.free) {
		if a.free = a.pool.takeChunk(len(r)); a.free == nil {
			a.free = make([]byte, max(min(len(*a.chunks.Load())*minChunkBytes, maxHeapChunkBytes), len(r)))
		} else {
			a.pooledChunks = append(a.pooledChunks, a.free)
		}
		a.nextAddress = a.appendChunk(a.free)
	}
	address := a.nextAddress
	a.free = a.free[copy(a.free, r):]
	a.nextAddress += rowAddress(len(r))
	return address
}

func (a *arena) appendChunk(chunk []byte) rowAddress {
	chunks := append(*a.chunks.Load(), chunk)
	a.chunks.Store(&chunks)
	return rowAddress(len(chunks)-1) << addressOffsetBits
}

func (a *arena) getRow(address rowAddress) rowcodec.Row {
	return (*a.chunks.Load())[address>>addressOffsetBits][address&(MaxChunkBytes-1):]
}

// prefetchRows starts loading up to PrefetchCount typical rows. A prefetch waits for
// its TLB miss, so only those of a tight loop overlap.
func (a *arena) prefetchRows(entries []sortEntry) {
	const lineBytes, typicalRowBytes = 64, 192
	var rows [PrefetchCount]rowcodec.Row
	for index, entry := range entries {
		rows[index] = a.getRow(entry.address)
	}
	for offset := 0; offset < typicalRowBytes; offset += lineBytes {
		for _, r := range rows[:len(entries)] {
			prefetch.LoadLine(&r[min(offset, len(r)-1)])
		}
	}
}
