package wire

import (
	"github.com/lemonfield-pay/parakv/internal/base/codec"
	"github.com/lemonfield-pay/parakv/internal/base/kv"
)

func init() {
	register[MembershipQuery]()
	register[Eviction]()
	register[DirectAck]()
	register[LeaderQuery]()
	register[Resignation]()
}

// EntryID identifies an entry of a group's log.
type EntryID struct{ Term, Index uint64 }

func (m *EntryID) Code(c *codec.Codec) {
	codec.Uint(c, &m.Term)
	codec.Uint(c, &m.Index)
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

// Eviction responds to a MembershipQuery from a replica that the group has removed.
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
	codeAcknowledgements(c, &m.Acknowledgements)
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

// Resignation responds to a LeaderQuery if the replica no longer leads.
type Resignation struct {
	LeaderQuery
}

func (*Resignation) GetKind() Kind { return KindResignation }
