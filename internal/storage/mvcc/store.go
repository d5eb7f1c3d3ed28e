package mvcc

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/lemonfield-pay/parakv/internal/base/hlc"
	"github.com/lemonfield-pay/parakv/internal/storage/mvcc/parity"
	"github.com/lemonfield-pay/parakv/internal/storage/mvcc/pointread"
	"github.com/lemonfield-pay/parakv/internal/storage/mvcc/rowcodec"
	"github.com/lemonfield-pay/parakv/internal/storage/mvcc/tablefs"
	"github.com/lemonfield-pay/parakv/internal/storage/mvcc/writebuffer"
)

// closeParityTimeout bounds how long Close writes parity files, which all tables of
// a large store may lack.
const closeParityTimeout = time.Second

// Store is the write buffers and the Pebble database of one node.
type Store struct {
	options       Options
	pebbleOptions *pebble.Options
	db            *pebble.DB
	latch         *tablefs.Latch
	fs            *tablefs.FS
	repairer      *parity.Repairer
	pool          *writebuffer.Pool
	buffers       atomic.Pointer[writebuffer.Set]
	// keyFilter is nil until it is built.
	keyFilter     atomic.Pointer[keyFilter]
	filterBuilder filterBuilder
	keyLog        keyLog
	versionCache  *versionCache
	tables        atomic.Pointer[tableSet]
	tableCache    *pointread.Cache
	// areIndexesLoaded is set once loadAllIndexes has succeeded.
	areIndexesLoaded atomic.Bool
	ingestionLocks   ingestionLocks
	// installMutex serializes the changes of Pebble's tables. It is taken after any ingestionLock.
	installMutex sync.Mutex
	ingestions   ingestionState
	// incompleteFlushCount is the number of flushes that may still have rows from before the latest ExpectOlderVersions.
	incompleteFlushCount atomic.Int64
	// flushGeneration is odd while a flush or an Ingestion is being installed, and so changes before its rows become visible in the tables.
	flushGeneration atomic.Uint64
	summaries       summaryCache
	// partitionBoundaries is nil until a Collection of a large store has published its spans.
	partitionBoundaries atomic.Pointer[partitionBoundaries]
	// tableBytes is the size at which a table ends.
	tableBytes       int
	stagedTableCount atomic.Uint64
	merger           merger
	offsetSamples    offsetSamples
	isSpaceUrgent    atomic.Bool

	counters            storeCounters
	readWait            readWaitMonitor
	preloadSlots        chan struct{}
	pendingPreloadCount atomic.Int64
	// importSlots has one element for each Import that is decoding a chunk.
	importSlots chan struct{}

	horizons       horizonState
	collectionPlan atomic.Pointer[collectionPlan]
	revocations    revocationList
	// newestFlushed is at or above the timestamp of every version in Pebble.
	newestFlushed atomic.Uint64
	// clearCount counts the calls of ClearSpans and InterruptCollection.
	clearCount atomic.Uint64
	// repairCount counts the calls of Repair.Run that have ended.
	repairCount atomic.Uint64

	// maxFlushedBytes is the value of counters.flushedBytes that would fill the disk, or zero before ReportFreeBytes.
	maxFlushedBytes atomic.Uint64

	hasLostRows bool
	isScrubbing atomic.Bool
	// parityDeadline is nil until Close.
	parityDeadline atomic.Pointer[time.Time]

	// annotationMutex serializes db.Metrics and db.EstimateDiskUsage. Both cache sums in the nodes
	// of Pebble's table tree, and Pebble 2.1.7 grows that cache while another call writes to it.
	annotationMutex sync.Mutex

	// flushMutex serializes flushes.
	flushMutex sync.Mutex
	pace       *flushPace

	background                                                                                 backgroundGroup
	sortTask, flushTask, mergeTask, filterTask, indexTask, parityTask, growthTask, releaseTask backgroundTask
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
		options:        options,
		preloadSlots:   make(chan struct{}, maxRunningPreloads),
		importSlots:    make(chan struct{}, max(runtime.GOMAXPROCS(0)/2, minImportSlotCount)),
		pool:           writebuffer.NewPool(options.MemtableBytes),
		repairer:       newRepairer(options),
		revocations:    revocationList{last: &revocation{}},
		pace:           newFlushPace(),
		ingestionLocks: makeIngestionLocks(),
		latch:          tablefs.NewLatch(options.Logger),
		tableBytes:     int(min(options.MemtableBytes/tablesPerBuffer, maxTableBytes)),
		versionCache:   newVersionCache(options.VersionCacheBytes),
	}
	s.fs = tablefs.New(options.FS, s.latch, options.KeepsObsoleteTables, int(options.CacheBytes))
	s.pebbleOptions = makePebbleOptions(s.options, s.repairer.WrapFS(s.fs), s.latch)
	s.buffers.Store(&writebuffer.Set{Active: writebuffer.New(s.pool, options.MemtableBytes)})
	s.horizons.current.Store(&Horizons{})
	s.sortTask = backgroundTask{run: s.sortWhileBusy, group: &s.background}
	s.growthTask = backgroundTask{run: s.growActiveBuffer, group: &s.background}
	s.releaseTask = backgroundTask{run: s.releaseSpares, group: &s.background}
	s.flushTask = backgroundTask{run: s.flushFullBuffer, group: &s.background}
	s.mergeTask = backgroundTask{run: s.mergeWhileDue, group: &s.background}
	s.filterTask = backgroundTask{run: s.maintainKeyFilter, group: &s.background}
	s.indexTask = backgroundTask{run: s.loadAllIndexes, group: &s.background}
	s.parityTask = backgroundTask{run: s.writeMissingParity, group: &s.background}
	return s
}

func (s *Store) openPebble() error {
	// A new table must not inherit the parity of a removed one with the same number.
	tables, err := parity.RemoveObsoleteFiles(s.options.FS, s.options.Directory)
	if err != nil && !errors.Is(err, os.ErrNotExist) {
		return err
	}
	if s.hasLostRows, err = readLostRowsMark(s.options); err != nil {
		return err
	}
	s.pebbleOptions.ErrorIfNotExists = len(tables) > 0
	s.pebbleOptions.EnsureDefaults()
	blocks := pebble.NewCache(s.pebbleOptions.CacheSize)
	defer blocks.Unref()
	pebbleOptions := s.pebbleOptions.Clone()
	pebbleOptions.Cache = blocks
	s.db, err = pebble.Open(s.options.Directory, pebbleOptions)
	if err == nil {
		s.tableCache = pointread.NewCache(pebbleOptions.FS, blocks, s.options.TableFilterBytes)
	}
	if errors.Is(tablefs.MarkCorruption(err, os.ErrNotExist, pebble.ErrDBDoesNotExist, pebble.ErrDBNotPristine), ErrCorrupt) {
		return fmt.Errorf("%w: %w", ErrCorruptManifest, err)
	}
	return err
}

func (s *Store) openDatabase() error {
	markedVersion, err := readFormatMarker(s.options)
	if err != nil {
		return err
	}
	if err := s.openPebble(); err != nil {
		return s.latch.RecordError(err)
	}
	s.fitTablesToDisk()
	if markedVersion == 0 {
		err = s.removeUnfoundedLostRowsMark()
	}
	if err == nil && markedVersion < formatVersion {
		err = writeFormatMarker(s.options)
	}
	if err == nil {
		err = s.publishTables()
	}
	if err == nil {
		err = s.checkTableSizes()
	}
	if err == nil {
		err = tablefs.RemoveStagedTables(s.pebbleOptions.FS, s.options.Directory)
	}
	err = s.latch.RecordError(err)
	if err == nil && s.hasLostRows {
		err = s.recordLostRows()
	} else if err == nil {
		err = cmp.Or(s.checkNoRowsOmitted(), s.loadFormatRows())
	}
	if err != nil {
		return errors.Join(err, s.closeDatabase())
	}
	s.background.isRunning.Store(true)
	if !s.options.MergesSynchronously && !s.hasLostRows {
		s.indexTask.requestRun()
	}
	s.requestFilterMaintenance()
	s.requestMerges()
	return nil
}

// loadFormatRows reads the keyspaces below the metadata, which only a store with rows needs.
func (s *Store) loadFormatRows() error {
	if err := s.checkFormatVersion(); err != nil {
		return err
	}
	return cmp.Or(s.loadHorizons(), s.loadNewestFlushed(), s.openKeyLog(), s.openSavedFilter())
}

// Close releases the store without starting a flush. It returns the store's
// failure, if there was one.
func (s *Store) Close() error {
	s.latch.CancelContext()
	s.parityDeadline.Store(new(time.Now().Add(closeParityTimeout)))
	s.background.stopGoroutines()
	return s.latch.RecordError(s.closeDatabase())
}

func (s *Store) getOutcomePeriod(deadline hlc.Timestamp) rowcodec.OutcomePeriod {
	return rowcodec.OutcomePeriod(deadline.Microseconds() / uint64(s.options.OutcomePeriod.Microseconds()))
}

// RemoveObsoleteTables ends the effect of Options.KeepsObsoleteTables.
func (s *Store) RemoveObsoleteTables() { s.fs.RemoveDeferredTables() }
