package replica

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3"

	"github.com/lemonfield-pay/parakv/internal/base/codec"
	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/base/metrics"
	"github.com/lemonfield-pay/parakv/internal/network/wire"
	"github.com/lemonfield-pay/parakv/internal/storage/mvcc"
)

const (
	// maxRunningSnapshots limits the streams that one event loop sends at a time.
	maxRunningSnapshots = 8
	chunkResendInterval = 250 * time.Millisecond
	// snapshotTimeout is how long the follower may leave a chunk unanswered, and
	// importTimeout how long it may answer that it is still importing it.
	snapshotTimeout = 5 * time.Second
	importTimeout   = 2 * time.Minute
)

const (
	// pacedChunkBytes keeps a chunk from delaying the commits that share its connection.
	pacedChunkBytes = 128 << 10
	// pacingBurst covers the time between two ticks.
	pacingBurst = 20 * time.Millisecond
)

// snapshotSender streams a group to a follower whose entries were dropped. Stored
// rows never change, so it sends only those that the follower may lack, and then
// the group's image.
type snapshotSender struct {
	replica  *Replica
	follower *follower
	exporter *mvcc.Exporter
	// encodedImage is the part of the image that is not yet sent.
	encodedImage []byte
	// chunk is the last one sent.
	chunk                            *wire.SnapshotChunk
	firstSentAt, sentAt, respondedAt time.Duration
	isReading, isCancelled           bool
	// isPaced is set if the rate limit applies, and isThrottled while the next chunk waits for it.
	isPaced, isThrottled bool
}

type snapshotScheduler struct {
	queued, running []*snapshotSender
	// flushWaiters wait for the next flush of the store, after an installation.
	flushWaiters []func()
	isFlushing   bool
	// pacedUntil is when the chunks sent so far would have ended at the rate limit.
	pacedUntil time.Duration
}

func (r *Replica) isSendingSnapshot() bool {
	return r.leadership != nil && slices.ContainsFunc(r.leadership.followers, func(f *follower) bool {
		return f.snapshot != nil && f.snapshot.chunk != nil
	})
}

func (r *Replica) queueSnapshot(to kv.ReplicaID) {
	if r.leadership == nil || r.isWitness() {
		return
	}
	if f := r.findFollower(to); f != nil && f.snapshot == nil {
		f.snapshot = &snapshotSender{replica: r, follower: f}
		r.host.snapshots.queued = append(r.host.snapshots.queued, f.snapshot)
		r.host.startSnapshots()
	}
}

func (h *Host) startSnapshots() {
	for len(h.snapshots.queued) > 0 && len(h.snapshots.running) < maxRunningSnapshots {
		s := h.snapshots.queued[0]
		h.snapshots.queued = h.snapshots.queued[1:]
		if s.isCancelled {
			continue
		}
		h.snapshots.running = append(h.snapshots.running, s)
		s.chunk = &wire.SnapshotChunk{From: s.replica.id, To: s.follower.id, Term: s.replica.term, StreamID: uint64(h.context.Clock.Now())}
		s.chunk.GainID = s.replica.state.GetOwnership().GainID
		s.chunk.TermBoundaries = s.replica.termBoundaries
		s.sendChunk(wire.ChunkOffer, nil)
	}
}

// cancelSnapshot detaches the follower's stream. tickSnapshots frees its slot.
func (h *Host) cancelSnapshot(f *follower) {
	if f.snapshot != nil {
		f.snapshot.isCancelled = true
		f.snapshot = nil
	}
}

func (h *Host) tickSnapshots() {
	now := h.context.Now
	h.snapshots.running = slices.DeleteFunc(h.snapshots.running, func(s *snapshotSender) bool {
		switch {
		case s.isReading:
			return false
		case s.isCancelled:
		case s.isThrottled:
			s.sendNextChunk()
		case now-max(s.firstSentAt, s.respondedAt) >= snapshotTimeout || now-s.firstSentAt >= importTimeout ||
			h.context.Liveness.IsSuspected(s.follower.id.Node()):
			s.finish(raft.SnapshotFailure)
		case now-s.sentAt >= chunkResendInterval:
			s.sentAt = now
			s.replica.send(s.follower.id, s.chunk)
		}
		if s.isCancelled {
			s.closeExporter()
		}
		return s.isCancelled
	})
	h.startSnapshots()
}

func (s *snapshotSender) closeExporter() {
	if s.exporter != nil {
		s.exporter.Close()
		s.exporter = nil
	}
}

func (s *snapshotSender) finish(status raft.SnapshotStatus) {
	r := s.replica
	r.host.cancelSnapshot(s.follower)
	r.getRaft().ReportSnapshot(uint64(s.follower.id), status)
	r.ScheduleFlush()
	r.activate()
}

func (s *snapshotSender) sendChunk(chunkType wire.ChunkType, data []byte) {
	s.chargeChunk(len(data))
	next := *s.chunk
	next.Index, next.Type, next.Data = next.Index+1, chunkType, data
	s.chunk, s.firstSentAt, s.sentAt = &next, s.replica.context.Now, s.replica.context.Now
	s.replica.send(s.follower.id, s.chunk)
}

func (r *Replica) handleSnapshotAck(ack *wire.SnapshotAck) {
	if r.leadership == nil {
		return
	}
	for _, f := range r.leadership.followers {
		s := f.snapshot
		if s == nil || s.chunk == nil || s.isReading || s.isThrottled || s.chunk.StreamID != ack.StreamID {
			continue
		}
		if s.respondedAt = r.context.Now; s.chunk.Index != ack.Index {
			continue
		}
		switch s.chunk.Type {
		case wire.ChunkOffer:
			if s.chunk.GainID != r.state.GetOwnership().GainID {
				s.finish(raft.SnapshotFailure) // The follower has answered for other spans.
				continue
			}
			r.host.session.Commit()
			captured := r.getImage()
			s.encodedImage = codec.Append(nil, &captured)
			s.exporter = r.host.config.Store.NewExporter(mvcc.ExportSource{
				Spans: r.state.GetOwnership().ListStoredSpans(), Threshold: r.state.GetStoredThreshold(), LockTimestamps: r.state.ListLockTimestamps(),
			}, ack.Since)
			s.sendNextChunk()
		case wire.ChunkLastState:
			r.context.Metrics.Count(metrics.SnapshotSent)
			s.finish(raft.SnapshotFinish)
		default:
			s.sendNextChunk()
		}
	}
}

func (s *snapshotSender) sendNextChunk() {
	chunkBytes := s.limitChunk()
	if s.isThrottled = chunkBytes == 0; s.isThrottled {
		return
	}
	if s.exporter == nil {
		data := s.encodedImage[:min(chunkBytes, len(s.encodedImage))]
		if s.encodedImage = s.encodedImage[len(data):]; len(s.encodedImage) > 0 {
			s.sendChunk(wire.ChunkState, data)
		} else {
			s.sendChunk(wire.ChunkLastState, data)
		}
		return
	}
	var data []byte
	var isDone bool
	var err error
	s.isReading = true
	s.replica.context.RunInBackground(func() { data, isDone, err = s.exporter.ReadChunk(chunkBytes) }, func() {
		if s.isReading = false; err != nil {
			panic(&mvcc.StorageError{Cause: err})
		}
		if isDone {
			s.closeExporter()
		}
		switch {
		case s.isCancelled:
		case len(data) == 0:
			s.sendNextChunk()
		default:
			s.sendChunk(wire.ChunkRows, data)
		}
	})
}

// limitChunk returns the size of the next chunk, or zero if it must wait. Only a
// copy for a group with three healthy voters is limited; a repair is urgent.
func (s *snapshotSender) limitChunk() int {
	r := s.replica
	switch s.isPaced = !r.isUnderReplicated(); {
	case !s.isPaced:
		return r.host.config.SnapshotChunkBytes
	case r.host.snapshots.pacedUntil > r.context.Now+pacingBurst:
		return 0
	default:
		return min(r.host.config.SnapshotChunkBytes, pacedChunkBytes)
	}
}

func (s *snapshotSender) chargeChunk(byteCount int) {
	if context, pacedUntil := s.replica.context, &s.replica.host.snapshots.pacedUntil; s.isPaced {
		*pacedUntil = max(*pacedUntil, context.Now) + time.Duration(byteCount)*time.Second/time.Duration(context.Directory.Settings.CopyBytesPerSecond)
	}
}
