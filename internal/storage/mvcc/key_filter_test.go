package mvcc

import (
	"fmt"
	"math/rand/v2"
	"runtime"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/lemonfield-pay/parakv/internal/base/hlc"
	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/base/testcheck"
	"github.com/lemonfield-pay/parakv/internal/storage/mvcc/rowcodec"
	"github.com/lemonfield-pay/parakv/internal/storage/mvcc/sstwriter"
)

func waitUntilFilterLoaded(store *Store) {
	for store.filterTask.requestCount.Load() > 0 {
		runtime.Gosched()
	}
}

func putNumberedKeys(t *testing.T, store *Store, start, end int) {
	session := store.NewSession()
	defer session.Close()
	for index := start; index < end; index++ {
		session.Put(fmt.Appendf(nil, "%d-present", index), makeVersion(1, "value"))
		session.Commit()
	}
	requireNoError(t, store.Flush())
}

// checkNumberedKeys returns the fraction of absent keys that pass the filter.
func checkNumberedKeys(t *testing.T, store *Store, keyCount int) float64 {
	session, passedCount := store.NewSession(), 0
	defer session.Close()
	for index := range keyCount {
		requireEqual(t, "version", session.Get(fmt.Appendf(nil, "%d-present", index), hlc.MaxTimestamp), makeVersion(1, "value"))
		absent := fmt.Appendf(nil, "%d-absent", index)
		requireEqual(t, "version", session.Get(absent, hlc.MaxTimestamp), kv.Version{})
		if store.keyFilter.Load().mayContain(hashFilterKey(rowcodec.AppendPrefix(nil, rowcodec.KeyspaceVersion, absent))) {
			passedCount++
		}
	}
	return float64(passedCount) / float64(keyCount)
}

func TestKeyFilterGrowsAndIsRebuiltOrSaturates(t *testing.T) {
	const keyCount = 20_000
	for name, test := range map[string]struct {
		cacheBytes               int64
		minFraction, maxFraction float64
	}{
		"enough memory":     {cacheBytes: 1 << 20, maxFraction: 0.02},
		"little memory":     {cacheBytes: 80 << 10, minFraction: 0.001, maxFraction: 0.06},
		"too little memory": {cacheBytes: 1 << 10, minFraction: 1, maxFraction: 1},
	} {
		t.Run(name, func(t *testing.T) {
			options := Options{Directory: "store", FS: vfs.NewMem(), CacheBytes: test.cacheBytes, MemtableBytes: 256 << 10}
			for writtenCount := keyCount; writtenCount <= 2*keyCount; writtenCount += keyCount {
				store, err := Open(options)
				requireNoError(t, err)
				// After the restart, these flushes run while the filter is loaded.
				putNumberedKeys(t, store, writtenCount-keyCount, writtenCount)
				waitUntilFilterLoaded(store)
				if fraction := checkNumberedKeys(t, store, writtenCount); fraction < test.minFraction || fraction > test.maxFraction {
					t.Errorf("false_positive_fraction=%v, expected %v to %v", fraction, test.minFraction, test.maxFraction)
				}
				requireNoError(t, store.Close())
			}
		})
	}
}

func TestKeyFilterHasTwoToThreeBytesPerDistinctKey(t *testing.T) {
	const roundCount, keysPerRound = 60, 1000
	options := Options{Directory: "store", FS: vfs.NewMem(), MemtableBytes: 256 << 10, MergesSynchronously: true}
	store, err := Open(options)
	requireNoError(t, err)
	for keyCount := keysPerRound; keyCount <= roundCount*keysPerRound; keyCount += keysPerRound {
		// Each round also overwrites half of the previous one.
		putNumberedKeys(t, store, max(keyCount-keysPerRound*3/2, 0), keyCount)
		if filterBytes := store.GetStatistics().KeyFilterBytes; filterBytes < uint64(keyCount)*19/10 || filterBytes > max(3*uint64(keyCount), options.MemtableBytes/minFilterDivisor) {
			t.Errorf("filter_bytes=%d for key_count=%d, expected 2 to 3 per key", filterBytes, keyCount)
		}
	}
	if fraction := checkNumberedKeys(t, store, roundCount*keysPerRound); fraction > 0.005 {
		t.Errorf("false_positive_fraction=%v, expected at most 0.005", fraction)
	}
	requireNoError(t, store.Close())
}

func TestKeyFilterHasItsStatedFalsePositives(t *testing.T) {
	const wordCount, absentCount = 1 << 16, 1_000_000
	filter, random, keyCount := newKeyFilter(wordCount), rand.New(rand.NewPCG(1, 1)), 0
	makeHash := func() filterHash { return filterHash(random.Uint64() >> (64 - 8*filterHashBytes)) }
	for _, stated := range []struct{ keysPerWord, maxPercent float64 }{{initialKeysPerWord, 0.03}, {maxKeysPerWord, 0.15}, {8, 3.5}, {16, 33}} {
		for ; float64(keyCount) < stated.keysPerWord*wordCount; keyCount++ {
			filter.addHashes([]filterHash{makeHash()})
		}
		passedCount := 0
		for range absentCount {
			if filter.mayContain(makeHash()) {
				passedCount++
			}
		}
		if percent := 100 * float64(passedCount) / absentCount; percent > stated.maxPercent {
			t.Errorf("false_positive_percent=%v, expected %+v", percent, stated)
		}
	}
}

func TestNewKeyFilterHasTheKeysOfFlushesDuringItsBuild(t *testing.T) {
	const keyCount = 1000
	store, _ := openTestSession(t, vfs.NewMem())
	waitUntilFilterLoaded(store)
	store.filterBuilder.mutex.Lock()
	defer store.filterBuilder.mutex.Unlock()
	requireNoError(t, store.buildKeyFilter(keyCount, func(*keyFilter, *pacer) error {
		putNumberedKeys(t, store, 0, keyCount)
		return nil
	}))
	checkNumberedKeys(t, store, keyCount)
}

func TestRestartBuildsTheKeyFilterWithoutReadingTheRows(t *testing.T) {
	const keyCount, valueBytes = 5000, 1000
	s := openCollectedStore(t)
	for index := range keyCount {
		s.Insert(fmt.Appendf(nil, "%d-present", index), makeVersion(1, testcheck.MakeRandomText(index, valueBytes)))
	}
	s.flushStore()
	var readCount atomic.Int64
	store := newStore(makeSmallOptions(errorfs.Wrap(s.fs.CrashClone(vfs.CrashCloneCfg{}), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileReadAt {
			readCount.Add(1)
		}
		return nil
	}))))
	store.mergeTask.run, store.indexTask.run = func() {}, func() {}
	requireNoError(t, store.openDatabase())
	waitUntilFilterLoaded(store)
	if count := readCount.Load(); count > keyCount*valueBytes/sstwriter.DataBlockBytes/3 {
		t.Fatalf("read_count=%d, expected far fewer than the blocks of the store", count)
	}
	requireEqual(t, "key_count", store.keyFilter.Load().keyCount.Load() > keyCount*9/10, true)
	cachedBytes := store.db.Metrics().BlockCache.Size
	requireNoError(t, store.buildKeyFilter(keyCount, store.readKeyLog))
	requireEqual(t, "cached_bytes", store.db.Metrics().BlockCache.Size, cachedBytes)
	requireNoError(t, store.Close())
}

// Keys are inserted, deleted and collected, so the key log is replaced several times.
func TestKeyLogStaysSmallAndCompleteThroughCrashes(t *testing.T) {
	const roundCount, keysPerRound = 60, 3000
	s, random, logStarts := openCollectedStore(t), rand.New(rand.NewPCG(1, 1)), map[uint64]bool{}
	makeKey := func(round, index int) []byte { return fmt.Appendf(nil, "%d/%d", index, round) }
	for round := 1; round <= roundCount; round++ {
		for index := range keysPerRound {
			requireEqual(t, "exists", s.Get(makeKey(round-1, index), hlc.MaxTimestamp).Exists, round > 1)
			s.Put(makeKey(round-1, index), kv.Version{Timestamp: makeTimestamp(round)})
			s.Insert(makeKey(round, index), makeVersion(makeTimestamp(round), "value"))
		}
		s.collectAll(round)
		logStarts[s.store.filterBuilder.logStart] = true
		// The first crash loses a new log that is not flushed yet.
		if isReplacing := s.store.filterBuilder.logStart != s.store.keyLog.durableStart.Load(); isReplacing && len(logStarts) == 2 || random.IntN(5) == 0 {
			crashed := s.fs.CrashClone(vfs.CrashCloneCfg{})
			s.closeStore()
			s.fs = crashed
			s.openStore()
		}
	}
	logBytes, err := s.store.estimateTierBytes(lowerTier, rowcodec.AllKeyLogRows)
	requireNoError(t, err)
	if len(logStarts) < 3 || logBytes > roundCount*keysPerRound*filterHashBytes {
		t.Fatalf("log_count=%d and log_bytes=%d, expected that the log was replaced twice", len(logStarts), logBytes)
	}
}

func FuzzKeyLogRow(f *testing.F) {
	f.Add([]byte("0123456789"))
	f.Fuzz(func(t *testing.T, value []byte) {
		var encoded []byte
		writer := keyLogWriter{log: &keyLog{}, putRow: func(_, row []byte) { encoded = append(encoded, row...) }}
		if decodeKeyLogRow(value, writer.addHashes) == nil {
			writer.finishRow()
			requireEqual(t, "row", string(encoded), string(value))
		}
	})
}
