package command

import (
	"github.com/lemonfield-pay/parakv/internal/base/codec"
	"github.com/lemonfield-pay/parakv/internal/base/kv"
)

// The varint that starts a packed Lock is odd. Its first byte suffices for the usual one.
const (
	packedIsLock = 1 << 0
	// Bits 1 to 4 have the Sequence, or zero if it follows.
	packedSequenceShift = 1
	maxPackedSequence   = 15
	packedHasBases      = 1 << 5
	// packedHasWriteCount is unset for a single write.
	packedHasWriteCount = 1 << 6
	// packedHasIncarnation is set for another Incarnation than the previous one.
	packedHasIncarnation = 1 << 7
	// The flags of the Prepare follow. Their flagGeneration is set for another Generation than the previous one.
	packedFlagsShift = 8
)

func (p *packer) makeLockHeader(m *Lock) uint32 {
	prepare := &m.Prepare
	flags := uint32(prepare.getFlags())&^flagGeneration | selectFlag(prepare.Generation != p.generation, flagGeneration)
	return packedIsLock | flags<<packedFlagsShift |
		selectFlag(prepare.Sequence <= maxPackedSequence, uint32(prepare.Sequence)<<packedSequenceShift) |
		selectFlag(len(m.Bases) > 0, packedHasBases) |
		selectFlag(len(prepare.Writes) != 1, packedHasWriteCount) |
		selectFlag(prepare.Transaction.Incarnation != p.incarnation, packedHasIncarnation)
}

func (p *packer) codeLock(m *Lock, header uint32) {
	c, prepare, flags := &p.packed, &m.Prepare, uint8(header>>packedFlagsShift)
	if c.IsDecoding() {
		prepare.applyFlags(flags)
		prepare.Writes, m.Bases = append(prepare.Writes[:0], kv.Write{}), m.Bases[:0]
	}
	p.codeTransaction(&prepare.Transaction, header)
	if sequence := Sequence(header >> packedSequenceShift & maxPackedSequence); sequence != 0 {
		prepare.Sequence = sequence
	} else {
		codec.Uint(c, &prepare.Sequence)
	}
	if header&packedHasWriteCount != 0 {
		codec.ReusedSlice(c, &prepare.Writes, p.codeWrite)
	} else {
		p.codeWrite(&prepare.Writes[0], c)
	}
	if flags&flagReads != 0 {
		codec.Slice(c, &prepare.ReadSpans, p.codeSpan)
		p.codeTimestamp(&prepare.ReadTimestamp, prepare.Transaction.Priority)
	}
	if flags&flagStaging != 0 {
		p.codeRecord(prepare.Staging)
	}
	if flags&flagGeneration != 0 {
		p.codeGeneration(&prepare.Generation)
	}
	if prepare.Generation = p.generation; flags&flagDeletionCause != 0 {
		prepare.DeletionCause.Code(c)
	}
	p.codeTimestamp(&m.LockTimestamp, p.lockTimestamp)
	if p.lockTimestamp = m.LockTimestamp; header&packedHasBases != 0 {
		codec.ReusedSlice(c, &m.Bases, (*Base).Code)
	}
}

func (p *packer) codeTransaction(m *Transaction, header uint32) {
	p.codeID(&m.ID, &p.lockDeadline)
	if header&packedHasIncarnation != 0 {
		codec.Uint(&p.packed, &m.Incarnation)
		p.incarnation = m.Incarnation
	}
	m.Incarnation = p.incarnation
	p.codeBelowDeadline(&m.Priority, m.ID.Deadline, &p.priorityDistance)
	p.keys.codeKey(&p.packed, &m.RecordKey)
}

func (p *packer) codeWrite(write *kv.Write, c *codec.Codec) {
	tag := write.CodeTag(c)
	p.keys.codeKey(c, &write.Key)
	write.CodeOperands(c, tag)
}

func (p *packer) codeSpan(span *kv.Span, c *codec.Codec) {
	p.keys.codeKey(c, &span.Start)
	p.keys.codeKey(c, &span.End)
}

func (p *packer) codeRecord(m *Record) {
	c := &p.packed
	codec.Slice(c, &m.InFlight, func(write *InFlightWrite, c *codec.Codec) {
		p.keys.codeKey(c, &write.Key)
		codec.Uint(c, &write.Sequence)
	})
	codec.Slice(c, &m.LockKeys, func(key *[]byte, c *codec.Codec) { p.keys.codeKey(c, key) })
	codec.Uint(c, &m.DirectoryVersion)
	codec.Uint(c, &m.MinTimestamp) // It is zero unless a Prepare was acknowledged before the commit.
}
