package writebuffer

import (
	"github.com/lemonfield-pay/parakv/internal/base/bufferpool"
	"github.com/lemonfield-pay/parakv/internal/storage/mvcc/rowcodec"
)

// maxRetainedBatchBytes limits the memory that an empty batch keeps for reuse.
const maxRetainedBatchBytes = 2 << 20

// largeRowPool has the rows of at least LargeRowBytes, such as checkpoints, of recycled buffers.
var largeRowPool bufferpool.WeakPool

// batchOperation writes row or, if that is nil, clears spans.
type batchOperation struct {
	row    rowcodec.Row
	prefix rowcodec.HashedPrefix
	spans  []rowcodec.Bounds
}

// Batch is a session's uncommitted operations, in order.
type Batch struct {
	operations []batchOperation
	// smallRows backs the latest rows below LargeRowBytes.
	smallRows []byte
}

func (b *Batch) CountOperations() int { return len(b.operations) }

// GetSmallRowBytes returns the size of the latest rows below LargeRowBytes.
func (b *Batch) GetSmallRowBytes() int { return len(b.smallRows) }

// PutRow returns the row, whose header the caller may change.
func (b *Batch) PutRow(key, value []byte) rowcodec.Row {
	rowBytes := rowcodec.RowHeaderBytes + len(key) + len(value)
	if rowBytes >= LargeRowBytes {
		return b.appendEncodedRow(rowcodec.AppendRow(largeRowPool.Grow(nil, rowBytes), key, value))
	}
	if rowBytes > cap(b.smallRows)-len(b.smallRows) {
		b.smallRows = make([]byte, 0, min(2*cap(b.smallRows)+rowBytes, maxRetainedBatchBytes))
	}
	b.smallRows = rowcodec.AppendRow(b.smallRows, key, value)
	return b.appendEncodedRow(b.smallRows[len(b.smallRows)-rowBytes:])
}

func (b *Batch) DeleteRow(key []byte) {
	b.PutRow(key, nil).SetTombstone()
}

func (b *Batch) appendEncodedRow(r rowcodec.Row) rowcodec.Row {
	b.operations = append(b.operations, batchOperation{row: r, prefix: rowcodec.HashPrefix(r.GetKey())})
	return r
}

func (b *Batch) ClearSpans(spans []rowcodec.Bounds) {
	if len(spans) > 0 {
		b.operations = append(b.operations, batchOperation{spans: rowcodec.MergeBounds(spans)})
	}
}

func (b *Batch) ResetOperations() {
	const operationBytes = 80
	clear(b.operations)
	b.operations, b.smallRows = b.operations[:0], b.smallRows[:0]
	if cap(b.operations)*operationBytes > maxRetainedBatchBytes {
		b.operations = nil
	}
}
