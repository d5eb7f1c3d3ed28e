package replica

import (
	"slices"

	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/base/metrics"
	"github.com/lemonfield-pay/parakv/internal/cluster/directory"
	"github.com/lemonfield-pay/parakv/internal/network/wire"
)

// A leader in another zone responds to a coordinator after two cross-zone round
// trips: its own with the coordinator, and one with a follower. The follower in
// the coordinator's zone can respond after one. An entry is committed as soon as
// the leader and that follower have both synced it in the term that created it.
// The leader still responds as well, with its next frame, so a lost or slow direct acknowledgement costs only time.

// maxPendingAcknowledgementCount bounds what a follower holds while its disk is behind.
const maxPendingAcknowledgementCount = 16 << 10

// acknowledgementQueue holds acknowledgements in the order of their entries.
type acknowledgementQueue struct {
	entryIndexes     []uint64
	acknowledgements []wire.Acknowledgement
}

func (q *acknowledgementQueue) appendAll(entryIndex uint64, acknowledgements []wire.Acknowledgement) {
	q.acknowledgements = append(q.acknowledgements, acknowledgements...)
	for range acknowledgements {
		q.entryIndexes = append(q.entryIndexes, entryIndex)
	}
}

// countThrough returns the length of the prefix whose entries are at or below entryIndex.
func (q *acknowledgementQueue) countThrough(entryIndex uint64) (count int) {
	for count < len(q.entryIndexes) && q.entryIndexes[count] <= entryIndex {
		count++
	}
	return count
}

func (q *acknowledgementQueue) removePrefix(count int) {
	q.entryIndexes, q.acknowledgements = slices.Delete(q.entryIndexes, 0, count), slices.Delete(q.acknowledgements, 0, count)
}

// directAckSender is a leader's state in the current term.
type directAckSender struct {
	// unsynced has the acknowledgements of the entries that the leader has not synced.
	unsynced acknowledgementQueue
	// sentIndexes has the unapplied entries whose acknowledgements healthy followers hold.
	sentIndexes []uint64
	message     wire.DirectAck
}

// directAcks is a follower's state in the current term.
type directAcks struct {
	// syncedIndex is the highest index that it has acknowledged to the leader.
	syncedIndex uint64
	pending     acknowledgementQueue
}

// sendDirectAcks runs when the leader has synced its log through syncedIndex.
func (r *Replica) sendDirectAcks(syncedIndex uint64) {
	l := r.leadership
	l.unsynced.removePrefix(l.unsynced.countThrough(min(r.commitIndex, syncedIndex)))
	syncedCount := l.unsynced.countThrough(syncedIndex)
	// Two replicas must be a majority of every configuration in the log.
	if syncedCount > 0 && l.proposedVoters == nil && !r.membership.isJoint() {
		for _, id := range r.membership.Voters {
			if id != r.id {
				r.sendDirectAck(id, l.unsynced.entryIndexes[syncedCount-1], l.unsynced.acknowledgements[:syncedCount])
			}
		}
		if len(r.membership.Voters) == directory.ReplicaCount && r.AreFollowersHealthy() {
			l.sentIndexes = slices.Compact(append(l.sentIndexes, l.unsynced.entryIndexes[:syncedCount]...))
		}
	}
	l.unsynced.removePrefix(syncedCount)
}

// takeDirectAckIndex reports whether healthy followers hold the acknowledgements of the entry that is being applied.
func (s *directAckSender) takeDirectAckIndex(index uint64) bool {
	if len(s.sentIndexes) == 0 || s.sentIndexes[0] != index {
		return false
	}
	s.sentIndexes = slices.Delete(s.sentIndexes, 0, 1)
	return true
}

// sendDirectAck gives a follower the acknowledgements for the callers in its zone.
func (r *Replica) sendDirectAck(to kv.ReplicaID, entryIndex uint64, acknowledgements []wire.Acknowledgement) {
	message := &r.leadership.message
	*message = wire.DirectAck{To: to, Term: r.term, Index: entryIndex, Acknowledgements: message.Acknowledgements[:0]}
	for _, acknowledgement := range acknowledgements {
		if r.context.Directory.AreInOneZone(acknowledgement.Caller, to.Node()) {
			message.Acknowledgements = append(message.Acknowledgements, acknowledgement)
		}
	}
	if len(message.Acknowledgements) > 0 {
		r.send(to, message)
	}
}

func (r *Replica) handleDirectAck(directAck *wire.DirectAck) {
	if directAck.Term == r.term && len(r.directAcks.pending.entryIndexes) < maxPendingAcknowledgementCount {
		r.directAcks.pending.appendAll(directAck.Index, directAck.Acknowledgements)
		r.observeSynced(0)
	}
}

// observeSynced sends the acknowledgements of the entries that both replicas have synced.
func (r *Replica) observeSynced(index uint64) {
	state := &r.directAcks
	state.syncedIndex = max(state.syncedIndex, index)
	if count := state.pending.countThrough(state.syncedIndex); count > 0 {
		r.context.SendAcknowledgements(r.group, state.pending.acknowledgements[:count], false)
		r.context.Metrics.Add(metrics.DirectAcknowledgement, uint64(count))
		state.pending.removePrefix(count)
	}
}
