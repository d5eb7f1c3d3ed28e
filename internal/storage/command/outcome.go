package command

import (
	"fmt"

	"github.com/lemonfield-pay/parakv/internal/base/codec"
	"github.com/lemonfield-pay/parakv/internal/base/hlc"
	"github.com/lemonfield-pay/parakv/internal/base/kv"
)

// Outcome is how a transaction ended. The zero value is undecided, so a forgotten
// field cannot abort a transaction.
type Outcome uint8

// The values of Outcome.
const (
	OutcomeUndecided Outcome = iota
	OutcomeCommitted
	OutcomeAborted
)

// Decision is a final outcome, and the timestamp of a commit.
type Decision struct {
	Outcome         Outcome
	CommitTimestamp hlc.Timestamp
}

// MakeCommit returns the decision to commit at commitTimestamp.
func MakeCommit(commitTimestamp hlc.Timestamp) Decision {
	return Decision{Outcome: OutcomeCommitted, CommitTimestamp: commitTimestamp}
}

// MakeAbort returns the decision to abort.
func MakeAbort() Decision { return Decision{Outcome: OutcomeAborted} }

// IsCommit reports whether the transaction committed.
func (d Decision) IsCommit() bool { return d.Outcome == OutcomeCommitted }

// Code stores an abort as a timestamp of zero.
func (d *Decision) Code(c *codec.Codec) {
	if !c.IsDecoding() && (d.Outcome == OutcomeUndecided || d.IsCommit() != (d.CommitTimestamp != 0)) {
		panic(fmt.Sprintf("outcome=%d with commit_timestamp=%d is not a decision", d.Outcome, d.CommitTimestamp))
	}
	if codec.Fixed(c, &d.CommitTimestamp); c.IsDecoding() {
		if d.Outcome = OutcomeCommitted; d.CommitTimestamp == 0 {
			d.Outcome = OutcomeAborted
		}
	}
}

// Decide makes the record final, unless it already is, and resolves the locks in the
// record's group.
type Decide struct {
	ID        kv.TransactionID
	RecordKey []byte
	Decision
	// Record is set by the two-round protocol, which has no STAGING record.
	Record *Record
	// IsRecovery is as in Resolve.
	IsRecovery bool
}

func (*Decide) GetKind() Kind { return KindDecide }

func (m *Decide) Code(c *codec.Codec) {
	m.ID.Code(c)
	c.Bytes(&m.RecordKey)
	m.Decision.Code(c)
	codec.Optional(c, &m.Record, (*Record).Code)
	c.Bool(&m.IsRecovery)
}

// Resolve applies a decision to the transaction's locks and leaves a resolution marker.
type Resolve struct {
	ID kv.TransactionID
	Decision
	// Generation is as in Prepare.
	Generation kv.HandoverID
	// IsRecovery makes the resolution marker a fence, which moves with the group's keys,
	// because the coordinator may still send Prepares.
	IsRecovery bool
}

func (*Resolve) GetKind() Kind { return KindResolve }

func (m *Resolve) Code(c *codec.Codec) {
	m.ID.Code(c)
	m.Decision.Code(c)
	codec.Uint(c, &m.Generation)
	c.Bool(&m.IsRecovery)
}

// Cleanup deletes a COMMITTED record whose locks are all resolved.
type Cleanup struct {
	ID kv.TransactionID
}

func (*Cleanup) GetKind() Kind { return KindCleanup }

func (m *Cleanup) Code(c *codec.Codec) { m.ID.Code(c) }

// Fence is the command that stops any further Prepare of a transaction from
// being replicated in the group.
type Fence struct {
	ID kv.TransactionID
}

func (*Fence) GetKind() Kind { return KindFence }

func (m *Fence) Code(c *codec.Codec) { m.ID.Code(c) }

// RaiseAdds states that no add which is pending on Key can commit below Timestamp.
type RaiseAdds struct {
	Key       []byte
	Timestamp hlc.Timestamp
}

func (*RaiseAdds) GetKind() Kind { return KindRaiseAdds }

func (m *RaiseAdds) Code(c *codec.Codec) {
	c.Bytes(&m.Key)
	codec.Fixed(c, &m.Timestamp)
}
