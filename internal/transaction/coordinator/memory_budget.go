package coordinator

import (
	"google.golang.org/protobuf/proto"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/base/budget"
	"github.com/lemonfield-pay/parakv/internal/base/limits"
	"github.com/lemonfield-pay/parakv/internal/base/metrics"
	"github.com/lemonfield-pay/parakv/internal/network/wire"
)

// NewMemoryBudget returns the budget of a node's unfinished large transactions, which its
// coordinators share. Small transactions are bounded by their count.
func NewMemoryBudget(scale budget.Scale) *budget.Budget {
	return &budget.Budget{Limits: budget.Limits{SmallBytes: budget.Unlimited, LargeBytes: scale.ReduceBytes(limits.CoordinatorBudgetBytes)}}
}

// memoryUsage is the size of one transaction.
type memoryUsage struct {
	// retainedBytes counts its queued steps, operations, read set and cachedValueBytes, or else its locks if those
	// are far larger. It is part of the memory budget unless it is small.
	retainedBytes int
	// cachedValueBytes counts the values that it keeps for a repeated read.
	cachedValueBytes int
	// lockBytes counts its Prepares and its record.
	lockBytes int
}

func (u *memoryUsage) isLarge() bool { return !budget.IsSmall(u.retainedBytes) }

func (u *memoryUsage) getBudgetedBytes() int {
	if u.isLarge() {
		return u.retainedBytes
	}
	return 0
}

// getAdmissionBytes returns the use of the budget at which no further transaction may
// become large. It is half of the budget, so that new ones cannot keep all from finishing.
func (c *Coordinator) getAdmissionBytes() int { return c.memoryBudget.LargeBytes / 2 }

// reserveBytes fails if other transactions fill the budget.
func (t *transaction) reserveBytes(byteCount int) *parakvv1.Error {
	if total := t.retainedBytes + byteCount; !budget.IsSmall(total) && byteCount > 0 {
		limit := t.getAdmissionBytes()
		if t.isLarge() {
			limit = t.memoryBudget.LargeBytes
		}
		if otherBytes := t.memoryBudget.GetUsedBytes() - t.getBudgetedBytes(); otherBytes >= limit {
			return parakvv1.NewError(parakvv1.ErrorReason_ERROR_REASON_OVERLOADED,
				"node %d has too many large transactions: unfinished_transaction_bytes=%d, with max_unfinished_transaction_bytes=%d", t.context.NodeID, otherBytes, limit)
		}
	}
	t.addRetainedBytes(byteCount)
	return nil
}

// addRetainedBytes cannot fail. A negative byteCount releases bytes.
func (t *transaction) addRetainedBytes(byteCount int) {
	previousBytes := t.getBudgetedBytes()
	if t.retainedBytes += byteCount; t.getBudgetedBytes() != previousBytes {
		t.memoryBudget.Add(t.getBudgetedBytes() - previousBytes)
	}
}

// releaseBytes requires an ended and released transaction, which may still wait for
// its client's next step.
func (t *transaction) releaseBytes() {
	if t.isLarge() {
		t.addRetainedBytes(-t.retainedBytes)
		t.operations, t.keys, t.keyIndexes, t.readSpans, t.unsentSpans, t.record, t.unsentParts = nil, nil, nil, nil, nil, nil, nil
		t.lockedGroups, t.written, t.freshSpans, t.issuedTokens, t.ownWriteIndex = nil, nil, nil, nil, ownWriteIndex{}
		t.balanceState = balanceState{}
		b := t.buffers
		b.batchStep, t.decide.request = step{}, wire.Decide{}
		clear(b.keys[:])
		clear(b.operations[:])
	}
}

// admitStep aborts the transaction if the step exceeds the budget.
func (t *transaction) admitStep(s *step) {
	operationBytes := len(s.operations) * limits.ItemOverheadBytes
	for _, operation := range s.operations {
		operationBytes += len(operation.GetKey()) + len(operation.GetValue())
	}
	queuedBytes := max(s.requestBytes-operationBytes, 0) + len(s.get.GetKeys())*limits.ItemOverheadBytes
	if !t.admitBytes(operationBytes + queuedBytes) {
		return
	}
	if s.queuedBytes = queuedBytes; queuedBytes > operationBytes/4 {
		s.operations = cloneOperations(s.operations)
	}
}

// cloneOperations returns operations that do not keep their request in memory. It omits unknown fields.
func cloneOperations(operations []*parakvv1.Operation) []*parakvv1.Operation {
	clones := make([]*parakvv1.Operation, len(operations))
	for index, operation := range operations {
		if operation != nil {
			clones[index] = proto.CloneOf(operation)
			clones[index].ProtoReflect().SetUnknown(nil)
		}
	}
	return clones
}

// admitBytes aborts and returns false if reserveBytes fails.
func (t *transaction) admitBytes(byteCount int) bool {
	failure := t.reserveBytes(byteCount)
	if failure != nil {
		t.context.Metrics.Count(metrics.RequestShed)
		t.abort(failure)
	}
	return failure == nil
}

// unbudgetedLockBytes covers the headers of the Prepares of a small transaction.
const unbudgetedLockBytes = 8 * limits.SmallTransactionBytes

// admitPrepares aborts and returns false if the unsent prepares exceed the
// transaction's limit, which keeps each of them within an entry and a frame, or the budget.
func (t *transaction) admitPrepares(prepares []prepareCall) bool {
	t.lockBytes += t.record.CountBytes()
	for index := range prepares {
		t.lockBytes += prepares[index].request.CountBytes()
	}
	failure := parakvv1.CheckLimit("lock_bytes", t.lockBytes, limits.MaxPrepareBytes)
	if failure != nil {
		t.abort(failure)
		return false
	}
	return t.admitBytes(max(t.lockBytes-unbudgetedLockBytes-t.retainedBytes, 0))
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
