package wire

import (
	"github.com/lemonfield-pay/parakv/internal/base/codec"
	"github.com/lemonfield-pay/parakv/internal/base/hlc"
	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/storage/command"
)

func init() {
	register[Prepare]()
	register[Decide]()
	register[Resolve]()
	register[Cleanup]()
	register[PrepareResult]()
	register[Outcome]()
	register[Done]()
}

// PrepareStatus is the response to a Prepare.
type PrepareStatus uint8

const (
	// PrepareClosed means that the transaction is fenced, resolved or past its deadline.
	PrepareClosed PrepareStatus = iota
	// PrepareReplicated means that the locks are replicated.
	PrepareReplicated
	// PrepareConflict means that a key changed after the transaction read it.
	PrepareConflict
	// PrepareConditionFailed means that a key does not meet its write's conditions.
	PrepareConditionFailed
	// PrepareRefused means that the group's WriteGate refuses the Prepare, or that a full disk has no space for its locks.
	PrepareRefused
	// PrepareOverloaded means that the locks of other transactions fill the group's budget.
	PrepareOverloaded
	// PrepareQueueFull means that too many transactions wait for a key.
	PrepareQueueFull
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

// PrepareResult responds to a Prepare.
type PrepareResult struct {
	Status PrepareStatus
	// IsFenced means that the Prepare was never replicated, and that a replicated
	// fence keeps it from being replicated. So the transaction cannot commit.
	IsFenced bool
	// LockTimestamp is set with PrepareReplicated, and with Version. With PrepareConditionFailed it may
	// also be set alone, and a read of Key at it is then fresh. Nodes up to v0.2.0 neither send nor use that.
	LockTimestamp hlc.Timestamp
	// Key is the cause of a conflict, a failed condition or a full queue.
	Key []byte
	// Version may be set with PrepareConditionFailed. It is a fresh read of Key at LockTimestamp.
	Version *kv.Version
	// RefusingGroup, RefusalCause and FullNode are set with PrepareRefused. The last two are as in WriteGate.
	RefusingGroup kv.GroupID
	RefusalCause  GateCause
	FullNode      kv.NodeID
}

func (*PrepareResult) GetKind() Kind { return KindPrepareResult }

func (m *PrepareResult) Code(c *codec.Codec) {
	codec.Uint(c, &m.Status)
	codec.Fixed(c, &m.LockTimestamp)
	c.Bytes(&m.Key)
	codec.Uint(c, &m.RefusingGroup)
	codec.Uint(c, &m.RefusalCause)
	codec.Uint(c, &m.FullNode)
	c.Bool(&m.IsFenced)
	codec.Optional(c, &m.Version, (*kv.Version).Code)
}

// Outcome is the state of a transaction in its record's group.
type Outcome struct {
	Status Status
	// Timestamp is the commit timestamp, or the lock timestamp of a STAGING record.
	Timestamp hlc.Timestamp
	// Record is set in the response to Inspect until the record is cleaned up.
	Record *command.Record
	// IsResolved is set if the group, at Generation, has no lock of the transaction left.
	IsResolved bool
	Generation kv.HandoverID
	// IsUndecidable accompanies StatusUnknown if a recovery needs a group that is unavailable, and not merely busy.
	IsUndecidable bool
}

// GetDecision returns what a final Outcome means for a lock that remains. A committed
// record outlives all locks, so a lock of an expired transaction is aborted.
func (m *Outcome) GetDecision() command.Decision {
	if m.Status == StatusCommitted {
		return command.MakeCommit(m.Timestamp)
	}
	return command.MakeAbort()
}

func (*Outcome) GetKind() Kind { return KindOutcome }

func (m *Outcome) Code(c *codec.Codec) {
	codec.Uint(c, &m.Status)
	codec.Fixed(c, &m.Timestamp)
	codec.Optional(c, &m.Record, (*command.Record).Code)
	c.Bool(&m.IsResolved)
	codec.Uint(c, &m.Generation)
	c.Bool(&m.IsUndecidable)
}

// Done confirms that a command is replicated.
type Done struct{}

func (*Done) GetKind() Kind { return KindDone }

func (*Done) Code(*codec.Codec) {}

// Prepare asks for locks. It travels in a PrepareBatch, and PrepareResult is its response.
type Prepare struct {
	command.Prepare
	// encoded is the input of the decoding, which the leaseholder copies to the log.
	encoded command.EncodedPrepare
}

func (m *Prepare) Code(c *codec.Codec) {
	input := c.Buffer()
	if m.Prepare.Code(c); c.IsDecoding() {
		m.encoded = command.EncodedPrepare{Data: input[:len(input)-len(c.Buffer())], Version: c.GetClusterVersion()}
	}
}

// GetEncoded returns the encoding of a received Prepare, and zero for any other.
func (m *Prepare) GetEncoded() command.EncodedPrepare { return m.encoded }

func (*Prepare) GetKind() Kind { return KindPrepare }

// Decide asks for the command. Outcome is its response.
type Decide struct {
	command.Decide
	// MayWait is set if no client waits for the response.
	MayWait bool
}

func (m *Decide) Code(c *codec.Codec) {
	m.Decide.Code(c)
	c.Bool(&m.MayWait)
}

func (*Decide) GetKind() Kind { return KindDecide }

// Resolve asks for its commands, which one Done confirms. The group does not confirm
// them if it has lost keys since the Generation of any.
type Resolve struct {
	Commands []command.Resolve
}

func (m *Resolve) Code(c *codec.Codec) { codec.Slice(c, &m.Commands, (*command.Resolve).Code) }

func (*Resolve) GetKind() Kind { return KindResolve }

// Cleanup asks for the command. It has no response.
type Cleanup struct{ command.Cleanup }

func (*Cleanup) GetKind() Kind { return KindCleanup }
