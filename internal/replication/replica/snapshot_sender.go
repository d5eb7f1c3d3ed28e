package replica

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3"

	"github.com/lemonfield-pay/parakv/internal/base/bufferpool"
	"github.com/lemonfield-pay/parakv/internal/base/codec"
	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/base/metrics"
	"github.com/lemonfield-pay/parakv/internal/network/wire"
	"github.com/lemonfield-pay/parakv/internal/storage/mvcc"
)

const (
	// One event loop sends at most this many streams of states and of rows at a time.
	maxStateSenderCount = 8
	maxRowSenderCount   = 4 * maxRowFetchCount
	// streamProbeInterval is how often an offer or the latest request is repeated.
	streamProbeInterval = 250 * time.Millisecond
	// senderTimeout is how long the receiver may send no request.
	senderTimeout = 5 * time.Second
	// maxStateBackoff is the longest wait after a follower has refused a state.
	maxStateBackoff = 2 * time.Second
)

// stateBackoff spaces the states that a follower refuses, each of which the leader has to capture and encode.
type stateBackoff struct{ endsAt, nextDelay time.Duration }

func (b *stateBackoff) observeRefusal(now time.Duration) {
	b.endsAt, b.nextDelay = now+b.nextDelay, min(max(2*b.nextDelay, streamProbeInterval), maxStateBackoff)
}

// snapshotSender responds to the requests of one stream. A leader offers its state to a
// follower whose entries were dropped. Any replica that has the rows provides them.
type snapshotSender struct {
	replica *Replica
	// follower is set for a state, and exporter for rows that remain to be read.
	follower *follower
	exporter *mvcc.Exporter
	// encodedState is the part of the state that is not yet sent.
	encodedState []byte
	// chunk is the offer, or the chunk of the latest request.
	chunk                  wire.SnapshotChunk
	offeredAt, requestedAt time.Duration
	isReading, isCancelled bool
	// startedAt is set only for rows.
	startedAt time.Duration
}

type snapshotScheduler struct {
	queued, running []*snapshotSender
	fetches         []*snapshotFetch
	// flushWaiters wait for the next flush of the store, after an installation.
	flushWaiters []func()
	isFlushing   bool
	saver        progressSaver
	// copyCheckCount counts the running steps of comparisons.
	copyCheckCount int
	// No rows are requested before rowsPausedUntil, nor limited ones before rateLimitedUntil.
	rowsPausedUntil, rateLimitedUntil time.Duration
}

func (r *Replica) isSendingSnapshot() bool {
	return r.leadership != nil && slices.ContainsFunc(r.leadership.followers, func(f *follower) bool {
		return f.snapshot != nil && f.snapshot.chunk.Index > 0
	})
}

func (r *Replica) queueSnapshot(to kv.ReplicaID) {
	if r.leadership == nil || r.isLogOnly() {
		return
	}
	switch f := r.findFollower(to); {
	case f == nil || f.snapshot != nil:
	case r.context.Now < f.stateBackoff.endsAt:
		r.replayAndGetRaft().ReportSnapshot(uint64(to), raft.SnapshotFailure) // The next probe asks again.
	default:
		f.snapshot = &snapshotSender{replica: r, follower: f}
		r.host.snapshots.queued = append(r.host.snapshots.queued, f.snapshot)
		r.host.startSnapshots()
	}
}

func (h *Host) countSenders() (stateCount, rowCount int) {
	for _, s := range h.snapshots.running {
		if s.follower != nil && !s.isCancelled {
			stateCount++
		} else if s.exporter != nil {
			rowCount++
		}
	}
	return stateCount, rowCount
}

func (h *Host) startSnapshots() {
	for stateCount, _ := h.countSenders(); len(h.snapshots.queued) > 0 && stateCount < maxStateSenderCount; {
		s := h.snapshots.queued[0]
		h.snapshots.queued = h.snapshots.queued[1:]
		if s.isCancelled {
			continue
		}
		stateCount++
		h.snapshots.running = append(h.snapshots.running, s)
		s.chunk = wire.SnapshotChunk{From: s.replica.id, To: s.follower.id, Term: s.replica.term, StreamID: uint64(h.context.Clock.Now())}
		s.requestedAt = h.context.Now
		s.sendOffer()
	}
}

func (s *snapshotSender) sendOffer() {
	offer := s.chunk
	offer.GainID, offer.TermBoundaries = s.replica.state.GetOwnership().GainID, s.replica.listOfferedTermBoundaries()
	s.offeredAt = s.replica.context.Now
	s.replica.send(offer.To, &offer)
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
		case s.replica.isDestroyed || now-s.requestedAt >= senderTimeout || s.isReceiverLost():
			s.endStream(raft.SnapshotFailure)
		case s.chunk.Index == 0 && now-s.offeredAt >= streamProbeInterval:
			s.sendOffer()
		}
		if s.isCancelled {
			s.closeExporter()
		}
		if s.isCancelled && s.follower == nil {
			bufferpool.FreeLarge(s.chunk.Data)
		}
		return s.isCancelled
	})
	h.startSnapshots()
}

func (s *snapshotSender) isReceiverLost() bool {
	context := s.replica.context
	return context.Liveness.IsSuspected(s.chunk.To.Node()) && (s.follower != nil || !isWithinGracePeriod(s.startedAt, s.requestedAt, context.Now))
}

func (s *snapshotSender) closeExporter() {
	if s.exporter != nil {
		s.exporter.Close()
		s.exporter = nil
	}
}

func (s *snapshotSender) endStream(status raft.SnapshotStatus) {
	if s.isCancelled = true; s.follower == nil {
		return
	}
	r := s.replica
	r.host.cancelSnapshot(s.follower)
	r.replayAndGetRaft().ReportSnapshot(uint64(s.follower.id), status)
	r.ScheduleFlush()
	r.activate()
}

func (r *Replica) handleSnapshotRequest(request *wire.SnapshotRequest) {
	var s *snapshotSender
	if index := slices.IndexFunc(r.host.snapshots.running, func(s *snapshotSender) bool {
		return s.replica == r && s.chunk.To == request.From && s.chunk.StreamID == request.StreamID && !s.isCancelled
	}); index >= 0 {
		s = r.host.snapshots.running[index]
	} else if request.TargetBytes == 0 {
		return
	} else if s = r.startRowSender(request); s == nil {
		r.send(request.From, &wire.SnapshotChunk{From: r.id, To: request.From, StreamID: request.StreamID, Type: wire.ChunkRefused})
		return
	}
	s.requestedAt = r.context.Now
	isLast := !s.isReading && (s.chunk.Type == wire.ChunkLastState || s.chunk.Type == wire.ChunkLastRows)
	switch isNext := request.Index == s.chunk.Index+1; {
	case request.TargetBytes == 0 && isNext && isLast && s.follower != nil:
		r.context.Metrics.Count(metrics.SnapshotSent)
		s.follower.stateBackoff = stateBackoff{}
		s.endStream(raft.SnapshotFinish)
	case request.TargetBytes == 0:
		if s.follower != nil {
			s.follower.stateBackoff.observeRefusal(r.context.Now)
		}
		s.endStream(raft.SnapshotFailure)
	case isNext && !isLast && !s.isReading:
		s.chunk.Index, s.chunk.Attempt = request.Index, request.Attempt
		s.readChunk(min(int(request.TargetBytes), saturatedChunkFactor*r.host.config.SnapshotChunkBytes))
	case request.Index != s.chunk.Index:
	case s.isReading:
		s.sendStatus(wire.ChunkPending)
	case request.Attempt > s.chunk.Attempt:
		s.chunk.Attempt, s.chunk.ReadDuration = request.Attempt, 0
		r.send(request.From, &s.chunk)
	default:
		s.sendStatus(wire.ChunkSent)
	}
}

func (s *snapshotSender) sendStatus(status wire.ChunkType) {
	message := s.chunk
	message.Type, message.Data = status, nil
	s.replica.send(message.To, &message)
}

// canProvideRows reports whether the store has the rows of all requested gaps.
func (r *Replica) canProvideRows(request *wire.RowRequest) bool {
	lacksGap := func(gap wire.RowGap) bool {
		return gap.Last.Index > r.appliedIndex || gap.Last.Term > r.appliedTerm || (r.rowGaps != nil && r.rowGaps.overlaps(gap))
	}
	return r.isInitialized() && !r.isLogOnly() && !slices.ContainsFunc(request.Gaps, lacksGap) && request.Generation == r.state.GetOwnership().GetGeneration()
}

// startRowSender returns nil to refuse the request. Stored rows never change, so
// the stream has only those that the receiver may lack.
func (r *Replica) startRowSender(request *wire.SnapshotRequest) *snapshotSender {
	h := r.host
	if _, rowCount := h.countSenders(); request.Rows == nil || request.Index != 1 || rowCount >= maxRowSenderCount || !r.canProvideRows(request.Rows) {
		return nil
	}
	exported := h.makeExportRequest(request.Rows)
	if !exported.Keys.IsRowInterval() {
		return nil
	}
	source := mvcc.ExportSource{Spans: r.state.GetOwnership().ListStoredSpans(), Threshold: r.state.GetStoredThreshold(), LockTimestamps: r.state.ListLockTimestamps()}
	if r.rowGaps != nil {
		source.Threshold, source.IncompleteSpans = min(source.Threshold, r.rowGaps.complete), r.getGainedSpans()
	}
	h.session.Commit()
	s := &snapshotSender{
		replica: r, exporter: h.config.Store.NewExporter(source, exported), startedAt: r.context.Now,
		chunk: wire.SnapshotChunk{From: r.id, To: request.From, StreamID: request.StreamID, AppliedIndex: r.appliedIndex, ExporterID: uint64(h.context.Clock.Now())},
	}
	// Another loop may clear spans at any time, so this check follows the exporter's view.
	if !r.hasAppliedKnownHandovers() {
		s.closeExporter()
		return nil
	}
	h.snapshots.running = append(h.snapshots.running, s)
	return s
}

func (s *snapshotSender) readChunk(targetBytes int) {
	switch {
	case s.follower == nil:
		s.readRows(targetBytes)
	case s.chunk.Index == 1:
		s.encodeState(targetBytes)
	default:
		s.sendState(targetBytes, 0)
	}
}

// readInBackground calls done with the duration of read.
func (s *snapshotSender) readInBackground(read func(), done func(time.Duration)) {
	context := s.replica.context
	startedAt := context.Now
	s.isReading = true
	context.RunInBackground(read, func() {
		s.isReading = false
		done(context.Now - startedAt)
	})
}

// encodeState captures the state on the loop, and leaves its megabytes of resolution markers to a worker.
func (s *snapshotSender) encodeState(targetBytes int) {
	r := s.replica
	captured := snapshotState{appliedState: r.getAppliedState(), termBoundaries: r.termBoundaries, bases: r.state.ListBases()}
	captured.state, captured.capture = nil, r.state.CaptureState()
	s.chunk.GainID = r.state.GetOwnership().GainID
	s.readInBackground(func() { s.encodedState = codec.Append(nil, &captured) }, func(duration time.Duration) {
		captured.capture.ReleaseCapture()
		s.sendState(targetBytes, duration)
	})
}

func (s *snapshotSender) sendState(targetBytes int, readDuration time.Duration) {
	data, chunkType := s.encodedState[:min(targetBytes, len(s.encodedState))], wire.ChunkState
	if s.encodedState = s.encodedState[len(data):]; len(s.encodedState) == 0 {
		chunkType = wire.ChunkLastState
	}
	s.sendChunk(chunkType, data, readDuration)
}

func (s *snapshotSender) readRows(targetBytes int) {
	// The receiver has the previous chunk. The margin is for the last row or block.
	data := bufferpool.GrowLarge(s.chunk.Data[:0], targetBytes+targetBytes/8)
	var isDone bool
	var err error
	exportChunk := func() {
		data, isDone, err = s.exporter.ReadChunk(data, targetBytes)
		s.replica.host.config.WaitForCopy(len(data))
	}
	s.readInBackground(exportChunk, func(duration time.Duration) {
		if err != nil {
			panic(&mvcc.StorageError{Cause: err})
		}
		chunkType := wire.ChunkRows
		if isDone {
			chunkType = wire.ChunkLastRows
			s.closeExporter()
		}
		s.sendChunk(chunkType, data, duration)
	})
}

func (s *snapshotSender) sendChunk(chunkType wire.ChunkType, data []byte, readDuration time.Duration) {
	if !s.isCancelled {
		s.chunk.Type, s.chunk.Data, s.chunk.ReadDuration = chunkType, data, readDuration
		s.chunk.LoopDelay = s.replica.host.config.GetLoopDelay()
		s.replica.send(s.chunk.To, &s.chunk)
	}
}
