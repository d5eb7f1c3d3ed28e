package sstwriter

import (
	"encoding/binary"
	"math/bits"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable/block"

	"github.com/lemonfield-pay/parakv/internal/storage/mvcc/rowcodec"
)

// A data block is its rows, the offset of each restart row, and the number of those.
//
//	row: shared key bytes | other key bytes | value bytes | the other key bytes | trailer | value
//
// The lengths are varints and include the trailer. A restart row shares no byte with its predecessor.
// The value of a set starts with a block.ValuePrefix.
const (
	rowsPerRestart = 16
	restartBytes   = 4
	// trailerBytes hold the kind and the sequence number, which is zero in a table for ingestion.
	trailerBytes = 8
	// samePrefixRestartFlag marks a restart row that has the prefix of all rows since the previous restart row.
	samePrefixRestartFlag = 1 << 31
	wordBytes             = 8
)

// keyLocation describes the key of a row to the compressor.
type keyLocation struct {
	// end is the offset of the row's trailer.
	end uint32
	// signature is the bytes in the middle of the prefix, or zero. Keys of one kind often share
	// them, even if each starts with a hash and ends with a number.
	signature uint32
}

func getSignature(prefix []byte) uint32 {
	if len(prefix) < 4 {
		return 0
	}
	return binary.LittleEndian.Uint32(prefix[len(prefix)/2-2:])
}

type dataBlock struct {
	data     []byte
	restarts []uint32
	keys     []keyLocation
	// hasOnePrefix is set while all rows since the last restart row are sets of its prefix.
	hasOnePrefix bool
}

func (b *dataBlock) resetRows() {
	*b = dataBlock{data: b.data[:0], restarts: b.restarts[:0], keys: b.keys[:0]}
}

func (b *dataBlock) countBytes() int { return len(b.data) + restartBytes*(len(b.restarts)+1) }

// appendRow takes the number of bytes that key shares with the previous row's prefix, and whether both are sets of one prefix.
func (b *dataBlock) appendRow(kind pebble.InternalKeyKind, key, value []byte, sharedBytes int, hasSamePrefix bool) {
	if b.hasOnePrefix = b.hasOnePrefix && hasSamePrefix; len(b.keys)%rowsPerRestart == 0 {
		restart := uint32(len(b.data))
		if b.hasOnePrefix {
			restart |= samePrefixRestartFlag
		}
		b.restarts, b.hasOnePrefix, sharedBytes = append(b.restarts, restart), true, 0
	}
	data := binary.AppendUvarint(b.data, uint64(sharedBytes))
	data = binary.AppendUvarint(data, uint64(len(key)-sharedBytes+trailerBytes))
	data = append(binary.AppendUvarint(data, uint64(countValueBytes(kind, value))), key[sharedBytes:]...)
	b.keys = append(b.keys, keyLocation{end: uint32(len(data)), signature: getSignature(rowcodec.GetPrefix(key))})
	if data = binary.LittleEndian.AppendUint64(data, uint64(kind)); kind == pebble.InternalKeyKindSet {
		data = append(append(data, byte(block.InPlaceValuePrefix(hasSamePrefix))), value...)
	}
	b.data = data
}

func countValueBytes(kind pebble.InternalKeyKind, value []byte) int {
	if kind == pebble.InternalKeyKindSet {
		return 1 + len(value)
	}
	return 0
}

// finishBlock completes data. A block without rows has one restart offset.
func (b *dataBlock) finishBlock() {
	if len(b.restarts) == 0 {
		b.restarts = append(b.restarts, 0)
	}
	for _, restart := range b.restarts {
		b.data = binary.LittleEndian.AppendUint32(b.data, restart)
	}
	b.data = binary.LittleEndian.AppendUint32(b.data, uint32(len(b.restarts)))
}

func countCommonBytes(left, right []byte) (count int) {
	limit := min(len(left), len(right))
	for ; count+wordBytes <= limit; count += wordBytes {
		if difference := binary.LittleEndian.Uint64(left[count:]) ^ binary.LittleEndian.Uint64(right[count:]); difference != 0 {
			return count + bits.TrailingZeros64(difference)/8
		}
	}
	for count < limit && left[count] == right[count] {
		count++
	}
	return count
}
