package replica

import (
	"fmt"

	"github.com/lemonfield-pay/parakv/internal/network/wire"
	"github.com/lemonfield-pay/parakv/internal/storage/mvcc"
)

// contradictionPrefix starts the metadata key of each contradicted replica. After a
// restart, a snapshot could otherwise replace its data.
const contradictionPrefix = "contradicted/"

func (r *Replica) makeContradictionKey() string {
	return fmt.Sprintf("%s%d/%d", contradictionPrefix, r.group, r.id)
}

func (l *Loader) restoreContradictions(store *mvcc.Store) error {
	keys := map[string]bool{}
	err := store.ScanMetadata([]byte(contradictionPrefix), func(key, _ []byte) error {
		keys[string(key)] = true
		return nil
	})
	for _, r := range l.replicas {
		r.isContradicted = keys[r.makeContradictionKey()]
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
	ownTerm := r.getEntryTerm(max(index, r.log.compactedIndex))
	if leaderTerm == ownTerm || (index < r.log.compactedIndex && leaderTerm < ownTerm) {
		return false
	}
	r.isContradicted = true
	r.endConfirmation()
	r.host.session.PutMetadata([]byte(r.makeContradictionKey()), nil)
	r.host.snapshots.flushWaiters = append(r.host.snapshots.flushWaiters, func() {})
	r.host.flushStore()
	r.context.Logger.Error("the leader lacks a committed entry, so acknowledged commits may be lost; this replica keeps its data and stops serving",
		"group", r.group, "leader_node_id", message.From.Node(), "index", index, "committed_term", ownTerm, "leader_entry_term", leaderTerm)
	return true
}
