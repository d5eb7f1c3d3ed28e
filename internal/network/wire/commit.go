package wire

import (
	"bytes"
	"slices"

	"github.com/lemonfield-pay/parakv/internal/base/codec"
	"github.com/lemonfield-pay/parakv/internal/base/hlc"
	"github.com/lemonfield-pay/parakv/internal/base/kv"
)

func init() {
	register[Prepare]()
	register[PrepareResult]()
	register[Lock]()
	register[Decide]()
	register[Outcome]()
	register[Resolve]()
	register[Done]()
	register[Cleanup]()
}

// Sequence numbers the Prepare requests of one transaction, from 1.
type Sequence uint32

// PrepareStatus is the response to a Prepare.
type PrepareStatus uint8

const (
	// PrepareClosed means that the transaction is fenced, resolved or past its deadline.
	PrepareClosed PrepareStatus = iota
	// PrepareLanded means that the locks are replicated.
	PrepareLanded
	// PrepareConflict means that a key changed after the transaction read it.
	PrepareConflict
	// PrepareConditionFailed means that a key does not meet its write's conditions.
	PrepareConditionFailed
	// PrepareDiskFull means that a voter has no room for puts and adds.
	PrepareDiskFull
	// PrepareFenced means that the Prepare has never landed, and that a replicated
	// fence keeps it from landing. So the transaction cannot commit.
	PrepareFenced
	// PrepareOverloaded means that the locks of other transactions fill the group's budget.
	PrepareOverloaded
)

// Status is the state of a transaction according to its record's group. The zero
// value is unknown, so a forgotten case cannot report an abort.
type Status uint8

const (
	StatusUnknown Status = iota
	StatusStaging
	StatusCommitted
	StatusAborted
	StatusExpired
)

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
	codec.Fixed(c, &m.Priority)
	c.Bytes(&m.RecordKey)
}

// InFlightWrite names one Prepare. Key is its locator: the Prepare has landed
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
	// LockKeys has a key in each further range in which the transaction has locks.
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
	// Generation is the group's in the directory that routed the request.
	Generation kv.HandoverID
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

func (*Prepare) GetKind() Kind { return KindPrepare }

func (m *Prepare) Code(c *codec.Codec) {
	m.Transaction.Code(c)
	codec.Uint(c, &m.Sequence)
	codec.Slice(c, &m.Writes, (*kv.Write).Code)
	codec.Slice(c, &m.ReadSpans, (*kv.Span).Code)
	codec.Fixed(c, &m.ReadTimestamp)
	codec.Optional(c, &m.Staging, (*Record).Code)
	c.Bool(&m.OneEntry)
	codec.Uint(c, &m.Generation)
}

// PrepareResult answers a Prepare.
type PrepareResult struct {
	Status        PrepareStatus
	LockTimestamp hlc.Timestamp
	// Key is the cause of a conflict or failed condition.
	Key []byte
	// FullNode is set with PrepareDiskFull.
	FullNode kv.NodeID
}

func (*PrepareResult) GetKind() Kind { return KindPrepareResult }

func (m *PrepareResult) Code(c *codec.Codec) {
	codec.Uint(c, &m.Status)
	codec.Fixed(c, &m.LockTimestamp)
	c.Bytes(&m.Key)
	codec.Uint(c, &m.FullNode)
}

// Base is the committed value of the key of an add that will be the only one
// pending when it is applied. It saves each replica a lookup.
type Base struct {
	WriteIndex uint32
	Value      int64
}

func (m *Base) Code(c *codec.Codec) {
	codec.Uint(c, &m.WriteIndex)
	codec.Int(c, &m.Value)
}

// Lock is the command for an accepted Prepare.
type Lock struct {
	Prepare       Prepare
	LockTimestamp hlc.Timestamp
	Bases         []Base
}

func (*Lock) GetKind() Kind { return KindLock }

func (m *Lock) Code(c *codec.Codec) {
	m.Prepare.Code(c)
	codec.Fixed(c, &m.LockTimestamp)
	codec.Slice(c, &m.Bases, (*Base).Code)
}

// Decide is the request and command that makes the record final, unless it
// already is, and resolves the locks in the record's group. Outcome answers it.
type Decide struct {
	ID        kv.TransactionID
	RecordKey []byte
	// CommitTimestamp is zero for an abort.
	CommitTimestamp hlc.Timestamp
	// Record is set by the two-round protocol, which has no STAGING record.
	Record *Record
	// IsRecovery is as in Resolve.
	IsRecovery bool
}

func (*Decide) GetKind() Kind { return KindDecide }

func (m *Decide) Code(c *codec.Codec) {
	m.ID.Code(c)
	c.Bytes(&m.RecordKey)
	codec.Fixed(c, &m.CommitTimestamp)
	codec.Optional(c, &m.Record, (*Record).Code)
	c.Bool(&m.IsRecovery)
}

// Outcome is the state of a transaction in its record's group.
type Outcome struct {
	Status Status
	// Timestamp is the commit timestamp, or the lock timestamp of a STAGING record.
	Timestamp hlc.Timestamp
	// Record is set in the response to Inspect until the record is cleaned up.
	Record *Record
	// IsResolved is set if the group, at Generation, has no lock of the transaction left.
	IsResolved bool
	Generation kv.HandoverID
}

func (*Outcome) GetKind() Kind { return KindOutcome }

func (m *Outcome) Code(c *codec.Codec) {
	codec.Uint(c, &m.Status)
	codec.Fixed(c, &m.Timestamp)
	codec.Optional(c, &m.Record, (*Record).Code)
	c.Bool(&m.IsResolved)
	codec.Uint(c, &m.Generation)
}

// Resolve is the request and command that applies a final outcome to the
// transaction's locks in one group and leaves a receipt. Done answers it.
type Resolve struct {
	ID kv.TransactionID
	// CommitTimestamp is zero for an abort.
	CommitTimestamp hlc.Timestamp
	// Generation is as in Prepare. The group does not confirm if it has lost keys since.
	Generation kv.HandoverID
	// IsRecovery makes the receipt a fence, which moves with the group's keys,
	// because the coordinator may still send Prepares.
	IsRecovery bool
}

func (*Resolve) GetKind() Kind { return KindResolve }

func (m *Resolve) Code(c *codec.Codec) {
	m.ID.Code(c)
	codec.Fixed(c, &m.CommitTimestamp)
	codec.Uint(c, &m.Generation)
	c.Bool(&m.IsRecovery)
}

// Done confirms that a command is replicated.
type Done struct{}

func (*Done) GetKind() Kind { return KindDone }

func (*Done) Code(*codec.Codec) {}

// Cleanup is the request and command that deletes a COMMITTED record whose
// locks are all resolved. It has no response.
type Cleanup struct {
	ID kv.TransactionID
}

func (*Cleanup) GetKind() Kind { return KindCleanup }

func (m *Cleanup) Code(c *codec.Codec) { m.ID.Code(c) }
