package rowcodec

import (
	"bytes"
	"encoding/binary"
	"hash/maphash"
	"math"
)

const (
	RowHeaderBytes = 8
	// tombstoneLength is the value length of a row that removes a metadata key.
	tombstoneLength = math.MaxUint32
	// insertionFlag is set in the key length of a version that overwrites no value.
	insertionFlag = 1 << 31
)

// Row is a Pebble key and value in memory: both lengths as 32-bit integers, the
// key and the value. Other bytes may follow. A nil row means that there is none.
type Row []byte

func AppendRow(buffer, key, value []byte) Row {
	buffer = binary.LittleEndian.AppendUint32(buffer, uint32(len(key)))
	buffer = binary.LittleEndian.AppendUint32(buffer, uint32(len(value)))
	return append(append(buffer, key...), value...)
}

func (r Row) getKeyEnd() uint32 { return RowHeaderBytes + binary.LittleEndian.Uint32(r)&^insertionFlag }

func (r Row) GetKey() []byte { return r[RowHeaderBytes:r.getKeyEnd()] }

func (r Row) IsInsertion() bool { return binary.LittleEndian.Uint32(r)&insertionFlag != 0 }

func (r Row) SetInsertion() {
	binary.LittleEndian.PutUint32(r, binary.LittleEndian.Uint32(r)|insertionFlag)
}

func (r Row) IsTombstone() bool { return binary.LittleEndian.Uint32(r[4:]) == tombstoneLength }

// SetTombstone takes a row with an empty value.
func (r Row) SetTombstone() { binary.LittleEndian.PutUint32(r[4:], tombstoneLength) }

// GetValue must not be called on a tombstone.
func (r Row) GetValue() []byte {
	return r[r.getKeyEnd():][:binary.LittleEndian.Uint32(r[4:])]
}

// TrimRow drops the bytes that follow a row that is not a tombstone.
func (r Row) TrimRow() Row { return r[:RowHeaderBytes+len(r.GetKey())+len(r.GetValue())] }

// ChooseFirstRow returns the row that sorts first among two of one prefix, either
// of which may be nil. For equal keys it returns overwriting.
func ChooseFirstRow(overwriting, overwritten Row) Row {
	if overwriting == nil || (overwritten != nil && bytes.Compare(overwritten.GetKey(), overwriting.GetKey()) < 0) {
		return overwritten
	}
	return overwriting
}

// HashedPrefix is the prefix of a Pebble key, and the hash by which the write
// buffers and the version cache find it.
type HashedPrefix struct {
	Prefix []byte
	Hash   uint64
}

var prefixHashSeed = maphash.MakeSeed()

func HashPrefix(key []byte) HashedPrefix {
	prefix := GetPrefix(key)
	return HashedPrefix{Prefix: prefix, Hash: maphash.Bytes(prefixHashSeed, prefix)}
}

func (p HashedPrefix) MatchesRow(r Row) bool { return bytes.Equal(GetPrefix(r.GetKey()), p.Prefix) }

// ScaleHash maps the low half of hash to [0, count).
func ScaleHash(hash uint64, count int) int { return int(uint64(uint32(hash)) * uint64(count) >> 32) }
