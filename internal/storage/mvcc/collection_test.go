package mvcc

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lemonfield-pay/parakv/internal/base/hlc"
	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/base/testcheck"
	"github.com/lemonfield-pay/parakv/internal/storage/mvcc/rowcodec"
)

func makeTimestamp(seconds int) hlc.Timestamp {
	return hlc.Timestamp(0).Add(time.Duration(seconds) * time.Second)
}

// collectedStore has outcome periods of one second, and merges synchronously.
type collectedStore struct {
	*Session
	t  *testing.T
	fs *vfs.MemFS
}

func openCollectedStore(t *testing.T) *collectedStore {
	s := &collectedStore{t: t, fs: vfs.NewCrashableMem()}
	s.openStore()
	t.Cleanup(s.closeStore)
	return s
}

func (s *collectedStore) openStore() {
	options := makeSmallOptions(s.fs)
	options.OutcomePeriod, options.MemtableBytes, options.MergesSynchronously = time.Second, 1<<20, true
	store, err := Open(options)
	requireNoError(s.t, err)
	waitUntilFilterLoaded(store)
	s.Session = store.NewSession()
}

func (s *collectedStore) closeStore() {
	s.Close()
	requireNoError(s.t, s.store.Close())
}

func (s *collectedStore) flushStore() {
	s.Commit()
	requireNoError(s.t, s.store.Flush())
}

func (s *collectedStore) startCollection(horizon hlc.Timestamp) *Collection {
	collection := s.store.StartCollection(horizon, horizon)
	s.flushStore()
	return collection
}

// runCollection returns the versions that were dropped since its last call.
func (s *collectedStore) runCollection(horizon hlc.Timestamp, owners ...CompleteSpans) (droppedCount uint64) {
	requireNoError(s.t, s.startCollection(horizon).PublishSpans(owners))
	return s.store.TakeCollectedCount()
}

func (s *collectedStore) collectAll(seconds int) (droppedCount uint64) {
	return s.runCollection(makeTimestamp(seconds), wholeStore)
}

func (s *collectedStore) countRows(keys rowcodec.Bounds) (rowCount int) {
	s.Commit()
	view := s.store.openView()
	defer view.closeView()
	requireNoError(s.t, view.iterateBounds(keys, func(iterator *mergedIterator) error {
		for valid := iterator.First(); valid; valid = iterator.Next() {
			rowCount++
		}
		return nil
	}))
	return rowCount
}

func (s *collectedStore) importFrom(source *collectedStore, since hlc.Timestamp, targetBytes int) {
	source.Commit()
	s.Commit()
	importWholeStream(s.t, s.store, since, exportAllChunks(s.t, source.store, since, targetBytes))
}

// TestCollectionKeepsReadsAndLeavesNoGarbage compares a collected store, and a
// follower that only imports from it, with one that is never collected.
func TestCollectionKeepsReadsAndLeavesNoGarbage(t *testing.T) {
	const keyCount, retentionSeconds, endSeconds = 30, 4, 40
	for seed := range uint64(20) {
		random := rand.New(rand.NewPCG(seed, 0))
		reference, leader, follower := openCollectedStore(t), openCollectedStore(t), openCollectedStore(t)
		requireSameReads := func(s *collectedStore) {
			t.Helper()
			reference.Commit()
			s.Commit()
			horizons := s.GetHorizons()
			expected, err := reference.store.ComputeDigest(wholeStore.Spans, horizons)
			requireNoError(t, err)
			actual, err := s.store.ComputeDigest(wholeStore.Spans, horizons)
			requireNoError(t, err)
			requireEqual(t, fmt.Sprintf("seed=%d digest", seed), actual, expected)
			for key := range byte(keyCount) {
				at := horizons.History + hlc.Timestamp(random.Uint64N(uint64(makeTimestamp(2))))
				requireEqual(t, "value", s.Get([]byte{key}, at).Value, reference.Get([]byte{key}, at).Value)
			}
		}
		var followerSince hlc.Timestamp
		for second := 1; second <= endSeconds; second++ {
			for write := range random.IntN(20) {
				key, timestamp := []byte{byte(random.IntN(keyCount))}, makeTimestamp(second).Add(time.Duration(write)*time.Millisecond)
				version := kv.Version{Timestamp: timestamp}
				if random.IntN(3) > 0 {
					version = makeVersion(timestamp, fmt.Sprint(timestamp))
				}
				if version.Exists && !reference.Get(key, timestamp).Exists {
					leader.Insert(key, version)
				} else {
					leader.Put(key, version)
				}
				reference.Put(key, version)
				leader.PutOutcome(key, kv.TransactionID{Deadline: timestamp}, timestamp)
				reference.PutOutcome(key, kv.TransactionID{Deadline: timestamp}, timestamp)
			}
			horizon := makeTimestamp(max(second-retentionSeconds, 0))
			switch random.IntN(8) {
			case 0:
				leader.flushStore()
				leader.closeStore()
				leader.openStore()
			case 1:
				follower.importFrom(leader, followerSince, 1+random.IntN(200))
				followerSince = makeTimestamp(second + 1)
				requireSameReads(follower)
			case 2:
				follower.runCollection(horizon, CompleteSpans{wholeStore.Spans, followerSince})
			default:
				lagging := CompleteSpans{[]kv.Span{{Start: []byte{byte(random.IntN(keyCount))}}}, makeTimestamp(random.IntN(2 * second))}
				leader.runCollection(horizon, wholeStore, lagging)
			}
			requireSameReads(leader)
		}
		follower.importFrom(leader, followerSince, 100)
		liveKeyCount := 0
		reference.Scan(kv.Span{}, hlc.MaxTimestamp, false, func([]byte, kv.Version) bool { liveKeyCount++; return true })
		for _, s := range []*collectedStore{leader, follower} {
			s.collectAll(endSeconds + 3)
			requireSameReads(s)
			requireEqual(t, fmt.Sprintf("seed=%d versions, outcomes", seed),
				[]int{s.countRows(rowcodec.AllVersions), s.countRows(rowcodec.AllOutcomes)}, []int{liveKeyCount, 0})
		}
	}
}

func TestCollectionRewritesOnlyTablesWithGarbage(t *testing.T) {
	s := openCollectedStore(t)
	for index := range 10_000 {
		s.Insert(makeNumberedKey(index), makeVersion(makeTimestamp(1), testcheck.MakeRandomText(index, 1000)))
		s.Commit()
	}
	requireEqual(t, "dropped_count", s.collectAll(2), 0)
	s.Put(makeNumberedKey(7), makeVersion(makeTimestamp(3), "second"))
	s.flushStore()
	mergedBytes := s.store.GetStatistics().CompactedBytes
	requireEqual(t, "dropped_count", s.collectAll(5), 1)
	if rewrittenBytes := s.store.GetStatistics().CompactedBytes - mergedBytes; rewrittenBytes > 1<<20 {
		t.Fatalf("rewritten_bytes=%d for one overwrite in a store of 10 MB", rewrittenBytes)
	}
}

func TestCollectionSkipsKeysAboveTheirCompleteTimestamp(t *testing.T) {
	s := openCollectedStore(t)
	for _, key := range []string{"complete", "lagging", "unowned"} {
		for second := 1; second <= 3; second++ {
			s.Put([]byte(key), makeVersion(makeTimestamp(second), "value"))
		}
	}
	s.flushStore()
	requireEqual(t, "deleted_count", s.runCollection(makeTimestamp(10),
		CompleteSpans{[]kv.Span{{End: []byte("d")}, {Start: []byte("l"), End: []byte("m")}}, makeTimestamp(20)},
		CompleteSpans{[]kv.Span{kv.MakePointSpan([]byte("lagging"))}, makeTimestamp(3)}), 3)
	s.flushStore()
	requireEqual(t, "base of a replayed add", s.Get([]byte("lagging"), makeTimestamp(3)-1).Timestamp, makeTimestamp(2))
	requireEqual(t, "deleted_count of later rounds", s.collectAll(12), 3)
}

func TestClearSpansEndsCollectionsAndImports(t *testing.T) {
	s := openCollectedStore(t)
	s.Put([]byte("key"), kv.Version{Timestamp: makeTimestamp(2)})
	s.flushStore()
	collection, rows := s.startCollection(makeTimestamp(10)), s.store.NewImport(makeWholeRequest(0), ImportTarget{})
	rows.PrepareChunk(encodeChunk(validVersionRow))
	s.ClearSpans([]kv.Span{{Start: []byte("other")}})
	requireNoError(t, collection.PublishSpans([]CompleteSpans{wholeStore}))
	_, err := rows.Run()
	requireErrorIs(t, err, ErrSpansCleared)
	requireEqual(t, "version_count", s.countRows(rowcodec.AllVersions), 1)
	s.collectAll(12)
	requireEqual(t, "version_count after the next round", s.countRows(rowcodec.AllVersions), 0)
}

// The versions of the key are in both tiers and in several tables, in either order of arrival.
func TestCrashDuringCollectionRestoresNoDeletedKey(t *testing.T) {
	const versionCount = 40_000
	for _, isDeletionFirst := range []bool{false, true} {
		s := openCollectedStore(t)
		writes := []func(){func() {
			for index := range versionCount {
				s.Put([]byte("key"), makeVersion(makeTimestamp(1)+hlc.Timestamp(index), "value"))
			}
		}, func() { s.Put([]byte("key"), kv.Version{Timestamp: makeTimestamp(2)}) }}
		if isDeletionFirst {
			slices.Reverse(writes)
		}
		writes[0]()
		s.flushStore()
		mergeAllKeys(t, s.store, upperTier, lowerTier)
		writes[1]()
		s.flushStore()
		plan := &s.store.StartCollection(makeTimestamp(10), 0).plan
		plan.setLimits([]CompleteSpans{wholeStore})
		s.store.collectionPlan.Store(plan)
		for _, tiers := range [][2]tier{{upperTier, upperTier}, {lowerTier, lowerTier}, {upperTier, lowerTier}, {lowerTier, lowerTier}} {
			mergeAllKeys(t, s.store, tiers[0], tiers[1])
			crashed := &collectedStore{t: t, fs: s.fs.CrashClone(vfs.CrashCloneCfg{})}
			crashed.openStore()
			requireEqual(t, "exists", crashed.Get([]byte("key"), hlc.MaxTimestamp).Exists, false)
			if crashed.countRows(rowcodec.AllVersions) <= versionCount {
				requireEqual(t, "history_horizon", crashed.GetHorizons().History, makeTimestamp(10))
			}
			crashed.collectAll(12)
			requireEqual(t, "version_count", crashed.countRows(rowcodec.AllVersions), 0)
			requireEqual(t, "covers_deletion", crashed.GetHorizons().Deletion >= makeTimestamp(2), true)
			crashed.closeStore()
		}
		requireEqual(t, "version_count", s.countRows(rowcodec.AllVersions), 0)
	}
}

func TestIdleStoreFreesTheDiskSpaceOfGarbage(t *testing.T) {
	const keyCount, valueBytes = 400, 16 << 10
	for name, removeRows := range map[string]func(*collectedStore){
		"deleted": func(s *collectedStore) {
			for index := range keyCount - 1 {
				s.Put(fmt.Appendf(nil, "key%03d", index), kv.Version{Timestamp: makeTimestamp(2)})
			}
			s.collectAll(5)
		},
		"cleared": func(s *collectedStore) {
			s.ClearSpans([]kv.Span{{End: fmt.Appendf(nil, "key%03d", keyCount-1)}})
			s.flushStore()
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := openCollectedStore(t)
			for index := range keyCount {
				s.Insert(fmt.Appendf(nil, "key%03d", index), makeVersion(makeTimestamp(1), testcheck.MakeRandomText(index, valueBytes)))
			}
			s.flushStore()
			removeRows(s)
			for s.Commit(); measureTableFiles(t, s.store) > 4*valueBytes; {
				time.Sleep(time.Millisecond)
			}
			requireEqual(t, "version_count", s.countRows(rowcodec.AllVersions), 1)
		})
	}
}

// The receiver has newer rows than the exporter, from another leader's stream.
func TestKeyListDeletesNoVersionThatTheExporterHasYetToStore(t *testing.T) {
	source, receiver := openCollectedStore(t), openCollectedStore(t)
	for _, s := range []*collectedStore{source, receiver} {
		s.Put([]byte("deleted"), makeVersion(makeTimestamp(3), "value"))
		s.Put([]byte("deleted and locked"), makeVersion(makeTimestamp(3), "value"))
	}
	source.Put([]byte("deleted"), kv.Version{Timestamp: makeTimestamp(4)})
	source.Put([]byte("deleted and locked"), kv.Version{Timestamp: makeTimestamp(4)})
	receiver.Put([]byte("resolved"), makeVersion(makeTimestamp(2), "value"))
	receiver.Put([]byte("unapplied"), makeVersion(makeTimestamp(7), "value"))
	receiver.Commit()
	requireEqual(t, "deleted_count", source.collectAll(10), 4)
	source.flushStore()

	exporter := source.store.NewExporter(ExportSource{
		Spans: wholeStore.Spans, Threshold: makeTimestamp(6),
		LockTimestamps: map[string]hlc.Timestamp{"resolved": makeTimestamp(1), "deleted and locked": makeTimestamp(5)},
	}, makeWholeRequest(makeTimestamp(1)))
	defer exporter.Close()
	importWholeStream(t, receiver.store, makeTimestamp(1), readAllChunks(t, exporter, 1))
	var keys []string
	receiver.Scan(kv.Span{}, hlc.MaxTimestamp, false, func(key []byte, _ kv.Version) bool {
		keys = append(keys, string(key))
		return true
	})
	requireEqual(t, "keys", keys, []string{"resolved", "unapplied"})
}

func TestRebuiltKeyFilterKeepsTheVersionCacheCurrent(t *testing.T) {
	s := openCollectedStore(t)
	for index := range 500 {
		s.Put(fmt.Appendf(nil, "key%d", index), makeVersion(makeTimestamp(1), "value"))
	}
	s.Put([]byte("recreated"), kv.Version{Timestamp: makeTimestamp(1)})
	s.flushStore()
	// The version cache keeps the deletion, which the new filter lacks.
	s.Get([]byte("recreated"), hlc.MaxTimestamp)
	requireEqual(t, "dropped_count", s.collectAll(3), 1)
	requireNoError(t, s.store.buildKeyFilter(500, s.store.rewriteKeyLog))
	s.Insert([]byte("recreated"), makeVersion(makeTimestamp(6), "value"))
	s.flushStore()
	requireEqual(t, "exists", s.Get([]byte("recreated"), hlc.MaxTimestamp).Exists, true)
	for index := range 500 {
		requireEqual(t, "exists", s.Get(fmt.Appendf(nil, "key%d", index), hlc.MaxTimestamp).Exists, true)
	}
}
