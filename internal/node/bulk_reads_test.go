package node

import (
	"testing"

	"github.com/lemonfield-pay/parakv/internal/network/wire"
)

func TestBulkReadsAreQueuedOnlyWithoutABatchInterval(t *testing.T) {
	const scanCount = 3
	for hasBatchInterval, expectedCount := range map[bool]int{false: scanCount - 1, true: 0} {
		s := &shard{loop: &loop{node: &Node{config: Config{HasBatchInterval: hasBatchInterval}}}}
		for range scanCount {
			s.queueBulkRead(&wire.Envelope{Body: &wire.Scan{}})
		}
		if len(s.bulkReads) != expectedCount {
			t.Errorf("has_batch_interval=%t: queued_count=%d, expected %d", hasBatchInterval, len(s.bulkReads), expectedCount)
		}
	}
}
