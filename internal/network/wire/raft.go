package wire

import (
	"go.etcd.io/raft/v3/raftpb"

	"github.com/lemonfield-pay/parakv/internal/base/codec"
	"github.com/lemonfield-pay/parakv/internal/base/kv"
)

func init() { register[Raft]() }

// Raft carries a raftpb.Message other than a snapshot, with the facts that
// leases and log truncation need.
type Raft struct {
	Type                                     uint8
	From, To                                 kv.ReplicaID
	Term, LogTerm, Index, Commit, RejectHint uint64
	Reject                                   bool
	Context                                  []byte
	// Entries have consecutive indexes from Index+1.
	Entries []*raftpb.Entry
	// Epoch is nonzero if the sender supports the receiver as the leader of Term
	// for as long as its promise of that epoch lasts.
	Epoch uint64
	// MatchedIndex, from a leader, is the highest index that all replicas have.
	MatchedIndex uint64
}

func (*Raft) GetKind() Kind { return KindRaft }

func (m *Raft) Code(c *codec.Codec) {
	codec.Uint(c, &m.Type)
	codec.Uint(c, &m.From)
	codec.Uint(c, &m.To)
	for _, field := range [...]*uint64{&m.Term, &m.LogTerm, &m.Index, &m.Commit, &m.RejectHint, &m.Epoch, &m.MatchedIndex} {
		codec.Uint(c, field)
	}
	c.Bool(&m.Reject)
	c.Bytes(&m.Context)
	CodeRaftEntries(c, &m.Entries, m.Index+1)
}

// FromRaftMessage converts a message from the Raft library.
func FromRaftMessage(message *raftpb.Message) *Raft {
	return &Raft{
		Type: uint8(message.GetType()), From: kv.ReplicaID(message.GetFrom()), To: kv.ReplicaID(message.GetTo()),
		Term: message.GetTerm(), LogTerm: message.GetLogTerm(), Index: message.GetIndex(), Commit: message.GetCommit(),
		RejectHint: message.GetRejectHint(), Reject: message.GetReject(), Context: message.GetContext(), Entries: message.GetEntries(),
	}
}

// GetType returns the Raft message type.
func (m *Raft) GetType() raftpb.MessageType { return raftpb.MessageType(m.Type) }

// ToRaftMessage returns a message for the Raft library that points into m.
func (m *Raft) ToRaftMessage() *raftpb.Message {
	return &raftpb.Message{
		Type: m.GetType().Enum(), From: (*uint64)(&m.From), To: (*uint64)(&m.To),
		Term: &m.Term, LogTerm: &m.LogTerm, Index: &m.Index, Commit: &m.Commit,
		RejectHint: &m.RejectHint, Reject: &m.Reject, Context: m.Context, Entries: m.Entries,
	}
}

// decodedEntry holds a raftpb.Entry and the targets of its pointers in one allocation.
type decodedEntry struct {
	entry       raftpb.Entry
	term, index uint64
	entryType   raftpb.EntryType
}

// CodeRaftEntries codes entries with consecutive indexes from firstIndex.
func CodeRaftEntries(c *codec.Codec, entries *[]*raftpb.Entry, firstIndex uint64) {
	nextIndex := firstIndex
	codec.Slice(c, entries, func(entry **raftpb.Entry, c *codec.Codec) {
		term, entryType, data := (*entry).GetTerm(), uint8((*entry).GetType()), (*entry).GetData()
		codec.Uint(c, &term)
		codec.Uint(c, &entryType)
		c.Bytes(&data)
		if c.IsDecoding() {
			d := &decodedEntry{term: term, index: nextIndex, entryType: raftpb.EntryType(entryType)}
			d.entry.Term, d.entry.Index, d.entry.Type, d.entry.Data = &d.term, &d.index, &d.entryType, data
			*entry = &d.entry
			nextIndex++
		}
	})
}
