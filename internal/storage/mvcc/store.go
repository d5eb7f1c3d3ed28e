package mvcc

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
)

// formatVersion numbers the encodings in key.go and value.go.
const formatVersion = 2

// closeParityTimeout bounds how long Close writes parity files, which all tables of
// a large store may lack.
const closeParityTimeout = time.Second

var formatVersionKey = appendPrefix(nil, keyspaceFormat, nil)

// Store is the write buffers and the Pebble database of one node.
type Store struct {
	options       Options
	pebbleOptions *pebble.Options
	db            *pebble.DB
	latch         *failureLatch
	guard         *guardedFS
	buffers       atomic.Pointer[bufferSet]
	keyFilter     *keyFilter
	versionCache  *versionCache
	newTables     newTables
	pace          *diskPace
	// tableGeneration increases after each flush and compaction.
	tableGeneration atomic.Uint64
	// sublevelCount is the depth of level 0 at the latest tableGeneration.
	sublevelCount atomic.Int32
	// isCompacting and the size of all tables are from the same time.
	isCompacting atomic.Bool
	tableBytes   atomic.Int64

	counters     storeCounters
	readWait     readWaitMonitor
	preloadSlots chan struct{}

	horizons horizonState
	// markerPeriod is the time.Duration of SetCollectionPeriod.
	markerPeriod atomic.Int64
	// newestFlushed is at or above the timestamp of every version in Pebble.
	newestFlushed atomic.Uint64
	// clearCount counts the calls of ClearSpans and InterruptCollection.
	clearCount atomic.Uint64
	reclaimer  reclaimer

	hasLostRows bool
	isScrubbing atomic.Bool
	// parityDeadline is nil until Close.
	parityDeadline atomic.Pointer[time.Time]

	// flushMutex serializes flushes and guards splitter.
	flushMutex sync.Mutex
	splitter   tableSplitter

	background                                                                       backgroundGroup
	sortTask, flushTask, publishTask, reclaimTask, filterTask, chainTask, parityTask backgroundTask
	growthTask, releaseTask                                                          backgroundTask
}

// Open opens or creates the store in options.Directory. It rejects an unknown
// format version. The error matches ErrCorrupt if the store is damaged.
func Open(options Options) (*Store, error) {
	store := newStore(options)
	if err := store.openDatabase(); err != nil {
		return nil, fmt.Errorf("open store in directory=%q: %w", options.Directory, err)
	}
	return store, nil
}

func newStore(options Options) *Store {
	options = options.applyDefaults()
	s := &Store{
		options:      options,
		preloadSlots: make(chan struct{}, maxRunningPreloads),
		pace:         newDiskPace(),
		latch:        newFailureLatch(options.Logger),
		keyFilter:    newKeyFilter(options.KeyFilterBytes),
		splitter:     tableSplitter{targetBytes: options.MemtableBytes / tablesPerBuffer},
		versionCache: newVersionCache(options.CacheBytes / versionCacheDivisor),
	}
	s.pebbleOptions = makePebbleOptions(s.options, s.latch, s.pace, s.isBehind)
	s.guard = &guardedFS{FS: s.pebbleOptions.FS, defersRemovals: options.KeepsObsoleteTables}
	s.pebbleOptions.FS = s.guard
	s.pebbleOptions.CompactionConcurrencyRange = s.getCompactionConcurrency
	s.pebbleOptions.EventListener.TableIngested = s.handleIngestion
	s.pebbleOptions.EventListener.CompactionEnd = s.handleCompaction
	s.buffers.Store(&bufferSet{active: newWriteBuffer(newMemoryPool(options.MemtableBytes), 0, options.MemtableBytes)})
	s.sortTask = backgroundTask{run: s.sortWhileBusy, group: &s.background}
	s.growthTask = backgroundTask{run: s.growActiveBuffer, group: &s.background}
	s.releaseTask = backgroundTask{run: s.releaseSpares, group: &s.background}
	s.flushTask = backgroundTask{run: s.flushFullBuffer, group: &s.background}
	s.publishTask = backgroundTask{run: s.publishTables, group: &s.background}
	s.reclaimTask = backgroundTask{run: s.reclaimSpace, group: &s.background}
	s.filterTask = backgroundTask{run: func() { _ = s.latch.recordError(s.reloadKeyFilter()) }, group: &s.background}
	s.chainTask = backgroundTask{run: func() { _ = s.latch.recordError(s.compactChains()) }, group: &s.background}
	s.parityTask = backgroundTask{run: s.writeMissingParity, group: &s.background}
	s.SetCollectionPeriod(options.OutcomePeriod)
	return s
}

func (s *Store) openPebble() error {
	// A new table must not inherit the parity of a removed one with the same number.
	tables, err := removeObsoleteParity(s.options.FS, s.options.Directory)
	if err != nil && !errors.Is(err, os.ErrNotExist) {
		return err
	}
	if s.hasLostRows, err = readLostRowsMark(s.options); err != nil {
		return err
	} else if s.hasLostRows {
		s.disableTableMaintenance()
	}
	s.pebbleOptions.ErrorIfNotExists = len(tables) > 0
	s.pebbleOptions.EnsureDefaults()
	s.db, err = pebble.Open(s.options.Directory, s.pebbleOptions)
	return markCorruption(err, os.ErrNotExist, pebble.ErrDBDoesNotExist, pebble.ErrDBNotPristine)
}

func (s *Store) openDatabase() error {
	if err := s.openPebble(); err != nil {
		return s.latch.recordError(err)
	}
	if err := s.checkTableSizes(); err != nil {
		// Pebble's goroutines may have latched an error that does not name the table.
		_, _ = s.latch.recordError(err), s.db.Close()
		return &StorageError{Cause: err}
	}
	err := s.latch.recordError(removeStagedTables(s.pebbleOptions.FS, s.options.Directory))
	if err == nil {
		err = s.checkFormatVersion()
	}
	if err == nil {
		err = errors.Join(s.loadHorizons(), s.loadNewestFlushed())
	}
	if err != nil {
		return errors.Join(err, s.db.Close())
	}
	s.background.isRunning.Store(true)
	if s.hasLostRows {
		return nil
	}
	s.observeTables()
	s.chainTask.requestRun()
	s.background.startGoroutine(func() { _ = s.latch.recordError(s.loadKeyFilter()) })
	return nil
}

// checkFormatVersion writes the version to a new store. That needs no flush:
// it is the first batch, so it is durable whenever any other is.
func (s *Store) checkFormatVersion() error {
	expected := []byte{formatVersion}
	stored, found, err := s.getValue(formatVersionKey)
	switch {
	case err != nil:
		return err
	case !found:
		var first batch
		first.putRow(formatVersionKey, expected)
		return s.commitBatch(first.operations, nil)
	case !bytes.Equal(stored, expected):
		return fmt.Errorf("store has format_version=%d, expected %d", stored, expected)
	}
	return nil
}

// Close releases the store without starting a flush. It returns the store's
// failure, if there was one.
func (s *Store) Close() error {
	s.latch.cancel(nil)
	s.parityDeadline.Store(new(time.Now().Add(closeParityTimeout)))
	s.background.stopGoroutines()
	return s.latch.recordError(s.db.Close())
}
