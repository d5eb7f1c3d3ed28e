package mvcc

import (
	"encoding/binary"
	"errors"
	"math/rand/v2"
	"os"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/lemonfield-pay/parakv/internal/base/hlc"
	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/base/testcheck"
	"github.com/lemonfield-pay/parakv/internal/storage/mvcc/parity"
	"github.com/lemonfield-pay/parakv/internal/storage/mvcc/rowcodec"
	"github.com/lemonfield-pay/parakv/internal/storage/mvcc/tablefs"
)

func mergeAllKeys(t *testing.T, store *Store, source, target tier) {
	t.Helper()
	store.merger.mutex.Lock()
	defer store.merger.mutex.Unlock()
	for keys := rowcodec.AllVersions; !keys.IsEmpty(); {
		var err error
		keys.Lower, err = store.newMergeStep(source, target).mergeBounds(keys)
		requireNoError(t, err)
	}
}

// measureTableFiles returns the bytes that the tables occupy, whether or not they are live.
func measureTableFiles(t *testing.T, store *Store) (byteCount int64) {
	fs := store.options.FS
	names, err := fs.List(store.options.Directory)
	requireNoError(t, err)
	for _, name := range names {
		if info, err := fs.Stat(fs.PathJoin(store.options.Directory, name)); !errors.Is(err, os.ErrNotExist) && tablefs.IsTableName(name) {
			requireNoError(t, err)
			byteCount += info.Size()
		}
	}
	return byteCount
}

// openManualStore returns a store that neither flushes nor merges in the background.
func openManualStore(t *testing.T, fs vfs.FS, tableBytes int, configurations ...func(*Store)) (*Store, *Session) {
	store := newStore(Options{Directory: "store", FS: fs, MemtableBytes: 1 << 30})
	store.tableBytes, store.mergeTask.run = tableBytes, func() {}
	for _, configureStore := range configurations {
		configureStore(store)
	}
	requireNoError(t, store.openDatabase())
	session := store.NewSession()
	t.Cleanup(func() {
		session.Close()
		requireNoError(t, store.Close())
	})
	return store, session
}

// Each flush is followed by the merges that the rates permit until the next one.
func TestMergesKeepTheDepthBoundedWithEvenWork(t *testing.T) {
	const flushCount, rowsPerFlush, flushesPerWindow = 300, 200, 20
	for name, makeKey := range map[string]func(random *rand.Rand, index uint64) uint64{
		"uniform":    func(random *rand.Rand, _ uint64) uint64 { return random.Uint64() },
		"ascending":  func(random *rand.Rand, index uint64) uint64 { return index<<8 + random.Uint64N(1<<12) },
		"two ranges": func(random *rand.Rand, index uint64) uint64 { return random.Uint64() >> (index % 2 * 20) },
	} {
		checkMerges := func(t *testing.T, makeValue func(seed int) string) {
			t.Parallel()
			store, session := openManualStore(t, vfs.NewMem(), 32<<10)
			store.SetSpaceUrgent(true)
			random := rand.New(rand.NewPCG(1, 1))
			var credits [sectionCount]float64
			var previous Statistics
			totalReadBytes := 0
			for flush := range uint64(flushCount) {
				for index := range uint64(rowsPerFlush) {
					session.Insert(binary.BigEndian.AppendUint64(nil, makeKey(random, flush*rowsPerFlush+index)), makeVersion(hlc.Timestamp(flush+1), makeValue(int(flush*rowsPerFlush+index))))
				}
				session.Commit()
				requireNoError(t, store.Flush())
				for index := range credits {
					for credits[index] += store.getMergeBytesPerFlush(store.getLayout(), index); credits[index] > 0 && store.getMergeDebt(store.getLayout(), index) > 0; {
						readBytes, err := store.mergeSection(store.getLayout(), index)
						requireNoError(t, err)
						credits[index] -= float64(readBytes)
						totalReadBytes += readBytes
					}
				}
				current := store.GetStatistics()
				if current.SortedRunCount > 3*minRunsPerTier || current.Backlog > 0 {
					t.Fatalf("statistics=%+v after flush=%d", current, flush)
				}
				if (flush+1)%flushesPerWindow == 0 {
					if ratio := float64(current.CompactedBytes-previous.CompactedBytes) / float64(current.FlushedBytes-previous.FlushedBytes); ratio > 4 {
						t.Fatalf("merged_per_flushed_byte=%.1f before flush=%d, expected at most 4", ratio, flush)
					}
					previous = current
				}
			}
			// The rates are in stored bytes, so a merge must not be charged for its rows before compression.
			if writtenBytes := store.GetStatistics().CompactedBytes; uint64(totalReadBytes) > writtenBytes*3/2 {
				t.Fatalf("read_bytes=%d for written_bytes=%d", totalReadBytes, writtenBytes)
			}
			if fileBytes, liveBytes := measureTableFiles(t, store), store.getLayout().byteCount; uint64(fileBytes) > liveBytes*5/4 {
				t.Fatalf("file_bytes=%d for live_bytes=%d", fileBytes, liveBytes)
			}
		}
		t.Run(name, func(t *testing.T) {
			checkMerges(t, func(seed int) string { return testcheck.MakeRandomText(seed, 300) })
		})
		t.Run(name+" compressible", func(t *testing.T) {
			checkMerges(t, func(seed int) string { return strings.Repeat(testcheck.MakeRandomText(seed, 50), 6) })
		})
	}
}

func TestOutcomesInTimeOrderAddNoSublevels(t *testing.T) {
	s := openCollectedStore(t)
	for second := range 4 * minRunsPerTier {
		// Each table overlaps the previous one only.
		s.PutOutcome([]byte("a"), kv.TransactionID{Deadline: makeTimestamp(second)}, 1)
		s.PutOutcome([]byte("b"), kv.TransactionID{Deadline: makeTimestamp(second + 1)}, 1)
		s.flushStore()
		requireEqual(t, "has_few_sublevels", s.store.db.Metrics().Levels[0].Sublevels <= minMergeHeight, true)
	}
	requireEqual(t, "outcome_count", s.countRows(rowcodec.AllOutcomes), 8*minRunsPerTier)
}

// The flush runs while the merge writes the old versions of a key without the ingestion lock.
const longHistoryVersionCount = 2000

// mergeLongHistoryDuringFlush flushes the batch of write while the merge of the key "hot" has
// released the ingestion lock. end is the result of that merge.
func mergeLongHistoryDuringFlush(t *testing.T, write func(*Session)) (store *Store, session *Session, end []byte) {
	const firstTimestamp = 10
	var beforeCreate atomic.Pointer[func()]
	store, session = openManualStore(t, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if run := beforeCreate.Load(); run != nil && operation.Kind == errorfs.OpCreate && tablefs.IsTableName(operation.Path) {
			(*run)()
		}
		return nil
	})), 4<<10)
	session.Put([]byte("a"), makeVersion(1, "value"))
	session.Put([]byte("z"), makeVersion(1, "value"))
	for index := range hlc.Timestamp(longHistoryVersionCount) {
		session.Put([]byte("hot"), makeVersion(firstTimestamp+index, "value"))
	}
	session.Commit()
	requireNoError(t, store.Flush())
	beforeCreate.Store(new(func() {
		if len(store.ingestionLocks[upperTier].token) == 0 {
			beforeCreate.Store(nil)
			write(session)
			session.Commit()
			requireNoError(t, store.Flush())
		}
	}))
	end, err := store.newMergeStep(upperTier, lowerTier).mergeBounds(rowcodec.AllVersions)
	requireNoError(t, err)
	requireEqual(t, "has_flushed", beforeCreate.Load() == nil, true)
	return store, session, end
}

func TestFlushDoesNotWaitForTheMergeOfALongHistory(t *testing.T) {
	const versionCount = longHistoryVersionCount
	for name, test := range map[string]struct {
		write        func(*Session)
		versionCount int
		isMerged     bool
	}{
		"newer version": {func(s *Session) { s.Put([]byte("hot"), makeVersion(1<<20, "newer")) }, versionCount + 3, true},
		"earlier key":   {func(s *Session) { s.Put([]byte("b"), makeVersion(1, "new")) }, versionCount + 3, true},
		"older version": {func(s *Session) { s.Put([]byte("hot"), makeVersion(1, "older")) }, versionCount + 3, false},
		"cleared key":   {func(s *Session) { s.ClearSpans([]kv.Span{kv.MakePointSpan([]byte("hot"))}) }, 2, false},
	} {
		t.Run(name, func(t *testing.T) {
			store, session, end := mergeLongHistoryDuringFlush(t, test.write)
			requireEqual(t, "is_merged", rowcodec.CompareKeys(end, rowcodec.AllVersions.Lower) > 0, test.isMerged)
			requireEqual(t, "version_count", (&collectedStore{Session: session, t: t}).countRows(rowcodec.AllVersions), test.versionCount)
			mergeAllKeys(t, store, upperTier, lowerTier)
			requireEqual(t, "version_count", (&collectedStore{Session: session, t: t}).countRows(rowcodec.AllVersions), test.versionCount)
		})
	}
}

// The older versions were written before the plan that lets the merge drop the deletion.
func TestMergeOfALongHistoryKeepsADeletionThatArrivesMeanwhile(t *testing.T) {
	_, session, _ := mergeLongHistoryDuringFlush(t, func(s *Session) {
		s.Put([]byte("hot"), kv.Version{Timestamp: makeTimestamp(1)})
		requireNoError(t, s.store.StartCollection(makeTimestamp(2), 0).PublishSpans([]CompleteSpans{wholeStore}))
	})
	// Unlike Get, a scan does not find the deletion in the version cache.
	session.Scan(kv.MakePointSpan([]byte("hot")), hlc.MaxTimestamp, false, func(_ []byte, version kv.Version) bool {
		t.Errorf("the deleted key has version=%+v", version)
		return false
	})
}

func TestViewKeepsTheRowsThatAMergeReplaces(t *testing.T) {
	s := openCollectedStore(t)
	s.Put([]byte("key"), makeVersion(makeTimestamp(1), "first"))
	s.Put([]byte("key"), makeVersion(makeTimestamp(2), "second"))
	s.flushStore()
	exporter := s.store.NewExporter(ExportSource{Spans: wholeStore.Spans}, makeWholeRequest(0))
	defer exporter.Close()
	requireEqual(t, "dropped_count", s.collectAll(5), 1)
	requireEqual(t, "row_count", len(collectRows(t, readAllChunks(t, exporter, 1<<20))), 2)
}

func TestFailedMergeFailsTheStore(t *testing.T) {
	var isFull atomic.Bool
	store := openSmallStore(t, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if isFull.Load() && operation.Kind == errorfs.OpCreate && tablefs.IsTableName(operation.Path) {
			return syscall.ENOSPC
		}
		return nil
	})))
	store.merger.mutex.Lock()
	for range minMergeHeight {
		putNumberedKeys(t, store, 0, 10)
	}
	isFull.Store(true)
	store.merger.mutex.Unlock()
	<-store.latch.GetContext().Done()
	requireStorageError(t, store.Close(), syscall.ENOSPC)
}

// Pebble's compactions wrote tables of several keyspaces, with tombstones and without a summary.
func TestStoreOfFormatVersion2IsMergedAndCollected(t *testing.T) {
	fs := vfs.NewCrashableMem()
	options := makeSmallOptions(fs).applyDefaults()
	db, err := pebble.Open(options.Directory, makePebbleOptions(options, options.FS, tablefs.NewLatch(options.Logger)))
	requireNoError(t, err)
	putVersion := func(key string, seconds int) error {
		return db.Set(rowcodec.AppendVersionKey(nil, []byte(key), makeTimestamp(seconds)), rowcodec.AppendVersionValue(nil, makeVersion(0, "value")), pebble.NoSync)
	}
	requireNoError(t, errors.Join(
		db.Set(formatVersionKey, []byte{minFormatVersion}, pebble.NoSync), db.Set(rowcodec.AppendPrefix(nil, rowcodec.KeyspaceChange, []byte("12345678a")), nil, pebble.NoSync),
		putVersion("a", 1), putVersion("a", 2), putVersion("collected", 1), db.Flush(),
		db.Delete(rowcodec.AppendVersionKey(nil, []byte("collected"), makeTimestamp(1)), pebble.NoSync), putVersion("z", 1), db.Flush(), db.Close()))

	s := &collectedStore{t: t, fs: fs}
	s.openStore()
	defer s.closeStore()
	requireEqual(t, "versions, markers", []int{s.countRows(rowcodec.AllVersions), s.countRows(rowcodec.AllMarkers)}, []int{3, 0})
	requireEqual(t, "dropped_count", s.collectAll(5), 1)
	requireEqual(t, "version_count", s.countRows(rowcodec.AllVersions), 2)
	stored, _, err := s.store.getValue(formatVersionKey)
	requireNoError(t, err)
	requireEqual(t, "format_version", stored, []byte{formatVersion})
}

func TestMergeRateFollowsTheFrequencyOfFlushes(t *testing.T) {
	pace, history := newFlushPace(), [flushHistoryLength + 1]time.Time{}
	for idleSeconds, expected := range map[int]float64{0: 0.2, 5: 0.2, 385: 0.01} {
		for index := range history {
			history[index] = time.Now().Add(-time.Duration(idleSeconds+5*(flushHistoryLength-index)) * time.Second)
		}
		pace.history.Store(&history)
		if actual := pace.getFlushesPerSecond(); actual < 0.9*expected || actual > 1.1*expected {
			t.Errorf("flushes_per_second=%v after idle_seconds=%d, expected %v", actual, idleSeconds, expected)
		}
	}
}

func TestMergesExceedTheDemandOfFlushesOnlyOnceThoseHaveStopped(t *testing.T) {
	const flushInterval = 20 * time.Second
	store, _ := openManualStore(t, vfs.NewMem(), 4<<10)
	for range minMergeHeight {
		putNumberedKeys(t, store, 0, 10)
	}
	for _, test := range []struct {
		interval, idleDuration time.Duration
		expectsIdleRate        bool
	}{
		{flushInterval, 0, false}, {flushInterval, flushInterval, false}, {flushInterval, 2 * flushInterval, true},
		{time.Millisecond, time.Second, true}, {time.Hour, maxFlushInterval, true},
	} {
		var history [flushHistoryLength + 1]time.Time
		now := time.Now()
		for index := range history {
			history[index] = now.Add(-test.idleDuration - time.Duration(flushHistoryLength-index)*test.interval)
		}
		store.pace.history.Store(&history)
		if rate := store.getMergeRate(store.getLayout(), upperSection); rate == 0 || (rate >= minMergeBytesPerSecond) != test.expectsIdleRate {
			t.Errorf("bytes_per_second=%v in case %+v", rate, test)
		}
	}
}

func TestInterruptedMergeDropsNoDeletion(t *testing.T) {
	var isInterrupting atomic.Bool
	var session *Session
	store, session := openManualStore(t, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpCreate && isInterrupting.Swap(false) {
			session.InterruptCollection(wholeStore.Spans)
		}
		return nil
	})), 4<<10)
	session.Put([]byte("deleted"), kv.Version{Timestamp: 1})
	session.Put([]byte("live"), makeVersion(1, "value"))
	session.Commit()
	requireNoError(t, errors.Join(store.Flush(), store.StartCollection(10, 0).PublishSpans([]CompleteSpans{wholeStore})))
	isInterrupting.Store(true)
	mergeAllKeys(t, store, upperTier, lowerTier)
	requireEqual(t, "version_count", (&collectedStore{Session: session, t: t}).countRows(rowcodec.AllVersions), 2)
}

// mergeUpperTier opens the store, and returns the first error of a merge of all keys.
func mergeUpperTier(t *testing.T, files storeFiles) (err error) {
	store := newStore(files.options)
	store.mergeTask.run = func() {}
	requireNoError(t, store.openDatabase())
	store.SetSpaceUrgent(true)
	for keys := rowcodec.AllVersions; err == nil && !keys.IsEmpty(); {
		keys.Lower, err = store.newMergeStep(upperTier, lowerTier).mergeBounds(keys)
	}
	_ = store.Close()
	return err
}

func TestMergeOfADamagedTableNamesItAndLosesNoRow(t *testing.T) {
	files := createStoreFiles(t, 2000)
	path := files.findLargestTable()
	for _, offset := range []int{20, len(files.readFile(path)) / 2, len(files.readFile(path)) - 100} {
		damaged := files.cloneFiles()
		damaged.flipBits(path, offset, 1, 1)
		// With the parity file, the merge's read repairs the table.
		repairable := damaged.cloneFiles()
		requireNoError(t, mergeUpperTier(t, repairable))
		requireNoError(t, repairable.readAllRows())

		requireNoError(t, damaged.fs.Rename(path+parity.FileSuffix, "parity"))
		cause := mergeUpperTier(t, damaged)
		requireErrorIs(t, cause, ErrCorrupt)
		requireNoError(t, damaged.fs.Rename("parity", path+parity.FileSuffix))
		isRepaired, err := RepairTables(damaged.options, cause)
		requireNoError(t, err)
		requireEqual(t, "is_repaired", isRepaired, true)
		requireNoError(t, damaged.readAllRows())
	}
}

func TestMergesOnAFullDiskWaitForAReaderOfTheirInputs(t *testing.T) {
	const keyCount, valueBytes = 1000, 10 << 10
	s := openCollectedStore(t)
	for second := 1; second <= 2; second++ {
		for index := range keyCount {
			s.Put(makeNumberedKey(index), makeVersion(makeTimestamp(second), testcheck.MakeRandomText(second*keyCount+index, valueBytes)))
		}
		s.flushStore()
	}
	s.store.SetSpaceUrgent(true)
	exporter, liveBytes := s.store.NewExporter(ExportSource{Spans: wholeStore.Spans}, makeWholeRequest(0)), int64(s.store.getLayout().byteCount)
	droppedCount := s.collectAll(5)
	s.store.db.TestOnlyWaitForCleaning()
	if fileBytes := measureTableFiles(t, s.store); fileBytes > liveBytes+liveBytes/4 {
		t.Errorf("file_bytes=%d while a reader pins live_bytes=%d", fileBytes, liveBytes)
	}
	for exporter.Close(); droppedCount < keyCount; {
		droppedCount += s.collectAll(5)
	}
}

// mergeSection runs the next merge of a section by itself.
func (s *Store) mergeSection(layout *tableLayout, index int) (readBytes int, err error) {
	planned, err := s.planMerge(layout, index)
	if err != nil {
		return 0, err
	}
	return planned.runMerge()
}
