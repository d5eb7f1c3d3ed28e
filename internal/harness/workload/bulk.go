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
	ids := r.ledger.listKeysInOrder(r.ledger.countBalances(), 0, includeEveryKey)
	if r.config.Audit {
		r.balanceIDs = ids
	}
	err := r.writeRows(ctx, r.ledger, ids, func(rowCount int) { r.config.reportProgress("creating accounts", rowCount, len(ids)) })
	if err != nil {
		return fmt.Errorf("creating accounts: %w", err)
	}
	return nil
}

func (l *ledger) makeInitialValue(id keyID) []byte {
	if id.getRow() == rowBalance {
		return strconv.AppendInt(nil, l.getInitialBalance(id.getAccount()), 10)
	}
	return l.appendRowValue(make([]byte, 0, maxValueBytes), id)
}

// writeRows stores the initial values of the keys allIDs of l. reportProgress gets the number of rows so far.
func (r *run) writeRows(ctx context.Context, l *ledger, allIDs []keyID, reportProgress func(rowCount int)) error {
	var batchCount, rowCount atomic.Uint64
	return ProcessBatches(ctx, allIDs, writeBatchSize, r.getBulkConcurrency(), func(ctx context.Context, ids []keyID) error {
		db := r.clients.getClient(batchCount.Add(1))
		operations := make([]client.Operation, len(ids))
		for index, key := range l.makeKeys(ids) {
			operations[index] = client.Put(key, l.makeInitialValue(ids[index]))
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
		reportProgress(int(rowCount.Add(uint64(len(ids)))))
		return err
	})
}

// checkStoredLedger reads every key that the run may have written.
func (r *run) checkStoredLedger(ctx context.Context) error {
	var requestCount atomic.Uint64
	reader := finalReader{
		checker: r.checker, concurrency: min(r.getBulkConcurrency(), maxFinalReadConcurrency), reportProgress: r.config.reportProgress,
		getSource: func() rowSource { return r.clients.getClient(requestCount.Add(1)) },
	}
	if err := r.history.checkSample(ctx, reader.getSource(), reader.concurrency, &r.violations); err != nil {
		return fmt.Errorf("read the imported history: %w", err)
	}
	return reader.checkStoredRows(ctx)
}

func (l *ledger) readRows(ctx context.Context, getMany func(context.Context, ...[]byte) ([]client.Row, error), ids []keyID) ([]client.Row, error) {
	keys := l.makeKeys(ids)
	return RetryThroughOutage(ctx, func() ([]client.Row, error) { return getMany(ctx, keys...) })
}
