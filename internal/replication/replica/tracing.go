package replica

import (
	"slices"

	"github.com/lemonfield-pay/parakv/internal/base/tracing"
	"github.com/lemonfield-pay/parakv/internal/network/wire"
)

// This file adds the time that replication takes to the tracing.Path of each acknowledgement.
// A direct acknowledgement follows the leader's sync and then the follower's. The
// leader's own follows the round trip to the first follower that responds, and then the commit.

// receivedAppend is an append that a follower has not acknowledged yet.
type receivedAppend struct {
	lastIndex uint64
	delivery  tracing.Delivery
}

// traceAppend runs on a follower for each append.
func (r *Replica) traceAppend(message *wire.Raft) {
	if len(message.Entries) > 0 && len(r.receivedAppends) < maxInflightAppends {
		r.receivedAppends = append(r.receivedAppends, receivedAppend{lastIndex: message.Index + uint64(len(message.Entries)), delivery: r.context.Delivery})
	}
}

// takeAppendTiming forgets the appends that response covers, and describes the oldest.
func (r *Replica) takeAppendTiming(response *wire.Raft) (timing tracing.AppendTiming) {
	r.receivedAppends = slices.DeleteFunc(r.receivedAppends, func(received receivedAppend) bool {
		isCovered := response.Reject || received.lastIndex <= response.Index
		if isCovered && timing.SentAt == 0 {
			timing = tracing.MakeAppendTiming(received.delivery, r.context.SyncedAt)
		}
		return isCovered
	})
	return timing
}

// traceAppendResponse runs on a leader for each response of a follower in the current term.
func (r *Replica) traceAppendResponse(response *wire.Raft) {
	l := r.leadership
	if response.Reject || response.Index <= l.tracedIndex {
		return
	}
	for zoneIndex := range l.callerZones {
		acknowledgements := l.callerZones[zoneIndex].listBetween(l.tracedIndex, response.Index)
		for index := range acknowledgements {
			acknowledgements[index].Path.AddReplication(response.AppendTiming, r.context.Delivery)
		}
	}
	l.tracedIndex = response.Index
}

// traceCommit runs on a leader before it raises observedCommitIndex. After the first follower's
// response, an entry lacks only the leader's sync, for which the second follower's can substitute.
func (r *Replica) traceCommit() {
	l, syncedAt := r.leadership, r.context.SyncedAt
	if r.commitIndex <= l.observedCommitIndex {
		return
	}
	if l.syncedIndex < r.commitIndex {
		syncedAt = r.context.GetBatchInstant()
	}
	for index := range l.callerZones {
		r.traceSync(l.callerZones[index].listBetween(l.observedCommitIndex, r.commitIndex), syncedAt)
	}
}

// traceSync attributes the wait for this replica's sync, and then for its event loop.
func (r *Replica) traceSync(acknowledgements []wire.Acknowledgement, syncedAt tracing.Instant) {
	syncStage, queueStage, now := tracing.FollowerSync, tracing.FollowerQueue, r.context.GetBatchInstant()
	if r.leadership != nil {
		syncStage, queueStage = tracing.LeaderSync, tracing.LeaderQueue
	}
	for index := range acknowledgements {
		acknowledgements[index].Path.Advance(syncStage, syncedAt)
		acknowledgements[index].Path.Advance(queueStage, now)
	}
}

// traceDirectAck runs on the follower that receives directAck.
func (r *Replica) traceDirectAck(directAck *wire.DirectAck) {
	for index := range directAck.Acknowledgements {
		path := &directAck.Acknowledgements[index].Path
		path.Receive(r.context.Delivery, tracing.LeaderWork)
		path.Advance(tracing.FollowerQueue, r.context.Delivery.HandledAt)
	}
}

// traceFollowerWait attributes the time for which a leader has held the acknowledgements of committed entries.
func (r *Replica) traceFollowerWait(acknowledgements []wire.Acknowledgement) {
	now := r.context.GetBatchInstant()
	for index := range acknowledgements {
		acknowledgements[index].Path.Advance(tracing.ResultPacing, now)
	}
}
