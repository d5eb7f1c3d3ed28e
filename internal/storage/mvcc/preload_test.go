package mvcc

import (
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/lemonfield-pay/parakv/internal/base/hlc"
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
