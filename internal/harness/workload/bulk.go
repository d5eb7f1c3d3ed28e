package workload

import (
	"context"
	"errors"
	"fmt"
	"strconv"
	"sync"
	"sync/atomic"

	"github.com/lemonfield-pay/parakv/client"
)

const (
	writeBatchSize = 500
	readBatchSize  = 1000
	// bulkBatchesPerNode is the concurrency of loading and of the final check.
	bulkBatchesPerNode = 6
	// auditConcurrency makes the audit a steady reader and not a second benchmark.
	auditConcurrency = 2
)

// processInBulk runs process for batches of items, spread over the clients, and
// reports the progress of the stage.
func processInBulk[T any](ctx context.Context, r *run, stage string, items []T, batchSize int, process func(context.Context, *client.DB, []T) error) error {
	var batchCount, completedCount atomic.Uint64
	err := ProcessBatches(ctx, items, batchSize, bulkBatchesPerNode*len(r.addresses), func(ctx context.Context, batch []T) error {
		err := process(ctx, r.clients.getClient(batchCount.Add(1)), batch)
		r.config.reportProgress(stage, int(completedCount.Add(uint64(len(batch)))), len(items))
		return err
	})
	if err != nil {
		return fmt.Errorf("%s: %w", stage, err)
	}
	return nil
}

func (r *run) createAccounts(ctx context.Context) error {
	return processInBulk(ctx, r, "creating accounts", r.balanceIDs, writeBatchSize, func(ctx context.Context, db *client.DB, ids []keyID) error {
		operations := make([]client.Operation, len(ids))
		for index, key := range r.ledger.makeKeys(ids) {
			operations[index] = client.Put(key, strconv.AppendInt(nil, r.ledger.getInitialBalance(ids[index].getAccount()), 10))
		}
		_, err := RetryThroughOutage(ctx, func() (client.CommitResult, error) {
			result, err := db.CommitBatch(ctx, operations...)
			ambiguous, isAmbiguous := errors.AsType[*client.AmbiguousCommitError](err)
			if !isAmbiguous {
				return result, err
			}
			// An unsettled batch could overwrite a balance after a transfer changed it.
			settled, err := settleCommit(ctx, db, ambiguous.ID)
			if err == nil && settled.Outcome == client.OutcomeAborted {
				err = client.ErrUnavailable
			}
			return result, err
		})
		return err
	})
}

// settleAmbiguousCommits replaces every ambiguous answer with its final outcome.
func (r *run) settleAmbiguousCommits(ctx context.Context) error {
	return processInBulk(ctx, r, "settling ambiguous commits", r.responses.ambiguous, 1, func(ctx context.Context, db *client.DB, batch []ambiguousCommit) error {
		commit := batch[0]
		result, err := settleCommit(ctx, db, commit.id)
		if err != nil {
			return fmt.Errorf("transfer=%d: %w", commit.number, err)
		}
		*commit.response = response{outcome: outcomeFailed}
		if result.Outcome == client.OutcomeCommitted {
			*commit.response = response{outcome: outcomeCommitted, timestamp: result.CommitTimestamp}
		}
		return nil
	})
}

// verifyLedger checks the responses, then reads every key that the run may have
// written. It returns the number of keys. Point reads keep its cost independent
// of the other data in the cluster.
func (r *run) verifyLedger(ctx context.Context) (int, error) {
	r.config.reportProgress("replaying transfers", 0, 0)
	var ids []keyID
	var group sync.WaitGroup
	group.Go(func() { ids = r.ledger.listKeysInOrder(r.responses.transferCount) })
	checker := newChecker(r.ledger, &r.responses, &r.violations)
	checker.checkResponses()
	group.Wait()
	return len(ids), processInBulk(ctx, r, "checking rows", ids, readBatchSize, func(ctx context.Context, db *client.DB, ids []keyID) error {
		rows, err := r.readRows(ctx, db.GetMany, ids)
		if err == nil {
			checker.checkRows(ids, rows)
		}
		return err
	})
}

func (r *run) readRows(ctx context.Context, getMany func(context.Context, ...[]byte) ([]client.Row, error), ids []keyID) ([]client.Row, error) {
	keys := r.ledger.makeKeys(ids)
	return RetryThroughOutage(ctx, func() ([]client.Row, error) { return getMany(ctx, keys...) })
}

// auditBalances reads all balances from one snapshot and logs their summary.
func (r *run) auditBalances(ctx context.Context, db *client.DB) error {
	snapshot, err := RetryThroughOutage(ctx, func() (*client.Snapshot, error) { return db.OpenSnapshot(ctx, nil) })
	if err != nil {
		return fmt.Errorf("open an audit snapshot: %w", err)
	}
	result := auditSnapshot{timestamp: snapshot.GetTimestamp()}
	var mutex sync.Mutex
	err = ProcessBatches(ctx, r.balanceIDs, readBatchSize, auditConcurrency, func(ctx context.Context, ids []keyID) error {
		rows, err := r.readRows(ctx, snapshot.GetMany, ids)
		mutex.Lock()
		defer mutex.Unlock()
		for index, row := range rows {
			balance, err := parseBalance(ids[index].getAccount(), row)
			if err != nil {
				r.violations.addViolation("the snapshot at timestamp=%d: %v", result.timestamp, err)
			}
			result.summary.addAmount(ids[index].getAccount(), balance)
		}
		return err
	})
	if err != nil {
		return fmt.Errorf("read the audit snapshot at timestamp=%d: %w", result.timestamp, err)
	}
	r.responses.addSnapshot(result)
	return nil
}
