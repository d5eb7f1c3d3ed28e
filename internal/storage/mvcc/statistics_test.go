package mvcc

import (
	"fmt"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/lemonfield-pay/parakv/internal/base/hlc"
	"github.com/lemonfield-pay/parakv/internal/storage/mvcc/tablefs"
)

func TestStatisticsCountFlushesAndFilterResults(t *testing.T) {
	const keyCount = 1000
	store, session := openTestSession(t, vfs.NewMem())
	waitUntilFilterLoaded(store)
	putNumberedKeys(t, store, 0, keyCount)
	for index := range keyCount {
		session.Get(fmt.Appendf(nil, "%d-present", index), hlc.MaxTimestamp)
		session.Get(fmt.Appendf(nil, "%d-absent", index), hlc.MaxTimestamp)
	}
	session.Commit()
	statistics := store.GetStatistics()
	requireEqual(t, "absent_read_count", statistics.FilterNegativeCount+statistics.FilterFalsePositiveCount, keyCount)
	if statistics.FlushedBytes < 10*keyCount || statistics.SortedRunCount == 0 || statistics.KeyFilterBytes == 0 || statistics.Backlog != 0 {
		t.Fatalf("statistics=%+v, expected flushed tables, a key filter and no backlog", statistics)
	}
}

func TestBacklogReachesOneWhenCommitsWait(t *testing.T) {
	releaseFlush := make(chan struct{})
	store, session := openTestSession(t, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpCreate && tablefs.IsTableName(operation.Path) {
			<-releaseFlush
		}
		return nil
	})))
	batchNumber := 1
	// The backlog is read second, because sealing the buffer resets it.
	for ; store.buffers.Load().Sealed == nil || store.GetBacklog() < 1; batchNumber++ {
		commitNumberedBatch(session, batchNumber)
	}
	time.AfterFunc(50*time.Millisecond, func() { close(releaseFlush) })
	commitNumberedBatch(session, batchNumber)
	requireNoError(t, store.Flush())
	if statistics := store.GetStatistics(); statistics.WriteStallCount == 0 || statistics.WriteStallDuration == 0 || statistics.Backlog != 0 {
		t.Fatalf("statistics=%+v, expected a write stall that has ended", statistics)
	}
}
