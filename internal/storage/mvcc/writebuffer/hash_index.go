package writebuffer

import (
	"bytes"
	"sync/atomic"

	"github.com/lemonfield-pay/parakv/internal/base/prefetch"
	"github.com/lemonfield-pay/parakv/internal/storage/mvcc/rowcodec"
)

const (
	slotBytes         = 8
	minIndexSlots     = 512
	indexGrowthFactor = 16
	// bufferBytesPerSlot gives a table that suffices for a full buffer of typical rows.
	bufferBytesPerSlot = 64
	// A background task adds a table at growthLoadPercent, because clearing a
	// large one takes milliseconds. A writer adds it at maxLoadPercent.
	growthLoadPercent = 60
	maxLoadPercent    = 85
	// smallTableSlots are quick enough for a writer to allocate.
	smallTableSlots = 32 << 10
	addressMask     = 1<<addressBits - 1
)

// hashTable is open addressing with linear probing. A slot is zero, or the high
// bits of a prefix's hash and the address of its first row in key order.
type hashTable []indexSlot

type indexSlot = atomic.Uint64

// newHashTable is for a commit. Its page faults are spread over the later insertions.
func newHashTable(slotCount int) hashTable { return make(hashTable, max(slotCount, minIndexSlots)) }

func (t hashTable) prefetchSlot(hash uint64) { prefetch.LoadLine(&t[rowcodec.ScaleHash(hash, len(t))]) }

// prefetchRow starts loading the row that findSlot is most likely to compare.
func (t hashTable) prefetchRow(rows *arena, hash uint64) {
	if content := t[rowcodec.ScaleHash(hash, len(t))].Load(); content != 0 && (content^hash)>>addressBits == 0 {
		prefetch.LoadLine(&rows.getRow(rowAddress(content & addressMask))[0])
	}
}

// findSlot returns the slot of prefix and its row, or the free slot for it and nil.
func (t hashTable) findSlot(rows *arena, prefix rowcodec.HashedPrefix) (*atomic.Uint64, rowcodec.Row) {
	for index := rowcodec.ScaleHash(prefix.Hash, len(t)); ; index++ {
		if index == len(t) {
			index = 0
		}
		content := t[index].Load()
		if content == 0 {
			return &t[index], nil
		}
		if (content^prefix.Hash)>>addressBits == 0 {
			if candidate := rows.getRow(rowAddress(content & addressMask)); prefix.MatchesRow(candidate) {
				return &t[index], candidate
			}
		}
	}
}

// hashIndex finds the newest version of a key in an arena. It never rehashes:
// inserts go to the last table, and a lookup consults all. One goroutine writes
// at a time; findFirstRow needs no lock.
type hashIndex struct {
	rows   *arena
	tables atomic.Pointer[[]hashTable]
	last   hashTable
	// maxNewSlots limits the size of an added table.
	maxNewSlots int
	// lastUsedSlots counts in the last table, usedSlots in all.
	lastUsedSlots, usedSlots int
}

func newHashIndex(rows *arena, table hashTable, bufferBytes uint64) *hashIndex {
	index := &hashIndex{rows: rows, maxNewSlots: int(bufferBytes / bufferBytesPerSlot)}
	index.tables.Store(new([]hashTable))
	index.appendTable(table)
	return index
}

func (x *hashIndex) appendTable(table hashTable) {
	x.tables.Store(new(append(*x.tables.Load(), table)))
	x.last, x.lastUsedSlots = table, 0
}

func (x *hashIndex) isLoadedTo(percent int) bool { return x.lastUsedSlots*100 >= len(x.last)*percent }

func (x *hashIndex) getNextSlotCount() int { return min(indexGrowthFactor*len(x.last), x.maxNewSlots) }

// needsTable starts earlier for a table that is far larger than the last one,
// whose remaining slots must last while the new one is allocated.
func (x *hashIndex) needsTable() bool {
	if x.getNextSlotCount() > 2*len(x.last) {
		return x.isLoadedTo(growthLoadPercent / 4)
	}
	return x.isLoadedTo(growthLoadPercent)
}

// PrefetchSlots prepares findFirstRow.
func (x *hashIndex) prefetchSlots(hash uint64) {
	for _, table := range *x.tables.Load() {
		table.prefetchSlot(hash)
	}
}

func (x *hashIndex) insertRow(prefix rowcodec.HashedPrefix, key []byte, address rowAddress) {
	if x.isLoadedTo(maxLoadPercent) {
		x.appendTable(newHashTable(min(x.getNextSlotCount(), max(x.usedSlots, smallTableSlots))))
	}
	slot, first := x.last.findSlot(x.rows, prefix)
	if first == nil {
		x.lastUsedSlots++
		x.usedSlots++
	} else if bytes.Compare(first.GetKey(), key) < 0 {
		return
	}
	slot.Store(prefix.Hash&^addressMask | uint64(address))
}

// findFirstRow returns the row of prefix with the lowest key, or nil.
func (x *hashIndex) findFirstRow(prefix rowcodec.HashedPrefix) (first rowcodec.Row) {
	for _, table := range *x.tables.Load() {
		_, candidate := table.findSlot(x.rows, prefix)
		first = rowcodec.ChooseFirstRow(candidate, first)
	}
	return first
}
