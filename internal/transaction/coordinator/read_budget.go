package coordinator

import (
	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/base/budget"
	"github.com/lemonfield-pay/parakv/internal/base/metrics"
	"github.com/lemonfield-pay/parakv/internal/network/wire"
)

// heldReadLimits bound the rows of one event loop's reads outside transactions that still wait for other groups.
var heldReadLimits = budget.Limits{SmallBytes: budget.Unlimited, LargeBytes: 128 << 20}

func newReadOverloadError() *parakvv1.Error {
	return parakvv1.NewError(parakvv1.ErrorReason_ERROR_REASON_OVERLOADED, "too many large reads are in progress; retry, or run fewer at a time")
}

// reserveReadBytes counts rows until the read ends. It fails the read and returns false
// if they exceed the budget. One read counts for at most MaxReadBytes, so that a
// scan, which fetches ahead, never exceeds the budget alone.
func (r *reader) reserveReadBytes(byteCount int) bool {
	if r.transaction != nil {
		return true
	}
	byteCount = min(byteCount, parakvv1.MaxReadBytes-r.heldBytes)
	r.heldBytes += byteCount
	if r.heldReadBytes += byteCount; r.heldReadBytes <= heldReadLimits.GetLimit(r.heldBytes) {
		return true
	}
	r.context.Metrics.Count(metrics.RequestShed)
	r.fail(newReadOverloadError())
	return false
}

func (r *reader) holdRows(rows []wire.Row) bool {
	byteCount := 0
	for index := range rows {
		byteCount += rows[index].CountBytes()
	}
	return r.reserveReadBytes(byteCount)
}

// releaseBytes must precede the response to a read outside a transaction.
func (r *reader) releaseBytes() {
	r.heldReadBytes -= r.heldBytes
	r.heldBytes = 0
}
