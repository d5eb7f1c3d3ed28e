package client

import (
	"cmp"
	"context"
	"errors"
	"iter"
	"slices"
	"time"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
)

// Transaction is a serializable interactive transaction that reads its own
// writes. Writes and conditions are pipelined: the call returns at once, and a
// later call or Commit reports a failure. After any error the transaction is
// rolled back and every call returns that error, so ignoring one cannot commit
// part of the work.
type Transaction struct {
	db          *DB
	steps       stepPipeline
	size        parakvv1.TransactionSize
	writtenKeys []string
	// balances are those that Commit returns, for operationCount operations so far.
	balances       []Balance
	operationCount int
	// failure is the first error, or ErrTransactionDone.
	failure error
}

// BeginTransaction returns a transaction that the caller must end with Commit or
// Rollback. It is rolled back if ctx ends first. The first operation contacts a
// node. Nothing is retried; see RunTransaction.
func (db *DB) BeginTransaction(ctx context.Context) (*Transaction, error) {
	if db.isClosed.Load() {
		return nil, ErrClosed
	}
	if ctx.Err() != nil {
		return nil, wrapUnavailable(ctx.Err())
	}
	state := &attemptState{deadline: time.Now().Add(db.config.TransactionTimeout)}
	if _, found := ctx.Deadline(); found {
		state.deadline = computeCommitDeadline(ctx)
	}
	return db.newTransaction(ctx, state), nil
}

// RunTransaction calls body in a transaction and commits it, or rolls it back if
// body returns an error or panics. After a conflict or a node failure it calls
// body again in a new transaction, until ctx ends, but never after an ambiguous
// commit. A retry reads the keys of its earlier conflicts with GetForUpdate,
// and locks the scanned spans that contain one. After conflicts on three keys it locks all that it
// reads, so it cannot lose forever. body must return the errors of txn, which it may wrap, and must not
// call Commit or Rollback.
func (db *DB) RunTransaction(ctx context.Context, body func(txn *Transaction) error) (CommitResult, error) {
	ctx, cancel := ensureDeadline(ctx, db.config.TransactionTimeout)
	defer cancel()
	var result CommitResult
	var bodyErr error
	state := &attemptState{deadline: computeCommitDeadline(ctx)}
	err := db.runAttempts(ctx, state, func() error {
		txn := db.newTransaction(ctx, state)
		defer txn.Rollback()
		err := body(txn)
		state.stepFailure = txn.failure
		switch {
		case err == nil:
			result, err = txn.Commit(ctx)
		case txn.failure == nil || !errors.Is(err, txn.failure):
			// The error is the caller's own, so it ends the attempts even if it
			// wraps a retryable error of another call.
			bodyErr, err = err, nil
		}
		return txn.steps.preferCancellation(err)
	})
	result.AttemptCount = state.attemptCount
	return result, cmp.Or(bodyErr, err)
}

func (db *DB) newTransaction(ctx context.Context, state *attemptState) *Transaction {
	return &Transaction{db: db, steps: stepPipeline{db: db, ctx: ctx, state: state, deadline: state.limitDeadline(db.config.TransactionTimeout)}}
}

// Put sets key to value.
func (t *Transaction) Put(ctx context.Context, key, value []byte) error {
	return t.Apply(ctx, Put(key, value))
}

// Delete removes key if it exists.
func (t *Transaction) Delete(ctx context.Context, key []byte) error {
	return t.Apply(ctx, Delete(key))
}

// Add applies [Add] with its defaults. Use Apply for its options.
func (t *Transaction) Add(ctx context.Context, key []byte, delta int64) error {
	return t.Apply(ctx, Add(key, delta))
}

// Apply sends any writes and conditions, in order, without waiting for them.
func (t *Transaction) Apply(ctx context.Context, operations ...Operation) error {
	if len(operations) == 0 {
		return t.failure
	}
	return t.runStep(func() error {
		if err := validateOperations(operations, &t.size); err != nil {
			return err
		}
		buffer := convertOperations(operations)
		defer buffer.release()
		if err := t.db.settleAmbiguousConditions(ctx, operations); err != nil {
			return err
		}
		t.writtenKeys = appendWrittenKeys(t.writtenKeys, operations)
		t.balances = appendUnknownBalances(t.balances, operations, t.operationCount)
		t.operationCount += len(operations)
		return t.steps.send(ctx, chooseRecordKey(operations), &parakvv1.TransactionStep{Operations: buffer.messages}, t.steps.deadline)
	})
}

// Get returns the state of key. Commit fails with ErrConflict if it has changed.
func (t *Transaction) Get(ctx context.Context, key []byte) (Row, error) {
	return takeOnlyRow(t.GetMany(ctx, key))
}

// GetMany returns one row per key, in order.
func (t *Transaction) GetMany(ctx context.Context, keys ...[]byte) ([]Row, error) {
	return t.getRows(ctx, keys, false)
}

// GetForUpdate is Get for a key that the transaction will write. Other writers of
// the key wait instead of causing a conflict.
func (t *Transaction) GetForUpdate(ctx context.Context, key []byte) (Row, error) {
	return takeOnlyRow(t.GetManyForUpdate(ctx, key))
}

// GetManyForUpdate is GetForUpdate for several keys in one request.
func (t *Transaction) GetManyForUpdate(ctx context.Context, keys ...[]byte) ([]Row, error) {
	return t.getRows(ctx, keys, true)
}

// Scan iterates over the existing keys of span, like DB.Scan. The loop body may
// use the transaction. Its writes are visible in pages that are not fetched yet.
func (t *Transaction) Scan(ctx context.Context, span Span, options ScanOptions) iter.Seq2[Row, error] {
	return iteratePages(ctx, span, options, t.scanPage, fetchOnDemand)
}

// Commit commits the transaction. One without operations returns a zero
// timestamp and no ID.
func (t *Transaction) Commit(ctx context.Context) (CommitResult, error) {
	var result CommitResult
	err := t.runCall(func() error {
		if t.steps.connection == nil {
			return t.steps.checkContexts(ctx)
		}
		ctx, cancel := ensureDeadline(ctx, t.db.config.RequestTimeout)
		defer cancel()
		if err := t.db.beginCommit(); err != nil {
			return err
		}
		defer t.db.endCommit()
		commit := newSentCommit(t.steps.id, t.steps.connection, t.steps.deadline)
		if err := t.sendCommit(ctx); err != nil {
			// No commit was sent, so an earlier step without a response is a definite failure.
			return err
		}
		response, err := t.steps.waitForLast(ctx)
		result, err = t.db.concludeCommit(ctx, commit, response.GetCommit(), err, func() []string { return t.writtenKeys })
		if err == nil {
			result.Balances = fillBalances(t.balances, response.GetCommit())
		}
		return err
	})
	result.AttemptCount = 1
	if err == nil {
		t.steps.release()
	}
	t.failure = ErrTransactionDone
	return result, err
}

// sendCommit queues the commit step, unless its response could miss the deadline of ctx.
func (t *Transaction) sendCommit(ctx context.Context) (err error) {
	connection, deadline := t.steps.connection, computeCommitDeadline(ctx)
	var sendDeadline time.Time
	// Without writes, a commit is never ambiguous.
	if len(t.writtenKeys) > 0 {
		connection.refreshClock(ctx, deadline)
		if sendDeadline, err = connection.computeSendDeadline(deadline); err != nil {
			return err
		}
	}
	commit := &parakvv1.CommitTransaction{DeadlineMicroseconds: connection.convertToClusterTime(deadline)}
	if err = t.steps.send(ctx, nil, &parakvv1.TransactionStep{Action: &parakvv1.TransactionStep_Commit{Commit: commit}}, deadline); err == nil {
		connection.setSendDeadline(t.steps.calls[len(t.steps.calls)-1], sendDeadline)
	}
	return err
}

// Rollback ends the transaction without committing it. It does not wait for the
// node and does nothing after Commit, so it can be deferred.
func (t *Transaction) Rollback() {
	if t.failure == nil && t.steps.endPause() == nil {
		t.steps.rollBack()
	}
	t.failure = ErrTransactionDone
}

// runStep is runCall for a step that leaves the transaction open.
func (t *Transaction) runStep(step func() error) error {
	if t.runCall(step) == nil {
		t.steps.startPause()
	}
	return t.failure
}

// runCall makes the first error permanent.
func (t *Transaction) runCall(step func() error) error {
	if t.failure == nil {
		if err := t.steps.endPause(); err != nil {
			t.failure = t.steps.preferCancellation(err)
		}
	}
	if t.failure == nil {
		if t.failure = step(); t.failure != nil {
			t.steps.rollBack()
		}
	}
	return t.failure
}

func (t *Transaction) getRows(ctx context.Context, keys [][]byte, forUpdate bool) (rows []Row, err error) {
	if len(keys) == 0 {
		return nil, t.failure
	}
	err = t.runStep(func() error {
		if err := validateKeys(keys); err != nil {
			return err
		}
		if err := t.db.settleAmbiguous(ctx, keys, nil); err != nil {
			return err
		}
		isRetryLock := !forUpdate && slices.ContainsFunc(keys, t.steps.state.hasLostKey)
		response, err := t.steps.roundTrip(ctx, keys[0], &parakvv1.TransactionStep{
			Action: &parakvv1.TransactionStep_Get{Get: &parakvv1.GetRequest{Keys: keys, ForUpdate: forUpdate || isRetryLock, IsRetryLock: isRetryLock}},
		})
		if err == nil {
			rows, err = convertGetResponse(response.GetGet(), len(keys))
		}
		return err
	})
	return rows, err
}

func (t *Transaction) scanPage(ctx context.Context, span Span, options ScanOptions) (page Page, err error) {
	err = t.runStep(func() error {
		request, err := buildScanRequest(span, options)
		if err != nil {
			return err
		}
		if err := t.db.settleAmbiguous(ctx, nil, []Span{span}); err != nil {
			return err
		}
		request.ForUpdate = t.steps.state.hasLostSpan(span)
		request.IsRetryLock = request.ForUpdate
		response, err := t.steps.roundTrip(ctx, parakvv1.ChooseScanRecordKey(request), &parakvv1.TransactionStep{Action: &parakvv1.TransactionStep_Scan{Scan: request}})
		if err == nil {
			page, err = convertScanResponse(response.GetScan())
		}
		return err
	})
	return page, err
}
