package command

import (
	"encoding/binary"
	"math"

	"github.com/lemonfield-pay/parakv/internal/base/hlc"
	"github.com/lemonfield-pay/parakv/internal/base/kv"
)

// lockReader decodes the usual Lock, which has no read spans, without the indirect
// calls and pointer writes of Lock.Code. Every replica decodes a Lock twice. Code
// defines the format, and handles all input that this reader declines.
type lockReader struct {
	data []byte
	// offset exceeds len(data) once the input is declined.
	offset int
}

func (r *lockReader) declineInput() { r.offset = len(r.data) + 1 }

func (r *lockReader) isDeclined() bool { return r.offset > len(r.data) }

// readSmall reads a varint of one byte.
func (r *lockReader) readSmall() uint8 {
	if r.offset >= len(r.data) || r.data[r.offset] >= 0x80 {
		r.declineInput()
		return 0
	}
	r.offset++
	return r.data[r.offset-1]
}

func (r *lockReader) readFixed() uint64 {
	if r.offset += 8; r.isDeclined() {
		return 0
	}
	return binary.LittleEndian.Uint64(r.data[r.offset-8:])
}

func (r *lockReader) readUint(maximum uint64) uint64 {
	value, byteCount := binary.Uvarint(r.data[min(r.offset, len(r.data)):])
	if r.offset += byteCount; byteCount <= 0 || value > maximum {
		r.declineInput()
		return 0
	}
	return value
}

func (r *lockReader) readInt() int64 {
	value := r.readUint(math.MaxUint64)
	return int64(value>>1) ^ -int64(value&1)
}

func (r *lockReader) readBytes() []byte {
	length := int(r.readUint(uint64(len(r.data))))
	if r.offset += length; length == 0 || r.isDeclined() {
		return nil
	}
	return r.data[r.offset-length : r.offset : r.offset]
}

// resizeSlice returns length items with any content, in the same array if possible.
func resizeSlice[T any](items []T, length uint8) []T {
	if cap(items) < int(length) {
		return make([]T, length)
	}
	return items[:length]
}

// readLock reports whether it has decoded lock. record receives a STAGING record.
func (r *lockReader) readLock(lock *Lock, record *Record) bool {
	if Kind(r.readSmall()) != KindLock {
		return false
	}
	p := &lock.Prepare
	p.Transaction.ID = kv.TransactionID{Deadline: hlc.Timestamp(r.readFixed()), Nonce: r.readFixed()}
	p.Transaction.Incarnation = uint32(r.readUint(math.MaxUint32))
	p.Transaction.Priority, p.Transaction.RecordKey = hlc.Timestamp(r.readFixed()), r.readBytes()
	p.Sequence = Sequence(r.readUint(math.MaxUint32))
	p.Writes = resizeSlice(p.Writes, r.readSmall())
	for index := range p.Writes {
		r.readWrite(&p.Writes[index])
	}
	if p.ReadSpans = p.ReadSpans[:0]; r.readSmall() > 0 {
		return false
	}
	if p.ReadTimestamp, p.Staging = hlc.Timestamp(r.readFixed()), nil; r.readSmall() != 0 {
		p.Staging = record
		r.readRecord(record)
	}
	p.OneEntry, p.Generation = r.readSmall() != 0, kv.HandoverID(r.readUint(math.MaxUint64))
	lock.LockTimestamp = hlc.Timestamp(r.readFixed())
	lock.Bases = resizeSlice(lock.Bases, r.readSmall())
	for index := range lock.Bases {
		lock.Bases[index] = Base{WriteIndex: uint32(r.readUint(math.MaxUint32)), Value: r.readInt()}
	}
	return !r.isDeclined()
}

func (r *lockReader) readWrite(write *kv.Write) {
	*write = kv.Write{}
	write.Key, write.Effect, write.Requires = r.readBytes(), kv.Effect(r.readSmall()), kv.Requirement(r.readSmall())
	switch write.Effect {
	case kv.EffectPut:
		write.Value = r.readBytes()
	case kv.EffectAdd:
		write.Delta = r.readInt()
	case kv.EffectNone, kv.EffectDelete:
	default:
		r.declineInput()
	}
	if write.Requires&kv.RequireValue != 0 {
		write.ExpectedValue = r.readBytes()
	}
	if write.Requires&kv.RequireInteger != 0 {
		write.Minimum, write.Maximum = r.readInt(), r.readInt()
	}
	if write.Requires&kv.RequireVersion != 0 {
		write.ReadVersion = hlc.Timestamp(r.readFixed())
	}
}

func (r *lockReader) readRecord(record *Record) {
	record.InFlight = resizeSlice(record.InFlight, r.readSmall())
	for index := range record.InFlight {
		record.InFlight[index] = InFlightWrite{Key: r.readBytes(), Sequence: Sequence(r.readUint(math.MaxUint32))}
	}
	record.LockKeys = resizeSlice(record.LockKeys, r.readSmall())
	for index := range record.LockKeys {
		record.LockKeys[index] = r.readBytes()
	}
	record.DirectoryVersion, record.MinTimestamp = r.readUint(math.MaxUint64), hlc.Timestamp(r.readFixed())
}
