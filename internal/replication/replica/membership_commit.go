package replica

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/lemonfield-pay/parakv/internal/network/wire"
)

// A replica uses a configuration only once it knows that its entry is committed, so the survivors of a leader can
// disagree about the voters. The one with the longest log may then have no vote in its own configuration: it does
// not campaign, and rejects the candidates that need it. Vote requests and their rejections therefore carry the
// sender's last applied entry, from which the receiver learns the later configuration.

// attachCommittedEntry skips a message of an earlier term, because the commit may be from a later one.
// It cannot use r.commitIndex, which handleReady raises before it replaces the entries of r.log.
func (r *Replica) attachCommittedEntry(message *wire.Raft) {
	if message.CanCarryCommittedEntry() && message.GetSenderTerm() == r.term {
		message.SetCommittedEntry(wire.EntryID{Term: r.appliedTerm, Index: r.appliedIndex})
	}
}

// adoptCommittedEntry raises the commit index to the entry in message, if that commits a membership change.
//
// The replica also enters the sender's term. A leader of an earlier term may lack the entry,
// and Raft would acknowledge the commit index to it without comparing the logs.
func (r *Replica) adoptCommittedEntry(message *wire.Raft) {
	committed := message.GetCommittedEntry()
	if !message.CanCarryCommittedEntry() || !r.commitsMembershipChange(committed) {
		return
	}
	// Raft may have replaced entries that r.log still has.
	if r.drainReady(); r.commitsMembershipChange(committed) && r.leadership == nil {
		r.step(&raftpb.Message{Type: raftpb.MsgHeartbeat.Enum(), Term: new(max(r.term, message.GetSenderTerm())), Commit: new(committed.Index)})
	}
}

// commitsMembershipChange reports whether the log has the entry committed, at or after a membership change above r.commitIndex.
func (r *Replica) commitsMembershipChange(committed wire.EntryID) bool {
	if committed.Index <= r.commitIndex || committed.Index > r.log.GetLastIndex() || r.getEntryTerm(committed.Index) != committed.Term {
		return false
	}
	entries := r.log.GetEntriesAfter(r.commitIndex)[:committed.Index-r.commitIndex]
	return slices.ContainsFunc(entries, func(entry wire.RaftEntry) bool { return entry.Type != raftpb.EntryNormal })
}
