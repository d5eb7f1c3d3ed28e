package mvcc

import (
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/lemonfield-pay/parakv/internal/base/hlc"
)

func TestCompactionOfTablesThatEndAtAdjacentKeys(t *testing.T) {
	store, session := openTestSession(t, vfs.NewMem())
	for _, key := range []string{"a", "a\x00", "a\x00\x00", "b"} {
		session.Insert([]byte(key), makeVersion(1, "value"))
		session.Commit()
		requireNoError(t, store.Flush())
	}
	requireNoError(t, store.compactInPieces(allVersions))
}

func TestCloseDoesNotWaitForACompactionOnAFullDisk(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var isFull atomic.Bool
		compactionStarted, releaseCompaction := make(chan struct{}), make(chan struct{})
		store := openSmallStore(t, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if operation.Kind != errorfs.OpCreate || !isTableName(operation.Path) || strings.Contains(operation.Path, stagedTablePrefix) {
				return nil
			}
			if !isFull.Swap(true) {
				close(compactionStarted)
			}
			<-releaseCompaction
			return syscall.ENOSPC
		})))
		session := store.NewSession()
		for index := range 3 * levelZeroDepth {
			// The tables overlap, so Pebble compacts level 0 by itself.
			session.Put([]byte("a"), makeVersion(1, "value"))
			session.Put([]byte("z"), makeVersion(hlc.Timestamp(index+1), "value"))
			session.Commit()
			requireNoError(t, store.Flush())
		}
		session.Close()
		<-compactionStarted
		store.SetSpaceUrgent(true)
		store.background.startGoroutine(func() { _ = store.compactKeys(bounds{formatVersionKey, allMarkers.upper}) })
		synctest.Wait()
		close(releaseCompaction)
		<-store.latch.ctx.Done()
		requireStorageError(t, store.Close(), syscall.ENOSPC)
	})
}
