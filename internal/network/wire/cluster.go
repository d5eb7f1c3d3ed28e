package wire

import (
	"time"

	"github.com/lemonfield-pay/parakv/internal/base/codec"
	"github.com/lemonfield-pay/parakv/internal/base/hlc"
	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/storage/command"
)

func init() {
	register[UpdateDirectory]()
	register[Locate]()
	register[Redirect]()
	register[Waiting]()
	register[OutageReport]()
	register[Heartbeat]()
	register[HeartbeatReply]()
	register[DirectoryRequest]()
	register[DirectoryOffer]()
	register[DirectoryResult]()
}

// Locate asks a replica for the group's leaseholder. Redirect responds to it.
type Locate struct{}

func (*Locate) GetKind() Kind { return KindLocate }

func (*Locate) Code(*codec.Codec) {}

// Redirect responds to a Locate, or a request that the replica cannot serve.
type Redirect struct {
	// Leader is zero if the replica knows no live leader. It is the sender only
	// if the sender holds the lease.
	Leader kv.NodeID
	// AwaitedNode, if not zero, is an unreachable node for which the restarted replica waits.
	AwaitedNode kv.NodeID
	// ReadBound is as in Moved. Locks also keep their timestamps under the next leaseholder.
	ReadBound hlc.Timestamp
	// Witness is as in ReadResult, for ReadBound.
	Witness TermWitness
}

func (*Redirect) GetKind() Kind { return KindRedirect }

func (m *Redirect) Code(c *codec.Codec) {
	codec.Uint(c, &m.Leader)
	codec.Uint(c, &m.AwaitedNode)
	codec.Uint(c, &m.ReadBound)
	m.Witness.Code(c)
}

// OutageReport tells a node that the sender's replicas of Groups know of no leaseholder.
type OutageReport struct {
	Groups []kv.GroupID
}

func (*OutageReport) GetKind() Kind { return KindOutageReport }

func (m *OutageReport) Code(c *codec.Codec) { codec.UintSlice(c, &m.Groups) }

// Waiting tells a caller that its request waits for a lock, and the response follows. A Prepare
// that storage pressure postpones gets it too, and a response only after its caller re-sends it.
type Waiting struct {
	// IsNext says that the holder has sent its write, and that the request gets the lock after it.
	IsNext bool
	// HasEnded says that a Prepare has got its locks, and awaits only their replication.
	HasEnded bool
}

func (*Waiting) GetKind() Kind { return KindWaiting }

func (m *Waiting) Code(c *codec.Codec) {
	c.Bool(&m.IsNext)
	c.Bool(&m.HasEnded)
}

// Run identifies one start of a node and how far its log reached.
type Run struct {
	Incarnation uint32
	ID          uint64
	LogPosition uint64
	// DiscontinuityID identifies the latest start without proof of continuity. It is above those
	// of the run's ancestors, and zero if there was no such start.
	DiscontinuityID uint64
}

func (m *Run) Code(c *codec.Codec) {
	m.CodeFirstFormat(c)
	codec.Uint(c, &m.DiscontinuityID)
}

// CodeFirstFormat omits DiscontinuityID.
func (m *Run) CodeFirstFormat(c *codec.Codec) {
	codec.Uint(c, &m.Incarnation)
	codec.Fixed(c, &m.ID)
	codec.Uint(c, &m.LogPosition)
}

// Heartbeat probes a node and may ask for its promise.
type Heartbeat struct {
	// Run has the log position at which the sender started.
	Run Run
	// ContinuedRun is an earlier run that Run may replace, if it was seen up to at most that log position.
	ContinuedRun Run
	// SentAt is on the sender's monotonic clock.
	SentAt time.Duration
	// Ceiling is nonzero if the sender asks for a promise.
	Ceiling          hlc.Timestamp
	DirectoryVersion uint64
	// QuarantinedNodes have lost their data, so no restarted replica is to wait for them.
	QuarantinedNodes []kv.NodeID
	// AbandonedNodes are rejected permanently. They may include the receiver.
	AbandonedNodes []kv.NodeID
	// IsLeader is set if the sender leads any group, so that an early end of its promise would start an election.
	IsLeader bool
}

func (*Heartbeat) GetKind() Kind { return KindHeartbeat }

func (m *Heartbeat) Code(c *codec.Codec) {
	m.Run.Code(c)
	m.ContinuedRun.Code(c)
	codec.Int(c, &m.SentAt)
	codec.Fixed(c, &m.Ceiling)
	codec.Uint(c, &m.DirectoryVersion)
	codec.UintSlice(c, &m.QuarantinedNodes)
	codec.UintSlice(c, &m.AbandonedNodes)
	c.Bool(&m.IsLeader)
}

// StoragePressure says which writes a node's store cannot take.
type StoragePressure uint8

// The pressures, from lowest to highest.
const (
	PressureNone StoragePressure = iota
	// PressureBacklog means that flushes or compactions are far behind.
	PressureBacklog
	// PressureDiskFull means that only the reserve of the disk is free.
	PressureDiskFull
	// PressureDiskExhausted is both. It also holds while under half of the reserve would remain after a flush.
	PressureDiskExhausted = PressureBacklog | PressureDiskFull
	// PressureDiskScarce is an exhausted disk whose remaining space is only for deletes.
	PressureDiskScarce = PressureDiskExhausted | PressureDiskFull<<1
	// PressureDiskCritical is an exhausted disk that takes no commit until earlier ones have expired.
	PressureDiskCritical = PressureDiskScarce | PressureDiskFull<<2
	// PressureDiskDepleted is a disk that would be critical even then.
	PressureDiskDepleted = PressureDiskCritical | PressureDiskFull<<3
)

// IsDiskFull reports whether the node does not count toward the majority for a put or an add.
func (p StoragePressure) IsDiskFull() bool { return p&PressureDiskFull != 0 }

// ShouldSuspendAppends reports whether the node should get only the entries that cannot commit without it.
func (p StoragePressure) ShouldSuspendAppends() bool { return p&PressureBacklog != 0 }

// HeartbeatReply responds to a Heartbeat.
type HeartbeatReply struct {
	// RunID and SentAt repeat the Heartbeat's.
	RunID  uint64
	SentAt time.Duration
	// KnownRun is the latest run of the Heartbeat's sender that the replier has accepted.
	KnownRun Run
	// IsKnownRunDurable is set if KnownRun is the Heartbeat's, and a restart of the replier would keep it.
	IsKnownRunDurable bool
	// Epoch is nonzero if the reply is a promise, for timestamps up to Ceiling.
	Epoch            uint64
	Ceiling          hlc.Timestamp
	WallMicroseconds int64
	ClockStep        hlc.Step
	StoragePressure  StoragePressure
	// MaxGroupLockBytes limits the locks of each group while the disk is full.
	MaxGroupLockBytes uint32
	DirectoryVersion  uint64
	// Run and ContinuedRun are the replier's, as in Heartbeat.
	Run, ContinuedRun Run
	// AbandonedNodes is as in Heartbeat. It is the only field of a reply to one of them.
	AbandonedNodes []kv.NodeID
}

func (*HeartbeatReply) GetKind() Kind { return KindHeartbeatReply }

func (m *HeartbeatReply) Code(c *codec.Codec) {
	codec.Fixed(c, &m.RunID)
	codec.Int(c, &m.SentAt)
	m.KnownRun.Code(c)
	c.Bool(&m.IsKnownRunDurable)
	codec.Uint(c, &m.Epoch)
	codec.Fixed(c, &m.Ceiling)
	codec.Int(c, &m.WallMicroseconds)
	CodeClockStep(c, &m.ClockStep)
	codec.Uint(c, &m.StoragePressure)
	codec.Uint(c, &m.MaxGroupLockBytes)
	m.Run.Code(c)
	m.ContinuedRun.Code(c)
	codec.Uint(c, &m.DirectoryVersion)
	codec.UintSlice(c, &m.AbandonedNodes)
}

// CodeClockStep is also the format of a step in the log.
func CodeClockStep(c *codec.Codec, step *hlc.Step) {
	codec.Uint(c, &step.End)
	codec.Int(c, &step.Duration)
}

// DirectoryRequest asks a node for the directory changes after Version.
type DirectoryRequest struct {
	Version uint64
}

func (*DirectoryRequest) GetKind() Kind { return KindDirectoryRequest }

func (m *DirectoryRequest) Code(c *codec.Codec) { codec.Uint(c, &m.Version) }

// DirectoryOffer responds to a DirectoryRequest, or to the Heartbeat of a node whose directory an abandonment has lost.
type DirectoryOffer struct {
	Changes [][]byte
	// LostVersion and LostHistoryID identify the lost directory. LostVersion is otherwise zero.
	LostVersion, LostHistoryID uint64
}

func (*DirectoryOffer) GetKind() Kind { return KindDirectoryOffer }

func (m *DirectoryOffer) Code(c *codec.Codec) {
	c.BytesSlice(&m.Changes)
	codec.Uint(c, &m.LostVersion)
	codec.Uint(c, &m.LostHistoryID)
}

// DirectoryResult responds to an UpdateDirectory with the committed changes from its Version on.
type DirectoryResult struct {
	// IsAccepted is set if the first of them is that of the request. Changes then omits it.
	IsAccepted bool
	Changes    [][]byte
	// Version is the system group's latest.
	Version uint64
}

func (*DirectoryResult) GetKind() Kind { return KindDirectoryResult }

func (m *DirectoryResult) Code(c *codec.Codec) {
	c.Bool(&m.IsAccepted)
	c.BytesSlice(&m.Changes)
	codec.Uint(c, &m.Version)
}

// UpdateDirectory asks the system group for the command. DirectoryResult is its response.
type UpdateDirectory struct {
	command.UpdateDirectory
	// AbandonedNodes are those that the sender's directory records after the change.
	AbandonedNodes []kv.NodeID
	// ChangesHistoryHolds gives the change a lower priority than those of repair and placement.
	ChangesHistoryHolds bool
	// Deadline is the cluster time after which the leaseholder does not propose the change, or zero.
	Deadline hlc.Timestamp
}

func (*UpdateDirectory) GetKind() Kind { return KindUpdateDirectory }

func (m *UpdateDirectory) Code(c *codec.Codec) {
	m.UpdateDirectory.Code(c)
	codec.UintSlice(c, &m.AbandonedNodes)
	c.Bool(&m.ChangesHistoryHolds)
	codec.Uint(c, &m.Deadline)
}
