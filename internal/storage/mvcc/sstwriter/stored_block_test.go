package sstwriter

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/sstable/block"

	"github.com/lemonfield-pay/parakv/internal/base/testcheck"
	"github.com/lemonfield-pay/parakv/internal/storage/mvcc/rowcodec"
	"github.com/lemonfield-pay/parakv/internal/storage/mvcc/tablefs"
)

// writeStoredBlocks returns a table, and its data blocks without the last one.
func writeStoredBlocks(t testing.TB, rows []BlockRow, isCompressed bool) (table []byte, blocks [][]byte) {
	var output bytes.Buffer
	writer := New(&output, isCompressed)
	for _, row := range rows {
		start := output.Len()
		testcheck.RequireNoError(t, writer.PutRow(row.Key, row.Value))
		if output.Len() > start {
			blocks = append(blocks, bytes.Clone(output.Bytes()[start:]))
		}
	}
	_, err := writer.FinishTable(nil)
	testcheck.RequireNoError(t, err)
	return output.Bytes(), blocks
}

func makeBlockRows() (rows []BlockRow) {
	for index := range 3000 {
		key := rowcodec.AppendVersionKey(nil, fmt.Appendf(nil, "key%04d", index/3), 9)
		key[len(key)-2] += byte(index % 3)
		rows = append(rows, BlockRow{Key: key, Value: bytes.Repeat([]byte{byte(index)}, index%70)})
	}
	return rows
}

func TestTableOfStoredBlocksEqualsTheTableOfTheirRows(t *testing.T) {
	rows := makeBlockRows()
	for _, isCompressed := range []bool{false, true} {
		expected, blocks := writeStoredBlocks(t, rows, isCompressed)
		var output bytes.Buffer
		var decoded StoredBlock
		writer, rest := New(&output, isCompressed), rows
		for _, stored := range blocks {
			testcheck.RequireNoError(t, decoded.DecodeBlock(stored))
			testcheck.RequireNoError(t, writer.PutBlock(&decoded))
			rest = rest[len(decoded.Rows):]
		}
		for _, row := range rest {
			testcheck.RequireNoError(t, writer.PutRow(row.Key, row.Value))
		}
		_, err := writer.FinishTable(nil)
		testcheck.RequireNoError(t, err)
		if len(blocks) < 2 || !bytes.Equal(output.Bytes(), expected) {
			t.Errorf("is_compressed=%v block_count=%d: the tables differ", isCompressed, len(blocks))
		}
		if err := writer.PutBlock(&decoded); !errors.Is(err, ErrKeyOrder) {
			t.Errorf("error=%v for a repeated block, expected %v", err, ErrKeyOrder)
		}
	}
}

// FuzzDecodeBlock adds a valid checksum, so that the input reaches the decoder of the rows.
func FuzzDecodeBlock(f *testing.F) {
	for _, isCompressed := range []bool{false, true} {
		_, blocks := writeStoredBlocks(f, makeBlockRows(), isCompressed)
		trailerStart := len(blocks[0]) - block.TrailerLen
		f.Add(blocks[0][:trailerStart], blocks[0][trailerStart])
		f.Add(blocks[0][trailerStart/2:trailerStart], blocks[0][trailerStart])
	}
	f.Fuzz(func(t *testing.T, content []byte, compression byte) {
		checksummer := block.Checksummer{Type: tablefs.ChecksumType}
		trailer := block.MakeTrailer(compression, checksummer.Checksum(content, compression))
		var decoded StoredBlock
		if err := decoded.DecodeBlock(slices.Concat(content, trailer[:])); err == nil {
			writeStoredBlocks(t, decoded.Rows, false)
		} else if !errors.Is(err, ErrMalformedBlock) {
			t.Fatalf("error=%v, expected %v", err, ErrMalformedBlock)
		}
	})
}
