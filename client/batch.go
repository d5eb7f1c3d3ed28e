package client

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
)

// CommitBatch applies operations in order, all or none, in one request and one
// consensus round. It retries conflicts and node failures until ctx ends.
func (db *DB) CommitBatch(ctx context.Context, operations ...Operation) (CommitResult, error) {
	if len(operations) == 0 {
		return CommitResult{}, fmt.Errorf("%w: operations is empty", ErrInvalidArgument)
	}
	if err := validateOperations(operations, &parakvv1.TransactionSize{}); err != nil {
		return CommitResult{}, err
	}
	ctx, cancel := ensureDeadline(ctx, db.config.RequestTimeout)
	defer cancel()
	if err := db.settleAmbiguousConditions(ctx, operations); err != nil {
		return CommitResult{}, err
	}
	var result CommitResult
	state := attemptState{deadline: computeCommitDeadline(ctx)}
	if byteCount := estimateEncodedBytes(operations); byteCount > largeRequestBytes {
		state.uploadTimeout = estimateUploadTimeout(byteCount)
	}
	err := db.runAttempts(ctx, &state, func() (err error) {
		result, err = db.attemptBatch(ctx, &state, operations)
		return err
	})
	result.AttemptCount = state.attemptCount
	return result, err
}

// estimateEncodedBytes returns an upper bound.
func estimateEncodedBytes(operations []Operation) (byteCount int) {
	// maxOverheadBytes covers the tags, lengths, numbers and flags of an operation.
	const maxOverheadBytes = 64
	for index := range operations {
		byteCount += len(operations[index].key) + len(operations[index].value) + operations[index].wideBounds.SizeVT() + maxOverheadBytes
	}
	return byteCount
}

// estimateUploadTimeout allows 10 s per MiB and not the call's whole timeout, because
// a commit that is cancelled without contact returns only at the deadline of its attempt.
func estimateUploadTimeout(byteCount int) time.Duration {
	return time.Duration(byteCount) * (10 * time.Second / (1 << 20))
}

// computeAttemptTimeout also allows a large batch the upload of the requests ahead of it on c.
func (s *attemptState) computeAttemptTimeout(c *connection) time.Duration {
	if s.uploadTimeout == 0 {
		return parakvv1.DefaultRequestTimeout
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	byteCount := 0
	for _, call := range slices.AppendSeq(c.listUnsentCalls(), maps.Values(c.sent)) {
		byteCount += call.requestBytes
	}
	return min(parakvv1.DefaultRequestTimeout+s.uploadTimeout+estimateUploadTimeout(byteCount), parakvv1.MaxTimeout)
}

// Put sets key to value in a transaction of its own.
func (db *DB) Put(ctx context.Context, key, value []byte) (CommitResult, error) {
	return db.CommitBatch(ctx, Put(key, value))
}

// Delete removes key, if it exists, in a transaction of its own.
func (db *DB) Delete(ctx context.Context, key []byte) (CommitResult, error) {
	return db.CommitBatch(ctx, Delete(key))
}

func (db *DB) attemptBatch(ctx context.Context, state *attemptState, operations []Operation) (CommitResult, error) {
	connection, err := state.pickConnection(ctx, db.pool)
	if err != nil {
		return CommitResult{}, err
	}
	connection.refreshClock(ctx, state.deadline)
	if err := db.beginCommit(); err != nil {
		return CommitResult{}, err
	}
	defer db.endCommit()
	deadline := state.limitDeadline(state.computeAttemptTimeout(connection))
	sendDeadline, err := connection.computeSendDeadline(deadline)
	if err != nil {
		return CommitResult{}, err
	}
	commit := newSentCommit(connection.createTransactionID(chooseRecordKey(operations), deadline), connection, deadline)
	// The buffer is released before the wait, so the next call finds it in this core's cache.
	buffer := convertOperations(operations)
	db.fillOptions(&buffer.options, state.priority)
	request := buffer.buildBatchRequest(commit.id, countMicrosecondsUntil(deadline))
	request.IsBackground = isBackground(ctx)
	call, err := connection.queueCallUntil(request, sendDeadline)
	buffer.release()
	if err != nil {
		return CommitResult{}, err
	}
	connection.sendFromCaller()
	response, err := connection.waitForCall(ctx, call)
	if state.uploadTimeout > 0 && time.Until(deadline) < parakvv1.DefaultRequestTimeout/2 {
		state.uploadTimeout = parakvv1.MaxTimeout // The estimate may be too short for any attempt.
	}
	if state.observeFailure(response); state.priority == 0 && err != nil && isResponseMissing(err) {
		state.priority = commit.estimatePriority()
	}
	result, err := db.concludeCommit(ctx, commit, response.GetCommitBatch(), err, func() []string {
		return appendWrittenKeys(nil, operations)
	})
	if err == nil {
		result.Balances = fillBalances(appendUnknownBalances(nil, operations, 0), response.GetCommitBatch())
	}
	return result, err
}

// chooseRecordKey returns the first written key, so that the transaction record
// shares a log entry with a write.
func chooseRecordKey(operations []Operation) []byte {
	for index := range operations {
		if operations[index].isWrite() {
			return operations[index].key
		}
	}
	return operations[0].key
}
