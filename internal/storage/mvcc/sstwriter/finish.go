package sstwriter

import (
	"cmp"
	"encoding/binary"
	"maps"
	"math"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable/block"
	"github.com/cockroachdb/pebble/v2/sstable/rowblk"

	"github.com/lemonfield-pay/parakv/internal/storage/mvcc/rowcodec"
	"github.com/lemonfield-pay/parakv/internal/storage/mvcc/tablefs"
)

const (
	// The footer starts with the checksum type and two handles, padded to footerHandleBytes.
	footerHandleBytes = 1 + 4*binary.MaxVarintLen64
	// twoLevelIndexType is a value of the property for the index type. Zero is one level.
	twoLevelIndexType = 2
)

// FinishTable writes the remaining blocks, the checksum list and the footer, and returns the size of the table.
// Pebble takes the first byte of each of userProperties for the number of a collector.
func (w *Writer) FinishTable(userProperties map[string][]byte) (tableBytes uint64, err error) {
	w.endDataBlock(nil)
	w.freeBlockBuffers()
	w.properties.DataSize = w.writtenBytes
	filter := w.writeBlock(w.filter.Finish(nil), block.NoCompressionIndicator)
	w.properties.FilterSize = filter.Length
	namedHandles := map[string][]byte{"fullfilter." + tablefs.FilterPolicy.Name(): appendHandle(nil, filter)}
	index := w.writeIndex()
	if w.rangeDeletions.EntryCount() > 0 {
		namedHandles["rocksdb.range_del2"] = appendHandle(nil, w.writeBlock(w.rangeDeletions.Finish(), block.NoCompressionIndicator))
	}
	properties := w.encodeProperties()
	maps.Copy(properties, userProperties)
	namedHandles["rocksdb.properties"] = appendHandle(nil, w.writeMap(properties))

	footer := make([]byte, footerHandleBytes)
	appendHandle(appendHandle(append(footer[:0], byte(tablefs.ChecksumType)), w.writeMap(namedHandles)), index)
	w.writeBytes(w.checksums.EncodeTableTail(append(footer, tablefs.EncodeTableFormat()...)))
	return w.writtenBytes, w.err
}

func (w *Writer) freeBlockBuffers() {
	blockPool.Free(w.rows.data)
	if w.compressor != nil {
		blockPool.Free(w.compressor.keyOutput)
		blockPool.Free(w.compressor.output)
	}
	w.rows, w.compressor = dataBlock{}, nil
}

// writeIndex returns the handle of its top level.
func (w *Writer) writeIndex() block.Handle {
	start := w.writtenBytes
	if len(w.indexPartitions) > 0 {
		w.finishIndexPartition()
		for _, partition := range w.indexPartitions {
			w.err = cmp.Or(w.err, w.index.Add(partition.lastKey, appendHandle(nil, w.writeBlock(partition.data, block.NoCompressionIndicator))))
		}
		w.properties.IndexType, w.properties.TopLevelIndexSize = twoLevelIndexType, uint64(w.index.EstimatedSize())
	}
	handle := w.writeBlock(w.index.Finish(), block.NoCompressionIndicator)
	w.properties.IndexSize = w.writtenBytes - start
	return handle
}

func (w *Writer) encodeProperties() map[string][]byte {
	p := &w.properties
	encoded := map[string][]byte{
		"rocksdb.block.based.table.index.type": binary.LittleEndian.AppendUint32(nil, p.IndexType),
		"rocksdb.comparator":                   []byte(rowcodec.Comparer.Name),
		"rocksdb.filter.policy":                []byte(tablefs.FilterPolicy.Name()),
		"rocksdb.merge.operator":               []byte(pebble.DefaultMerger.Name),
	}
	for name, value := range map[string]uint64{
		"pebble.raw.point-tombstone.key.size": p.RawPointTombstoneKeySize,
		"rocksdb.data.size":                   p.DataSize,
		"rocksdb.deleted.keys":                p.NumDeletions,
		"rocksdb.filter.size":                 p.FilterSize,
		"rocksdb.index.partitions":            uint64(len(w.indexPartitions)),
		"rocksdb.index.size":                  p.IndexSize,
		"rocksdb.num.data.blocks":             p.NumDataBlocks,
		"rocksdb.num.entries":                 p.NumEntries,
		"rocksdb.num.range-deletions":         p.NumRangeDeletions,
		"rocksdb.raw.key.size":                p.RawKeySize,
		"rocksdb.raw.value.size":              p.RawValueSize,
		"rocksdb.top-level.index.size":        p.TopLevelIndexSize,
	} {
		// Each estimate of a size decodes the properties, and an absent one is zero.
		if value > 0 {
			encoded[name] = binary.AppendUvarint(nil, value)
		}
	}
	return encoded
}

func (w *Writer) writeMap(values map[string][]byte) block.Handle {
	rows := rowblk.Writer{RestartInterval: math.MaxInt32}
	for _, name := range slices.Sorted(maps.Keys(values)) {
		w.err = cmp.Or(w.err, rows.AddRawString(name, values[name]))
	}
	return w.writeBlock(rows.Finish(), block.NoCompressionIndicator)
}
