package coordinator

import (
	"bytes"
	"slices"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/base/hlc"
	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/base/metrics"
	"github.com/lemonfield-pay/parakv/internal/network/wire"
)

// conditionCheck is one run of confirmCondition.
type conditionCheck struct {
	*transaction
	rejectedKey []byte
	unconfirmed *parakvv1.Error
	// checkedOperations end with the last operation on rejectedKey.
	checkedOperations []*parakvv1.Operation
	request           wire.Read
	// mayAwaitInsertion is set while an open transaction's insertion of rejectedKey could be the cause of the rejection.
	mayAwaitInsertion bool
}

// confirmCondition treats a failed condition as the read that it is: the operations are run again, in
// order, on one snapshot at which all earlier reads hold, and the first that fails is reported. If none
// does, the transaction fails with unconfirmed, or else with a conflict.
func (t *transaction) confirmCondition(key []byte, unconfirmed *parakvv1.Error) {
	if unconfirmed == nil {
		unconfirmed = newChangedKeyError(key)
	}
	operationCount := len(t.operations)
	for operationCount > 0 && !bytes.Equal(t.operations[operationCount-1].Key, key) {
		operationCount--
	}
	c := &conditionCheck{transaction: t, rejectedKey: key, unconfirmed: unconfirmed, checkedOperations: t.operations[:operationCount]}
	c.mayAwaitInsertion = t.keys[t.getOrCreateKeyIndex(key)].write.Requires&kv.RequireAbsent != 0
	c.buildRequest()
	position := slices.IndexFunc(c.request.Keys, func(other []byte) bool { return bytes.Equal(other, key) })
	switch known := t.abortCause.keyRead; {
	case known.validThrough == 0 || len(t.readSpans) > 0 || position < 0:
		c.readSnapshot()
	case known.versions != nil:
		c.completeSnapshot(known, position)
	case len(c.request.Keys) == 1:
		c.readSnapshot() // That takes one round as well.
	default:
		c.repeatRejectedRead(known.validThrough, position)
	}
}

// repeatRejectedRead gets the version that the rejection has read at timestamp. A fresh read could
// return a later one, and the other keys would then have to wait for all locks below that.
func (c *conditionCheck) repeatRejectedRead(timestamp hlc.Timestamp, position int) {
	request := wire.Read{Keys: [][]byte{c.rejectedKey}, MaxValueBytes: []uint32{c.request.MaxValueBytes[position]}, Timestamp: timestamp}
	c.newConfirmingReader(false).readKeys(request, func(result keyReadResult) {
		c.completeSnapshot(keyReadResult{versions: result.versions, validThrough: timestamp}, position)
	})
}

// completeSnapshot adds the other keys to the rejection's read of the key at position, unless one has changed since.
// A second read of a busy balance would often find new money, and so turn a decline into a conflict.
func (c *conditionCheck) completeSnapshot(known keyReadResult, position int) {
	if len(c.request.Keys) == 1 {
		c.validateEarlierReads(known)
		return
	}
	version, others := known.versions[0], c.request
	version.Value = bytes.Clone(version.Value)
	others.Keys = slices.Delete(slices.Clone(others.Keys), position, position+1)
	others.MaxValueBytes = slices.Delete(slices.Clone(others.MaxValueBytes), position, position+1)
	others.Timestamp = max(others.Timestamp, known.validThrough)
	c.newConfirmingReader(false).readKeys(others, func(result keyReadResult) {
		if result.validFrom > known.validThrough {
			c.readSnapshot()
			return
		}
		result.versions, result.validThrough = slices.Insert(result.versions, position, version), known.validThrough
		c.validateEarlierReads(result)
	})
}

// buildRequest lists the keys that were read, or whose committed state the operations depend on. It asks
// for one byte more of each value than is compared or reported, which shows that the value is longer.
func (c *conditionCheck) buildRequest() {
	maxValueBytes := make([]int, len(c.keys))
	for _, operation := range c.checkedOperations {
		index := c.getOrCreateKeyIndex(operation.Key)
		if write := &c.keys[index].write; write.Requires&^kv.RequireVersion != 0 {
			maxValueBytes[index] = max(maxValueBytes[index], parakvv1.MaxConditionValueBytes+1)
			if operation.Type == parakvv1.OperationType_OPERATION_TYPE_CHECK_VALUE {
				maxValueBytes[index] = max(maxValueBytes[index], len(operation.Value)+1)
			}
		}
	}
	c.request = wire.Read{Timestamp: c.validFrom, Fresh: true}
	for index := range c.keys {
		if entry := &c.keys[index]; entry.wasRead() || maxValueBytes[index] > 0 {
			c.request.Keys = append(c.request.Keys, entry.write.Key)
			c.request.MaxValueBytes = append(c.request.MaxValueBytes, uint32(maxValueBytes[index]))
		}
	}
}

// newConfirmingReader reads as a client outside a transaction does, unless waitsForOpenWriters is set:
// an aborted transaction cannot conflict with an open writer later. During a deferredAbort, it names the transaction, whose locks would block it.
func (c *conditionCheck) newConfirmingReader(waitsForOpenWriters bool) *reader {
	deadline := c.context.Now + parakvv1.DefaultIdleTimeout
	for _, s := range c.steps {
		deadline = min(deadline, s.deadline)
	}
	r := c.newReader(deadline)
	r.confirming, r.onFailure, r.passesOpenWriters = c.transaction, c.reportFailure, !waitsForOpenWriters
	if !waitsForOpenWriters && c.deferredAbort == nil {
		r.transaction = nil
	}
	return r
}

func (c *conditionCheck) reportFailure(failure *parakvv1.Error) {
	if c.deferredAbort == nil {
		c.fail(failure)
		return
	}
	c.abortCause = abortCause{failure: failure}
	c.resumeAbort()
}

func (c *conditionCheck) readSnapshot() {
	c.newConfirmingReader(false).readKeys(c.request, c.validateEarlierReads)
}

// validateEarlierReads fails with a conflict unless result and the transaction's reads share a timestamp.
func (c *conditionCheck) validateEarlierReads(result keyReadResult) {
	states := make([]kv.Version, len(c.keys))
	for position, key := range c.request.Keys {
		index := c.getOrCreateKeyIndex(key)
		states[index] = result.versions[position]
		entry := &c.keys[index]
		isExpiredDeletion := !entry.version.Exists && states[index].Timestamp == 0
		if entry.wasRead() && entry.version.Timestamp != states[index].Timestamp && !isExpiredDeletion {
			c.reportFailure(newChangedKeyError(key))
			return
		}
	}
	if len(c.readSpans) == 0 {
		c.reportResult(states, result.validThrough)
		return
	}
	c.extendSnapshot(c.newConfirmingReader(false), result.validFrom, result.validThrough, func() { c.reportResult(states, c.validThrough) })
}

func (c *conditionCheck) reportResult(states []kv.Version, readTimestamp hlc.Timestamp) {
	switch failure := c.findFailedCondition(c.checkedOperations, states, readTimestamp); {
	case failure != nil:
		c.reportFailure(failure)
	case c.mayAwaitInsertion:
		// Without this wait, each retry of a duplicate would conflict for as long as its original is open.
		c.mayAwaitInsertion = false
		request := wire.Read{Keys: [][]byte{c.rejectedKey}, MaxValueBytes: []uint32{0}, Fresh: true}
		c.newConfirmingReader(true).readKeys(request, func(keyReadResult) { c.readSnapshot() })
	default:
		c.context.Metrics.Count(metrics.ConditionUnconfirmed)
		c.reportFailure(c.unconfirmed)
	}
}

func (t *transaction) findFailedCondition(operations []*parakvv1.Operation, states []kv.Version, readTimestamp hlc.Timestamp) *parakvv1.Error {
	for index, operation := range operations {
		state := &states[t.getOrCreateKeyIndex(operation.Key)]
		var cause parakvv1.ConditionFailure
		if *state, cause = kv.ApplyOperation(operation, *state); cause == kv.NoFailure {
			continue
		}
		t.context.Metrics.Count(metrics.ConditionFailed)
		failure := parakvv1.NewError(parakvv1.ErrorReason_ERROR_REASON_CONDITION_FAILED, "operation %d (%v) on key %.200q failed: %v",
			index, operation.Type, operation.Key, cause)
		failure.Key = operation.Key
		failure.Condition = &parakvv1.FailedCondition{
			OperationIndex: uint32(index), OperationType: operation.Type, Failure: cause, Exists: state.Exists,
			CurrentValue:          state.Value[:min(len(state.Value), parakvv1.MaxConditionValueBytes)],
			CurrentValueTruncated: len(state.Value) > parakvv1.MaxConditionValueBytes,
			ReadTimestamp:         uint64(readTimestamp),
		}
		if state.Exists {
			failure.Condition.CommitTimestamp = uint64(state.GetCommitTimestamp())
		}
		return failure
	}
	return nil
}
