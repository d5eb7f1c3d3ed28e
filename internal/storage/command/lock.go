package command

import (
	"bytes"
	"slices"

	"github.com/lemonfield-pay/parakv/internal/base/clusterversion"
	"github.com/lemonfield-pay/parakv/internal/base/codec"
	"github.com/lemonfield-pay/parakv/internal/base/hlc"
	"github.com/lemonfield-pay/parakv/internal/base/int128"
	"github.com/lemonfield-pay/parakv/internal/base/kv"
)

// Sequence numbers the Prepare requests of one transaction, from 1.
type Sequence uint32

// Transaction is what a lock records about its owner.
type Transaction struct {
	ID kv.TransactionID
	// Incarnation is the coordinator's start count.
	Incarnation uint32
	// Priority is the start of the first attempt. The lower value wins a conflict.
	Priority  hlc.Timestamp
	RecordKey []byte
}

// Precedes reports whether m wins a conflict against other.
func (m *Transaction) Precedes(other *Transaction) bool {
	if m.Priority != other.Priority {
		return m.Priority < other.Priority
	}
	return m.ID.Compare(other.ID) < 0
}

func (m *Transaction) Code(c *codec.Codec) {
	m.ID.Code(c)
	codec.Uint(c, &m.Incarnation)
	codec.Below(c, &m.Priority, m.ID.Deadline)
	c.Bytes(&m.RecordKey)
}

// InFlightWrite names one Prepare. Key is its locator: the Prepare is replicated
// whole once the group that has Key holds that part.
type InFlightWrite struct {
	Key      []byte
	Sequence Sequence
}

func (m *InFlightWrite) Code(c *codec.Codec) {
	c.Bytes(&m.Key)
	codec.Uint(c, &m.Sequence)
}

// Record is the immutable content of a transaction record.
type Record struct {
	// InFlight lists every Prepare that was unacknowledged at commit, except the
	// one that carries the record.
	InFlight []InFlightWrite
	// LockKeys has a key in each further range in which the transaction has locks. A long list omits ranges with only shared ones.
	LockKeys [][]byte
	// DirectoryVersion defines those ranges, which may have been split since.
	DirectoryVersion uint64
	// MinTimestamp is the highest lock timestamp among the acknowledged Prepares.
	MinTimestamp hlc.Timestamp
}

func (m *Record) Code(c *codec.Codec) {
	codec.Slice(c, &m.InFlight, (*InFlightWrite).Code)
	c.BytesSlice(&m.LockKeys)
	codec.Uint(c, &m.DirectoryVersion)
	codec.Fixed(c, &m.MinTimestamp)
}

// Prepare takes and replicates locks in one group, all or none.
type Prepare struct {
	Transaction Transaction
	Sequence    Sequence
	Writes      []kv.Write
	// ReadSpans take shared locks if they have no version above ReadTimestamp.
	ReadSpans     []kv.Span
	ReadTimestamp hlc.Timestamp
	// Staging creates the STAGING record in the same entry.
	Staging *Record
	// OneEntry commits the transaction at its lock timestamp in the same entry.
	OneEntry bool
	// IsUnstaged is set if the Prepare was sent without a STAGING record or a one-entry commit, so its transaction may stay open.
	IsUnstaged bool
	// Generation is the group's in the directory that routed the request.
	Generation kv.HandoverID
	// DeletionCause is set in a one-entry Prepare of deletions that the leaseholder has created.
	DeletionCause kv.DeletionCause
}

// HasRecord reports whether the Prepare creates the record or the outcome.
func (m *Prepare) HasRecord() bool { return m.Staging != nil || m.OneEntry }

// IsEmpty reports whether the Prepare has neither locks nor a record.
func (m *Prepare) IsEmpty() bool {
	return len(m.Writes) == 0 && len(m.ReadSpans) == 0 && !m.HasRecord()
}

// GetLocator returns the key that stands for the Prepare. After a handover, several
// parts can share its Sequence, and this key tells them apart.
func (m *Prepare) GetLocator() []byte {
	switch {
	case m.HasRecord() || m.IsEmpty():
		return m.Transaction.RecordKey
	case len(m.Writes) > 0:
		return m.Writes[0].Key
	default:
		return m.ReadSpans[0].Start
	}
}

// IsPartOf reports whether this is the part of Prepare sequence that has locator.
func (m *Prepare) IsPartOf(sequence Sequence, locator []byte) bool {
	return m.Sequence == sequence && ((m.HasRecord() && bytes.Equal(m.Transaction.RecordKey, locator)) ||
		slices.ContainsFunc(m.Writes, func(write kv.Write) bool { return bytes.Equal(write.Key, locator) }) ||
		slices.ContainsFunc(m.ReadSpans, func(span kv.Span) bool { return span.Contains(locator) }))
}

// The flags of an encoded Prepare say which of its optional fields follow.
const (
	flagReads = 1 << iota
	flagStaging
	flagOneEntry
	flagGeneration
	flagUnstaged
	flagDeletionCause
)

func (m *Prepare) getFlags() (flags uint8) {
	if len(m.ReadSpans) > 0 || m.ReadTimestamp != 0 {
		flags |= flagReads
	}
	if m.Staging != nil {
		flags |= flagStaging
	}
	if m.OneEntry {
		flags |= flagOneEntry
	}
	if m.Generation != 0 {
		flags |= flagGeneration
	}
	if m.IsUnstaged {
		flags |= flagUnstaged
	}
	if m.DeletionCause != 0 {
		flags |= flagDeletionCause
	}
	return flags
}

// Code reuses a decoded Prepare's slices, and its Staging unless that is nil.
func (m *Prepare) Code(c *codec.Codec) {
	flags := m.getFlags()
	if c.Byte(&flags); c.IsDecoding() {
		m.ReadSpans, m.ReadTimestamp, m.OneEntry, m.Generation = m.ReadSpans[:0], 0, flags&flagOneEntry != 0, 0
		m.DeletionCause = 0
		if m.IsUnstaged = flags&flagUnstaged != 0; flags&flagStaging == 0 {
			m.Staging = nil
		} else if m.Staging == nil {
			m.Staging = new(Record)
		}
	}
	c.CodeRehearsalField()
	m.Transaction.Code(c)
	codec.Uint(c, &m.Sequence)
	codec.ReusedSlice(c, &m.Writes, (*kv.Write).Code)
	if flags&flagReads != 0 {
		codec.Slice(c, &m.ReadSpans, (*kv.Span).Code)
		codec.Fixed(c, &m.ReadTimestamp)
	}
	if flags&flagStaging != 0 {
		m.Staging.Code(c)
	}
	if flags&flagGeneration != 0 {
		codec.Uint(c, &m.Generation)
	}
	if flags&flagDeletionCause != 0 {
		m.DeletionCause.Code(c)
	}
}

// Base is the committed value of the key of an add that will be the only one
// pending when it is applied. It saves each replica a lookup.
type Base struct {
	WriteIndex uint32
	Value      int128.Int
}

func (m *Base) Code(c *codec.Codec) {
	codec.Uint(c, &m.WriteIndex)
	c.WideInt(&m.Value)
}

// EncodedPrepare is a Prepare as its coordinator encoded it. During a finalization,
// Version may be below that of the entry, and Data then cannot be copied.
type EncodedPrepare struct {
	Data    []byte
	Version clusterversion.Version
}

// Lock is the command for an accepted Prepare.
type Lock struct {
	Prepare       Prepare
	LockTimestamp hlc.Timestamp
	Bases         []Base
	// encodedPrepare is zero or the encoding of Prepare.
	encodedPrepare EncodedPrepare
}

// ResetLock makes m the Lock of prepare, without bases. If encodedPrepare is not zero, it saves encoding prepare again.
func (m *Lock) ResetLock(prepare *Prepare, encodedPrepare EncodedPrepare, lockTimestamp hlc.Timestamp) {
	m.Prepare, m.encodedPrepare, m.LockTimestamp, m.Bases = *prepare, encodedPrepare, lockTimestamp, m.Bases[:0]
}

func (*Lock) GetKind() Kind { return KindLock }

func (m *Lock) Code(c *codec.Codec) {
	if m.encodedPrepare.Version != c.GetClusterVersion() {
		m.Prepare.Code(c)
	} else {
		c.Reset(append(c.Buffer(), m.encodedPrepare.Data...))
	}
	codec.Below(c, &m.LockTimestamp, m.Prepare.Transaction.ID.Deadline)
	codec.ReusedSlice(c, &m.Bases, (*Base).Code)
}
