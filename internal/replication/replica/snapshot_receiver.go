package replica

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/lemonfield-pay/parakv/internal/base/codec"
	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/base/metrics"
	"github.com/lemonfield-pay/parakv/internal/network/wire"
	"github.com/lemonfield-pay/parakv/internal/replication/copyprogress"
	"github.com/lemonfield-pay/parakv/internal/storage/mvcc"
	"github.com/lemonfield-pay/parakv/internal/transaction/groupstate"
)

// snapshotReceiver is a replica's end of a snapshot. The state replaces the checkpoint
// in one write. The rows follow (snapshot_rows.go).
type snapshotReceiver struct {
	stateFetch   *snapshotFetch
	encodedState []byte
	// offered is the state while Raft decides whether to accept it.
	offered *snapshotState
	// isInstalling is set until the new checkpoint is durable. No response
	// leaves the replica meanwhile.
	isInstalling  bool
	heldResponses []*raftpb.Message

	// sources has nil for each free slot.
	sources       [2]*rowSource
	progress      copyprogress.Progress
	rowGeneration kv.HandoverID
	// A source that is not among askedSources is asked at nextRowFetchAt.
	askedSources   []kv.ReplicaID
	nextRowFetchAt time.Duration
	// stalledFetchCount is how often minRowReadTimeout has doubled.
	stalledFetchCount int
	checker           copyChecker
	// isFlushingRows is set until the checkpoint without row gaps is durable.
	isFlushingRows bool
}

func (r *Replica) handleSnapshotChunk(chunk *wire.SnapshotChunk) {
	switch s := &r.receiver; {
	case chunk.Type == wire.ChunkOffer:
		r.handleSnapshotOffer(chunk)
	case s.stateFetch.acceptChunk(chunk):
		r.handleStateChunk(chunk)
	default:
		for _, source := range s.sources {
			if source != nil && source.fetch.acceptChunk(chunk) {
				r.importRows(source, chunk.Data, chunk.AppliedIndex)
			}
		}
	}
}

func (r *Replica) mayAcceptState(chunk *wire.SnapshotChunk) bool {
	takesNoNewReplica := r.isLogOnly() && !r.isInitialized()
	return !takesNoNewReplica && !r.receiver.isInstalling && !r.lacksSpaceForState() && chunk.Term >= r.term && r.host.isDirectoryCurrent(chunk.GainID)
}

func (r *Replica) handleSnapshotOffer(offer *wire.SnapshotChunk) {
	s := &r.receiver
	// Stream IDs are timestamps, so a delayed offer does not end a later stream.
	if (s.stateFetch.isActive() && offer.StreamID <= s.stateFetch.request.StreamID) || !r.mayAcceptState(offer) || r.detectSnapshotContradiction(offer) {
		return
	}
	s.stateFetch.endStream(false)
	s.stateFetch, s.encodedState = r.newFetch(offer.From), nil
	s.stateFetch.startStream(offer.StreamID, nil)
}

func (r *Replica) handleStateChunk(chunk *wire.SnapshotChunk) {
	s := &r.receiver
	if r.exceedsFreeSpace(len(s.encodedState) + len(chunk.Data)) {
		s.encodedState = nil
		s.stateFetch.endStream(false)
		return
	}
	r.host.pauseRows()
	if s.encodedState = append(s.encodedState, chunk.Data...); chunk.Type != wire.ChunkLastState {
		s.stateFetch.requestNextChunk()
		return
	}
	encoded, offered := s.encodedState, &snapshotState{appliedState: appliedState{state: groupstate.New(r.host.workspace)}}
	if s.encodedState = nil; !r.mayAcceptState(chunk) {
		s.stateFetch.endStream(false)
		return
	}
	if err := codec.Decode(encoded, offered); err != nil {
		r.refuseStream(s.stateFetch, err)
		return
	}
	from, to, term := new(uint64(chunk.From)), new(uint64(r.id)), new(chunk.Term)
	// Another replica may have skipped these entries, so their rows must not be lost with the log (G2).
	r.flush()
	r.step(&raftpb.Message{Type: raftpb.MsgHeartbeat.Enum(), From: from, To: to, Term: term, Commit: new(r.findLastCommittedIndex(offered))})
	r.flush()
	r.applyBacklog()
	s.offered = offered
	r.step(&raftpb.Message{Type: raftpb.MsgSnap.Enum(), From: from, To: to, Term: term, Snapshot: offered.membership.toSnapshot(offered.appliedIndex, offered.appliedTerm)})
	r.supportLeader(chunk.From, chunk.Term)
	r.flush()
	if s.offered = nil; !s.isInstalling {
		s.stateFetch.endStream(true)
	}
}

func (r *Replica) refuseStream(f *snapshotFetch, cause error) {
	r.context.Logger.Error("snapshot refused", "group", r.group, "from", f.request.To.Node(), "error", cause)
	f.endStream(false)
}

// findLastCommittedIndex returns the last entry of the log that offered includes. One leader
// created all entries of a term, so each precedes any committed one with a higher index.
func (r *Replica) findLastCommittedIndex(offered *snapshotState) uint64 {
	lastIndexes := map[uint64]uint64{}
	for _, entry := range append(slices.Clip(offered.termBoundaries), wire.EntryID{Term: offered.appliedTerm, Index: offered.appliedIndex}) {
		lastIndexes[entry.Term] = max(lastIndexes[entry.Term], entry.Index)
	}
	index := r.log.GetLastIndex()
	for index > r.commitIndex && index > lastIndexes[r.getEntryTerm(index)] {
		index--
	}
	return index
}

// installSnapshot runs within handleStateChunk, if Raft accepts the offered state.
func (r *Replica) installSnapshot() {
	s := &r.receiver
	r.cancelRowFetch()
	// A running round must not collect a deletion before the version below it is imported.
	r.host.session.InterruptCollection(slices.Concat(r.state.GetOwnership().ListStoredSpans(), s.offered.state.GetOwnership().ListStoredSpans()))
	gaps := r.makeRowGaps(&s.offered.appliedState)
	r.termBoundaries = s.offered.termBoundaries
	r.restoreAppliedState(s.offered.appliedState)
	r.setRowGaps(gaps, s.offered.bases)
	r.countUnconfirmed()
	r.logEpoch = uint64(r.context.Clock.Now())
	r.writeCheckpoint()
	r.host.session.Commit()
	r.host.config.Registry.serial.Add(1)
	s.isInstalling = true
	resumePacing := func() {}
	if r.membership.hasVote(r.id) {
		resumePacing = r.host.config.Store.SuspendFlushPacing() // Commits may wait for the flush.
	}
	r.host.runAfterFlush(func() {
		resumePacing()
		held := r.takeHeldResponses()
		s.isInstalling = false
		if r.context.Metrics.Count(metrics.SnapshotStateInstalled); r.rowGaps == nil {
			r.context.Metrics.Count(metrics.SnapshotInstalled)
		}
		// The record exposes a later rollback of the store to before the snapshot.
		r.appendRecord(nil)
		r.deliverWhenDurable(held)
		s.stateFetch.endStream(true)
		r.activate()
	})
}

// takeHeldResponses includes the later responses that still wait for the log. If one of those
// reached the library first, it would take the snapshot's index for the end of its log.
func (r *Replica) takeHeldResponses() (held []*raftpb.Message) {
	held, r.receiver.heldResponses = r.receiver.heldResponses, nil
	for index := range r.host.unsynced {
		if waiting := &r.host.unsynced[index]; waiting.replica == r && waiting.messages != nil {
			held, waiting.messages = append(held, waiting.messages...), waiting.messages[:0]
		}
	}
	return held
}

// cancelFetch ends the streams of a replica that is destroyed or stopped.
func (r *Replica) cancelFetch() {
	r.receiver.stateFetch.endStream(false)
	r.cancelRowFetch()
}

// runAfterFlush calls done once all that the session has written is durable.
func (h *Host) runAfterFlush(done func()) {
	h.snapshots.flushWaiters = append(h.snapshots.flushWaiters, done)
	h.flushStore()
}

// flushStore shares one flush among all installations that wait for one.
func (h *Host) flushStore() {
	waiters := h.snapshots.flushWaiters
	if h.snapshots.isFlushing || len(waiters) == 0 {
		return
	}
	h.session.Commit()
	h.snapshots.isFlushing, h.snapshots.flushWaiters = true, nil
	var err error
	h.context.RunInBackground(func() { err = h.config.Store.Flush() }, func() {
		if err != nil {
			panic(&mvcc.StorageError{Cause: err})
		}
		h.snapshots.isFlushing = false
		for _, done := range waiters {
			done()
		}
		h.flushStore()
	})
}
