package mvcc

import "sync/atomic"

const (
	addressOffsetBits = 17
	// addressBits leaves room for a hash tag in the same word.
	addressBits     = 40
	minChunkBytes   = 4 << 10
	maxChunkBytes   = 1 << addressOffsetBits
	spareChunkCount = 8
	// largeRowBytes is the size from which an arena keeps a row instead of a copy.
	largeRowBytes = maxChunkBytes / 8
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
	// spareChunks were allocated in the background. A commit that allocates takes
	// page faults and helps the garbage collector, while it holds the buffer's mutex.
	spareChunks chan []byte
}

func newArena() *arena {
	a := &arena{spareChunks: make(chan []byte, spareChunkCount)}
	a.chunks.Store(&[][]byte{nil})
	return a
}

// appendRow copies a small row and takes ownership of a large one.
func (a *arena) appendRow(r row) rowAddress {
	if len(r) >= largeRowBytes {
		address := a.appendChunk(r)
		a.nextAddress = a.appendChunk(a.free)
		return address
	}
	if len(r) > len(a.free) {
		select {
		case a.free = <-a.spareChunks:
		default:
			a.free = make([]byte, max(min(len(*a.chunks.Load())*minChunkBytes, maxChunkBytes), len(r)))
		}
		a.nextAddress = a.appendChunk(a.free)
	}
	address := a.nextAddress
	a.free = a.free[copy(a.free, r):]
	a.nextAddress += rowAddress(len(r))
	return address
}

// allocateSpareChunks may run beside the appends, on one goroutine.
func (a *arena) allocateSpareChunks() {
	for len(a.spareChunks) < spareChunkCount {
		a.spareChunks <- makeResidentSlice[byte](maxChunkBytes)
	}
}

func (a *arena) appendChunk(chunk []byte) rowAddress {
	chunks := append(*a.chunks.Load(), chunk)
	a.chunks.Store(&chunks)
	return rowAddress(len(chunks)-1) << addressOffsetBits
}

func (a *arena) getRow(address rowAddress) row {
	return (*a.chunks.Load())[address>>addressOffsetBits][address&(maxChunkBytes-1):]
}
