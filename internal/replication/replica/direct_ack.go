package replica

import (
	"slices"

	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/base/metrics"
	"github.com/lemonfield-pay/parakv/internal/network/wire"
)

// A leader in another zone responds to a coordinator after two cross-zone round
// trips: its own with the coordinator, and one with a follower. The follower in
// the coordinator's zone can respond after one. An entry is committed as soon as
// the leader and that follower have both synced it in the term that created it.
// The leader responds as well (acknowledgement.go), so a lost or slow direct acknowledgement costs only time.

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

// listBetween returns the acknowledgements of the entries above afterIndex and through lastIndex, which must not be lower.
func (q *acknowledgementQueue) listBetween(afterIndex, lastIndex uint64) []wire.Acknowledgement {
	return q.acknowledgements[q.countThrough(afterIndex):q.countThrough(lastIndex)]
}

func (q *acknowledgementQueue) removeRange(start, end int) {
	q.entryIndexes, q.acknowledgements = slices.Delete(q.entryIndexes, start, end), slices.Delete(q.acknowledgements, start, end)
}

// directAcks is a follower's state in the current term.
type directAcks struct {
	// syncedIndex is the highest index that it has acknowledged to the leader.
	syncedIndex uint64
	pending     acknowledgementQueue
}

// sendDirectAcks runs when the leader has synced its log through syncedIndex. It gives each
// zone's delegates the acknowledgements of the uncommitted entries for the callers in that zone.
func (r *Replica) sendDirectAcks(syncedIndex uint64) {
	l := r.leadership
	for index := range l.callerZones {
		zone := &l.callerZones[index]
		local, fastest := r.selectDelegates(zone.name)
		if fastest != zone.delegate {
			zone.delegate, zone.undelegatedIndex = fastest, l.syncedIndex
		}
		start, end := zone.countThrough(max(l.syncedIndex, r.commitIndex)), zone.countThrough(syncedIndex)
		// A follower that lags by less than the distance between the zones is still the first.
		for _, id := range slices.Compact([]kv.ReplicaID{local, fastest}) {
			if id != 0 && start < end {
				// The copies and the originals take different paths from here.
				copies := l.message.Acknowledgements[:0]
				copies = append(copies, zone.acknowledgements[start:end]...)
				r.traceSync(copies, r.context.SyncedAt)
				l.message = wire.DirectAck{To: id, Term: r.term, Index: zone.entryIndexes[end-1], Acknowledgements: copies}
				zone.delegatedIndex = l.message.Index
				r.send(id, &l.message)
			}
		}
	}
	l.syncedIndex = max(l.syncedIndex, syncedIndex)
}

func (r *Replica) handleDirectAck(directAck *wire.DirectAck) {
	if directAck.Term == r.term && len(r.directAcks.pending.entryIndexes) < maxPendingAcknowledgementCount {
		r.traceDirectAck(directAck)
		r.directAcks.pending.appendAll(directAck.Index, directAck.Acknowledgements)
		r.observeSynced(0)
	}
}

// observeSynced sends the acknowledgements of the entries that both replicas have synced.
func (r *Replica) observeSynced(index uint64) {
	state := &r.directAcks
	state.syncedIndex = max(state.syncedIndex, index)
	if count := state.pending.countThrough(state.syncedIndex); count > 0 {
		r.traceSync(state.pending.acknowledgements[:count], r.context.SyncedAt)
		r.context.SendAcknowledgements(r.group, state.pending.acknowledgements[:count], false)
		r.context.Metrics.Add(metrics.DirectAcknowledgement, uint64(count))
		state.pending.removeRange(0, count)
	}
}
