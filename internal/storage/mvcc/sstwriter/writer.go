package sstwriter

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"io"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/sstable/block"
	"github.com/cockroachdb/pebble/v2/sstable/rowblk"

	"github.com/lemonfield-pay/parakv/internal/base/bufferpool"
	"github.com/lemonfield-pay/parakv/internal/storage/mvcc/rowcodec"
	"github.com/lemonfield-pay/parakv/internal/storage/mvcc/tablefs"
)

const (
	// DataBlockBytes is the usual size of a block before compression.
	DataBlockBytes = 16 << 10
	// A block ends before the row that may not fit, unless it has less than minDataBlockBytes.
	minDataBlockBytes = DataBlockBytes / 2
	// maxRowOverheadBytes includes the header of a block in Pebble's cache, so that a block fits an allocation of DataBlockBytes.
	maxRowOverheadBytes = 512
	// indexBlockBytes is the size at which a partition of the index ends, so that it fits an allocation of 4 KiB.
	indexBlockBytes = 4<<10 - maxRowOverheadBytes
)

// ErrKeyOrder reports a row that does not follow the previous one.
var ErrKeyOrder = errors.New("the keys of a table do not ascend")

// blockPool has the buffers of blocks with a large row, such as a checkpoint.
var blockPool bufferpool.WeakPool

// Writer writes one table. Its first error is permanent.
type Writer struct {
	output       io.Writer
	writtenBytes uint64
	err          error
	checksummer  block.Checksummer
	checksums    tablefs.ChecksumList
	// compressor is nil if compression is disabled.
	compressor *compressor
	rows       dataBlock
	filter     pebble.FilterWriter

	// lastKey is that of the last row, and is empty before the first.
	lastKey         []byte
	lastPrefixBytes int
	lastKind        pebble.InternalKeyKind

	// unindexed is the block of the latest PutBlock, until the next key determines its index entry. Otherwise it is zero.
	unindexed block.Handle
	// index is the partition that follows indexPartitions.
	index           rowblk.Writer
	indexPartitions []indexPartition
	rangeDeletions  rowblk.Writer
	properties      sstable.Properties
}

type indexPartition struct {
	lastKey sstable.InternalKey
	data    []byte
}

// New returns a Writer that makes two writes per block, so output should be buffered.
func New(output io.Writer, isCompressed bool) *Writer {
	w := &Writer{
		output: output, checksummer: block.Checksummer{Type: tablefs.ChecksumType},
		filter: tablefs.FilterPolicy.NewWriter(pebble.TableFilter),
		index:  rowblk.Writer{RestartInterval: 1}, rangeDeletions: rowblk.Writer{RestartInterval: 1},
	}
	if isCompressed {
		w.compressor = &compressor{}
	}
	return w
}

// PutRow takes a key above those of all earlier rows.
func (w *Writer) PutRow(key, value []byte) error {
	return w.appendRow(pebble.InternalKeyKindSet, key, value)
}

// DeleteRow is PutRow for a tombstone.
func (w *Writer) DeleteRow(key []byte) error {
	w.properties.NumDeletions++
	w.properties.RawPointTombstoneKeySize += uint64(len(key))
	return w.appendRow(pebble.InternalKeyKindDelete, key, nil)
}

func (w *Writer) appendRow(kind pebble.InternalKeyKind, key, value []byte) error {
	prefixBytes := rowcodec.SplitKey(key)
	sharedBytes := countCommonBytes(key, w.lastKey[:w.lastPrefixBytes])
	// The first different byte orders two keys if it is within both prefixes.
	isHigher := sharedBytes < min(prefixBytes, w.lastPrefixBytes) && key[sharedBytes] > w.lastKey[sharedBytes]
	if !isHigher && rowcodec.CompareKeys(w.lastKey, key) >= 0 {
		return w.recordKeyOrderError(key)
	}
	blockBytes := w.rows.countBytes()
	if w.unindexed.Length > 0 || blockBytes >= minDataBlockBytes && blockBytes+len(key)+len(value)+maxRowOverheadBytes > DataBlockBytes {
		w.endDataBlock(key)
	}
	hasSamePrefix := sharedBytes == prefixBytes && prefixBytes == w.lastPrefixBytes
	if !hasSamePrefix {
		w.filter.AddKey(key[:prefixBytes])
	}
	if len(value) > DataBlockBytes {
		w.rows.data = blockPool.Grow(w.rows.data, len(key)+len(value)+maxRowOverheadBytes)
	}
	w.rows.appendRow(kind, key, value, sharedBytes, hasSamePrefix && kind == pebble.InternalKeyKindSet && w.lastKind == kind)
	w.lastKey, w.lastPrefixBytes, w.lastKind = append(w.lastKey[:0], key...), prefixBytes, kind
	w.countEntry(key, value)
	return w.err
}

func (w *Writer) recordKeyOrderError(key []byte) error {
	w.err = cmp.Or(w.err, fmt.Errorf("%w: key=%x follows last_key=%x", ErrKeyOrder, key, w.lastKey))
	return w.err
}

func (w *Writer) countEntry(key, value []byte) {
	w.properties.NumEntries++
	w.properties.RawKeySize += uint64(len(key) + trailerBytes)
	w.properties.RawValueSize += uint64(len(value))
}

// DeleteRange takes keys above those of its earlier calls. It does not cover the rows of its own table.
func (w *Writer) DeleteRange(keys rowcodec.Bounds) error {
	if keys.IsEmpty() || rowcodec.CompareKeys(keys.Lower, w.rangeDeletions.CurValue()) < 0 {
		w.err = cmp.Or(w.err, fmt.Errorf("a range deletion has lower=%x and upper=%x, expected ascending keys from %x", keys.Lower, keys.Upper, w.rangeDeletions.CurValue()))
		return w.err
	}
	w.properties.NumDeletions++
	w.properties.NumRangeDeletions++
	w.countEntry(keys.Lower, keys.Upper)
	w.err = cmp.Or(w.err, w.rangeDeletions.Add(pebble.MakeInternalKey(keys.Lower, 0, pebble.InternalKeyKindRangeDelete), keys.Upper))
	return w.err
}

// endDataBlock takes the first key of the next block, or nil. A table without rows has one empty block.
func (w *Writer) endDataBlock(nextKey []byte) {
	if w.unindexed.Length > 0 {
		w.indexDataBlock(w.unindexed, nextKey)
		w.unindexed = block.Handle{}
	} else if len(w.rows.keys) > 0 || nextKey == nil {
		w.indexDataBlock(w.writeDataBlock(), nextKey)
	}
}

func (w *Writer) writeDataBlock() block.Handle {
	w.rows.finishBlock()
	data, compression := w.rows.data, block.NoCompressionIndicator
	if w.compressor != nil {
		if compressed := w.compressor.compressBlock(&w.rows); compressed != nil {
			data, compression = compressed, block.SnappyCompressionIndicator
		}
	}
	return w.writeBlock(data, compression)
}

func (w *Writer) indexDataBlock(handle block.Handle, nextKey []byte) {
	separator := pebble.MakeInternalKey(w.lastKey, 0, w.lastKind)
	if nextKey == nil {
		separator = separator.Successor(rowcodec.CompareKeys, rowcodec.Comparer.Successor, nil)
	} else {
		separator = separator.Separator(rowcodec.CompareKeys, rowcodec.Comparer.Separator, w.rows.data[:0], sstable.InternalKey{UserKey: nextKey})
	}
	if w.index.EstimatedSize() >= indexBlockBytes {
		w.finishIndexPartition()
	}
	w.err = cmp.Or(w.err, w.index.Add(separator, appendHandle(make([]byte, 0, 2*binary.MaxVarintLen64), handle)))
	w.properties.NumDataBlocks++
	w.rows.resetRows()
}

func (w *Writer) finishIndexPartition() {
	w.indexPartitions = append(w.indexPartitions, indexPartition{lastKey: w.index.CurKey().Clone(), data: bytes.Clone(w.index.Finish())})
}

func (w *Writer) writeBlock(data []byte, compression block.CompressionIndicator) block.Handle {
	handle := block.Handle{Offset: w.writtenBytes, Length: uint64(len(data))}
	checksum := w.checksummer.Checksum(data, byte(compression))
	trailer := block.MakeTrailer(byte(compression), checksum)
	w.writeBytes(data)
	w.writeBytes(trailer[:])
	w.checksums.AppendBlock(w.writtenBytes, checksum)
	return handle
}

func (w *Writer) writeBytes(data []byte) {
	if w.writtenBytes += uint64(len(data)); w.err == nil {
		_, w.err = w.output.Write(data)
	}
}

func appendHandle(buffer []byte, handle block.Handle) []byte {
	return binary.AppendUvarint(binary.AppendUvarint(buffer, handle.Offset), handle.Length)
}
