package backup

import (
	"bytes"
	"fmt"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/admin/bulk"
	"github.com/lemonfield-pay/parakv/internal/base/codec"
	"github.com/lemonfield-pay/parakv/internal/base/kv"
)

const (
	// A block ends with the row that reaches targetBlockBytes or maxBlockRowCount.
	targetBlockBytes = 2 << 20
	maxBlockRowCount = 16 << 10
	// maxBlockBytes limits an encoded block, before and after compression.
	maxBlockBytes = 4 << 20
)

// block is all rows of a span, in key order.
type block struct {
	Identity
	span kv.Span
	// isLast marks the last block of a file, so that a truncation is noticed.
	isLast bool
	rows   []bulk.Row
}

// Code implements codec.Value. Decoding needs FormatVersion, and reuses rows.
func (b *block) Code(c *codec.Codec) {
	codec.Fixed(c, &b.BackupID)
	codec.Fixed(c, &b.ClusterID)
	codec.Fixed(c, &b.SnapshotTimestamp)
	b.span.Code(c)
	c.Bool(&b.isLast)
	rowCount := 0
	codec.Slice(c, &b.rows, func(row *bulk.Row, c *codec.Codec) {
		if rowCount++; c.IsDecoding() && rowCount > maxBlockRowCount {
			c.Fail("the block exceeds max_block_row_count=%d", maxBlockRowCount)
		}
		c.Bytes(&row.Key)
		c.Bytes(&row.Value)
		if b.hasCommitTimestamps() {
			codec.Fixed(c, &row.CommitTimestamp)
		} else if c.IsDecoding() {
			// Equal timestamps imply no order, unlike those of the restore's own commits.
			row.CommitTimestamp = b.SnapshotTimestamp
		}
	})
}

// validate checks what a restore relies on.
func (b *block) validate() error {
	if max(len(b.span.Start), len(b.span.End)) > parakvv1.MaxKeyBytes+1 || b.span.IsEmpty() {
		return fmt.Errorf("the span from start=%.80q to end=%.80q is invalid", b.span.Start, b.span.End)
	}
	for index := range b.rows {
		row := &b.rows[index]
		if err := bulk.ValidateRow(row); err != nil {
			return fmt.Errorf("row %d: %w", index, err)
		}
		if row.CommitTimestamp == 0 || row.CommitTimestamp > b.SnapshotTimestamp {
			return fmt.Errorf("row %d: commit_timestamp=%d, expected 1 to snapshot_timestamp=%d", index, row.CommitTimestamp, b.SnapshotTimestamp)
		}
		isEdge := index == 0 || index == len(b.rows)-1
		if (isEdge && !b.span.Contains(row.Key)) || (index > 0 && bytes.Compare(b.rows[index-1].Key, row.Key) >= 0) {
			return fmt.Errorf("row %d: key=%.80q is out of order or outside the span of its block", index, row.Key)
		}
	}
	return nil
}
