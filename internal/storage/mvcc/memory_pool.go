package mvcc

import (
	"math/bits"
	"sync"
)

// maxPooledEntries limits each size class, which may always hold an output and its scratch.
const maxPooledEntries = 512 << 10

// memoryPool recycles the memory of write buffers. Allocating it anew would be a
// quarter of a node's garbage, and the event loops would take its page faults.
type memoryPool struct {
	// chunks have maxChunkBytes each.
	chunks chan []byte

	mutex sync.Mutex
	// entries[n] holds slices with a capacity of 1<<n.
	entries [bits.UintSize][][]sortEntry
	table   hashTable
}

func newMemoryPool(bufferBytes uint64) *memoryPool {
	return &memoryPool{chunks: make(chan []byte, bufferBytes/maxChunkBytes+spareChunkCount)}
}

// takeChunk returns nil if the pool is empty or nil.
func (p *memoryPool) takeChunk() []byte {
	if p == nil {
		return nil
	}
	select {
	case chunk := <-p.chunks:
		return chunk
	default:
		return nil
	}
}

func (p *memoryPool) putChunk(chunk []byte) {
	select {
	case p.chunks <- chunk:
	default:
	}
}

// allocateSpareChunks runs in the background. A commit that allocates takes page
// faults and helps the garbage collector, while it holds the buffer's mutex.
func (p *memoryPool) allocateSpareChunks() {
	for len(p.chunks) < spareChunkCount {
		p.putChunk(makeResidentSlice[byte](maxChunkBytes))
	}
}

func getSizeClass(count int) int { return bits.Len(uint(max(count, 1) - 1)) }

// takeEntries returns count entries with arbitrary content.
func (p *memoryPool) takeEntries(count int) []sortEntry {
	class := getSizeClass(count)
	p.mutex.Lock()
	free := p.entries[class]
	if len(free) == 0 {
		p.mutex.Unlock()
		return make([]sortEntry, count, 1<<class)
	}
	defer p.mutex.Unlock()
	entries := free[len(free)-1]
	free[len(free)-1], p.entries[class] = nil, free[:len(free)-1]
	return entries[:count]
}

func (p *memoryPool) putEntries(entries []sortEntry) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	class := getSizeClass(cap(entries))
	if cap(entries) == 1<<class && len(p.entries[class]) < min(max(maxPooledEntries>>class, 2), 2*runsPerMerge) {
		p.entries[class] = append(p.entries[class], entries)
	}
}

// takeTable returns an empty table of about slotCount slots.
func (p *memoryPool) takeTable(slotCount int) hashTable {
	p.mutex.Lock()
	table := p.table
	p.table = nil
	p.mutex.Unlock()
	if len(table) == 0 || len(table) < slotCount*4/5 || len(table) > 2*slotCount {
		return newHashTable(slotCount)
	}
	clear(table)
	return table
}

// recycleBuffer takes the memory of a buffer that nothing reads any more. It drops
// what a buffer of that size does not need, so an idle store shrinks.
func (p *memoryPool) recycleBuffer(b *writeBuffer) {
	for len(p.chunks) > len(b.rows.pooledChunks)/4 {
		p.takeChunk()
	}
	for _, chunk := range b.rows.pooledChunks {
		p.putChunk(chunk)
	}
	for _, run := range b.runs {
		p.putEntries(run)
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.table = b.index.last
	clear(p.entries[getSizeClass(countEntries(b.runs))+1:])
}
