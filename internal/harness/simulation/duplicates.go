package simulation

import (
	"fmt"
	"slices"
	"time"

	"github.com/lemonfield-pay/parakv/internal/harness/history"
)

// streamDuplicates submits each of several transfers through two or three clients at about the same time.
// Their rows are in several groups, so the submissions lock them in different orders.
func (c *client) streamDuplicates() {
	for remainingCount := c.random.sampleInteger(2, 8); remainingCount > 0 && c.clientCount < maxClientCount; remainingCount-- {
		transfer := c.generateTransfer()
		for rowIndex := range c.random.sampleInteger(1, 3) {
			key := fmt.Sprintf("%s%s/audit%d", formatPartition(c.samplePartition()), transfer[0].Key[1:], rowIndex)
			transfer = append(transfer, history.Operation{Type: history.OperationPutIfAbsent, Key: key})
		}
		for range c.random.sampleInteger(2, 3) {
			submission := slices.Clone(transfer)
			for index := range submission {
				if submission[index].Type == history.OperationPutIfAbsent {
					submission[index].Value = c.createUniqueValue()
				}
			}
			c.startClient(func(other *client) { other.commitBatch(submission) })
			c.task.sleep(c.random.sampleDuration(time.Microsecond, 500*time.Microsecond))
		}
		c.task.sleep(c.random.sampleDuration(time.Millisecond, 20*time.Millisecond))
	}
}
