package mvcc

import "encoding/binary"

// maxRetainedBatchBytes limits the memory that an empty batch keeps for reuse.
const maxRetainedBatchBytes = 2 << 20

// batchOperation writes row or, if that is nil, clears spans.
type batchOperation struct {
	row    row
	prefix hashedPrefix
	spans  []bounds
}

// batch is a session's uncommitted operations, in order.
type batch struct {
	operations []batchOperation
	// smallRows backs the latest rows below largeRowBytes.
	smallRows []byte
}

// putRow returns the row, whose header the caller may change.
func (b *batch) putRow(key, value []byte) row {
	rowBytes := rowHeaderBytes + len(key) + len(value)
	if rowBytes >= largeRowBytes {
		return b.appendEncodedRow(appendRow(make([]byte, 0, rowHeaderBytes+len(key)), key, value))
	}
	if rowBytes > cap(b.smallRows)-len(b.smallRows) {
		b.smallRows = make([]byte, 0, min(2*cap(b.smallRows)+rowBytes, maxRetainedBatchBytes))
	}
	b.smallRows = appendRow(b.smallRows, key, value)
	return b.appendEncodedRow(b.smallRows[len(b.smallRows)-rowBytes:])
}

func (b *batch) deleteRow(key []byte) {
	binary.LittleEndian.PutUint32(b.putRow(key, nil)[4:], tombstoneLength)
}

func (b *batch) appendEncodedRow(r row) row {
	b.operations = append(b.operations, batchOperation{row: r, prefix: hashPrefix(r.getKey())})
	return r
}

func (b *batch) clearSpans(spans []bounds) {
	if len(spans) > 0 {
		b.operations = append(b.operations, batchOperation{spans: mergeBounds(spans)})
	}
}

func (b *batch) resetOperations() {
	const operationBytes = 80
	clear(b.operations)
	b.operations, b.smallRows = b.operations[:0], b.smallRows[:0]
	if cap(b.operations)*operationBytes > maxRetainedBatchBytes {
		b.operations = nil
	}
}
