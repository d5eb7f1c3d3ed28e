package wire

import (
	"github.com/lemonfield-pay/parakv/internal/base/codec"
	"github.com/lemonfield-pay/parakv/internal/base/hlc"
	"github.com/lemonfield-pay/parakv/internal/base/kv"
)

func init() {
	register[SnapshotChunk]()
	register[SnapshotAck]()
	register[MembershipQuery]()
	register[Eviction]()
	register[DirectAck]()
	register[LeaderQuery]()
	register[Resignation]()
}

// ChunkType is the content of a SnapshotChunk.
type ChunkType uint8

// The chunks of a snapshot, in order.
const (
	// ChunkOffer has no data. Its acknowledgement carries Since.
	ChunkOffer ChunkType = iota
	ChunkRows
	ChunkState
	// ChunkLastState is acknowledged once the snapshot is durable.
	ChunkLastState
)

// SnapshotChunk is one part of a snapshot stream.
type SnapshotChunk struct {
	From kv.ReplicaID
	To   kv.ReplicaID
	Term uint64
	// StreamID increases with each stream of a leader.
	StreamID uint64
	Index    uint32
	Type     ChunkType
	Data     []byte
	// GainID is the latest handover by which the group gained keys.
	GainID kv.HandoverID
	// TermBoundaries has the committed entries on both sides of the latest term changes.
	TermBoundaries []EntryID
}

// EntryID identifies an entry of a group's log.
type EntryID struct{ Term, Index uint64 }

func (m *EntryID) Code(c *codec.Codec) {
	codec.Uint(c, &m.Term)
	codec.Uint(c, &m.Index)
}

func (*SnapshotChunk) GetKind() Kind { return KindSnapshotChunk }

func (m *SnapshotChunk) Code(c *codec.Codec) {
	codec.Uint(c, &m.From)
	codec.Uint(c, &m.To)
	codec.Uint(c, &m.Term)
	codec.Uint(c, &m.StreamID)
	codec.Uint(c, &m.Index)
	codec.Uint(c, &m.Type)
	c.Bytes(&m.Data)
	codec.Uint(c, &m.GainID)
	codec.Slice(c, &m.TermBoundaries, (*EntryID).Code)
}

// SnapshotAck acknowledges a SnapshotChunk.
type SnapshotAck struct {
	StreamID uint64
	Index    uint32
	// Since is a timestamp below which the receiver has every version.
	Since hlc.Timestamp
}

func (*SnapshotAck) GetKind() Kind { return KindSnapshotAck }

func (m *SnapshotAck) Code(c *codec.Codec) {
	codec.Uint(c, &m.StreamID)
	codec.Uint(c, &m.Index)
	codec.Fixed(c, &m.Since)
}

// MembershipQuery is sent by a replica that the directory no longer lists.
type MembershipQuery struct {
	Replica      kv.ReplicaID
	AppliedIndex uint64
}

func (*MembershipQuery) GetKind() Kind { return KindMembershipQuery }

func (m *MembershipQuery) Code(c *codec.Codec) {
	codec.Uint(c, &m.Replica)
	codec.Uint(c, &m.AppliedIndex)
}

// Eviction answers a MembershipQuery from a replica that the group has removed.
type Eviction struct {
	Replica kv.ReplicaID
}

func (*Eviction) GetKind() Kind { return KindEviction }

func (m *Eviction) Code(c *codec.Codec) { codec.Uint(c, &m.Replica) }

// DirectAck tells a follower that the leader has synced its log through Index,
// an entry of Term, and that the two of them are a majority. The follower sends
// the Acknowledgements once it has synced that entry too.
type DirectAck struct {
	To               kv.ReplicaID
	Term             uint64
	Index            uint64
	Acknowledgements []Acknowledgement
}

func (*DirectAck) GetKind() Kind { return KindDirectAck }

func (m *DirectAck) Code(c *codec.Codec) {
	codec.Uint(c, &m.To)
	codec.Uint(c, &m.Term)
	codec.Uint(c, &m.Index)
	codec.Slice(c, &m.Acknowledgements, (*Acknowledgement).Code)
}

// LeaderQuery asks the node of Leader whether that replica still leads in Term.
type LeaderQuery struct {
	Leader kv.ReplicaID
	Term   uint64
}

func (*LeaderQuery) GetKind() Kind { return KindLeaderQuery }

func (m *LeaderQuery) Code(c *codec.Codec) {
	codec.Uint(c, &m.Leader)
	codec.Uint(c, &m.Term)
}

// Resignation answers a LeaderQuery if the replica no longer leads.
type Resignation struct {
	LeaderQuery
}

func (*Resignation) GetKind() Kind { return KindResignation }
