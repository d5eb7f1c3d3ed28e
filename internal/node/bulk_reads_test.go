package node

import (
	"testing"

	"github.com/lemonfield-pay/parakv/internal/network/wire"
)

func TestOnlyTheFirstBulkReadOfABatchSkipsTheQueue(t *testing.T) {
	const scanCount = 3
	s := &shard{}
	for range scanCount {
		s.queueBulkRead(&wire.Envelope{Body: &wire.Scan{}})
	}
	if len(s.bulkReads) != scanCount-1 {
		t.Errorf("queued_count=%d, expected %d", len(s.bulkReads), scanCount-1)
	}
}
