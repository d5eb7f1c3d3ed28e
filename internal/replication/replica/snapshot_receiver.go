package replica

import (
	"errors"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/lemonfield-pay/parakv/internal/base/codec"
	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/base/metrics"
	"github.com/lemonfield-pay/parakv/internal/network/wire"
	"github.com/lemonfield-pay/parakv/internal/storage/mvcc"
	"github.com/lemonfield-pay/parakv/internal/transaction/groupstate"
)

// snapshotReceiver is a follower's end of a snapshot stream. Rows go straight to
// the store: they are committed facts, so a stream that stops halfway leaves
// nothing wrong. The image then replaces the checkpoint in one write.
type snapshotReceiver struct {
	// ack acknowledges the last chunk that was processed.
	ack          wire.SnapshotAck
	leader       kv.ReplicaID
	encodedImage []byte
	// offered is the image while Raft decides whether to accept it.
	offered *image
	// isInstalling is set until the new checkpoint is durable. No response
	// leaves the replica meanwhile.
	isInstalling  bool
	heldResponses []*raftpb.Message
	// isImporting is set while a chunk of rows is written in the background.
	isImporting bool
	// gainID is that of the latest offer.
	gainID kv.HandoverID
}

func (r *Replica) handleSnapshotChunk(chunk *wire.SnapshotChunk) {
	s := &r.receiver
	if s.isImporting && chunk.StreamID == s.ack.StreamID {
		r.send(s.leader, new(s.ack)) // The repeated acknowledgement keeps the sender waiting.
	}
	if r.isWitness() && !r.isInitialized() {
		return // The node takes no new replica.
	}
	if s.isInstalling || s.isImporting || r.lacksSpaceForRows() || chunk.Term < r.term || !r.host.isDirectoryCurrent(chunk.GainID) {
		return
	}
	if chunk.Type == wire.ChunkOffer && chunk.StreamID != s.ack.StreamID {
		if r.detectSnapshotContradiction(chunk) {
			return
		}
		s.ack, s.encodedImage = wire.SnapshotAck{StreamID: chunk.StreamID, Index: chunk.Index, Since: r.state.GetCompleteTimestamp()}, nil
		if s.gainID = chunk.GainID; r.hasMissedGain() {
			// The complete timestamp says nothing about keys that this replica has not gained.
			s.ack.Since = 0
			r.host.session.InterruptCollection()
		}
	}
	if chunk.StreamID != s.ack.StreamID {
		return
	}
	s.leader = chunk.From
	switch {
	case chunk.Index != s.ack.Index+1:
		r.send(s.leader, new(s.ack))
	case chunk.Type == wire.ChunkRows:
		r.importRows(chunk.Data)
	default:
		r.finishChunk(r.processChunk(chunk))
	}
}

func (r *Replica) finishChunk(err error) {
	s := &r.receiver
	if err != nil {
		r.context.Logger.Error("snapshot refused", "group", r.group, "from", s.leader.Node(), "error", err)
		*s = snapshotReceiver{}
		return
	}
	if s.ack.Index++; !s.isInstalling {
		r.send(s.leader, new(s.ack))
	}
}

// importRows acknowledges the chunk once the store has taken it, so a stream slows
// down to the pace of the flushes and never blocks the loop.
func (r *Replica) importRows(chunk []byte) {
	s, since := &r.receiver, r.receiver.ack.Since
	if since != 0 {
		since = max(since, r.state.GetCompleteTimestamp())
	}
	// A pending ClearSpans must precede the rows.
	r.host.session.Commit()
	s.isImporting = true
	rows := r.host.config.Store.NewImport(chunk, since)
	var err error
	r.context.RunInBackground(func() { err = rows.Run() }, func() {
		s.isImporting = false
		if failure, hasFailed := errors.AsType[*mvcc.StorageError](err); hasFailed {
			panic(failure)
		}
		switch {
		case r.isDestroyed:
		case errors.Is(err, mvcc.ErrSpansCleared):
			r.importRows(chunk)
		default:
			r.finishChunk(err)
		}
	})
}

func (r *Replica) processChunk(chunk *wire.SnapshotChunk) error {
	s := &r.receiver
	if s.encodedImage = append(s.encodedImage, chunk.Data...); chunk.Type != wire.ChunkLastState {
		return nil
	}
	s.offered = &image{state: groupstate.New(r.host.workspace)}
	if err := codec.Decode(s.encodedImage, s.offered); err != nil {
		return err
	}
	if r.flush(); s.offered.appliedIndex > r.appliedIndex {
		r.termBoundaries = slices.Clone(chunk.TermBoundaries)
	}
	r.step(&raftpb.Message{
		Type: raftpb.MsgSnap.Enum(), From: new(uint64(chunk.From)), To: new(uint64(r.id)), Term: new(chunk.Term),
		Snapshot: s.offered.membership.toSnapshot(s.offered.appliedIndex, s.offered.appliedTerm),
	})
	r.supportLeader(chunk.From, chunk.Term)
	r.flush()
	s.offered, s.encodedImage = nil, nil
	return nil
}

// installSnapshot runs within processChunk, if Raft accepts the offered image.
func (r *Replica) installSnapshot() {
	s := &r.receiver
	r.restoreImage(*s.offered)
	r.countUnconfirmed()
	r.logEpoch = uint64(r.context.Clock.Now())
	r.writeCheckpoint()
	r.host.session.Commit()
	r.host.config.Registry.serial.Add(1)
	s.isInstalling = true
	r.host.snapshots.flushWaiters = append(r.host.snapshots.flushWaiters, func() {
		held := s.heldResponses
		s.isInstalling, s.heldResponses = false, nil
		r.context.Metrics.Count(metrics.SnapshotInstalled)
		// The record exposes a later rollback of the store to before the snapshot.
		r.appendRecord(nil)
		r.deliverWhenDurable(held)
		r.send(s.leader, new(s.ack))
		r.activate()
	})
	r.host.flushStore()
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

// hasMissedGain reports whether a snapshot was offered for keys that the replica has not gained.
func (r *Replica) hasMissedGain() bool { return r.receiver.gainID > r.state.GetOwnership().GainID }
