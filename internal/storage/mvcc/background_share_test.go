package mvcc

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestMergesStopYieldingTheDiskBeforeImportsPause(t *testing.T) {
	store, session := openManualStore(t, vfs.NewMem(), 4<<10)
	store.SuspendFlushPacing()
	requireEqual(t, "merge_share", store.getMergeShare(store.getLayout()), 1)
	store.SetBackgroundShare(0.25)
	requireEqual(t, "merge_share", store.getMergeShare(store.getLayout()), 0.25)
	for store.getMergeShare(store.getLayout()) < 1 {
		session.Put([]byte("key"), makeVersion(1, "value"))
		session.Commit()
		requireNoError(t, store.Flush())
		requireEqual(t, "is_near_backlog", store.IsNearBacklog(), false)
	}
	requireEqual(t, "is_above_target_depth", store.GetStatistics().SortedRunCount > minRunsPerTier, true)
}
