package mvcc

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// rowsPerRun is how many unsorted rows start a background sort. A scan sorts
	// those within its bounds itself, so this bounds its cost.
	rowsPerRun = 1024
	// runsPerMerge runs of one level merge into one of the next level.
	runsPerMerge = 8
	// operationOverheadBytes estimates the index slots and the sort entry of a
	// row, or the bounds of a cleared span.
	operationOverheadBytes = 40
	// maxUnsortedCapacity holds the rows that arrive during the longest merge.
	maxUnsortedCapacity = 64 << 10
	prefetchCount       = 32
)

// writeBuffer holds committed rows until they are flushed. A commit only appends
// to the arena and the hash index. Key order, which scans and the flush need, is
// established in the background, in sorted runs.
type writeBuffer struct {
	rows    *arena
	index   *hashIndex
	cleared atomic.Pointer[clearedSpans]
	// usedBytes is positive once the buffer has anything to flush.
	usedBytes atomic.Uint64
	// flushBytes is the usedBytes at which the buffer is flushed.
	flushBytes uint64
	// sealed is closed once the buffer accepts no more batches.
	sealed    chan struct{}
	pool      *memoryPool
	createdAt time.Time
	// pinCount counts the readers of rows and index, and the store until the flush.
	// viewCount counts the readers of runs and unsorted, who also hold a pin.
	pinCount  pinCounter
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

func newWriteBuffer(pool *memoryPool, indexSlots int, fullBytes uint64) *writeBuffer {
	rows, indexSlots := newArena(pool), max(indexSlots, int(fullBytes/bufferBytesPerSlot/indexGrowthFactor))
	b := &writeBuffer{pool: pool, createdAt: time.Now(), rows: rows, index: newHashIndex(rows, pool.takeTable(indexSlots), fullBytes), sealed: make(chan struct{})}
	// Random sizes keep the replicas of a group, which get the same rows, from flushing at once.
	b.flushBytes = fullBytes - rand.Uint64N(fullBytes/4+1)
	b.unsortedBlock = pool.takeEntries(getUnsortedCapacity(indexSlots))
	b.unsorted = b.unsortedBlock[:0]
	b.pinCount.Store(1)
	b.cleared.Store(new(clearedSpans))
	return b
}

func (b *writeBuffer) isFull() bool { return b.usedBytes.Load() >= b.flushBytes }

func getUnsortedCapacity(rowCount int) int { return min(max(rowCount/2, 1), maxUnsortedCapacity) }

var errBufferSealed = errors.New("the write buffer is sealed")

// applyBatch rejects the batch if the buffer is sealed or precondition fails.
func (b *writeBuffer) applyBatch(operations []batchOperation, precondition func() error) (unsortedCount int, err error) {
	// The slots are loaded before the lock, for which other loops may wait.
	tables := *b.index.tables.Load()
	for index := range operations {
		tables[len(tables)-1].prefetchSlot(operations[index].prefix.hash)
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.isSealed {
		return 0, errBufferSealed
	}
	if precondition != nil {
		if err := precondition(); err != nil {
			return 0, err
		}
	}
	addedBytes := 0
	for group := range slices.Chunk(operations, prefetchCount) {
		for index := range group {
			b.index.last.prefetchRow(b.rows, group[index].prefix.hash)
		}
		for index := range group {
			addedBytes += b.applyOperation(&group[index])
		}
	}
	b.usedBytes.Add(uint64(addedBytes))
	return len(b.unsorted), nil
}

func (b *writeBuffer) applyOperation(operation *batchOperation) (addedBytes int) {
	if operation.row == nil {
		b.cleared.Store(new(b.cleared.Load().addSpans(operation.spans, b.rows.nextAddress)))
		for _, keys := range operation.spans {
			addedBytes += len(keys.lower) + len(keys.upper) + operationOverheadBytes
		}
		return addedBytes
	}
	key, entry := operation.row.getKey(), b.rows.appendEntry(operation.row)
	if keyspace(key[0]).hasPointReads() {
		b.index.insertRow(operation.prefix, key, entry.address)
	}
	b.unsorted = append(b.unsorted, entry)
	return len(operation.row) + operationOverheadBytes
}

// sealBuffer ends the commits. It calls publish, which installs the next buffer,
// before any commit is rejected.
func (b *writeBuffer) sealBuffer(publish func()) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.isSealed = true
	publish()
	close(b.sealed)
}

// estimateNextIndexSlots sizes the next buffer's index for as many keys as this
// one has. It shrinks gradually, because a small flush may be an exception.
func (b *writeBuffer) estimateNextIndexSlots() int {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return max(2*b.index.usedSlots, len(b.index.last)/2)
}

// getMissingSlotCount returns the size of the index table to add, or 0.
func (b *writeBuffer) getMissingSlotCount() int {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if !b.index.needsTable() {
		return 0
	}
	return b.index.getNextSlotCount()
}

// growIndex adds an index table before a commit has to.
func (b *writeBuffer) growIndex() {
	if slotCount := b.getMissingSlotCount(); slotCount > 0 {
		table := b.pool.takeTable(slotCount)
		b.mutex.Lock()
		defer b.mutex.Unlock()
		b.index.appendTable(table)
	}
}

// findRow returns the first row of prefix at or above key, or nil. isCleared
// reports that the prefix's rows in older buffers and in Pebble are hidden.
func (b *writeBuffer) findRow(prefix hashedPrefix, key []byte) (found row, isCleared bool) {
	isCleared = b.cleared.Load().findSpan(key) != nil
	first := b.index.findFirstRow(prefix)
	if first == nil || (!isCleared && bytes.Compare(first.getKey(), key) >= 0) {
		return first, isCleared
	}
	view := b.openView()
	defer b.closeView()
	if !isCleared {
		return view.findRow(prefix, key), false
	}
	iterator := newMergedIterator([]bufferView{view}, nil, bounds{lower: key, upper: makePrefixSuccessor(prefix.prefix)})
	if !iterator.First() {
		return nil, isCleared
	}
	return iterator.getBufferedRow(), isCleared
}

// bufferView is the committed content of a buffer at one moment.
type bufferView struct {
	rows     *arena
	runs     []sortedRun
	unsorted []sortEntry
	cleared  clearedSpans
}

// openView keeps the view's entries from being recycled until closeView.
func (b *writeBuffer) openView() bufferView {
	b.viewCount.Add(1)
	return b.getView()
}

func (b *writeBuffer) closeView() { b.viewCount.Add(-1) }

// getView returns entries that are valid until the next sort.
func (b *writeBuffer) getView() bufferView {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return bufferView{rows: b.rows, runs: b.runs, unsorted: b.unsorted, cleared: *b.cleared.Load()}
}

// findRow returns the latest write of the first key of prefix at or above key, or nil.
// It ignores cleared spans.
func (v bufferView) findRow(prefix hashedPrefix, key []byte) (found row) {
	abbreviation := abbreviateKey(key)
	visitEntry := func(entry sortEntry) {
		if entry.abbreviation == abbreviation {
			if r := v.rows.getRow(entry.address); prefix.matchesRow(r) && bytes.Compare(r.getKey(), key) >= 0 {
				found = chooseFirstRow(r, found)
			}
		}
	}
	for _, run := range v.runs {
		if index := v.rows.countEntriesBelow(run, key); index < len(run) {
			visitEntry(run[index])
		}
	}
	for _, entry := range v.unsorted {
		visitEntry(entry)
	}
	return found
}

// listRuns returns the rows within keys as non-empty runs, latest writes first.
func (v bufferView) listRuns(keys bounds) []sortedRun {
	lower, upper := makeAbbreviatedKey(keys.lower), makeAbbreviatedKey(keys.upper)
	var selected []sortEntry
	for _, entry := range v.unsorted {
		if entry.abbreviation-lower.abbreviation <= upper.abbreviation-lower.abbreviation &&
			!v.rows.isEntryBelow(entry, lower) && v.rows.isEntryBelow(entry, upper) {
			selected = append(selected, entry)
		}
	}
	runs := append(make([]sortedRun, 0, len(v.runs)+1), v.rows.sortEntries(selected))
	for _, run := range slices.Backward(v.runs) {
		runs = append(runs, v.rows.sliceRun(run, keys))
	}
	return slices.DeleteFunc(runs, func(run sortedRun) bool { return len(run) == 0 })
}

// sortRows turns the unsorted rows into a run and merges the full levels. With
// mergesAll it leaves at most one run.
func (b *writeBuffer) sortRows(mergesAll bool) {
	b.sortMutex.Lock()
	defer b.sortMutex.Unlock()
	view := b.getView()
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
		start := len(runs) - runsPerMerge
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
func (b *writeBuffer) publishSortedRun(runs []sortedRun, sortedCount int) {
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
func (b *writeBuffer) recycleEntries(replaced ...sortedRun) {
	if b.retired = append(b.retired, replaced...); b.viewCount.Load() == 0 {
		for _, entries := range b.retired {
			b.pool.putEntries(entries)
		}
		b.retired = slices.Delete(b.retired, 0, len(b.retired))
	}
}
