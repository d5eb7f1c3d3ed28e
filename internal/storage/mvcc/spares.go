package mvcc

import (
	"time"

	"github.com/lemonfield-pay/parakv/internal/base/timers"
)

const (
	// spareRetention is how long unused memory is kept for reuse. It exceeds the time
	// between the flushes of a busy store.
	spareRetention     = 30 * time.Second
	spareCheckInterval = time.Second
)

// releaseSpares runs until the memory pool keeps nothing for reuse, so an idle store shrinks.
func (s *Store) releaseSpares() {
	for hasSpares := true; hasSpares && !s.background.isStopped() && timers.SleepFor(s.latch.GetContext(), spareCheckInterval) == nil; {
		hasSpares = s.pool.ReleaseBlocks(time.Now().Add(-spareRetention))
	}
}
