package writebuffer

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lemonfield-pay/parakv/internal/base/pincount"
	"github.com/lemonfield-pay/parakv/internal/storage/mvcc/rowcodec"
)

const (
	// rowsPerRun is how many unsorted rows start a background sort. A scan sorts
	// those within its bounds itself, so this bounds its cost.
	rowsPerRun = 1024
	// RunsPerMerge runs of one level merge into one of the next level.
	RunsPerMerge = 8
	// operationOverheadBytes estimates the index slots and the sort entry of a
	// row, or the bounds of a cleared span.
	operationOverheadBytes = 40
	// maxUnsortedCapacity holds the rows that arrive during the longest merge.
	maxUnsortedCapacity = 64 << 10
	PrefetchCount       = 32
)

// Buffer holds committed rows until they are flushed. A commit only appends
// to the arena and the hash index. Key order, which scans and the flush need, is
// established in the background, in sorted runs.
type Buffer struct {
	rows      *arena
	index     *hashIndex
	cleared   atomic.Pointer[clearedSpans]
	usedBytes atomic.Uint64
	// flushBytes is the usedBytes at which the buffer is flushed.
	flushBytes uint64
	sealed     chan struct{}
	pool       *Pool
	createdAt  time.Time
	// pinCount counts the readers of rows and index, and the store until the flush.
	// viewCount counts the readers of runs and unsorted, who also hold a pin.
	pinCount  pincount.Counter
	viewCount atomic.Int32

	// mutex serializes commits and guards the fields below.
	mutex    spinMutex
	isSealed bool
	// runs are in the order of their writes, and unsorted follows them. Neither
	// slice is modified in place.
	runs     []sortedRun
	unsorted []sortEntry

	// sortMutex serializes sorts and guards the fields below.
	sortMutex sync.Mutex
	// runLevels is the number of merges behind each run.
	runLevels []int
	// unsortedBlock is the pool's block in which unsorted advances.
	unsortedBlock []sortEntry
	// retired are replaced entries that an open view may still read.
	retired []sortedRun
}

// New returns a pinned buffer that is full at about fullBytes.
func New(pool *Pool, fullBytes uint64) *Buffer {
	return newSizedBuffer(newArena(pool, abbreviator{}), 0, fullBytes)
}

func newSizedBuffer(rows *arena, indexSlots int, fullBytes uint64) *Buffer {
	pool, indexSlots := rows.pool, max(indexSlots, int(fullBytes/bufferBytesPerSlot/indexGrowthFactor))
	b := &Buffer{pool: pool, createdAt: time.Now(), rows: rows, index: newHashIndex(rows, pool.takeTable(indexSlots), fullBytes), sealed: make(chan struct{})}
	// Random sizes keep the replicas of a group, which get the same rows, from flushing at once.
	b.flushBytes = fullBytes - rand.Uint64N(fullBytes/4+1)
	b.unsortedBlock = pool.takeEntries(getUnsortedCapacity(indexSlots))
	b.unsorted = b.unsortedBlock[:0]
	b.pinCount.AddFirstPin()
	b.cleared.Store(new(clearedSpans))
	return b
}

// NewSuccessor returns the buffer that follows b, with an index for as many keys and an abbreviator for similar ones.
func (b *Buffer) NewSuccessor(fullBytes uint64) *Buffer {
	view := b.openView()
	defer b.closeView()
	return newSizedBuffer(newArena(b.pool, view.buildAbbreviator()), b.estimateNextIndexSlots(), fullBytes)
}

// GetUsedBytes is positive once the buffer has anything to flush.
func (b *Buffer) GetUsedBytes() uint64 { return b.usedBytes.Load() }

// GetAge returns the time since the buffer was created.
func (b *Buffer) GetAge() time.Duration { return time.Since(b.createdAt) }

// WatchSeal returns a channel that is closed once the buffer accepts no more batches.
func (b *Buffer) WatchSeal() <-chan struct{} { return b.sealed }

// IsFull reports whether the buffer is due for a flush.
func (b *Buffer) IsFull() bool { return b.usedBytes.Load() >= b.flushBytes }

// GetFillRatio is 0 for an empty buffer, and reaches 1 with IsFull.
func (b *Buffer) GetFillRatio() float64 { return float64(b.usedBytes.Load()) / float64(b.flushBytes) }

func getUnsortedCapacity(rowCount int) int { return min(max(rowCount/2, 1), maxUnsortedCapacity) }

var ErrSealed = errors.New("the write buffer is sealed")

// ApplyResult tells which background work a batch has made due.
type ApplyResult struct {
	// HasNewChunk is set if the batch took memory, so that Set.NeedsGrowth may have changed.
	HasNewChunk bool
	// NeedsSort is set if SortIfDue has work.
	NeedsSort bool
}

// ApplyBatch rejects the batch if the buffer is sealed or precondition fails.
func (b *Buffer) ApplyBatch(rows *Batch, precondition func() error) (ApplyResult, error) {
	operations := rows.operations
	// The slots are loaded before the lock, for which other loops may wait.
	tables := *b.index.tables.Load()
	for index := range operations {
		tables[len(tables)-1].prefetchSlot(operations[index].prefix.Hash)
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.isSealed {
		return ApplyResult{}, ErrSealed
	}
	if precondition != nil {
		if err := precondition(); err != nil {
			return ApplyResult{}, err
		}
	}
	addedBytes, chunks := 0, b.rows.chunks.Load()
	for group := range slices.Chunk(operations, PrefetchCount) {
		for index := range group {
			b.index.last.prefetchRow(b.rows, group[index].prefix.Hash)
		}
		for index := range group {
			addedBytes += b.applyOperation(&group[index])
		}
	}
	b.usedBytes.Add(uint64(addedBytes))
	return ApplyResult{HasNewChunk: b.rows.chunks.Load() != chunks, NeedsSort: len(b.unsorted) >= rowsPerRun}, nil
}

func (b *Buffer) applyOperation(operation *batchOperation) (addedBytes int) {
	if operation.row == nil {
		b.cleared.Store(new(b.cleared.Load().addSpans(operation.spans, b.rows.nextAddress)))
		for _, keys := range operation.spans {
			addedBytes += len(keys.Lower) + len(keys.Upper) + operationOverheadBytes
		}
		return addedBytes
	}
	key := operation.row.GetKey()
	entry := b.rows.makeEntry(key, b.rows.appendBatchRow(operation.row))
	if rowcodec.Keyspace(key[0]).HasPointReads() {
		b.index.insertRow(operation.prefix, key, entry.address)
	}
	b.unsorted = append(b.unsorted, entry)
	return len(operation.row) + operationOverheadBytes
}

// SealBuffer ends the commits. It calls publish, which installs the next buffer,
// before any commit is rejected.
func (b *Buffer) SealBuffer(publish func()) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.isSealed = true
	publish()
	close(b.sealed)
}

// estimateNextIndexSlots sizes the next buffer's index for as many keys as this
// one has. It shrinks gradually, because a small flush may be an exception.
func (b *Buffer) estimateNextIndexSlots() int {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return max(2*b.index.usedSlots, len(b.index.last)/2)
}

// getMissingSlotCount returns the size of the index table to add, or 0.
func (b *Buffer) getMissingSlotCount() int {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if !b.index.needsTable() {
		return 0
	}
	return b.index.getNextSlotCount()
}

// AddIndexTableForTesting adds the smallest index table, as a commit does to a full index.
func (b *Buffer) AddIndexTableForTesting() { b.index.appendTable(newHashTable(0)) }

// growIndex adds an index table before a commit has to.
func (b *Buffer) growIndex() {
	if slotCount := b.getMissingSlotCount(); slotCount > 0 {
		table := b.pool.takeTable(slotCount)
		b.mutex.Lock()
		defer b.mutex.Unlock()
		b.index.appendTable(table)
	}
}

// HasClearedSpans reports whether a batch of the buffer has cleared any span.
func (b *Buffer) HasClearedSpans() bool { return len(*b.cleared.Load()) > 0 }

// FindNewestRow returns the first row of prefix, or nil. It ignores cleared spans.
func (b *Buffer) FindNewestRow(prefix rowcodec.HashedPrefix) rowcodec.Row {
	return b.index.findFirstRow(prefix)
}

// FindRow returns the first row of prefix at or above key, or nil. isCleared
// reports that the prefix's rows in older buffers and in Pebble are hidden.
func (b *Buffer) FindRow(prefix rowcodec.HashedPrefix, key []byte) (found rowcodec.Row, isCleared bool) {
	isCleared = b.cleared.Load().findSpan(key) != nil
	first := b.index.findFirstRow(prefix)
	if first == nil || (!isCleared && bytes.Compare(first.GetKey(), key) >= 0) {
		return first, isCleared
	}
	view := b.openView()
	defer b.closeView()
	if !isCleared {
		return view.findRow(prefix, key), false
	}
	iterator := MakeIterator([]View{view}, rowcodec.Bounds{Lower: key, Upper: rowcodec.MakePrefixSuccessor(prefix.Prefix)})
	if !iterator.First() {
		return nil, isCleared
	}
	return iterator.getBufferedRow(), isCleared
}

// SortIfDue sorts the unsorted rows if they fill a run.
func (b *Buffer) SortIfDue() (hasSorted bool) {
	if len(b.GetView().unsorted) < rowsPerRun {
		return false
	}
	b.SortRows(false)
	return true
}

// SortRows turns the unsorted rows into a run and merges the full levels. With
// mergesAll it leaves at most one run.
func (b *Buffer) SortRows(mergesAll bool) {
	b.sortMutex.Lock()
	defer b.sortMutex.Unlock()
	view := b.GetView()
	runs := view.runs
	if entryCount := len(view.unsorted); entryCount > 0 {
		output, scratch := b.pool.takeEntries(entryCount), b.pool.takeEntries(entryCount)
		// The sort of a single entry returns its input.
		sorted := output[:copy(output, b.rows.mergeSort(view.unsorted, output, scratch))]
		b.pool.putEntries(scratch)
		runs, b.runLevels = append(slices.Clip(runs), sorted), append(b.runLevels, 0)
		b.publishSortedRun(runs, entryCount)
	}
	for len(runs) > 1 {
		start := len(runs) - RunsPerMerge
		if mergesAll {
			start = 0
		} else if start < 0 || b.runLevels[start] != b.runLevels[len(runs)-1] {
			break
		}
		inputs, entryCount := runs[start:], countEntries(runs[start:])
		scratch := b.pool.takeEntries(entryCount)
		merged := b.rows.mergeRuns(inputs, b.pool.takeEntries(entryCount), scratch)
		b.pool.putEntries(scratch)
		runs, b.runLevels = append(runs[:start:start], merged), append(b.runLevels[:start], b.runLevels[start]+1)
		b.mutex.Lock()
		b.runs = runs
		b.mutex.Unlock()
		b.recycleEntries(inputs...)
	}
}

// publishSortedRun installs runs, which include the first sortedCount unsorted rows.
func (b *Buffer) publishSortedRun(runs []sortedRun, sortedCount int) {
	capacity := getUnsortedCapacity(16 * countEntries(runs))
	b.mutex.Lock()
	b.runs, b.unsorted = runs, b.unsorted[sortedCount:]
	needsBlock := !b.isSealed && cap(b.unsorted) < capacity/2
	b.mutex.Unlock()
	if needsBlock {
		previous := b.unsortedBlock
		b.unsortedBlock = b.pool.takeEntries(capacity)
		b.mutex.Lock()
		b.unsorted = append(b.unsortedBlock[:0], b.unsorted...)
		b.mutex.Unlock()
		b.recycleEntries(previous)
	}
}

// recycleEntries takes slices that a new view no longer gets. While an open view
// may have them, they wait for a later call.
func (b *Buffer) recycleEntries(replaced ...sortedRun) {
	if b.retired = append(b.retired, replaced...); b.viewCount.Load() == 0 {
		for _, entries := range b.retired {
			b.pool.putEntries(entries)
		}
		b.retired = slices.Delete(b.retired, 0, len(b.retired))
	}
}

// UnpinBuffer removes a pin, such as the one that a new buffer has. The last call recycles the memory.
func (b *Buffer) UnpinBuffer() {
	if b.pinCount.RemovePin() {
		b.pool.recycleBuffer(b)
	}
}
