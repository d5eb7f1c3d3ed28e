package workload

import (
	"context"
	"errors"
	"fmt"
	"strconv"
	"sync/atomic"

	"github.com/lemonfield-pay/parakv/client"
)

const (
	writeBatchSize = 500
	readBatchSize  = 1000
	// bulkBatchesPerNode is the concurrency of loading and of the final check.
	bulkBatchesPerNode = 6
	// maxFinalReadConcurrency bounds the memory of the pages in transit.
	maxFinalReadConcurrency = 96
)

// getBulkConcurrency leaves capacity for other generators if Config.StartTime implies some.
func (r *run) getBulkConcurrency() int {
	if !r.config.StartTime.IsZero() {
		return 2 * bulkBatchesPerNode
	}
	return bulkBatchesPerNode * len(r.addresses)
}

func (r *run) createAccounts(ctx context.Context) error {
	var batchCount, createdCount atomic.Uint64
	err := ProcessBatches(ctx, r.balanceIDs, writeBatchSize, r.getBulkConcurrency(), func(ctx context.Context, ids []keyID) error {
		db := r.clients.getClient(batchCount.Add(1))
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
		r.config.reportProgress("creating accounts", int(createdCount.Add(uint64(len(ids)))), len(r.balanceIDs))
		return err
	})
	if err != nil {
		return fmt.Errorf("creating accounts: %w", err)
	}
	return nil
}

// checkStoredLedger reads every key that the run may have written.
func (r *run) checkStoredLedger(ctx context.Context) error {
	var requestCount atomic.Uint64
	reader := finalReader{
		checker: r.checker, concurrency: min(r.getBulkConcurrency(), maxFinalReadConcurrency), reportProgress: r.config.reportProgress,
		getSource: func() rowSource { return r.clients.getClient(requestCount.Add(1)) },
	}
	return reader.checkStoredRows(ctx)
}

func (l *ledger) readRows(ctx context.Context, getMany func(context.Context, ...[]byte) ([]client.Row, error), ids []keyID) ([]client.Row, error) {
	keys := l.makeKeys(ids)
	return RetryThroughOutage(ctx, func() ([]client.Row, error) { return getMany(ctx, keys...) })
}
