package node

import (
	"testing"

	"github.com/lemonfield-pay/parakv/internal/base/bulkshare"
	"github.com/lemonfield-pay/parakv/internal/network/wire"
	"github.com/lemonfield-pay/parakv/internal/transaction/eventloop"
)

func TestOnlyTheFirstForegroundScanOfABatchSkipsTheQueue(t *testing.T) {
	const scanCount = 3
	s := &shard{loop: &loop{context: &eventloop.Context{}}}
	for _, isBackground := range []bool{true, false} {
		for range scanCount {
			s.queueBulkRequest(&wire.Envelope{Body: &wire.Scan{IsBackground: isBackground}})
		}
	}
	for class, expectedCount := range map[bulkshare.Class]int{bulkshare.Foreground: scanCount - 1, bulkshare.Background: scanCount} {
		if queuedCount := s.context.Bulk.CountTasks(class); queuedCount != expectedCount {
			t.Errorf("class=%d has queued_count=%d, expected %d", class, queuedCount, expectedCount)
		}
	}
}
