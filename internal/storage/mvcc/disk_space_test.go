package mvcc

import (
	"fmt"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/lemonfield-pay/parakv/internal/base/hlc"
	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/base/testcheck"
	"github.com/lemonfield-pay/parakv/internal/storage/mvcc/tablefs"
)

// freeBytesFS reports a constant free space.
type freeBytesFS struct {
	vfs.FS
	freeBytes uint64
}

func (fs freeBytesFS) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{TotalBytes: 1 << 30, AvailBytes: fs.freeBytes}, nil
}

func TestMergeWritesAFractionOfTheFreeSpace(t *testing.T) {
	const freeBytes = 2 << 20
	store, session := openManualStore(t, freeBytesFS{vfs.NewMem(), freeBytes}, maxTableBytes)
	for index := range 400 {
		session.Put(fmt.Append(nil, index), makeVersion(1, testcheck.MakeRandomText(index, 10<<10)))
	}
	session.Commit()
	requireNoError(t, store.Flush())
	_, err := store.mergeSection(store.getLayout(), upperSection)
	requireNoError(t, err)
	if mergedBytes := store.GetStatistics().CompactedBytes; mergedBytes == 0 || mergedBytes > freeBytes/4 {
		t.Fatalf("merged_bytes=%d with free_bytes=%d", mergedBytes, freeBytes)
	}
}

func TestFullDiskKeepsNoReplacedMetadata(t *testing.T) {
	const valueBytes = 1 << 20
	store, session := openManualStore(t, vfs.NewMem(), maxTableBytes)
	store.SetSpaceUrgent(true)
	for seed := range 2 {
		session.PutMetadata([]byte("checkpoint"), []byte(testcheck.MakeRandomText(seed, valueBytes)))
		session.Commit()
		requireNoError(t, store.Flush())
	}
	if store.mergeWhileDue(); store.CountTableBytes() > valueBytes*3/2 {
		t.Fatalf("table_bytes=%d for value_bytes=%d", store.CountTableBytes(), valueBytes)
	}
}

func TestFlushFitsItsTablesToTheDisk(t *testing.T) {
	store, session := openManualStore(t, freeBytesFS{vfs.NewMem(), 1 << 30}, maxTableBytes)
	for index := range 100 {
		session.Put(fmt.Append(nil, index), makeVersion(1, testcheck.MakeRandomText(index, 100<<10)))
	}
	session.Commit()
	requireNoError(t, store.Flush())
	for _, table := range store.getLayout().tables {
		if table.byteCount > 5<<20 {
			t.Fatalf("table_bytes=%d on a disk of 1 GiB", table.byteCount)
		}
	}
}

func TestRowMergesLeaveTheLastFreeBytes(t *testing.T) {
	// The filter's rows could follow the last flush, and buffered rows raise the threshold.
	disableKeyFilter := func(store *Store) { store.filterTask.run = func() {} }
	for _, test := range []struct {
		freeBytes          uint64
		isUrgent, isMerged bool
	}{
		{freeBytes: minMergeFreeBytes - 1},
		{freeBytes: minMergeFreeBytes, isMerged: true},
		{freeBytes: minMergeFreeBytes, isUrgent: true},
		{freeBytes: 4 * minMergeFreeBytes, isUrgent: true, isMerged: true},
	} {
		store, session := openManualStore(t, freeBytesFS{vfs.NewMem(), test.freeBytes}, maxTableBytes, disableKeyFilter)
		store.SetSpaceUrgent(test.isUrgent)
		for index := range minMergeHeight {
			session.Put([]byte("first"), makeVersion(hlc.Timestamp(index+1), "value"))
			session.Put([]byte("last"), makeVersion(hlc.Timestamp(index+1), testcheck.MakeRandomText(index, 1<<20)))
			session.Commit()
			requireNoError(t, store.Flush())
		}
		store.mergeWhileDue()
		requireEqual(t, fmt.Sprintf("is_merged of %+v", test), store.GetStatistics().SortedRunCount < minMergeHeight, test.isMerged)
	}
}

// The key log is never replaced, so a file that also had checkpoints would keep them.
func TestKeyLogKeepsNoFileWithReplacedMetadata(t *testing.T) {
	for _, isUrgent := range []bool{false, true} {
		const valueBytes, groupCount = 60 << 10, 5
		store, session := openManualStore(t, vfs.NewMem(), 64<<10)
		store.options.MergesSynchronously = true
		store.SetSpaceUrgent(isUrgent)
		for flush := range 40 {
			for index := range 3000 {
				session.Insert(fmt.Appendf(nil, "%02d/%d", flush, index), makeVersion(1, "value"))
			}
			for group := range groupCount {
				session.PutMetadata(fmt.Append(nil, group), []byte(testcheck.MakeRandomText(flush*groupCount+group, valueBytes)))
			}
			session.Commit()
			if requireNoError(t, store.Flush()); flush%3 != 1 {
				store.mergeWhileDue()
			}
		}
		unusedBytes := -int64(store.CountTableBytes())
		for path := range store.listLiveTables() {
			info, err := store.options.FS.Stat(path)
			requireNoError(t, err)
			unusedBytes += info.Size()
		}
		if unusedBytes > groupCount*valueBytes {
			t.Errorf("is_urgent=%t: unused_bytes=%d", isUrgent, unusedBytes)
		}
	}
}

func TestRowMergesLeaveSpaceForTheNextFlush(t *testing.T) {
	store, session := openManualStore(t, freeBytesFS{vfs.NewMem(), minMergeFreeBytes + 1<<20}, maxTableBytes)
	for index := range minMergeHeight + 1 {
		requireNoError(t, store.Flush())
		session.Put([]byte("first"), makeVersion(hlc.Timestamp(index+1), "value"))
		session.Put([]byte("last"), makeVersion(hlc.Timestamp(index+1), testcheck.MakeRandomText(index, 1<<20)))
		session.Commit()
	}
	store.mergeWhileDue()
	requireEqual(t, "is_merged before the flush", store.GetStatistics().SortedRunCount < minMergeHeight, false)
	requireNoError(t, store.Flush())
	store.mergeWhileDue()
	requireEqual(t, "is_merged after the flush", store.GetStatistics().SortedRunCount < minMergeHeight, true)
}

func TestFlushSurvivesATransientLackOfSpace(t *testing.T) {
	var isFull atomic.Bool
	store, err := Open(Options{Directory: "store", FS: errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileWrite && isFull.Swap(false) {
			return syscall.ENOSPC
		}
		return nil
	}))})
	requireNoError(t, err)
	defer store.Close()
	session := store.NewSession()
	session.Put([]byte("key"), makeVersion(1, "value"))
	session.Commit()
	isFull.Store(true)
	requireNoError(t, store.Flush())
}

func TestMergeOfALargeCheckpointWaitsForSpace(t *testing.T) {
	const valueBytes = 2 << 20
	fs := &freeBytesFS{vfs.NewMem(), valueBytes / 2}
	store, session := openManualStore(t, fs, maxTableBytes)
	store.SetSpaceUrgent(true)
	for seed := range 2 {
		session.PutMetadata([]byte("checkpoint/1"), []byte("small"))
		session.PutMetadata([]byte("checkpoint/2"), []byte(testcheck.MakeRandomText(seed, valueBytes)))
		session.Commit()
		requireNoError(t, store.Flush())
	}
	if store.mergeWhileDue(); store.GetStatistics().CompactedBytes > fs.freeBytes {
		t.Fatalf("merged_bytes=%d exceeds free_bytes=%d", store.GetStatistics().CompactedBytes, fs.freeBytes)
	}
	names, err := fs.List(store.options.Directory)
	requireNoError(t, err)
	requireEqual(t, "has_staged_table", slices.ContainsFunc(names, tablefs.IsStagedName), false)

	fs.freeBytes = 2 * valueBytes
	if store.mergeWhileDue(); store.CountTableBytes() > valueBytes*3/2 {
		t.Fatalf("table_bytes=%d for value_bytes=%d", store.CountTableBytes(), valueBytes)
	}
	value, _, err := store.GetMetadata([]byte("checkpoint/2"))
	requireNoError(t, err)
	requireEqual(t, "is_latest", string(value) == testcheck.MakeRandomText(1, valueBytes), true)
}

func TestMergesFreeGarbageWithTheLastFreeBytes(t *testing.T) {
	const valueBytes = 1 << 20
	fs := &freeBytesFS{vfs.NewMem(), minMergeFreeBytes * 3 / 4}
	store, session := openManualStore(t, fs, maxTableBytes, func(store *Store) { store.filterTask.run = func() {} })
	store.SetSpaceUrgent(true)
	session.Put([]byte("key"), makeVersion(1, testcheck.MakeRandomText(1, valueBytes)))
	session.Commit()
	requireNoError(t, store.Flush())
	session.ClearSpans([]kv.Span{{}})
	session.Commit()
	requireNoError(t, store.Flush())
	checkGarbageIsFreed := func() error {
		if store.mergeWhileDue(); store.CountTableBytes() > valueBytes/2 {
			return fmt.Errorf("table_bytes=%d with free_bytes=%d", store.CountTableBytes(), fs.freeBytes)
		}
		return nil
	}
	testcheck.ExpectFailure(t, "A disk with less than 4 MiB free reclaims no rows", checkGarbageIsFreed())
	fs.freeBytes = 4 * minMergeFreeBytes
	requireNoError(t, checkGarbageIsFreed())
}
