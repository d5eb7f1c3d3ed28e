package wire

import (
	"time"

	"github.com/lemonfield-pay/parakv/internal/base/clusterversion"
	"github.com/lemonfield-pay/parakv/internal/base/codec"
	"github.com/lemonfield-pay/parakv/internal/base/hlc"
	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/storage/command"
)

func init() {
	register[Push]()
	register[Stale]()
	register[Progress]()
	register[Recover]()
	register[Inspect]()
	register[Query]()
	register[QueryResult]()
}

// Push asks a coordinator about a transaction that holds locks. The call ID of its envelope
// is the nonce of the transaction, which selects the event loop. The coordinator
// returns Stale if it does not know the transaction.
type Push struct {
	ID kv.TransactionID
	// WoundKey is set if a transaction of higher priority waits for that key. With
	// IsAwaited, it is a read outside a transaction, which aborts only a stalled commit.
	WoundKey []byte
	// WoundsOnlyIfStaged is set if the waiting read passes an open transaction.
	WoundsOnlyIfStaged bool
	// IsAwaited asks for Progress once the transaction has committed, and never for Stale.
	// NeedsResolution also asks that its resolution does not wait for other messages.
	IsAwaited, NeedsResolution bool
	// ReadTimestamp, if set, asks a transaction that is not yet staged to commit above it, and for Progress at once.
	ReadTimestamp hlc.Timestamp
	// BlockedKey, if set, only reports that a request of any priority waits for the lock on that key.
	BlockedKey []byte
	// BlocksAdds, with IsAwaited, reports that adds wait for an inherited add. It asks for Progress.HasWaivedStamps unless the commit is near.
	BlocksAdds bool
}

func (*Push) GetKind() Kind { return KindPush }

// SetIdleLimit asks the coordinator to abort a first attempt whose client has been idle for idleLimit. It requires
// BlockedKey, beside which every release ignores ReadTimestamp, so that field carries the limit without a version gate.
func (m *Push) SetIdleLimit(idleLimit time.Duration) { m.ReadTimestamp = hlc.Timestamp(idleLimit) }

// GetIdleLimit returns the argument of SetIdleLimit, or zero. It requires BlockedKey.
func (m *Push) GetIdleLimit() time.Duration { return time.Duration(m.ReadTimestamp) }

// RequestLimitStatus asks for a Progress with a LimitStatus. It requires BlockedKey, beside which
// every release ignores NeedsResolution. A coordinator of v0.2.1 or earlier does not respond.
func (m *Push) RequestLimitStatus() { m.NeedsResolution = true }

// IsLimitStatusRequested requires BlockedKey.
func (m *Push) IsLimitStatusRequested() bool { return m.NeedsResolution }

func (m *Push) Code(c *codec.Codec) {
	m.ID.Code(c)
	c.Bytes(&m.WoundKey)
	c.Bool(&m.WoundsOnlyIfStaged)
	c.Bool(&m.IsAwaited)
	c.Bool(&m.NeedsResolution)
	codec.Uint(c, &m.ReadTimestamp)
	c.Bytes(&m.BlockedKey)
	codeWaiverFlag(c, &m.BlocksAdds)
}

// codeWaiverFlag clears the flag of a reused message that lacks it.
func codeWaiverFlag(c *codec.Codec, flag *bool) {
	if c.HasGate(clusterversion.StampWaivers) {
		c.Bool(flag)
	} else if c.IsDecoding() {
		*flag = false
	}
}

// Progress tells a leaseholder that a transaction has committed at Timestamp, or else that it can
// commit only above Timestamp, which is the ReadTimestamp of a Push. Without any of its fields, it only responds to a relayed Push.
type Progress struct {
	ID          kv.TransactionID
	IsCommitted bool
	Timestamp   hlc.Timestamp
	// HasWaivedStamps means that the coordinator will not acknowledge a commit by the clock that stamped its adds.
	HasWaivedStamps bool
}

func (*Progress) GetKind() Kind { return KindProgress }

// LimitStatus tells whether a transaction has been aborted at its blocking limit, idle limit or idle timeout. It only rises.
type LimitStatus uint8

// The values of LimitStatus.
const (
	LimitUnknown LimitStatus = iota
	LimitNotReached
	LimitReached
)

// SetLimitStatus uses a Timestamp that no clock issues. Every transaction commits above it, so the message is true for every release.
func (m *Progress) SetLimitStatus(status LimitStatus) { m.Timestamp = hlc.Timestamp(status) }

// GetLimitStatus returns the argument of SetLimitStatus, or LimitUnknown.
func (m *Progress) GetLimitStatus() LimitStatus {
	if m.Timestamp > hlc.Timestamp(LimitReached) {
		return LimitUnknown
	}
	return LimitStatus(m.Timestamp)
}

func (m *Progress) Code(c *codec.Codec) {
	m.ID.Code(c)
	c.Bool(&m.IsCommitted)
	codec.Fixed(c, &m.Timestamp)
	codeWaiverFlag(c, &m.HasWaivedStamps)
}

// Stale tells a leaseholder that the coordinator does not know the transaction, or is cut off from one of its groups.
type Stale struct {
	ID kv.TransactionID
}

func (*Stale) GetKind() Kind { return KindStale }

func (m *Stale) Code(c *codec.Codec) { m.ID.Code(c) }

// Recover asks the record's leaseholder to force a final Outcome.
type Recover struct {
	ID        kv.TransactionID
	RecordKey []byte
	// Urgent is set if a request waits for the outcome.
	Urgent bool
}

func (*Recover) GetKind() Kind { return KindRecover }

func (m *Recover) Code(c *codec.Codec) {
	m.ID.Code(c)
	c.Bytes(&m.RecordKey)
	c.Bool(&m.Urgent)
}

// Inspect reads the record. If there is none, it fences the transaction first,
// so that the Outcome is final.
type Inspect struct {
	ID        kv.TransactionID
	RecordKey []byte
	// IsReadOnly leaves out the fence. The Outcome has StatusUnknown instead while
	// the transaction can still create a record.
	IsReadOnly bool
}

func (*Inspect) GetKind() Kind { return KindInspect }

func (m *Inspect) Code(c *codec.Codec) {
	m.ID.Code(c)
	c.Bytes(&m.RecordKey)
	c.Bool(&m.IsReadOnly)
}

// Query asks whether Prepares are replicated, and fences the transaction if not.
type Query struct {
	ID     kv.TransactionID
	Writes []command.InFlightWrite
}

func (*Query) GetKind() Kind { return KindQuery }

func (m *Query) Code(c *codec.Codec) {
	m.ID.Code(c)
	codec.Slice(c, &m.Writes, (*command.InFlightWrite).Code)
}

// QueryResult responds to a Query.
type QueryResult struct {
	// LockTimestamp is the highest lock timestamp if all the Prepares are replicated, and zero otherwise.
	LockTimestamp hlc.Timestamp
}

func (*QueryResult) GetKind() Kind { return KindQueryResult }

func (m *QueryResult) Code(c *codec.Codec) { codec.Fixed(c, &m.LockTimestamp) }
