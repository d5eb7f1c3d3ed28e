package wire

import (
	"github.com/lemonfield-pay/parakv/internal/base/codec"
	"github.com/lemonfield-pay/parakv/internal/base/hlc"
	"github.com/lemonfield-pay/parakv/internal/base/kv"
)

func init() {
	register[Moved]()
	register[FreezeConfirmation]()
	register[HandoverOffer]()
	register[HandoverResult]()
	register[HandoverReport]()
}

// Moved responds to a request that was routed by a directory which lacks a handover.
// No delivery of a Prepare that gets this response is replicated later.
type Moved struct {
	// Generation is the group's. The caller's directory must reach it.
	Generation kv.HandoverID
	// IsGroupRemoved is set if the group's resolution markers are gone, so that a Prepare
	// may have been applied and resolved.
	IsGroupRemoved bool
	// ReadBound is zero, or the clock at the arrival of a fresh Read or Scan, or a ReadClock, at a group that still served its keys.
	// Locks keep their timestamps in a handover, so every lock above it was taken after that arrival.
	ReadBound hlc.Timestamp
	// Witness is as in ReadResult, for ReadBound.
	Witness TermWitness
}

func (*Moved) GetKind() Kind { return KindMoved }

func (m *Moved) Code(c *codec.Codec) {
	codec.Uint(c, &m.Generation)
	c.Bool(&m.IsGroupRemoved)
	codec.Uint(c, &m.ReadBound)
	m.Witness.Code(c)
}

// RecordRequest is a request that any caller may send again, unchanged, to the
// group that now has the record's key.
type RecordRequest interface {
	GetRecordKey() []byte
}

func (m *Decide) GetRecordKey() []byte  { return m.RecordKey }
func (m *Inspect) GetRecordKey() []byte { return m.RecordKey }
func (m *Recover) GetRecordKey() []byte { return m.RecordKey }

// FreezeConfirmation tells the source's leader that the sender has applied the
// Freeze and would apply it again after a restart. Its store therefore has all
// rows of the spans.
type FreezeConfirmation struct {
	ID kv.HandoverID
}

func (*FreezeConfirmation) GetKind() Kind { return KindFreezeConfirmation }

func (m *FreezeConfirmation) Code(c *codec.Codec) { codec.Uint(c, &m.ID) }

// HandoverOffer asks the target's leaseholder to decide a handover. It accepts
// only if Nodes has all its replicas, so an offer without Nodes cancels.
// HandoverResult responds to it.
type HandoverOffer struct {
	ID kv.HandoverID
	// Nodes have confirmed the Freeze.
	Nodes []kv.NodeID
	// HandoverState is the encoded spans, locks and transaction records.
	HandoverState []byte
	// IsDryRun asks only whether the target would accept. It precedes the Freeze.
	IsDryRun bool
}

func (*HandoverOffer) GetKind() Kind { return KindHandoverOffer }

func (m *HandoverOffer) Code(c *codec.Codec) {
	codec.Uint(c, &m.ID)
	codec.UintSlice(c, &m.Nodes)
	c.Bytes(&m.HandoverState)
	c.Bool(&m.IsDryRun)
}

// HandoverResult is the target's replicated decision, or its response to a dry run.
type HandoverResult struct {
	IsAccepted bool
}

func (*HandoverResult) GetKind() Kind { return KindHandoverResult }

func (m *HandoverResult) Code(c *codec.Codec) { c.Bool(&m.IsAccepted) }

// HandoverReport asks the system group's leaseholder to remove an ended handover
// from the directory. Done responds to it at once; the source repeats it until then.
type HandoverReport struct {
	ID         kv.HandoverID
	Source     kv.GroupID
	IsAccepted bool
}

func (*HandoverReport) GetKind() Kind { return KindHandoverReport }

func (m *HandoverReport) Code(c *codec.Codec) {
	codec.Uint(c, &m.ID)
	codec.Uint(c, &m.Source)
	c.Bool(&m.IsAccepted)
}
