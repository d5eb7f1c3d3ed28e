package mvcc

import (
	"time"

	"github.com/lemonfield-pay/parakv/internal/base/timers"
)

const (
	// spareRetention is how long unused memory and files are kept for reuse. It exceeds the time
	// between the flushes of a busy store.
	spareRetention        = 30 * time.Second
	spareCheckInterval    = time.Second
	minFreeBytesForSpares = 1 << 30
)

// releaseSpares runs until the store keeps nothing for reuse, so an idle store shrinks.
func (s *Store) releaseSpares() {
	for hasSpares := true; hasSpares && !s.background.isStopped() && timers.SleepFor(s.latch.ctx, spareCheckInterval) == nil; {
		limit := time.Now().Add(-spareRetention)
		hasFiles, err := s.recycler.releaseSpares(limit)
		_ = s.latch.recordError(err)
		hasSpares = s.buffers.Load().active.pool.releaseBlocks(limit) || hasFiles
	}
}

// hasSpaceForSpares keeps spare files far from making the disk count as full.
func (s *Store) hasSpaceForSpares(byteCount int64) bool {
	usage, err := s.ReadDiskUsage()
	return err == nil && !s.background.isStopped() && !s.reclaimer.isUrgent.Load() && usage.AvailBytes > minFreeBytesForSpares+2*s.GetWorkingSpaceBytes()+uint64(byteCount)
}
