package bulk

import (
	"bytes"
	"context"

	"golang.org/x/sync/errgroup"

	"github.com/lemonfield-pay/parakv/client"
)

// ReplaceRows gives each key the state of its last row, in concurrent transactions that each require condition. It
// writes no other row of a key, so repeating it is harmless, and so is a late commit of an earlier attempt.
func (c *Cluster) ReplaceRows(ctx context.Context, rows []Row, condition client.Operation) error {
	group, groupContext := errgroup.WithContext(ctx)
	group.SetLimit(maxWindow)
	for _, b := range makeBatches(c.GetRanges(ctx), keepLastRows(sortRows(rows))) {
		group.Go(func() error { return c.replaceBatch(groupContext, b, condition) })
	}
	return group.Wait()
}

// keepLastRows takes the result of sortRows.
func keepLastRows(rows []*Row) []*Row {
	kept := rows[:0]
	for index, row := range rows {
		if index+1 == len(rows) || !bytes.Equal(row.Key, rows[index+1].Key) {
			kept = append(kept, row)
		}
	}
	return kept
}

func (c *Cluster) replaceBatch(ctx context.Context, b batch, condition client.Operation) error {
	if err := c.throttle.waitForBytes(ctx, int64(b.byteCount)); err != nil {
		return err
	}
	return c.sendRequest(ctx, func() error {
		operations := make([]client.Operation, 0, len(b.rows)+1)
		for _, row := range b.rows {
			if row.IsDeleted {
				operations = append(operations, client.Delete(row.Key))
			} else {
				operations = append(operations, client.Put(row.Key, row.Value).WithOriginalTimestamp(row.CommitTimestamp))
			}
		}
		_, err := c.DB.CommitBatch(ctx, append(operations, condition)...)
		return err
	})
}
