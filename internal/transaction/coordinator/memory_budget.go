package coordinator

import (
	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/base/budget"
	"github.com/lemonfield-pay/parakv/internal/base/limits"
	"github.com/lemonfield-pay/parakv/internal/base/metrics"
	"github.com/lemonfield-pay/parakv/internal/network/wire"
)

// NewMemoryBudget returns the budget of a node's unfinished large transactions, which its
// coordinators share. Small transactions are bounded by their count.
func NewMemoryBudget() *budget.Budget {
	return &budget.Budget{Limits: budget.Limits{SmallBytes: budget.Unlimited, LargeBytes: limits.CoordinatorBudgetBytes}}
}

// memoryUsage is the size of one transaction.
type memoryUsage struct {
	// retainedBytes counts its steps and cachedValueBytes. It is part of the
	// memory budget unless it is small.
	retainedBytes int
	// cachedValueBytes counts the values that it keeps for a repeated read.
	cachedValueBytes int
	// lockBytes counts its Prepares and its record.
	lockBytes int
}

func (u *memoryUsage) isLarge() bool { return !budget.IsSmall(u.retainedBytes) }

// reserveBytes fails if other transactions fill the budget. A transaction that is
// not yet large gets half of it, so that new ones cannot keep all from finishing.
func (t *transaction) reserveBytes(byteCount int) *parakvv1.Error {
	if total := t.retainedBytes + byteCount; !budget.IsSmall(total) && byteCount > 0 {
		heldBytes, limit := 0, t.memoryBudget.LargeBytes/2
		if t.isLarge() {
			heldBytes, limit = t.retainedBytes, t.memoryBudget.LargeBytes
		}
		if otherBytes := t.memoryBudget.GetUsedBytes() - heldBytes; otherBytes >= limit {
			return parakvv1.NewError(parakvv1.ErrorReason_ERROR_REASON_OVERLOADED,
				"node %d has too many large transactions: unfinished_transaction_bytes=%d, with max_unfinished_transaction_bytes=%d", t.context.NodeID, otherBytes, limit)
		}
		t.memoryBudget.Add(total - heldBytes)
	}
	t.retainedBytes += byteCount
	return nil
}

// releaseBytes requires an ended and released transaction, which may still wait for
// its client's next step.
func (t *transaction) releaseBytes() {
	if t.isLarge() {
		t.memoryBudget.Add(-t.retainedBytes)
		t.retainedBytes = 0
		t.operations, t.keys, t.keyIndexes, t.readSpans, t.record, t.unsentParts = nil, nil, nil, nil, nil, nil
		t.lockedGroups, t.written, t.callers, t.sortedWrites = nil, nil, nil, nil
		b := t.buffers
		b.firstStep, t.decide.request = step{}, wire.Decide{}
		clear(b.keys[:])
		clear(b.operations[:])
		clear(b.callers[:])
	}
}

// admitStep aborts the transaction if the step exceeds the budget.
func (t *transaction) admitStep(s *step) {
	byteCount := (len(s.operations) + len(s.get.GetKeys())) * limits.ItemOverheadBytes
	for _, operation := range s.operations {
		byteCount += len(operation.GetKey()) + len(operation.GetValue())
	}
	if failure := t.reserveBytes(byteCount + s.get.SizeVT() + s.scan.SizeVT()); failure != nil {
		t.context.Metrics.Count(metrics.RequestShed)
		t.abort(failure)
	}
}

// admitPrepares aborts and returns false if the unsent prepares exceed the
// transaction's limit, which keeps each of them within an entry and a frame.
func (t *transaction) admitPrepares(prepares []prepareCall) bool {
	t.lockBytes += t.record.CountBytes()
	for index := range prepares {
		t.lockBytes += prepares[index].request.CountBytes()
	}
	failure := parakvv1.CheckLimit("lock_bytes", t.lockBytes, limits.MaxPrepareBytes)
	if failure != nil {
		t.abort(failure)
	}
	return failure == nil
}

// limitCachedValues evicts the values that were just read into t.keys at indexes,
// unless the transaction may keep them. A repeated read then fetches them again.
func (t *transaction) limitCachedValues(indexes []int) {
	byteCount := 0
	for _, index := range indexes {
		byteCount += len(t.keys[index].version.Value)
	}
	if t.cachedValueBytes+byteCount <= maxCachedValueBytes && t.reserveBytes(byteCount) == nil {
		t.cachedValueBytes += byteCount
		return
	}
	for _, index := range indexes {
		entry := &t.keys[index]
		entry.version.Value, entry.isValueEvicted = nil, len(entry.version.Value) > 0
	}
}

const maxCachedValueBytes = parakvv1.MaxValueBytes
