package mvcc

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/lemonfield-pay/parakv/internal/base/hlc"
	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/base/testcheck"
)

func TestPreloadTakesTheReadsOfASlowDiskOffTheSession(t *testing.T) {
	const keyCount = 2000
	var readCount atomic.Int64
	var isSlow atomic.Bool
	store, session := openTestSession(t, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileReadAt && isSlow.Load() {
			readCount.Add(1)
			time.Sleep(time.Millisecond)
		}
		return nil
	})))
	// The values are too large for the version cache, and together for the block cache.
	version := makeVersion(1, strings.Repeat("v", 1000))
	makeKey := func(index int) []byte { return fmt.Appendf(nil, "key%04d", index*97%keyCount) }
	for index := range keyCount {
		session.Put(makeKey(index), version)
	}
	session.Commit()
	requireNoError(t, store.Flush())
	mergeAllKeys(t, store, upperTier, lowerTier)
	store.background.stopGoroutines()
	requireEqual(t, "needs_preloads", session.NeedsPreloads(), false)

	isSlow.Store(true)
	for index := range readWaitWindow {
		session.Get(makeKey(index), hlc.MaxTimestamp)
	}
	requireEqual(t, "needs_preloads", session.NeedsPreloads(), true)

	preload := &Preload{}
	session.Put([]byte("buffered"), makeVersion(2, "value"))
	session.PlanGet(preload, []byte("buffered"), hlc.MaxTimestamp)
	requireEqual(t, "is_empty", preload.IsEmpty(), true)
	readCount.Store(0)
	for index := range 50 {
		session.PlanGet(preload, makeKey(100+index), hlc.MaxTimestamp)
	}
	requireEqual(t, "read_count of planning", readCount.Load(), 0)
	preload.Run()
	requireEqual(t, "has_read_the_disk", readCount.Swap(0) > 0, true)
	session.UsePreload(preload)
	for index := range 50 {
		requireEqual(t, "version", session.Get(makeKey(100+index), hlc.MaxTimestamp), version)
	}
	requireEqual(t, "read_count after the preload", readCount.Load(), 0)

	for session.NeedsPreloads() {
		session.Get(makeKey(0), hlc.MaxTimestamp)
	}
}

func TestCancelledPreloadLeavesNoOlderVersionInACache(t *testing.T) {
	store, session := openTestSession(t, vfs.NewMem())
	key, newest := []byte("key"), makeVersion(2, strings.Repeat("v", 1000))
	session.Put(key, makeVersion(1, "old"))
	session.Commit()
	requireNoError(t, store.Flush())
	mergeAllKeys(t, store, upperTier, lowerTier)
	session.Put(key, newest)
	session.Commit()
	requireNoError(t, store.Flush())

	preload := &Preload{ShouldCancel: func(valueBytes int) bool { return valueBytes >= len(newest.Value) }}
	session.PlanGet(preload, key, hlc.MaxTimestamp)
	preload.Run()
	requireEqual(t, "is_cancelled", preload.IsCancelled(), true)
	requireEqual(t, "row_bytes", preload.rowBytes, 0)
	session.UsePreload(preload)
	requireEqual(t, "version", session.Get(key, hlc.MaxTimestamp), newest)
}

// openColdStore returns a store of keyCount keys in runCount runs of the upper tier, which exceed its page cache.
func openColdStore(t *testing.T, runCount, keyCount int) (*Store, *Session, *tableReadMeter) {
	meter := &tableReadMeter{FS: vfs.NewMem()}
	store, session := openSessionWithoutMerges(t, Options{Directory: "store", FS: meter, CacheBytes: 1, PageCacheBytes: 16 << 10, KeyFilterBytes: 1 << 20, TableFilterBytes: 1 << 20})
	requireEqual(t, "needs_preloads", session.NeedsPreloads(), false)
	for runIndex := range runCount {
		for index := runIndex; index < keyCount; index += runCount {
			session.Insert(makeNumberedKey(index), makeVersion(1, testcheck.MakeRandomText(index, 1000)))
		}
		session.Commit()
		requireNoError(t, store.Flush())
	}
	requireEqual(t, "needs_preloads", session.NeedsPreloads(), true)
	return store, session, meter
}

func TestPreloadOutlastsAMergeButNotAFlush(t *testing.T) {
	store, session, meter := openColdStore(t, 2, 400)
	key, preload := makeNumberedKey(100), &Preload{}
	session.PlanGet(preload, key, hlc.MaxTimestamp)
	preload.Run()
	mergeAllKeys(t, store, upperTier, lowerTier)
	session.UsePreload(preload)
	readCount := meter.readCount.Load()
	requireEqual(t, "timestamp", session.Get(key, hlc.MaxTimestamp).Timestamp, 1)
	requireEqual(t, "read_count", meter.readCount.Load()-readCount, 0)

	session.Put(key, makeVersion(2, strings.Repeat("v", 1000)))
	session.Commit()
	requireNoError(t, store.Flush())
	requireEqual(t, "timestamp", session.Get(key, hlc.MaxTimestamp).Timestamp, 2)
}

func TestPreloadEndsAtMaxRowBytes(t *testing.T) {
	_, session, _ := openColdStore(t, 1, 100)
	preload := &Preload{MaxRowBytes: 10_000}
	for index := range 100 {
		session.PlanGet(preload, makeNumberedKey(index), hlc.MaxTimestamp)
	}
	preload.Run()
	requireEqual(t, "row_count", len(preload.rows), 10)
}

func TestValidationOfKeysInMemoryNeedsNoPreload(t *testing.T) {
	_, session, _ := openColdStore(t, 1, 100)
	session.Put(makeNumberedKey(1), makeVersion(2, "buffered"))
	for name, test := range map[string]struct {
		span    kv.Span
		isEmpty bool
	}{
		"buffered key": {kv.MakePointSpan(makeNumberedKey(1)), true},
		"absent key":   {kv.MakePointSpan([]byte("absent")), true},
		"flushed key":  {kv.MakePointSpan(makeNumberedKey(2)), false},
		"span":         {kv.Span{}, false},
	} {
		var preload Preload
		session.PlanValidation(&preload, []kv.Span{test.span}, 1)
		requireEqual(t, name+" is_empty", preload.IsEmpty(), test.isEmpty)
	}
}

func TestPreloadedScanStartsTheReadsOfAllRunsAtOnce(t *testing.T) {
	const runCount = 5
	_, session, meter := openColdStore(t, runCount, 1000)
	var preload Preload
	session.PlanRead(&preload, func(session *Session) {
		prefetchCount := meter.prefetchCount.Load()
		session.Scan(kv.Span{Start: makeNumberedKey(500)}, 1, false, func([]byte, kv.Version) bool { return false })
		requireEqual(t, "prefetch_count", meter.prefetchCount.Load()-prefetchCount, runCount)
	})
	preload.Run()
}

// scanPiece returns the visited keys with their versions, and the final piece.
func scanPiece(session *Session, span kv.Span, at hlc.Timestamp, isReverse bool, maxRowCount int) (rows []string, piece Piece) {
	piece.RemainingKeyCount = 1000
	session.ScanPiece(&piece, span, at, isReverse, func(key []byte, version kv.Version) bool {
		rows = append(rows, fmt.Sprintf("%x %d %d", key, uint64(version.Timestamp), len(version.Value)))
		return len(rows) < maxRowCount
	})
	return rows, piece
}

func TestPreloadedScanIsRepeatedWithoutARead(t *testing.T) {
	_, session, meter := openColdStore(t, 5, 1000)
	for _, isReverse := range []bool{false, true} {
		var preload Preload
		span := kv.Span{Start: makeNumberedKey(100), End: makeNumberedKey(900)}
		session.PlanRead(&preload, func(session *Session) { scanPiece(session, span, 1, isReverse, 20) })
		preload.Run()
		session.UsePreload(&preload)
		readCount := meter.readCount.Load()
		rows, _ := scanPiece(session, span, 1, isReverse, 20)
		requireEqual(t, "row_count, read_count", []int{len(rows), int(meter.readCount.Load() - readCount)}, []int{20, 0})
	}
}

// Writes, flushes and merges that drop garbage come between a preload and its scan, which may also go further.
func TestScanWithAPreloadEqualsOneWithout(t *testing.T) {
	const keyCount = 30
	store, session := openSessionWithoutMerges(t, Options{Directory: "store", FS: vfs.NewMem()})
	random, newest := rand.New(rand.NewPCG(1, 1)), hlc.Timestamp(1)
	sampleKey := func() []byte { return []byte{byte(random.IntN(keyCount))} }
	writeVersions := func(count int) {
		for range count {
			newest++
			version := makeVersion(newest, strings.Repeat("v", []int{1, 1, 20 << 10}[random.IntN(3)]))
			if random.IntN(4) == 0 {
				version = kv.Version{Timestamp: newest}
			}
			session.Put(sampleKey(), version)
		}
		session.Commit()
	}
	for range 100 {
		writeVersions(random.IntN(30))
		requireNoError(t, store.Flush())
		_, err := store.mergeSection(store.getLayout(), metadataSection)
		requireNoError(t, err)
		at, isReverse := max(newest-hlc.Timestamp(random.IntN(min(int(newest), 100))), store.GetHorizons().History), random.IntN(2) == 0
		span, rowCount := kv.Span{Start: []byte{byte(random.IntN(keyCount / 2))}}, 1+random.IntN(keyCount/2)
		var preload Preload
		session.PlanRead(&preload, func(session *Session) { scanPiece(session, span, at, isReverse, rowCount) })
		preload.Run()
		if random.IntN(3) == 0 {
			requireNoError(t, store.StartCollection(at, 0).PublishSpans([]CompleteSpans{wholeStore}))
			mergeAllKeys(t, store, upperTier, lowerTier)
			mergeAllKeys(t, store, lowerTier, lowerTier)
		}
		writeVersions(random.IntN(3))
		if random.IntN(8) == 0 {
			session.ClearSpans([]kv.Span{kv.MakePointSpan(sampleKey())})
			session.Commit()
		}
		if random.IntN(5) == 0 {
			requireNoError(t, store.Flush())
		}
		for _, at := range []hlc.Timestamp{at, newest} {
			session.UsePreload(nil)
			expected, expectedPiece := scanPiece(session, span, at, isReverse, rowCount+3)
			session.UsePreload(&preload)
			actual, actualPiece := scanPiece(session, span, at, isReverse, rowCount+3)
			requireEqual(t, "rows", actual, expected)
			requireEqual(t, "has_newer_version", actualPiece.HasNewerVersion, expectedPiece.HasNewerVersion)
		}
	}
}
