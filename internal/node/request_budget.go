package node

import (
	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/base/budget"
	"github.com/lemonfield-pay/parakv/internal/base/limits"
)

const (
	// itemBytes is the memory of a list item, which is many times its encoded size if it is short.
	itemBytes = 128
	// minRequestBytes is the memory of a request without content.
	minRequestBytes = 1 << 10
	// A Get of more than smallReadKeyCount keys is a bulk read. It costs as much as many transfers.
	smallReadKeyCount = limits.SmallTransactionBytes / itemBytes
	// maxBulkReadKeyCount is the keys of pending bulk reads from which new ones are rejected.
	maxBulkReadKeyCount = 32_768
)

// requestBudgets count the requests that are submitted and have no response.
type requestBudgets struct{ requests, bulkReads budget.Budget }

func newRequestBudgets() *requestBudgets {
	return &requestBudgets{
		requests:  budget.Budget{Limits: budget.Limits{SmallBytes: 512 << 20, LargeBytes: 256 << 20}},
		bulkReads: budget.Budget{Limits: budget.Limits{SmallBytes: budget.Unlimited, LargeBytes: maxBulkReadKeyCount * itemBytes}},
	}
}

// requestLoad is what one request counts against each of requestBudgets.
type requestLoad struct{ requestBytes, bulkReadBytes int }

func estimateLoad(request *parakvv1.Request, encodedBytes int) requestLoad {
	step := request.GetStep()
	keyCount := len(request.GetGet().GetKeys()) + len(step.GetGet().GetKeys())
	itemCount := keyCount + len(request.GetCommitBatch().GetOperations()) + len(step.GetOperations()) + len(request.GetOpenSnapshot().GetSpans())
	load := requestLoad{requestBytes: max(encodedBytes+itemBytes*itemCount, minRequestBytes)}
	// A Get above MaxReadKeyCount must get its own error, which is not retryable.
	if keyCount > smallReadKeyCount && keyCount <= parakvv1.MaxReadKeyCount {
		load.bulkReadBytes = itemBytes * keyCount
	}
	return load
}

// reserveLoad counts nothing if it returns an error.
func (b *requestBudgets) reserveLoad(load requestLoad) *parakvv1.Error {
	if !b.requests.Reserve(load.requestBytes) {
		return parakvv1.NewError(parakvv1.ErrorReason_ERROR_REASON_OVERLOADED, "the node is overloaded: request_bytes=%d, with max_request_bytes=%d",
			b.requests.GetUsedBytes(), b.requests.GetLimit(load.requestBytes))
	}
	if load.bulkReadBytes != 0 && !b.bulkReads.Reserve(load.bulkReadBytes) {
		b.requests.Add(-load.requestBytes)
		return parakvv1.NewError(parakvv1.ErrorReason_ERROR_REASON_OVERLOADED, "the node is overloaded: bulk_read_key_count=%d, with max_bulk_read_key_count=%d",
			b.bulkReads.GetUsedBytes()/itemBytes, maxBulkReadKeyCount)
	}
	return nil
}

// addLoad counts a request that may not be rejected if sign is 1, and releases any if it is -1.
func (b *requestBudgets) addLoad(load requestLoad, sign int) {
	if b.requests.Add(sign * load.requestBytes); load.bulkReadBytes != 0 {
		b.bulkReads.Add(sign * load.bulkReadBytes)
	}
}
