package replica

import (
	"fmt"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/network/wire"
)

// placeholders stand for the entries of a steady period whose data the library
// will not send. The memory log may have compacted them already.
type placeholders struct {
	entries  [maxSteadyEntryCount]raftpb.Entry
	pointers [maxSteadyEntryCount]*raftpb.Entry
	indexes  [maxSteadyEntryCount]uint64
	term     uint64
}

// makeEntries returns a prefix of [low, high), which is valid until the next call.
func (p *placeholders) makeEntries(term, low, high uint64) []*raftpb.Entry {
	entryCount := min(high-low, maxSteadyEntryCount)
	p.term = term
	for offset := range entryCount {
		entry := &p.entries[offset]
		entry.Term, entry.Index, p.indexes[offset], p.pointers[offset] = &p.term, &p.indexes[offset], low+offset, entry
	}
	return p.pointers[:entryCount:entryCount]
}

// endSteadyPeriod replays the period's events to the library, and discards the
// resulting writes and messages, because the period has made them already.
func (r *Replica) endSteadyPeriod() {
	s := &r.steady
	if s.isReplaying = true; s.leader == r.id {
		r.replayProposals()
	} else {
		r.replayAppends()
	}
	s.lastIndex = r.log.GetLastIndex()
	r.replayMessage(r.makeStorageResponse(logEnd{term: r.term, index: s.syncedIndex}))
	for r.rawNode.HasReady() {
		for _, message := range r.rawNode.Ready().Messages {
			switch message.GetType() {
			case raftpb.MsgApp, raftpb.MsgStorageAppend:
			case raftpb.MsgStorageApply:
				r.markApplicable(getLastEntryIndex(message))
				r.replayMessage(message.Responses[0])
			default:
				panic(fmt.Sprintf("group=%d: the replay of a steady period produced message_type=%v", r.group, message.GetType()))
			}
		}
	}
	if status := r.rawNode.BasicStatus(); status.GetCommit() != r.commitIndex || status.GetTerm() != r.term {
		panic(fmt.Sprintf("group=%d: a steady period ended at term=%d commit_index=%d, but its replay at term=%d commit_index=%d",
			r.group, r.term, r.commitIndex, status.GetTerm(), status.GetCommit()))
	}
	*s = steadyPeriod{peers: s.peers[:0]}
}

func (r *Replica) replayMessage(message *raftpb.Message) {
	if err := r.rawNode.Step(message); err != nil {
		panic(fmt.Errorf("group=%d: the replay of a steady period dropped message_type=%v: %w", r.group, message.GetType(), err))
	}
}

// replayProposals passes the data of the unsynced entries, which the library keeps
// and may send again, and of the unacknowledged ones, which its flow control counts.
func (r *Replica) replayProposals() {
	s := &r.steady
	settledIndex := s.syncedIndex
	for _, peer := range s.peers {
		if !peer.isPaused {
			settledIndex = min(settledIndex, peer.matchIndex)
		}
	}
	settledIndex = max(settledIndex, s.lastIndex, r.log.GetCompactedIndex())
	entries, empty := r.host.placeholders.pointers[:0], &raftpb.Entry{}
	for range settledIndex - s.lastIndex {
		entries = append(entries, empty)
	}
	for _, entry := range r.log.GetEntriesAfter(settledIndex) {
		entries = append(entries, &raftpb.Entry{Data: entry.Data})
	}
	// The library clones proposed entries with their data.
	r.replayMessage(&raftpb.Message{Type: raftpb.MsgProp.Enum(), From: new(uint64(r.id)), Entries: entries})
	clear(entries)
	r.replayMessage(makeAppendResponse(r.id, r.id, logEnd{term: r.term, index: s.syncedIndex}))
	for _, peer := range s.peers {
		if !peer.isPaused {
			r.replayMessage(makeAppendResponse(peer.id, r.id, logEnd{term: r.term, index: peer.matchIndex}))
		}
	}
}

// replayAppends passes copies of the unsynced entries, which the library keeps.
func (r *Replica) replayAppends() {
	s := &r.steady
	settledIndex := max(s.syncedIndex, s.lastIndex)
	message := (&wire.Raft{
		Type: uint8(raftpb.MsgApp), From: s.leader, To: r.id, Term: r.term, LogTerm: r.term, Index: s.lastIndex, Commit: r.commitIndex,
		Entries: r.log.GetEntriesAfter(settledIndex),
	}).ToRaftMessage()
	message.Entries = append(r.host.placeholders.makeEntries(r.term, s.lastIndex+1, settledIndex+1), message.Entries...)
	r.replayMessage(message)
}

func makeAppendResponse(from, to kv.ReplicaID, end logEnd) *raftpb.Message {
	return (&wire.Raft{Type: uint8(raftpb.MsgAppResp), From: from, To: to, Term: end.term, Index: end.index}).ToRaftMessage()
}

// makeStorageResponse tells the library that the log is durable through end.
func (r *Replica) makeStorageResponse(end logEnd) *raftpb.Message {
	return (&wire.Raft{
		Type: uint8(raftpb.MsgStorageAppendResp), From: kv.ReplicaID(raft.LocalAppendThread), To: r.id, Term: end.term, LogTerm: end.term, Index: end.index,
	}).ToRaftMessage()
}

func getLastEntryIndex(message *raftpb.Message) uint64 {
	return message.Entries[len(message.Entries)-1].GetIndex()
}
