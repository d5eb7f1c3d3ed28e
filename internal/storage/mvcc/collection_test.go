package mvcc

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lemonfield-pay/parakv/internal/base/hlc"
	"github.com/lemonfield-pay/parakv/internal/base/kv"
)

func makeTimestamp(seconds int) hlc.Timestamp {
	return hlc.Timestamp(0).Add(time.Duration(seconds) * time.Second)
}

// collectedStore has collection and outcome periods of one second.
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
	options.OutcomePeriod, options.MemtableBytes = time.Second, 1<<20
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

func (s *collectedStore) startCollection(horizon hlc.Timestamp, owners ...CompleteSpans) *Collection {
	collection := s.store.StartCollection(horizon, horizon)
	s.flushStore()
	collection.SetSpans(owners)
	return collection
}

func (s *collectedStore) finishCollection(collection *Collection) (deletedCount int) {
	for isDone := false; !isDone; {
		var err error
		isDone, err = collection.RunStep()
		requireNoError(s.t, err)
	}
	return collection.DeletedCount
}

// collectAll takes two rounds, because the first defers the rows that it flushes.
func (s *collectedStore) collectAll(seconds int) (deletedCount int) {
	return s.finishCollection(s.startCollection(makeTimestamp(seconds-1), wholeStore)) + s.finishCollection(s.startCollection(makeTimestamp(seconds), wholeStore))
}

func (s *collectedStore) countRows(keys bounds) (rowCount int) {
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
	for _, chunk := range exportAllChunks(s.t, source.store, since, targetBytes) {
		requireNoError(s.t, s.store.NewImport(chunk, since).Run())
	}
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
				follower.finishCollection(follower.startCollection(horizon, CompleteSpans{wholeStore.Spans, followerSince}))
			default:
				lagging := CompleteSpans{[]kv.Span{{Start: []byte{byte(random.IntN(keyCount))}}}, makeTimestamp(random.IntN(2 * second))}
				leader.finishCollection(leader.startCollection(horizon, wholeStore, lagging))
			}
			requireSameReads(leader)
		}
		follower.importFrom(leader, followerSince, 100)
		liveKeyCount := 0
		reference.Scan(kv.Span{}, hlc.MaxTimestamp, false, func([]byte, kv.Version) bool { liveKeyCount++; return true })
		for _, s := range []*collectedStore{leader, follower} {
			s.collectAll(endSeconds + 3)
			requireSameReads(s)
			requireEqual(t, fmt.Sprintf("seed=%d versions, outcomes, markers", seed),
				[]int{s.countRows(allVersions), s.countRows(allOutcomes), s.countRows(allMarkers)}, []int{liveKeyCount, 0, 0})
		}
	}
}

func TestCollectionVisitsOnlyKeysThatChanged(t *testing.T) {
	for _, hasKeyFilter := range []bool{true, false} {
		s, write := openCollectedStore(t), (*Session).Put
		if !hasKeyFilter {
			s.store.keyFilter.finishLoading(false)
			write = (*Session).Insert
		}
		for index := range 3000 {
			write(s.Session, fmt.Appendf(nil, "key%d", index), makeVersion(makeTimestamp(1), "first"))
		}
		s.flushStore()
		s.Put([]byte("key7"), makeVersion(makeTimestamp(2), "second"))
		s.flushStore()
		// The key filter has a few false positives.
		if markerCount := s.countRows(allMarkers); markerCount == 0 || markerCount > 30 {
			t.Fatalf("has_key_filter=%t: marker_count=%d for one overwrite of 3000 keys", hasKeyFilter, markerCount)
		}
		requireEqual(t, "deleted_count", s.collectAll(5), 1)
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
	requireEqual(t, "deleted_count", s.finishCollection(s.startCollection(makeTimestamp(10),
		CompleteSpans{[]kv.Span{{End: []byte("d")}, {Start: []byte("l"), End: []byte("m")}}, makeTimestamp(20)},
		CompleteSpans{[]kv.Span{kv.MakePointSpan([]byte("lagging"))}, makeTimestamp(3)})), 3)
	s.flushStore()
	requireEqual(t, "base of a replayed add", s.Get([]byte("lagging"), makeTimestamp(3)-1).Timestamp, makeTimestamp(2))
	requireEqual(t, "deleted_count of later rounds", s.collectAll(12), 3)
}

func TestClearSpansEndsCollectionsAndImports(t *testing.T) {
	s := openCollectedStore(t)
	s.Put([]byte("key"), kv.Version{Timestamp: makeTimestamp(2)})
	s.flushStore()
	collection, rows := s.startCollection(makeTimestamp(10), wholeStore), s.store.NewImport(encodeChunk(validVersionRow), 0)
	s.ClearSpans([]kv.Span{{Start: []byte("other")}})
	s.finishCollection(collection)
	requireErrorIs(t, rows.Run(), ErrSpansCleared)
	requireEqual(t, "version_count", s.countRows(allVersions), 1)
	s.collectAll(12)
	requireEqual(t, "version_count after the next round", s.countRows(allVersions), 0)
}

// TestCrashDuringCollectionRestoresNoDeletedKey deletes a history that spans many flushes.
func TestCrashDuringCollectionRestoresNoDeletedKey(t *testing.T) {
	const versionCount = 40_000
	s := openCollectedStore(t)
	for index := range versionCount {
		s.Put([]byte("key"), makeVersion(makeTimestamp(1)+hlc.Timestamp(index), "value"))
	}
	s.Put([]byte("key"), kv.Version{Timestamp: makeTimestamp(2)})
	s.flushStore()
	s.finishCollection(s.startCollection(makeTimestamp(10), wholeStore))
	crashed := &collectedStore{t: t, fs: s.fs.CrashClone(vfs.CrashCloneCfg{})}
	crashed.openStore()
	defer crashed.closeStore()
	if rowCount := crashed.countRows(allVersions); rowCount > versionCount {
		t.Fatalf("version_count=%d, expected that some deletions were flushed", rowCount)
	}
	requireEqual(t, "history_horizon", crashed.GetHorizons().History, makeTimestamp(10))
	requireEqual(t, "version", crashed.Get([]byte("key"), hlc.MaxTimestamp), kv.Version{})
	crashed.collectAll(12)
	requireEqual(t, "version_count", crashed.countRows(allVersions), 0)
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
				s.Insert(fmt.Appendf(nil, "key%03d", index), makeVersion(makeTimestamp(1), strings.Repeat("v", valueBytes)))
			}
			s.flushStore()
			removeRows(s)
			for s.store.db.Metrics().Total().TablesSize > 4*valueBytes {
				time.Sleep(time.Millisecond)
			}
			requireEqual(t, "version_count", s.countRows(allVersions), 1)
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
	}, makeTimestamp(1))
	defer exporter.Close()
	for _, chunk := range readAllChunks(t, exporter, 1) {
		requireNoError(t, receiver.store.NewImport(chunk, makeTimestamp(1)).Run())
	}
	var keys []string
	receiver.Scan(kv.Span{}, hlc.MaxTimestamp, false, func(key []byte, _ kv.Version) bool {
		keys = append(keys, string(key))
		return true
	})
	requireEqual(t, "keys", keys, []string{"resolved", "unapplied"})
}

func TestCollectionRebuildsADroppedKeyFilter(t *testing.T) {
	s := openCollectedStore(t)
	for index := range 500 {
		s.Put(fmt.Appendf(nil, "key%d", index), makeVersion(makeTimestamp(1), "value"))
	}
	s.Put([]byte("recreated"), kv.Version{Timestamp: makeTimestamp(1)})
	s.flushStore()
	// The version cache keeps the deletion, which the new filter lacks.
	s.Get([]byte("recreated"), hlc.MaxTimestamp)
	s.collectAll(3)
	s.flushStore()
	s.store.keyFilter.finishLoading(false)
	s.collectAll(5)
	for s.store.keyFilter.readableStages.Load() == nil {
		time.Sleep(time.Millisecond)
	}
	s.Insert([]byte("recreated"), makeVersion(makeTimestamp(6), "value"))
	s.flushStore()
	requireEqual(t, "exists", s.Get([]byte("recreated"), hlc.MaxTimestamp).Exists, true)
	for index := range 500 {
		requireEqual(t, "exists", s.Get(fmt.Appendf(nil, "key%d", index), hlc.MaxTimestamp).Exists, true)
	}
}
