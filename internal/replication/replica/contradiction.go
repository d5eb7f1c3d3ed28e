package replica

import (
	"fmt"

	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/network/wire"
	"github.com/lemonfield-pay/parakv/internal/storage/mvcc"
)

// contradictionPrefix starts the metadata key of each contradicted replica. After a
// restart, a snapshot could otherwise replace its data.
const contradictionPrefix = "contradicted/"

// Replica.termBoundaries keeps at least 32 term changes, and all that a lagging replica has missed.
// An offer has the last 2,048, because it is repeated. The state has all.
const minBoundaryEntryCount, maxOfferedBoundaryEntryCount = 64, 4096

func (r *Replica) makeContradictionKey() string {
	return fmt.Sprintf("%s%d/%d", contradictionPrefix, r.group, r.id)
}

func (l *Loader) restoreContradictions(store *mvcc.Store) error {
	marks, err := readMarks(store, contradictionPrefix)
	for _, r := range l.replicas {
		_, r.isContradicted = marks[r.makeContradictionKey()]
	}
	return err
}

// detectContradiction stops the replica if an append shows that the leader lacks an
// entry that is committed here. Raft would report the two logs as matching. The
// replica keeps its data, which may be the only copy of an acknowledged commit.
func (r *Replica) detectContradiction(message *wire.Raft) bool {
	if message.Term < r.term || message.Index > r.commitIndex || message.Term == r.appliedTerm {
		return false
	}
	index, leaderTerm := min(r.commitIndex, message.Index+uint64(len(message.Entries))), message.LogTerm
	if index > message.Index {
		leaderTerm = message.Entries[index-message.Index-1].Term
	}
	// The term of a compacted entry is known only to be at most compactedTerm.
	ownTerm := r.getEntryTerm(max(index, r.log.GetCompactedIndex()))
	if leaderTerm == ownTerm || (index < r.log.GetCompactedIndex() && leaderTerm < ownTerm) {
		return false
	}
	r.stopForContradiction(message.From, wire.EntryID{Term: leaderTerm, Index: index})
	return true
}

// recordTermBoundary runs for an applied entry without data, with which each term starts.
func (r *Replica) recordTermBoundary() {
	if previousTerm := r.getEntryTerm(r.appliedIndex - 1); previousTerm != r.appliedTerm {
		r.termBoundaries = append(r.termBoundaries, wire.EntryID{Term: previousTerm, Index: r.appliedIndex - 1}, wire.EntryID{Term: r.appliedTerm, Index: r.appliedIndex})
	}
}

// trimTermBoundaries keeps those from which a lagging replica can tell its committed entries.
func (r *Replica) trimTermBoundaries() {
	for len(r.termBoundaries) > minBoundaryEntryCount && r.termBoundaries[1].Index <= r.matchedIndex {
		r.termBoundaries = r.termBoundaries[2:]
	}
}

func (r *Replica) listOfferedTermBoundaries() []wire.EntryID {
	return r.termBoundaries[max(0, len(r.termBoundaries)-maxOfferedBoundaryEntryCount):]
}

// detectSnapshotContradiction is detectContradiction for a leader that has dropped the
// entries in question. The terms of a group's committed entries never decrease.
func (r *Replica) detectSnapshotContradiction(offer *wire.SnapshotChunk) bool {
	own := wire.EntryID{Term: r.getEntryTerm(r.commitIndex), Index: r.commitIndex}
	for _, entry := range offer.TermBoundaries {
		if (entry.Index <= own.Index && entry.Term > own.Term) || (entry.Index >= own.Index && entry.Term < own.Term) {
			r.stopForContradiction(offer.From, entry)
			return true
		}
	}
	return false
}

func (r *Replica) stopForContradiction(leader kv.ReplicaID, leaderEntry wire.EntryID) {
	r.isContradicted = true
	r.cancelFetch()
	r.endConfirmation()
	r.host.session.PutMetadata([]byte(r.makeContradictionKey()), nil)
	r.host.requestStoreFlush()
	r.context.Logger.Error("the leader lacks a committed entry, so acknowledged commits may be lost; this replica keeps its data and stops serving",
		"group", r.group, "leader_node_id", leader.Node(), "leader_entry_index", leaderEntry.Index, "leader_entry_term", leaderEntry.Term,
		"commit_index", r.commitIndex, "committed_term", r.getEntryTerm(r.commitIndex))
}
