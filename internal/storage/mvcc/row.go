package mvcc

import (
	"bytes"
	"encoding/binary"
	"hash/maphash"
	"math"
)

const (
	rowHeaderBytes = 8
	// tombstoneLength is the value length of a row that removes a metadata key.
	tombstoneLength = math.MaxUint32
	// insertionFlag is set in the key length of a version that overwrites no value.
	insertionFlag = 1 << 31
)

// row is a Pebble key and value in memory: both lengths as 32-bit integers, the
// key and the value. Other bytes may follow. A nil row means that there is none.
type row []byte

func appendRow(buffer, key, value []byte) row {
	buffer = binary.LittleEndian.AppendUint32(buffer, uint32(len(key)))
	buffer = binary.LittleEndian.AppendUint32(buffer, uint32(len(value)))
	return append(append(buffer, key...), value...)
}

func (r row) getKeyEnd() uint32 { return rowHeaderBytes + binary.LittleEndian.Uint32(r)&^insertionFlag }

func (r row) getKey() []byte { return r[rowHeaderBytes:r.getKeyEnd()] }

func (r row) isInsertion() bool { return binary.LittleEndian.Uint32(r)&insertionFlag != 0 }

func (r row) setInsertion() {
	binary.LittleEndian.PutUint32(r, binary.LittleEndian.Uint32(r)|insertionFlag)
}

func (r row) isTombstone() bool { return binary.LittleEndian.Uint32(r[4:]) == tombstoneLength }

// getValue must not be called on a tombstone.
func (r row) getValue() []byte {
	return r[r.getKeyEnd():][:binary.LittleEndian.Uint32(r[4:])]
}

// trimRow drops the bytes that follow a row that is not a tombstone.
func (r row) trimRow() row { return r[:rowHeaderBytes+len(r.getKey())+len(r.getValue())] }

// chooseFirstRow returns the row that sorts first among two of one prefix, either
// of which may be nil. For equal keys it returns overwriting.
func chooseFirstRow(overwriting, overwritten row) row {
	if overwriting == nil || (overwritten != nil && bytes.Compare(overwritten.getKey(), overwriting.getKey()) < 0) {
		return overwritten
	}
	return overwriting
}

// hashedPrefix is the prefix of a Pebble key, and the hash by which the write
// buffers and the version cache find it.
type hashedPrefix struct {
	prefix []byte
	hash   uint64
}

var prefixHashSeed = maphash.MakeSeed()

func hashPrefix(key []byte) hashedPrefix {
	prefix := getPrefix(key)
	return hashedPrefix{prefix: prefix, hash: maphash.Bytes(prefixHashSeed, prefix)}
}

func (p hashedPrefix) matchesRow(r row) bool { return bytes.Equal(getPrefix(r.getKey()), p.prefix) }

// scaleHash maps the low half of hash to [0, count).
func scaleHash(hash uint64, count int) int { return int(uint64(uint32(hash)) * uint64(count) >> 32) }
