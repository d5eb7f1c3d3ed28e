package replica

import (
	"slices"

	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/base/metrics"
	"github.com/lemonfield-pay/parakv/internal/cluster/directory"
	"github.com/lemonfield-pay/parakv/internal/network/wire"
)

// A leader in another zone answers a coordinator after two cross-zone round
// trips: its own with the coordinator, and one with a follower. The follower in
// the coordinator's zone can answer after one. An entry is committed as soon as
// the leader and that follower have both synced it in the term that created it.
// The leader still answers as well, with its next frame, so a lost or slow direct acknowledgement costs only time.

// maxPendingDirectAcks bounds what a follower holds while its disk is behind.
const maxPendingDirectAcks = 256

type entryResponses struct {
	index     uint64
	responses []wire.Response
}

// directAcks is a follower's state in the current term.
type directAcks struct {
	// syncedIndex is the highest index that it has acknowledged to the leader.
	syncedIndex uint64
	pending     []*wire.DirectAck
}

// sendDirectAcks runs when the leader has synced its log through syncedIndex.
func (r *Replica) sendDirectAcks(syncedIndex uint64) {
	l := r.leadership
	syncedCount := 0
	for syncedCount < len(l.unsyncedResponses) && l.unsyncedResponses[syncedCount].index <= syncedIndex {
		syncedCount++
	}
	// Two replicas must be a majority of every configuration in the log.
	if l.proposedVoters == nil && !r.membership.isJoint() {
		for _, entry := range l.unsyncedResponses[:syncedCount] {
			if entry.index <= r.commitIndex {
				continue
			}
			for _, id := range r.membership.Voters {
				if id != r.id {
					r.sendDirectAck(id, entry)
				}
			}
			if len(r.membership.Voters) == directory.ReplicaCount && r.AreFollowersHealthy() {
				l.directAckIndexes = append(l.directAckIndexes, entry.index)
			}
		}
	}
	l.unsyncedResponses = slices.Delete(l.unsyncedResponses, 0, syncedCount)
}

// takeDirectAckIndex reports whether healthy followers hold the responses of the entry that is being applied.
func (l *leadership) takeDirectAckIndex(index uint64) bool {
	if len(l.directAckIndexes) == 0 || l.directAckIndexes[0] != index {
		return false
	}
	l.directAckIndexes = slices.Delete(l.directAckIndexes, 0, 1)
	return true
}

func (r *Replica) sendDirectAck(to kv.ReplicaID, entry entryResponses) {
	d := r.context.Directory
	follower := d.FindNode(to.Node())
	var responses []wire.Response
	for _, response := range entry.responses {
		if caller := d.FindNode(response.Caller); caller != nil && follower != nil && caller.Zone == follower.Zone {
			responses = append(slices.Grow(responses, len(entry.responses)-len(responses)), response)
		}
	}
	if len(responses) > 0 {
		r.send(to, &wire.DirectAck{To: to, Term: r.term, Index: entry.index, Responses: responses})
	}
}

func (r *Replica) handleDirectAck(directAck *wire.DirectAck) {
	if directAck.Term == r.term && len(r.directAcks.pending) < maxPendingDirectAcks {
		r.directAcks.pending = append(r.directAcks.pending, directAck)
		r.observeSynced(0)
	}
}

// observeSynced sends the responses of the entries that both replicas have synced.
func (r *Replica) observeSynced(index uint64) {
	r.directAcks.syncedIndex = max(r.directAcks.syncedIndex, index)
	r.directAcks.pending = slices.DeleteFunc(r.directAcks.pending, func(directAck *wire.DirectAck) bool {
		if directAck.Index > r.directAcks.syncedIndex {
			return false
		}
		results := make([]wire.PrepareResult, len(directAck.Responses))
		for position, response := range directAck.Responses {
			results[position] = response.GetResult()
			r.context.Send(response.Caller, wire.Envelope{Group: r.group, CallID: response.CallID, Body: &results[position]})
			r.context.Metrics.Count(metrics.DirectAcknowledgement)
		}
		return true
	})
}
