package mvcc

import (
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
)

const (
	// maxQueuedMemtables bounds the memory that waits for a flush.
	maxQueuedMemtables = 8
	// maxLevelZeroSublevels bounds the tables that one read consults.
	maxLevelZeroSublevels = 200
	throttlePollInterval  = time.Millisecond
)

// writeThrottle blocks writers while flushes or compactions are far behind.
// Unlike Pebble's write stall, it ends when the store fails.
type writeThrottle struct {
	db            *pebble.DB
	latch         *failureLatch
	memtableBytes uint64
	writtenBytes  atomic.Uint64
}

// admitBatch checks the backlog once per half memtable of writes, because
// DB.Metrics takes Pebble's main mutex. A blocked writer does not block the
// others, but each of them blocks at a later check.
func (t *writeThrottle) admitBatch(batchBytes uint64) {
	intervalBytes := t.memtableBytes / 2
	totalBytes := t.writtenBytes.Add(batchBytes)
	if totalBytes/intervalBytes == (totalBytes-batchBytes)/intervalBytes || !t.isOverloaded() {
		return
	}
	start := time.Now()
	for t.latch.getError() == nil && t.isOverloaded() {
		time.Sleep(throttlePollInterval)
	}
	t.latch.logger.Warn("a write waited for flushes or compactions", "duration", time.Since(start))
}

func (t *writeThrottle) isOverloaded() bool {
	metrics := t.db.Metrics()
	return metrics.MemTable.Size > maxQueuedMemtables*t.memtableBytes || metrics.Levels[0].Sublevels > maxLevelZeroSublevels
}
