package mvcc

import (
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestPreloadsThatWaitForAStalledDiskAreBounded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const maxExpectedCount = 4096
		store, session := openTestSession(t, vfs.NewMem())
		store.readWait.isSlow.Store(true)
		resumeDisk, startedCount := make(chan struct{}), 0
		for ; session.NeedsPreloads() && startedCount <= maxExpectedCount; startedCount++ {
			var preload Preload
			session.PlanRead(&preload, func(*Session) { <-resumeDisk })
			go preload.Run()
			synctest.Wait()
		}
		close(resumeDisk)
		synctest.Wait()
		requireEqual(t, "started_count", startedCount, maxExpectedCount)
		requireEqual(t, "needs_preloads", session.NeedsPreloads(), true)
	})
}
