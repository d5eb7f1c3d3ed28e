package mvcc

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestFlushDoesNotWaitWhileItsPacingIsSuspended(t *testing.T) {
	const pieceDuration = time.Minute
	store, _ := openTestSession(t, vfs.NewMem())
	store.pace.startFlush(0, time.Second)
	resume, startedAt := store.SuspendFlushPacing(), time.Now()
	for range 2 {
		store.waitForFlushWrite(int(pieceDuration.Seconds() * minFlushBytesPerSecond))
	}
	requireEqual(t, "has_waited", time.Since(startedAt) >= pieceDuration/2, false)
	resume()
	requireEqual(t, "is_suspended", store.IsFlushPacingSuspended(), false)
}
