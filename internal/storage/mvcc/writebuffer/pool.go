package writebuffer

import (
	"math/bits"
	"slices"
	"time"
	"unsafe"

	"github.com/lemonfield-pay/parakv/internal/base/hugepage"
	"github.com/lemonfield-pay/parakv/internal/base/invariants"
)

const (
	// A full buffer has at least minChunksPerBuffer pooled chunks.
	minChunksPerBuffer = 16
	maxSpareChunkCount = 4
	// clearedSlotsPerStep bounds a clear, which the runtime cannot preempt.
	clearedSlotsPerStep = 16 << 10
)

// Pool recycles the chunks, index tables and sort entries of write buffers, as
// blocks whose size is a power of two. Each block that is taken must be put back,
// because the large ones are outside Go's heap.
type Pool struct {
	chunkBytes int

	mutex spinMutex
	// free[n] holds blocks of 1<<n bytes, in the order in which they were freed.
	free     [bits.UintSize][]freeBlock
	mappings map[*byte]*hugepage.Mapping
}

type freeBlock struct {
	bytes   []byte
	freedAt time.Time
}

func NewPool(bufferBytes uint64) *Pool {
	chunkBytes := min(max(int(bufferBytes/minChunksPerBuffer), minChunkBytes), MaxChunkBytes)
	return &Pool{chunkBytes: 1 << getSizeClass(chunkBytes), mappings: map[*byte]*hugepage.Mapping{}}
}

func getSizeClass(byteCount int) int { return bits.Len(uint(max(byteCount, 1) - 1)) }

// takeFreeBlock returns nil if the class has no free block.
func (p *Pool) takeFreeBlock(class int) (block []byte) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if last := len(p.free[class]) - 1; last >= 0 {
		block = p.free[class][last].bytes
		p.free[class] = slices.Delete(p.free[class], last, last+1)
	}
	return block
}

// allocateBlock takes page faults, so it runs in the background.
func (p *Pool) allocateBlock(class int) []byte {
	block, mapping := hugepage.MakeSlice[byte](1 << class)
	if mapping != nil {
		p.mutex.Lock()
		defer p.mutex.Unlock()
		p.mappings[&block[0]] = mapping
	}
	return block
}

// putBlock takes a block of the pool, or any other memory of Go's heap.
func (p *Pool) putBlock(block []byte) {
	if class := getSizeClass(len(block)); len(block) == 1<<class {
		invariants.PoisonBytes(block)
		freed := freeBlock{bytes: block, freedAt: time.Now()}
		p.mutex.Lock()
		defer p.mutex.Unlock()
		p.free[class] = append(p.free[class], freed)
	}
}

// takeChunk never allocates. It returns nil if the pool is nil, or has no free chunk of minBytes.
func (p *Pool) takeChunk(minBytes int) []byte {
	if p == nil || minBytes > p.chunkBytes {
		return nil
	}
	return p.takeFreeBlock(getSizeClass(p.chunkBytes))
}

// needsSpareChunk reports whether a buffer of usedBytes may soon exhaust the free chunks.
func (p *Pool) needsSpareChunk(usedBytes uint64) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return len(p.free[getSizeClass(p.chunkBytes)]) < min(2*maxSpareChunkCount*int(usedBytes)/p.chunkBytes, maxSpareChunkCount)
}

func (p *Pool) allocateSpareChunk() { p.putBlock(p.allocateBlock(getSizeClass(p.chunkBytes))) }

// takeEntries returns count entries with arbitrary content.
func (p *Pool) takeEntries(count int) []sortEntry {
	class := getSizeClass(max(count, 1) * int(unsafe.Sizeof(sortEntry{})))
	block := p.takeFreeBlock(class)
	if block == nil {
		block = p.allocateBlock(class)
	}
	return hugepage.CastSlice[sortEntry](block)[:count]
}

func (p *Pool) putEntries(entries []sortEntry) { p.putBlock(hugepage.CastSlice[byte](entries)) }

// takeTable returns an empty table of at least slotCount slots.
func (p *Pool) takeTable(slotCount int) hashTable {
	class := getSizeClass(max(slotCount, minIndexSlots) * slotBytes)
	block := p.takeFreeBlock(class)
	if block == nil {
		return hugepage.CastSlice[indexSlot](p.allocateBlock(class))
	}
	for part := range slices.Chunk(block, clearedSlotsPerStep*slotBytes) {
		clear(part)
	}
	return hugepage.CastSlice[indexSlot](block)
}

func (p *Pool) putTable(table hashTable) { p.putBlock(hugepage.CastSlice[byte](table)) }

// recycleBuffer takes the memory of a buffer that nothing reads any more.
func (p *Pool) recycleBuffer(b *Buffer) {
	for _, chunk := range b.rows.pooledChunks {
		p.putBlock(chunk)
	}
	for _, row := range b.rows.largeRows {
		largeRowPool.Free(row)
	}
	for _, run := range slices.Concat(b.runs, b.retired) {
		p.putEntries(run)
	}
	p.putEntries(b.unsortedBlock)
	for _, table := range *b.index.tables.Load() {
		p.putTable(table)
	}
}

// ReleaseBlocks drops the blocks that have been free since before limit.
func (p *Pool) ReleaseBlocks(limit time.Time) (hasFreeBlocks bool) {
	for class := range p.free {
		p.mutex.Lock()
		for len(p.free[class]) > 0 && p.free[class][0].freedAt.Before(limit) {
			address := &p.free[class][0].bytes[0]
			mapping := p.mappings[address]
			delete(p.mappings, address)
			p.free[class] = slices.Delete(p.free[class], 0, 1)
			p.mutex.Unlock()
			mapping.Release()
			p.mutex.Lock()
		}
		hasFreeBlocks = hasFreeBlocks || len(p.free[class]) > 0
		p.mutex.Unlock()
	}
	return hasFreeBlocks
}

// CountMappings returns the number of blocks outside Go's heap that are not released.
func (p *Pool) CountMappings() int {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return len(p.mappings)
}
