package wire

import (
	"bytes"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/lemonfield-pay/parakv/internal/base/codec"
	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/base/tracing"
)

func init() { register[Raft]() }

// Raft carries a raftpb.Message other than a snapshot, with the facts that
// leases and log truncation need. Senders and decoders reuse the value, so it is
// valid, with its entries and their data, only during the call that receives it.
type Raft struct {
	Type                                     uint8
	From, To                                 kv.ReplicaID
	Term, LogTerm, Index, Commit, RejectHint uint64
	Reject                                   bool
	Context                                  []byte
	// Entries have consecutive indexes from Index+1.
	Entries []RaftEntry
	// Epoch is nonzero if the sender supports the receiver as the leader of Term
	// for as long as its promise of that epoch lasts.
	Epoch uint64
	// MatchedIndex, from a leader, is the highest index that all replicas have. For a log-only follower, only voters count.
	MatchedIndex uint64
	// WithheldIndex, from a leader, is its commit index while the receiver is suspended or has not caught up since.
	WithheldIndex uint64
	// Lag, from a follower, is what it lacks although its log has reached Index.
	Lag ReplicaLag
	// IsLogOnly, from a follower, means that it stores no rows.
	IsLogOnly bool
	// AppendTiming is from a follower that acknowledges entries.
	AppendTiming tracing.AppendTiming
}

// ReplicaLag says why a replica with a current log cannot serve yet.
type ReplicaLag uint8

// The values of ReplicaLag.
const (
	LagNone ReplicaLag = iota
	// LagApply means that the replica has a large backlog of committed entries.
	LagApply
	// LagRows means that it lacks the rows of some applied entries.
	LagRows
)

func (*Raft) GetKind() Kind { return KindRaft }

func (m *Raft) Code(c *codec.Codec) {
	codec.Uint(c, &m.Type)
	codec.Uint(c, &m.From)
	codec.Uint(c, &m.To)
	for _, field := range [...]*uint64{&m.Term, &m.LogTerm, &m.Index, &m.Commit, &m.RejectHint, &m.Epoch, &m.MatchedIndex, &m.WithheldIndex} {
		codec.Uint(c, field)
	}
	c.Bool(&m.Reject)
	codec.Uint(c, &m.Lag)
	c.Bool(&m.IsLogOnly)
	m.AppendTiming.Code(c)
	c.Bytes(&m.Context)
	CodeRaftEntries(c, &m.Entries, m.Index+1)
}

// SetRaftMessage overwrites m with a message from the Raft library, whose data it aliases.
func (m *Raft) SetRaftMessage(message *raftpb.Message) {
	*m = Raft{
		Type: uint8(message.GetType()), From: kv.ReplicaID(message.GetFrom()), To: kv.ReplicaID(message.GetTo()),
		Term: message.GetTerm(), LogTerm: message.GetLogTerm(), Index: message.GetIndex(), Commit: message.GetCommit(),
		RejectHint: message.GetRejectHint(), Reject: message.GetReject(), Context: message.GetContext(), Entries: FromRaftEntries(message.GetEntries()),
	}
}

// GetType returns the Raft message type.
func (m *Raft) GetType() raftpb.MessageType { return raftpb.MessageType(m.Type) }

// GetSenderTerm returns the sender's term for a vote request or its rejection. A pre-vote asks for the next one.
func (m *Raft) GetSenderTerm() uint64 {
	if m.GetType() == raftpb.MsgPreVote {
		return m.Term - 1
	}
	return m.Term
}

// CanCarryCommittedEntry holds for a vote request and its rejection, in which the Raft library uses neither Commit nor RejectHint.
func (m *Raft) CanCarryCommittedEntry() bool {
	messageType := m.GetType()
	return messageType == raftpb.MsgPreVote || messageType == raftpb.MsgVote ||
		(m.Reject && (messageType == raftpb.MsgPreVoteResp || messageType == raftpb.MsgVoteResp))
}

// GetCommittedEntry returns an entry that the sender has applied, or zero. It requires CanCarryCommittedEntry.
func (m *Raft) GetCommittedEntry() EntryID { return EntryID{Term: m.RejectHint, Index: m.Commit} }

// SetCommittedEntry requires CanCarryCommittedEntry.
func (m *Raft) SetCommittedEntry(entry EntryID) { m.RejectHint, m.Commit = entry.Term, entry.Index }

// ToRaftMessage returns a copy that the Raft library may keep.
func (m *Raft) ToRaftMessage() *raftpb.Message {
	copied := new(*m)
	return &raftpb.Message{
		Type: m.GetType().Enum(), From: (*uint64)(&copied.From), To: (*uint64)(&copied.To),
		Term: &copied.Term, LogTerm: &copied.LogTerm, Index: &copied.Index, Commit: &copied.Commit,
		RejectHint: &copied.RejectHint, Reject: &copied.Reject, Context: bytes.Clone(m.Context), Entries: ToRaftEntries(m.Entries),
	}
}

// RaftEntry is a raftpb.Entry without its pointers.
type RaftEntry struct {
	Term, Index uint64
	Type        raftpb.EntryType
	Data        []byte
}

// FromRaftEntries converts entries from the Raft library, whose data it aliases.
func FromRaftEntries(entries []*raftpb.Entry) []RaftEntry {
	converted := make([]RaftEntry, len(entries))
	for index, entry := range entries {
		converted[index] = RaftEntry{Term: entry.GetTerm(), Index: entry.GetIndex(), Type: entry.GetType(), Data: entry.GetData()}
	}
	return converted
}

// ToRaftEntries returns copies that the Raft library may keep.
func ToRaftEntries(entries []RaftEntry) []*raftpb.Entry {
	converted := make([]*raftpb.Entry, len(entries))
	copies := make([]struct {
		entry  raftpb.Entry
		fields RaftEntry
	}, len(entries))
	for index := range copies {
		entry, fields := &copies[index].entry, &copies[index].fields
		*fields = entries[index]
		fields.Data = bytes.Clone(fields.Data)
		entry.Term, entry.Index, entry.Type, entry.Data = &fields.Term, &fields.Index, &fields.Type, fields.Data
		converted[index] = entry
	}
	return converted
}

// CodeRaftEntries codes entries with consecutive indexes from firstIndex. Decoding
// reuses the slice, and the data aliases the input.
func CodeRaftEntries(c *codec.Codec, entries *[]RaftEntry, firstIndex uint64) {
	nextIndex := firstIndex
	codec.Slice(c, entries, func(entry *RaftEntry, c *codec.Codec) {
		entryType := uint8(entry.Type)
		codec.Uint(c, &entry.Term)
		codec.Uint(c, &entryType)
		if c.Bytes(&entry.Data); c.IsDecoding() {
			entry.Index, entry.Type = nextIndex, raftpb.EntryType(entryType)
			nextIndex++
		}
	})
}
