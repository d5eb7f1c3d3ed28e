package replica

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/lemonfield-pay/parakv/internal/base/codec"
	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/network/wire"
)

// An entry is a log-only replica's only copy of a write that it has acknowledged. It therefore retains
// each entry until all voters have it, in memory and in its checkpoint. It never refuses an append, which a
// repair needs too. Instead the leaseholder refuses writes once the retained entries reach their limit.
// Aborts, fences and outcomes have a second limit, which the leader counts.

// A replica records its matchedIndex once it has dropped entries of the retained log's budget divided by matchedIndexDivisor.
const matchedIndexDivisor = 4096

// retainedEntries are the applied entries in the checkpoint of a log-only replica.
type retainedEntries struct {
	// previous precedes entries.
	previous wire.EntryID
	entries  []wire.RaftEntry
}

func (e *retainedEntries) codeThrough(c *codec.Codec, appliedIndex uint64) {
	e.previous.Code(c)
	wire.CodeRaftEntries(c, &e.entries, e.previous.Index+1)
	if lastIndex := e.previous.Index + uint64(len(e.entries)); lastIndex != appliedIndex || lastIndex <= e.previous.Index {
		c.Fail("entry_count=%d retained entries follow index=%d, expected them to end at applied_index=%d", len(e.entries), e.previous.Index, appliedIndex)
	}
}

func (r *Replica) copyRetainedEntries() retainedEntries {
	previous := wire.EntryID{Term: r.log.GetCompactedTerm(), Index: r.log.GetCompactedIndex()}
	entries := slices.Clone(r.log.GetEntriesAfter(previous.Index)[:r.appliedIndex-previous.Index])
	for index := range entries {
		entries[index].Data = bytes.Clone(entries[index].Data)
	}
	return retainedEntries{previous, entries}
}

// restoreRetainedEntries follows restoreAppliedState.
func (r *Replica) restoreRetainedEntries(retained retainedEntries) {
	if len(retained.entries) > 0 {
		r.log.ResetTo(retained.previous.Index, retained.previous.Term)
		r.log.AppendEntries(retained.entries)
	}
}

// isRetainedLogFull uses half of the budget, so that the leader usually has the same entries and needs no snapshot.
func (h *Host) isRetainedLogFull() bool { return h.logPool.CountBytes() > h.config.RetainedLogBytes/2 }

// getMatchedIndexFor omits learners for a log-only follower, because their lag stops no writes.
func (r *Replica) getMatchedIndexFor(receiver kv.ReplicaID) uint64 {
	if r.leadership == nil || !r.isKnownLogOnly(receiver) {
		return r.matchedIndex
	}
	index := min(r.commitIndex, r.leadership.syncedIndex)
	for _, f := range r.leadership.followers {
		if r.membership.hasVote(f.id) {
			index = min(index, cmp.Or(f.matchIndex, r.leadership.inheritedMatchedIndex))
		}
	}
	return index
}

// appendMatchedIndexIfDue follows the append of record with entries, whose sync it usually shares. A restart replays
// entries that all voters had, and a voter that has stopped since cannot tell a log-only replica to drop those.
func (r *Replica) appendMatchedIndexIfDue(record *logRecord, entries []wire.RaftEntry) {
	for index := range entries {
		r.unmatchedLogBytes += len(entries[index].Data)
	}
	if r.unmatchedLogBytes-r.log.CountBytes() > r.host.config.RetainedLogBytes/matchedIndexDivisor && len(entries) > 0 {
		record.firstIndex, r.unmatchedLogBytes = min(r.matchedIndex, r.appliedIndex), r.log.CountBytes()
		r.host.config.AppendLog(r.host.encode(record))
	}
}

// findVoterThatBlocksWrites returns the node without which a write would have no second copy, or zero.
func (r *Replica) findVoterThatBlocksWrites() kv.NodeID {
	full := r.replacement.fullReplica
	if full == 0 || !r.membership.hasVote(full) {
		return 0
	}
	for _, f := range r.leadership.followers {
		if f.id != full && r.membership.hasVote(f.id) && !f.isCurrent && f.matchIndex < r.leadership.commitAtProbe {
			return f.id.Node()
		}
	}
	return 0
}

// IsLogExhausted implements leaseholder.Replica. It uses the other half of the budget.
func (r *Replica) IsLogExhausted() bool {
	return r.host.excessLogBytes > r.host.config.RetainedLogBytes/2 && r.findVoterThatBlocksWrites() != 0
}

// countExcessLogBytes takes the size of a proposed entry, which counts if a voter blocks writes.
func (r *Replica) countExcessLogBytes(byteCount int) {
	if r.findVoterThatBlocksWrites() != 0 {
		r.leadership.excessLogBytes += byteCount
		r.host.excessLogBytes += byteCount
	}
}

func (r *Replica) releaseExcessLogBytes() {
	r.host.excessLogBytes -= r.leadership.excessLogBytes
	r.leadership.excessLogBytes = 0
}
