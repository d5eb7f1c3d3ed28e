package workload

import (
	"bytes"
	"context"
	"fmt"
	"iter"
	"slices"
	"sync/atomic"

	"github.com/lemonfield-pay/parakv/client"
)

const (
	// A scan's limit grows from the minimum to the maximum, so that little is read
	// from a span that mostly holds other data.
	minScanRowCount, maxScanRowCount = 256, 8192
	// maxForeignRowRatio is the number of scanned rows that cost as much as one point read.
	maxForeignRowRatio = 3
	// maxListedKeyCount bounds the memory of the point reads, at 8 bytes per key.
	maxListedKeyCount = 16 << 20
)

// rowSource is the part of client.DB that the final check uses.
type rowSource interface {
	GetMany(ctx context.Context, keys ...[]byte) ([]client.Row, error)
	Scan(ctx context.Context, span client.Span, options client.ScanOptions) iter.Seq2[client.Row, error]
}

// finalReader passes every stored row of the run to the checker exactly once. It scans
// the key space in keySpanCount spans. Where most rows belong to other runs or
// applications, it reads the run's remaining keys of that span one by one.
type finalReader struct {
	*checker
	getSource      func() rowSource
	concurrency    int
	reportProgress func(stage string, completed, total int)

	// unreadStarts holds the first unread key of each span, or nil once it is complete.
	unreadStarts [keySpanCount][]byte
	readCount    atomic.Int64
}

// checkStoredRows requires finishReplay to have run.
func (f *finalReader) checkStoredRows(ctx context.Context) error {
	spans := make([]int, keySpanCount)
	for span := range spans {
		spans[span], f.unreadStarts[span] = span, f.ledger.getKeySpan(span).Start
	}
	err := ProcessBatches(ctx, spans, 1, f.concurrency, func(ctx context.Context, batch []int) error { return f.scanSpan(ctx, batch[0]) })
	if err != nil {
		return fmt.Errorf("scan rows: %w", err)
	}
	spans = slices.DeleteFunc(spans, func(span int) bool { return f.unreadStarts[span] == nil })
	for batch := range slices.Chunk(spans, max(1, keySpanCount*maxListedKeyCount/f.keyCount)) {
		if err := f.readUnscannedKeys(ctx, batch[0], batch[len(batch)-1]); err != nil {
			return fmt.Errorf("read rows: %w", err)
		}
	}
	for _, ids := range f.checkCompleteness() {
		var rows []client.Row
		for batch := range slices.Chunk(ids, readBatchSize) {
			batchRows, err := f.ledger.readRows(ctx, f.getSource().GetMany, batch)
			if err != nil {
				return fmt.Errorf("read the rows of transfer=%d again: %w", batch[0].getTransfer(), err)
			}
			rows = append(rows, batchRows...)
		}
		f.explainMismatch(ids, rows)
	}
	return nil
}

// scanSpan takes a new snapshot for each scan, so it works with any history retention.
func (f *finalReader) scanSpan(ctx context.Context, span int) error {
	start, end := &f.unreadStarts[span], f.ledger.getKeySpan(span).End
	ownCount, foreignCount := 0, 0
	for limit := minScanRowCount; *start != nil && foreignCount <= maxForeignRowRatio*ownCount; limit = min(4*limit, maxScanRowCount) {
		initialOwnCount := ownCount
		rowCount, err := RetryThroughOutage(ctx, func() (rowCount int, err error) {
			for row, err := range f.getSource().Scan(ctx, client.Span{Start: bytes.Clone(*start), End: end}, client.ScanOptions{Limit: limit}) {
				if err != nil {
					return 0, err
				}
				if id, isOwn := f.ledger.parseKey(row.Key); isOwn {
					f.checkStoredRow(id, row)
					ownCount++
				} else {
					foreignCount++
				}
				rowCount++
				*start = append(append((*start)[:0], row.Key...), 0)
			}
			return rowCount, nil
		})
		if err != nil {
			return err
		}
		if f.addProgress(ownCount - initialOwnCount); rowCount < limit {
			*start = nil
		}
	}
	return nil
}

func (f *finalReader) readUnscannedKeys(ctx context.Context, firstSpan, lastSpan int) error {
	var key []byte
	ids := f.ledger.listKeysInOrder(f.ledger.countBalances(), f.transferCount, func(id keyID, prefix uint32) bool {
		span := int(prefix >> 24)
		if span < firstSpan || span > lastSpan || f.unreadStarts[span] == nil || !f.isSubmitted(id) {
			return false
		}
		key = f.ledger.appendKey(key[:0], id)
		return bytes.Compare(key, f.unreadStarts[span]) >= 0
	})
	return ProcessBatches(ctx, ids, readBatchSize, f.concurrency, func(ctx context.Context, ids []keyID) error {
		rows, err := f.ledger.readRows(ctx, f.getSource().GetMany, ids)
		for index, row := range rows {
			if row.Exists {
				f.checkStoredRow(ids[index], row)
			}
		}
		f.addProgress(len(rows))
		return err
	})
}

func (f *finalReader) addProgress(rowCount int) {
	f.reportProgress("checking rows", min(int(f.readCount.Add(int64(rowCount))), f.keyCount), f.keyCount)
}
