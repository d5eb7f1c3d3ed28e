package node

import (
	"sync/atomic"
	"time"
)

const deltaCountInterval = 200 * time.Millisecond

// deltaUsage is a shard's part of leaseholder.Services.NodeDeltaCount.
type deltaUsage struct {
	deltaCount  atomic.Int64
	nextCountAt time.Duration
}

// getWakeTime keeps an idle shard from reporting deltas that it has stored since.
func (u *deltaUsage) getWakeTime(now time.Duration) time.Duration {
	if u.deltaCount.Load() > 0 {
		return u.nextCountAt
	}
	return now + idleSleep
}

func (s *shard) countDeltas() {
	if s.context.Now < s.deltaUsage.nextCountAt {
		return
	}
	s.deltaUsage.deltaCount.Store(int64(s.host.CountDeltas()))
	s.deltaUsage.nextCountAt, s.services.NodeDeltaCount = s.context.Now+deltaCountInterval, 0
	for _, other := range s.node.shards {
		s.services.NodeDeltaCount += int(other.deltaUsage.deltaCount.Load())
	}
}
