package simulation

import (
	"time"

	"github.com/lemonfield-pay/parakv/internal/harness/history"
)

// commitTransfers commits one transfer, or sometimes a stream of them on one account or with duplicates.
func (c *client) commitTransfers() {
	switch sample := c.random.Float64(); {
	case sample < 0.03:
		c.streamTransfersNearZero()
	case sample < 0.09:
		c.streamDuplicates()
	default:
		c.commitBatch(c.generateTransfer())
	}
}

// streamTransfersNearZero overlaps many transfers on one account. Most are debits, so it stays near zero.
func (c *client) streamTransfersNearZero() {
	account := c.sampleKey(kindAccount)
	for remainingCount := c.random.sampleInteger(8, 40); remainingCount > 0 && c.clientCount < maxClientCount; remainingCount-- {
		idempotency, delta := c.createMarker(), int64(c.random.sampleInteger(-15, 10))
		idempotency.Type = history.OperationPutIfAbsent
		transfer := []history.Operation{
			idempotency,
			{Type: history.OperationAdd, Key: account, Delta: delta, WithResult: c.sampleWithResult()},
			{Type: history.OperationAdd, Key: formatKey(c.samplePartition(), kindAccount, c.scenario.keysPerKind), Delta: -delta, AllowNegative: true, CreateIfAbsent: true},
		}
		c.startClient(func(other *client) { other.commitBatch(transfer) })
		c.task.sleep(c.random.sampleDuration(100*time.Microsecond, 2*time.Millisecond))
	}
}
