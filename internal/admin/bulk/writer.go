package bulk

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/lemonfield-pay/parakv/client"
)

// A batch occupies an event loop on its coordinator and on each replica, so
// batches are small.
const (
	targetBatchBytes = 256 << 10
	maxBatchRowCount = 1024
	// Batches with fewer rows than minBatchRowCount share a transaction across groups.
	minBatchRowCount = 32
	// comparedRowCount limits a batch of keys that may exist, each of which costs a table lookup.
	comparedRowCount = 128
)

// ValueConflictError reports a key that has another value than its row.
type ValueConflictError struct {
	Row Row
	// OtherLine is the line of the other value, or zero if the cluster has that.
	OtherLine int
}

func (e *ValueConflictError) Error() string {
	if e.OtherLine != 0 {
		return fmt.Sprintf("key=%.80q has another value on line %d", e.Row.Key, e.OtherLine)
	}
	return fmt.Sprintf("key=%.80q already exists with another value", e.Row.Key)
}

// Writer creates keys. A key that already has its row's value is left as it is,
// so writing the same rows again is harmless.
type Writer struct {
	Cluster *Cluster
	// ReplaceThrough permits replacing the values that were committed at or below
	// it. Any other value is a *ValueConflictError.
	ReplaceThrough client.Timestamp
	unchangedCount atomic.Int64
}

// CountUnchangedRows returns the number of rows whose key already had their value.
func (w *Writer) CountUnchangedRows() int64 { return w.unchangedCount.Load() }

// WriteRows commits rows in concurrent transactions. After an error, any of them
// may have been written.
func (w *Writer) WriteRows(ctx context.Context, rows []Row) error {
	unique, err := removeDuplicates(sortRows(rows))
	if err != nil {
		return err
	}
	w.unchangedCount.Add(int64(len(rows) - len(unique)))
	group, groupContext := errgroup.WithContext(ctx)
	for _, batch := range makeBatches(w.Cluster.GetRanges(ctx), unique) {
		group.Go(func() error { return w.writeBatch(groupContext, batch) })
	}
	return group.Wait()
}

type batch struct {
	rows      []*Row
	byteCount int
}

// addRow reports whether the batch is full.
func (b *batch) addRow(row *Row) bool {
	b.rows, b.byteCount = append(b.rows, row), b.byteCount+row.CountBytes()
	return len(b.rows) >= maxBatchRowCount || b.byteCount >= targetBatchBytes
}

// makeBatches divides sorted rows by group, because a transaction within one
// group commits in a single log entry.
func makeBatches(ranges *Ranges, rows []*Row) (batches []batch) {
	addRow := func(b *batch, row *Row) {
		if b.addRow(row) {
			batches, *b = append(batches, *b), batch{}
		}
	}
	byGroup := map[uint32]*batch{}
	var current *batch
	rangeIndex := 0
	for _, row := range rows {
		if next := ranges.findIndexFrom(rangeIndex, row.Key); current == nil || next != rangeIndex {
			rangeIndex = next
			group := ranges.starts[rangeIndex].GroupId
			if current = byGroup[group]; current == nil {
				current = &batch{}
				byGroup[group] = current
			}
		}
		addRow(current, row)
	}
	var mixed batch
	for _, b := range byGroup {
		if len(b.rows) >= minBatchRowCount || b.byteCount >= targetBatchBytes*minBatchRowCount/maxBatchRowCount {
			batches = append(batches, *b)
			continue
		}
		for _, row := range b.rows {
			addRow(&mixed, row)
		}
	}
	if len(mixed.rows) > 0 {
		batches = append(batches, mixed)
	}
	return batches
}

func (w *Writer) writeBatch(ctx context.Context, b batch) error {
	if err := w.Cluster.throttle.waitForBytes(ctx, int64(b.byteCount)); err != nil {
		return err
	}
	operations := make([]client.Operation, len(b.rows))
	for index, row := range b.rows {
		operations[index] = row.makeInsertion()
	}
	if err := w.commitOperations(ctx, operations); !errors.Is(err, client.ErrConditionFailed) && !errors.Is(err, client.ErrLimitExceeded) {
		return err
	}
	return w.compareAndWriteParts(ctx, b.rows, comparedRowCount)
}

func (w *Writer) commitOperations(ctx context.Context, operations []client.Operation) error {
	return w.Cluster.sendRequest(ctx, func() error {
		_, err := w.Cluster.DB.CommitBatch(client.MarkBackground(ctx), operations...)
		return err
	})
}

// compareAndWriteParts writes rows of which some exist, partRowCount at a time.
func (w *Writer) compareAndWriteParts(ctx context.Context, rows []*Row, partRowCount int) error {
	for part := range slices.Chunk(rows, partRowCount) {
		err := w.compareAndWrite(ctx, part)
		for errors.Is(err, client.ErrConditionFailed) {
			err = w.compareAndWrite(ctx, part)
		}
		if errors.Is(err, client.ErrLimitExceeded) && len(part) > 1 {
			// The existing values are too large for one request.
			err = w.compareAndWriteParts(ctx, part, len(part)/2)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// compareAndWrite reads and writes in one transaction, which also notices a write of an equal
// value in between. It fails with client.ErrConditionFailed if a key is created meanwhile.
func (w *Writer) compareAndWrite(ctx context.Context, rows []*Row) error {
	keys := make([][]byte, len(rows))
	for index, row := range rows {
		keys[index] = row.Key
	}
	var operations []client.Operation
	err := w.Cluster.sendRequest(ctx, func() error {
		ctx, cancel := context.WithTimeout(ctx, w.Cluster.Client.RequestTimeout)
		defer cancel()
		_, err := w.Cluster.DB.RunTransaction(ctx, func(txn *client.Transaction) error {
			stored, err := txn.GetMany(ctx, keys...)
			if err != nil {
				return err
			}
			if operations, err = w.listWrites(rows, stored); err != nil {
				return err
			}
			return txn.Apply(ctx, operations...)
		})
		return err
	})
	if err == nil {
		w.unchangedCount.Add(int64(len(rows) - len(operations)))
	}
	return err
}

// listWrites returns one operation for each row that stored does not have yet.
func (w *Writer) listWrites(rows []*Row, stored []client.Row) (operations []client.Operation, err error) {
	for index, row := range rows {
		switch current := stored[index]; {
		case !current.Exists:
			operations = append(operations, row.makeInsertion())
		case current.CommitTimestamp <= w.ReplaceThrough:
			// An equal value is written too, so that a second row of the key is noticed.
			operations = append(operations, client.Put(row.Key, row.Value))
		case !bytes.Equal(current.Value, row.Value):
			return nil, &ValueConflictError{Row: *row}
		}
	}
	return operations, nil
}
