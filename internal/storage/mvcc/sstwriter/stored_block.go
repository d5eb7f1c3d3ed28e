package sstwriter

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable/block"
	"github.com/klauspost/compress/s2"

	"github.com/lemonfield-pay/parakv/internal/storage/mvcc/rowcodec"
	"github.com/lemonfield-pay/parakv/internal/storage/mvcc/tablefs"
)

// maxExpansionFactor exceeds that of Snappy's best element, a copy of 64 bytes in 3.
const maxExpansionFactor = 32

// ErrMalformedBlock reports bytes that no Writer has written as a data block without tombstones.
var ErrMalformedBlock = errors.New("malformed data block")

// BlockRow is a row of a StoredBlock.
type BlockRow struct{ Key, Value []byte }

// StoredBlock is a data block of another table, which a Writer can take without encoding or compressing it again.
type StoredBlock struct {
	// Rows ascend, and are at least one. They are valid until the next call of DecodeBlock.
	Rows []BlockRow
	// stored includes the trailer.
	stored             []byte
	decompressed, keys []byte
}

// DecodeBlock takes a block and its trailer, and verifies the checksum. The result aliases stored.
func (b *StoredBlock) DecodeBlock(stored []byte) error {
	b.stored, b.Rows, b.keys = stored, b.Rows[:0], b.keys[:0]
	data, err := b.decompressBlock()
	if err == nil {
		err = b.decodeRows(data)
	}
	if err != nil {
		return fmt.Errorf("%w: block_bytes=%d: %w", ErrMalformedBlock, len(stored), err)
	}
	return nil
}

func (b *StoredBlock) getChecksum() uint32 {
	return binary.LittleEndian.Uint32(b.stored[len(b.stored)-block.TrailerLen+1:])
}

func (b *StoredBlock) decompressBlock() ([]byte, error) {
	if len(b.stored) < block.TrailerLen {
		return nil, errors.New("the trailer is missing")
	}
	content, compression := b.stored[:len(b.stored)-block.TrailerLen], b.stored[len(b.stored)-block.TrailerLen]
	checksummer := block.Checksummer{Type: tablefs.ChecksumType}
	if actual := checksummer.Checksum(content, compression); actual != b.getChecksum() {
		return nil, fmt.Errorf("checksum=%08x, expected %08x", actual, b.getChecksum())
	}
	if block.CompressionIndicator(compression) == block.NoCompressionIndicator {
		return content, nil
	}
	byteCount, err := s2.DecodedLen(content)
	if err != nil || byteCount > maxExpansionFactor*len(content) || block.CompressionIndicator(compression) != block.SnappyCompressionIndicator {
		return nil, fmt.Errorf("compression=%d and decompressed_bytes=%d are invalid", compression, byteCount)
	}
	b.decompressed = slices.Grow(b.decompressed[:0], byteCount)[:byteCount]
	return s2.Decode(b.decompressed, content)
}

// decodeRows also checks the restart offsets, by which a later seek finds the rows.
func (b *StoredBlock) decodeRows(data []byte) error {
	if len(data) < restartBytes {
		return errors.New("the restart count is missing")
	}
	restartsEnd := len(data) - restartBytes
	restartCount := int(binary.LittleEndian.Uint32(data[restartsEnd:]))
	if restartCount > restartsEnd/restartBytes {
		return fmt.Errorf("restart_count=%d exceeds the block", restartCount)
	}
	rowsEnd := restartsEnd - restartCount*restartBytes
	rows, restarts := data[:rowsEnd], data[rowsEnd:restartsEnd]
	var previousKey []byte
	for len(rows) > 0 {
		sharedKey := previousKey
		if len(b.Rows)%rowsPerRestart == 0 {
			if len(restarts) == 0 || int(binary.LittleEndian.Uint32(restarts)&^samePrefixRestartFlag) != rowsEnd-len(rows) {
				return fmt.Errorf("row_index=%d has no restart offset", len(b.Rows))
			}
			sharedKey, restarts = nil, restarts[restartBytes:]
		}
		row, rowBytes := b.decodeRow(rows, sharedKey)
		if rowBytes == 0 || rowcodec.CompareKeys(previousKey, row.Key) >= 0 {
			return fmt.Errorf("row_index=%d is truncated, is no set, or does not ascend", len(b.Rows))
		}
		b.Rows, previousKey, rows = append(b.Rows, row), row.Key, rows[rowBytes:]
	}
	if len(b.Rows) == 0 || len(restarts) > 0 {
		return fmt.Errorf("row_count=%d does not fit restart_count=%d", len(b.Rows), restartCount)
	}
	return nil
}

// decodeRow returns a rowBytes of zero unless data starts with a valid row.
func (b *StoredBlock) decodeRow(data, sharedKey []byte) (row BlockRow, rowBytes int) {
	var lengths [3]int
	for index := range lengths {
		length, byteCount := binary.Uvarint(data[rowBytes:])
		if byteCount <= 0 || length > uint64(max(len(data), len(sharedKey))) {
			return BlockRow{}, 0
		}
		lengths[index], rowBytes = int(length), rowBytes+byteCount
	}
	sharedBytes, keyEnd, valueStart := lengths[0], rowBytes+lengths[1]-trailerBytes, rowBytes+lengths[1]
	rowEnd := valueStart + lengths[2]
	if sharedBytes > len(sharedKey) || keyEnd < rowBytes || rowEnd <= valueStart || rowEnd > len(data) {
		return BlockRow{}, 0
	}
	if binary.LittleEndian.Uint64(data[keyEnd:]) != uint64(pebble.InternalKeyKindSet) || !block.ValuePrefix(data[valueStart]).IsInPlaceValue() {
		return BlockRow{}, 0
	}
	// The earlier keys stay valid in the previous array if this one grows.
	keyStart := len(b.keys)
	b.keys = append(append(b.keys, sharedKey[:sharedBytes]...), data[rowBytes:keyEnd]...)
	return BlockRow{Key: b.keys[keyStart:], Value: data[valueStart+1 : rowEnd]}, rowEnd
}

// PutBlock is PutRow for all rows of stored. It writes the block's bytes as they are.
func (w *Writer) PutBlock(stored *StoredBlock) error {
	firstKey := stored.Rows[0].Key
	if rowcodec.CompareKeys(w.lastKey, firstKey) >= 0 {
		return w.recordKeyOrderError(firstKey)
	}
	w.endDataBlock(firstKey)
	previousPrefix := w.lastKey[:w.lastPrefixBytes]
	for _, row := range stored.Rows {
		if prefix := rowcodec.GetPrefix(row.Key); !bytes.Equal(prefix, previousPrefix) {
			w.filter.AddKey(prefix)
			previousPrefix = prefix
		}
		w.countEntry(row.Key, row.Value)
	}
	w.lastKey = append(w.lastKey[:0], stored.Rows[len(stored.Rows)-1].Key...)
	w.lastPrefixBytes, w.lastKind = rowcodec.SplitKey(w.lastKey), pebble.InternalKeyKindSet
	w.unindexed = block.Handle{Offset: w.writtenBytes, Length: uint64(len(stored.stored) - block.TrailerLen)}
	// A vfs.File may modify what it is given, so it gets a copy.
	w.rows.data = append(blockPool.Grow(w.rows.data, len(stored.stored)), stored.stored...)
	w.writeBytes(w.rows.data)
	w.rows.resetRows()
	w.checksums.AppendBlock(w.writtenBytes, stored.getChecksum())
	return w.err
}
