package mvcc

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/lemonfield-pay/parakv/internal/base/hlc"
	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/base/testcheck"
	"github.com/lemonfield-pay/parakv/internal/storage/mvcc/rowcodec"
	"github.com/lemonfield-pay/parakv/internal/storage/mvcc/tablefs"
)

func useMiddleTiersFrom(largeStoreBytes uint64) func(*Store) {
	return func(store *Store) { store.options.LargeStoreBytes = largeStoreBytes }
}

// flushRandomRows writes rowCount new keys of 8 random bytes.
func flushRandomRows(t *testing.T, session *Session, random *rand.Rand, rowCount int) {
	for range rowCount {
		session.Insert(binary.BigEndian.AppendUint64(nil, random.Uint64()), makeVersion(1, testcheck.MakeRandomText(random.Int(), 200)))
	}
	session.Commit()
	requireNoError(t, session.store.Flush())
}

func countVersions(t *testing.T, session *Session) int {
	return (&collectedStore{Session: session, t: t}).countRows(rowcodec.AllVersions)
}

func TestTiersKeepTheirStoredKeyspaces(t *testing.T) {
	for source, expected := range [tierCount]byte{6, 8, 10, 12, 4} {
		stored := tier(source).makeStoredBounds(rowcodec.AllVersions)
		requireEqual(t, "keyspace", stored.Lower[0], expected)
		requireEqual(t, "tiers", []tier{getTier(stored.Lower), getTier(stored.Upper)}, []tier{tier(source), tier(source)})
		requireEqual(t, "logical_upper", appendLogicalKey(nil, stored.Upper), rowcodec.AllVersions.Upper)
	}
}

func TestMergeStopsAtTheFirstTierWithAnEarlierWriteOfItsKeys(t *testing.T) {
	store, session := openManualStore(t, vfs.NewMem(), 4<<10)
	for _, target := range []tier{lowerTier, lowerTier - 1, lowerTier} {
		expected := makeVersion(1, fmt.Sprint("write ", store.GetStatistics().FlushedBytes))
		session.Put([]byte("key"), expected)
		session.Commit()
		requireNoError(t, store.Flush())
		mergeAllKeys(t, store, upperTier, target)
		session.Scan(kv.Span{}, 1, false, func(_ []byte, version kv.Version) bool {
			requireEqual(t, "version", version, expected)
			return true
		})
	}
	requireEqual(t, "middle_depth", store.getLayout().sections[lowerSection-1].depth, 2)
}

// The flush arrives while a merge is moving the span's rows into a tier that has no table yet.
func TestClearedSpanStaysClearedInTheTargetOfARunningMerge(t *testing.T) {
	for source := range lowerTier {
		var beforeCreate atomic.Pointer[func()]
		store, session := openManualStore(t, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if operation.Kind == errorfs.OpCreate && tablefs.IsTableName(operation.Path) {
				if run := beforeCreate.Swap(nil); run != nil {
					(*run)()
				}
			}
			return nil
		})), 1<<20)
		flushRandomRows(t, session, rand.New(rand.NewPCG(1, 1)), 100)
		mergeAllKeys(t, store, upperTier, source)
		session.ClearSpans([]kv.Span{{}})
		session.Commit()
		var flush sync.WaitGroup
		beforeCreate.Store(new(func() {
			flush.Go(func() { _ = store.Flush() })
			<-store.ingestionLocks[source].flushArrived
		}))
		select {
		case <-store.ingestionLocks[source].flushArrived:
		default:
		}
		_, err := store.newMergeStep(source, source+1).mergeBounds(rowcodec.AllVersions)
		flush.Wait()
		requireNoError(t, errors.Join(err, store.latch.GetError()))
		requireEqual(t, "has_moved_rows", store.getLayout().hasVersions(source+1), true)
		requireEqual(t, "version_count", countVersions(t, session), 0)
	}
}

// Each flush is followed by the merges that the rates permit until the next one.
func TestMiddleTiersKeepFewRunsWithFewWrites(t *testing.T) {
	t.Parallel()
	const flushCount, rowsPerFlush, flushBytes = 500, 50, 12 << 10
	store, session := openManualStore(t, vfs.NewMem(), 64<<10, useMiddleTiersFrom(64*flushBytes))
	store.SetSpaceUrgent(true)
	random := rand.New(rand.NewPCG(1, 1))
	var credits [sectionCount]float64
	meanDepth := 0.0
	for flushIndex := range flushCount {
		flushRandomRows(t, session, random, rowsPerFlush)
		for index := range credits {
			credits[index] += store.getMergeBytesPerFlush(store.getLayout(), index)
			for credits[index] > 0 && store.getMergeDebt(store.getLayout(), index) > 0 {
				readBytes, err := store.mergeSection(store.getLayout(), index)
				requireNoError(t, err)
				credits[index] -= float64(readBytes)
			}
		}
		for source := firstMiddleTier; source < tierCount && flushIndex >= flushCount/2; source++ {
			meanDepth += measureMeanDepth(store.getLayout(), source) / (flushCount / 2)
		}
	}
	statistics := store.GetStatistics()
	mergedPerFlushedByte := float64(statistics.CompactedBytes) / float64(statistics.FlushedBytes)
	if meanDepth > 10 || mergedPerFlushedByte > 4 || !store.getLayout().hasVersions(firstMiddleTier+1) {
		t.Errorf("mean_depth=%.1f and merged_per_flushed_byte=%.1f, expected at most 10 and 4 with two middle tiers", meanDepth, mergedPerFlushedByte)
	}
	requireEqual(t, "version_count", countVersions(t, session), flushCount*rowsPerFlush)
}

func TestAscendingKeysSkipTheMiddleTiers(t *testing.T) {
	store, session := openManualStore(t, vfs.NewMem(), 16<<10, useMiddleTiersFrom(1))
	store.SetSpaceUrgent(true)
	for index := range uint64(1000) {
		session.Insert(binary.BigEndian.AppendUint64(nil, index), makeVersion(1, testcheck.MakeRandomText(int(index), 200)))
		if index%100 == 99 {
			session.Commit()
			requireNoError(t, store.Flush())
			for store.getLayout().hasVersions(upperTier) {
				_, err := store.mergeSection(store.getLayout(), upperSection)
				requireNoError(t, err)
			}
		}
	}
	requireEqual(t, "sorted_run_count", store.GetStatistics().SortedRunCount, 1)
	requireEqual(t, "has_middle_tier", store.getLayout().hasVersions(firstMiddleTier), false)
}

// Both merges wait in the creation of their tables until the other one has reached its own.
func TestMergesOfDifferentTiersAndKeysRunAtTheSameTime(t *testing.T) {
	var isMerging atomic.Bool
	var creations sync.WaitGroup
	store, session := openManualStore(t, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if isMerging.Load() && operation.Kind == errorfs.OpCreate && tablefs.IsTableName(operation.Path) {
			creations.Done()
			creations.Wait()
		}
		return nil
	})), 1<<20, useMiddleTiersFrom(1))
	for _, write := range []struct {
		key    string
		target tier
	}{{"a", lowerTier}, {"a", firstMiddleTier + 1}, {"a", firstMiddleTier}, {"z", upperTier}} {
		session.Put([]byte(write.key), makeVersion(hlc.Timestamp(tierCount-write.target), "value"))
		session.Commit()
		requireNoError(t, store.Flush())
		mergeAllKeys(t, store, upperTier, write.target)
	}
	// The merge of a middle tier may write the horizons, so none of the metadata runs beside it.
	round, err := store.planRound(store.getLayout(), []int{upperSection + 1, metadataSection}, maxConcurrentMergeCount)
	requireNoError(t, err)
	requireEqual(t, "merge_count with the metadata", len(round), 1)
	creations.Add(2)
	isMerging.Store(true)
	merged, _, err := store.mergeSections(store.getLayout(), []int{upperSection + 1, upperSection + 2, upperSection, metadataSection}, maxConcurrentMergeCount)
	isMerging.Store(false)
	requireNoError(t, err)
	slices.Sort(merged)
	// The second middle tier has the keys of the first, and the metadata is merged alone.
	requireEqual(t, "merged_sections", merged, []int{upperSection, upperSection + 1})
	requireEqual(t, "version_count", countVersions(t, session), 4)
}

func TestConcurrentRoundsLoseNoRowAndRestoreNoClearedOne(t *testing.T) {
	t.Parallel()
	const flushCount, rowsPerFlush = 120, 40
	store, session := openManualStore(t, vfs.NewMem(), 4<<10, useMiddleTiersFrom(1))
	store.SetSpaceUrgent(true)
	flushRandomRows(t, session, rand.New(rand.NewPCG(2, 2)), 1000)
	mergeAllKeys(t, store, upperTier, lowerTier)
	expected := map[string]bool{}
	session.Scan(kv.Span{}, 1, false, func(key []byte, _ kv.Version) bool {
		expected[string(key)] = true
		return true
	})
	var merges sync.WaitGroup
	var isStopped atomic.Bool
	var concurrentRoundCount int
	runRound := func() {
		layout := store.getLayout()
		sources := slices.DeleteFunc([]int{upperSection, upperSection + 1, upperSection + 2, upperSection + 3, lowerSection, metadataSection},
			func(index int) bool { return layout.sections[index].depth == 0 })
		if store.isSectionNearBacklog(layout, metadataSection) {
			sources = []int{metadataSection} // It runs only as the first of a round.
		}
		merged, _, err := store.mergeSections(layout, sources, maxConcurrentMergeCount)
		_ = store.latch.RecordError(err)
		if len(merged) > 1 {
			concurrentRoundCount++
		}
	}
	merges.Go(func() {
		for !isStopped.Load() && store.latch.GetError() == nil {
			runRound()
		}
	})
	random := rand.New(rand.NewPCG(1, 1))
	for flushIndex := range flushCount {
		if flushIndex%10 == 9 {
			start := byte(random.IntN(240))
			cleared := kv.Span{Start: []byte{start}, End: []byte{start + 10}}
			session.ClearSpans([]kv.Span{cleared})
			for key := range expected {
				expected[key] = expected[key] && !cleared.Contains([]byte(key))
			}
		}
		for range rowsPerFlush {
			key := binary.BigEndian.AppendUint64(nil, random.Uint64())
			session.Insert(key, makeVersion(1, testcheck.MakeRandomText(flushIndex, 50)))
			expected[string(key)] = true
		}
		session.Commit()
		requireNoError(t, store.Flush())
	}
	isStopped.Store(true)
	merges.Wait()
	requireEqual(t, "has_concurrent_rounds", concurrentRoundCount > 0, true)
	existingCount := 0
	for key, exists := range expected {
		requireEqual(t, fmt.Sprintf("key=%x exists", key), session.Get([]byte(key), 1).Exists, exists)
		if exists {
			existingCount++
		}
	}
	requireEqual(t, "version_count", countVersions(t, session), existingCount)
}

// The store starts as an earlier release leaves it: with tables of the lower tier that cross the spans.
func TestPartitionsFormAcrossCrashesAndARemovalOnlyUnlinksFiles(t *testing.T) {
	t.Parallel()
	const runCount, rowsPerRun, spanCount = minMergeHeight, 1000, 8
	fs, random := vfs.NewCrashableMem(), rand.New(rand.NewPCG(1, 1))
	store, session := openManualStore(t, fs, 32<<10)
	for range runCount {
		flushRandomRows(t, session, random, rowsPerRun)
		mergeAllKeys(t, store, upperTier, lowerTier)
	}
	spans := makeEqualSpans(spanCount)
	for stepCount := 0; store.getLayout().sections[lowerSection].depth > 1; stepCount++ {
		if stepCount%8 == 0 {
			fs = fs.CrashClone(vfs.CrashCloneCfg{})
			store, session = openManualStore(t, fs, 32<<10, useMiddleTiersFrom(1))
			store.SetSpaceUrgent(true)
			requireEqual(t, "version_count", countVersions(t, session), runCount*rowsPerRun)
			requireNoError(t, store.StartCollection(0, 0).PublishSpans([]CompleteSpans{spans}))
		}
		_, err := store.mergeSection(store.getLayout(), lowerSection)
		requireNoError(t, err)
	}
	layout := store.getLayout()
	for _, table := range layout.tables {
		keys := layout.getTableBounds(table)
		if rowcodec.Keyspace(keys.Lower[0]) == rowcodec.KeyspaceVersion {
			requireEqual(t, "bounds within the partition", keys.Intersect(store.findPartition(keys.Lower)), keys)
		}
	}

	removed, remainingCount := spans.Spans[3], 0
	session.Scan(kv.Span{}, 1, false, func(key []byte, _ kv.Version) bool {
		if !removed.Contains(key) {
			remainingCount++
		}
		return true
	})
	session.ClearSpans([]kv.Span{removed})
	session.Commit()
	requireNoError(t, store.Flush())
	mergedBytes, storedBytes := store.GetStatistics().CompactedBytes, store.getLayout().sections[lowerSection].byteCount
	for store.getLayout().hasTables(lowerTier, rowcodec.MakeBounds(rowcodec.KeyspaceVersion, removed)) {
		garbage, err := store.estimateGarbage(store.getLayout(), nil)
		requireNoError(t, err)
		requireEqual(t, "has_garbage", garbage.byteCount > 0, true)
		_, err = store.mergeGarbage(store.getLayout(), garbage)
		requireNoError(t, err)
	}
	requireEqual(t, "rewritten_bytes", store.GetStatistics().CompactedBytes-mergedBytes, 0)
	for _, table := range layout.tables {
		if layout.overlapsTable(table, lowerTier, rowcodec.MakeBounds(rowcodec.KeyspaceVersion, removed)) {
			_, isLive := store.listLiveTables()[fs.PathJoin("store", table.fileName)]
			requireEqual(t, table.fileName+" is_live", isLive, false)
		}
	}
	if freedBytes := storedBytes - store.getLayout().sections[lowerSection].byteCount; freedBytes < 0.8*storedBytes/spanCount {
		t.Errorf("freed_bytes=%.0f, expected an eighth of stored_bytes=%.0f", freedBytes, storedBytes)
	}
	requireEqual(t, "version_count", countVersions(t, session), remainingCount)
}

func TestCursorContinuesPastAPeakOfDepth(t *testing.T) {
	store, session := openManualStore(t, vfs.NewMem(), 4<<10)
	store.SetSpaceUrgent(true)
	flushKeys := func(start, end byte) {
		for key := start; key < end; key++ {
			session.Put([]byte{key}, makeVersion(1, testcheck.MakeRandomText(int(key), 1000)))
		}
		session.Commit()
		requireNoError(t, store.Flush())
	}
	for range 2 {
		flushKeys(0, 100)
		flushKeys(0, 1)
		flushKeys(99, 100)
	}
	for range 3 {
		_, err := store.mergeSection(store.getLayout(), upperSection)
		requireNoError(t, err)
	}
	requireEqual(t, "has_upper_tables", store.getLayout().hasTables(upperTier, rowcodec.MakeBounds(rowcodec.KeyspaceVersion, kv.Span{End: []byte{10}})), false)
}

func TestImportsPauseAndMergesRunAtFullSpeedBeforeABacklog(t *testing.T) {
	store, session := openManualStore(t, vfs.NewMem(), 4<<10)
	store.SuspendFlushPacing()
	for !store.IsNearBacklog() {
		requireEqual(t, "has_backlog", store.HasBacklog(), false)
		session.Put([]byte("key"), makeVersion(1, "value"))
		session.Commit()
		requireNoError(t, store.Flush())
	}
	requireEqual(t, "has_backlog", store.HasBacklog(), false)
	requireEqual(t, "merge_rate", store.getMergeRate(store.getLayout(), upperSection), maxMergeBytesPerSecond)
	store.mergeWhileDue()
	requireEqual(t, "is_near_backlog", store.IsNearBacklog(), false)
}
