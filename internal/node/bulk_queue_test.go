package node

import (
	"testing"

	"github.com/lemonfield-pay/parakv/internal/base/bulkshare"
	"github.com/lemonfield-pay/parakv/internal/network/wire"
	"github.com/lemonfield-pay/parakv/internal/transaction/eventloop"
)

func TestBulkQueueDropsCopiesAndBackgroundRequestsBeyondItsLimit(t *testing.T) {
	s := &shard{loop: &loop{context: &eventloop.Context{}}, queuedBulkCalls: map[bulkCall]struct{}{}}
	for callID := wire.CallID(1); callID <= maxQueuedBulkRequestCount+1; callID++ {
		for range 2 {
			if !s.queueBulkRequest(&wire.Envelope{From: 1, CallID: callID, Body: &wire.Scan{IsBackground: true}}) {
				t.Fatalf("call_id=%d runs outside the share of its class", callID)
			}
		}
		if actual, expected := s.context.Bulk.CountTasks(bulkshare.Background), min(int(callID), maxQueuedBulkRequestCount); actual != expected {
			t.Fatalf("queued_count=%d, expected %d", actual, expected)
		}
	}
}
