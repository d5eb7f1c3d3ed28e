package mvcc

import (
	"encoding/binary"
	"fmt"
	"math"
	"math/rand/v2"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lemonfield-pay/parakv/internal/base/hlc"
	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/base/testcheck"
	"github.com/lemonfield-pay/parakv/internal/storage/mvcc/rowcodec"
	"github.com/lemonfield-pay/parakv/internal/storage/mvcc/tablefs"
)

// stagingFS reports freeBytes, less the staged tables of merges. It records the most of those.
type stagingFS struct {
	vfs.FS
	freeBytes, maxStagedBytes atomic.Uint64
}

func (fs *stagingFS) GetDiskUsage(directory string) (vfs.DiskUsage, error) {
	var stagedBytes uint64
	names, _ := fs.List(directory)
	for _, name := range names {
		if info, err := fs.Stat(fs.PathJoin(directory, name)); err == nil && tablefs.IsStagedName(name) {
			stagedBytes += uint64(info.Size())
		}
	}
	fs.maxStagedBytes.Store(max(fs.maxStagedBytes.Load(), stagedBytes))
	return vfs.DiskUsage{TotalBytes: 128 << 20, AvailBytes: max(fs.freeBytes.Load(), stagedBytes) - stagedBytes}, nil
}

const oversizedValueBytes, oversizedExpiredCount, oversizedRetainedCount = 16 << 10, 200, 400

// openStoreWithOversizedKey returns a store with 4 MiB of free space, in which the key "hot" has 3 MiB of expired and
// 6 MiB of retained versions. The keys before and after it have only 1 MiB of expired ones.
func openStoreWithOversizedKey(t *testing.T) (*collectedStore, *stagingFS) {
	fs := &stagingFS{FS: vfs.NewMem()}
	fs.freeBytes.Store(1 << 30)
	store, session := openManualStore(t, fs, 256<<10, prepareSweep)
	store.background.stopGoroutines() // Merges pause while a goroutine still pins their inputs.
	s := &collectedStore{Session: session, t: t}
	for key, versionCount := range map[string]int{"cold": 64, "hot": oversizedExpiredCount + oversizedRetainedCount, "warm": 64} {
		for index := range versionCount {
			s.Put([]byte(key), makeVersion(hlc.Timestamp(index+1), testcheck.MakeRandomText(index, oversizedValueBytes)))
		}
	}
	s.flushStore()
	mergeAllKeys(t, store, upperTier, lowerTier)
	fs.freeBytes.Store(4 << 20)
	fs.maxStagedBytes.Store(0)
	requireNoError(t, store.StartCollection(oversizedExpiredCount+1, 0).PublishSpans([]CompleteSpans{wholeStore}))
	store.SetSpaceUrgent(true)
	s.mergeUntilIdle()
	return s, fs
}

// mergeUntilIdle resumes the merges that pause until their inputs are removed, as SetSpaceUrgent does on a node.
func (s *collectedStore) mergeUntilIdle() {
	for previousBytes := uint64(math.MaxUint64); previousBytes != s.store.CountTableBytes(); {
		previousBytes = s.store.CountTableBytes()
		s.store.db.TestOnlyWaitForCleaning()
		s.store.mergeWhileDue()
	}
}

func (s *collectedStore) countVersions(key string) int {
	return s.countRows(rowcodec.MakeBounds(rowcodec.KeyspaceVersion, kv.MakePointSpan([]byte(key))))
}

func TestMergesPassOverAHistoryThatExceedsTheFreeSpace(t *testing.T) {
	s, fs := openStoreWithOversizedKey(t)
	if stagedBytes := fs.maxStagedBytes.Load(); stagedBytes > fs.freeBytes.Load()/4 {
		t.Errorf("staged_bytes=%d with free_bytes=%d", stagedBytes, fs.freeBytes.Load())
	}
	requireEqual(t, "version_counts of the other keys", []int{s.countVersions("cold"), s.countVersions("warm")}, []int{1, 1})

	fs.freeBytes.Store(16 << 20)
	s.mergeUntilIdle()
	requireEqual(t, "version_count", s.countVersions("hot"), oversizedRetainedCount)
}

func TestExpiredVersionsLeaveAHistoryThatExceedsTheFreeSpace(t *testing.T) {
	s, _ := openStoreWithOversizedKey(t)
	var err error
	if versionCount := s.countVersions("hot"); versionCount != oversizedRetainedCount {
		err = fmt.Errorf("version_count=%d, expected %d", versionCount, oversizedRetainedCount)
	}
	testcheck.ExpectFailure(t, "A key whose retained versions exceed the free space keeps its expired ones", err)
}

func TestSmallTablesWithoutOverlapAreMerged(t *testing.T) {
	const flushCount = 10 * smallTableCount
	s := openCollectedStore(t)
	for second := 1; second <= flushCount; second++ {
		key, timestamp := fmt.Appendf(nil, "journal/%04d", second), makeTimestamp(second)
		s.Insert(key, makeVersion(timestamp, "value"))
		s.PutChange(key, makeVersion(timestamp, "value"))
		s.PutOutcome(key, kv.TransactionID{Deadline: timestamp}, timestamp)
		s.flushStore()
		requireNoError(t, s.store.StartCollection(timestamp, 0).PublishSpans([]CompleteSpans{wholeStore}))
		if tableCount := len(s.store.getLayout().tables); tableCount > 4*smallTableCount {
			t.Fatalf("table_count=%d after flush_count=%d", tableCount, second)
		}
	}
	requireEqual(t, "row_count", s.countRows(rowcodec.AllVersions)+s.countRows(rowcodec.AllOutcomes)+s.countRows(rowcodec.AllChanges), 3*flushCount)
}

// Their files are small, but no merge would join two of them.
func TestFullTablesOfCompressibleRowsAreNotMergedAgain(t *testing.T) {
	store, session := openManualStore(t, vfs.NewMem(), 256<<10)
	for index := range 2 * smallTableCount * 16 {
		session.Put(makeNumberedKey(index), makeVersion(1, strings.Repeat("v", 16<<10)))
	}
	session.Commit()
	requireNoError(t, store.Flush())
	mergeAllKeys(t, store, upperTier, lowerTier)
	summaries, err := store.loadSummaries(store.getLayout())
	requireNoError(t, err)
	requireEqual(t, "step", store.selectSmallTables(store.getLayout(), summaries), sweepStep{})
}

// The spans that leave alternate with those that stay, and the cursor of the lower tier gets no turn, as under light writes.
func TestFilesShrinkWhileTheSpansOfOtherReplicasAreRemoved(t *testing.T) {
	const runCount, spanCount = 12, 256
	store, session := openManualStore(t, vfs.NewMem(), 64<<10, prepareSweep)
	store.background.stopGoroutines() // A goroutine would remove the inputs of a merge later.
	measureFiles := func() int64 {
		store.db.TestOnlyWaitForCleaning()
		return measureTableFiles(t, store)
	}
	random := rand.New(rand.NewPCG(1, 1))
	for range runCount {
		for index := range 2000 {
			session.Insert(binary.BigEndian.AppendUint64(nil, random.Uint64()), makeVersion(1, testcheck.MakeRandomText(index, 500)))
		}
		session.Commit()
		requireNoError(t, store.Flush())
		mergeAllKeys(t, store, upperTier, lowerTier)
	}
	initialBytes := measureFiles()
	for index := 0; index < spanCount; index += 8 {
		session.ClearSpans([]kv.Span{{Start: []byte{byte(index)}, End: []byte{byte(index + 2)}}})
	}
	session.Commit()
	requireNoError(t, store.Flush())
	for {
		garbage, err := store.estimateGarbage(store.getLayout(), nil)
		requireNoError(t, err)
		if garbage.getMergeRate(false) == 0 {
			break
		}
		_, err = store.mergeGarbage(store.getLayout(), garbage)
		requireNoError(t, err)
	}
	if finalBytes := measureFiles(); finalBytes >= initialBytes {
		t.Fatalf("file_bytes=%d after a quarter of the rows were removed, expected less than initial_bytes=%d", finalBytes, initialBytes)
	}
}
