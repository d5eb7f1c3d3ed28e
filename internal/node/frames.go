package node

import (
	"slices"
	"time"

	"github.com/lemonfield-pay/parakv/internal/base/bufferpool"
	"github.com/lemonfield-pay/parakv/internal/base/codec"
	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/base/metrics"
	"github.com/lemonfield-pay/parakv/internal/base/pacing"
	"github.com/lemonfield-pay/parakv/internal/base/tracing"
	"github.com/lemonfield-pay/parakv/internal/network/wire"
)

// targetFrameBytes is the size at which a frame is sent before the end of a batch.
const targetFrameBytes = 256 << 10

// outgoingFrame collects a runner's messages to one node.
type outgoingFrame struct {
	codec.Codec
	to     kv.NodeID
	phases framePhases
	// dueAt is in the future while the frame has only deferrable messages.
	dueAt time.Duration
	// busyUntil is the link gap after the last message that could not wait.
	busyUntil time.Duration
	// sentAt is the time of the last frame, and batchSentAt that of the last with Prepares.
	sentAt, batchSentAt time.Duration

	isPending bool
}

func (r *runner) addEnvelope(to kv.NodeID, envelope *wire.Envelope) {
	frame, kind, linkGap := r.getOrCreateFrame(to), envelope.Body.GetKind(), r.pacing.GetLinkGap()
	if len(frame.Buffer()) == 0 {
		frame.Reset(append(frame.Buffer(), make([]byte, wire.FrameHeaderBytes)...))
		frame.dueAt = r.now + max(pacing.MaxDeferral, linkGap)
	}
	switch {
	case envelope.MayWait:
		if frame.dueAt = min(frame.dueAt, frame.busyUntil); frame.busyUntil <= r.now && r.pacing.HasLongInterval() {
			frame.busyUntil = r.now + linkGap
		}
	case kind.IsDeferrable():
	case kind == wire.KindPrepareBatch:
		frame.dueAt, frame.busyUntil, frame.batchSentAt = 0, r.now+linkGap, r.now
	case kind == wire.KindBatchResult:
		frame.dueAt, frame.busyUntil = min(frame.dueAt, r.pacing.ScheduleResult(r.now, frame.batchSentAt)), r.now+linkGap
	case isPacedBySender(kind) || r.loop == r.loop.node.control.loop:
		frame.dueAt, frame.busyUntil = 0, r.now+linkGap
	default:
		frame.dueAt, frame.busyUntil = min(frame.dueAt, r.pacing.ScheduleStrayFrame(frame.sentAt)), r.now+linkGap
	}
	if !frame.isPending {
		frame.isPending, r.pendingFrames = true, append(r.pendingFrames, frame)
	}
	if byteCount := estimateDataBytes(envelope.Body); byteCount >= bufferpool.MinLargeBytes {
		// The margin is for the fields around the data.
		byteCount += byteCount / 64
		frame.Reset(slices.Grow(bufferpool.GrowLarge(frame.Buffer(), byteCount), byteCount))
	}
	envelope.Code(&frame.Codec)
	frame.phases.addMessage(kind)
	if len(frame.Buffer()) >= targetFrameBytes {
		r.sendFrame(frame)
	}
}

// estimateDataBytes returns about the size of a message that may carry a piece of a large request, and zero for any other.
func estimateDataBytes(message wire.Message) (byteCount int) {
	switch message := message.(type) {
	case *wire.Raft:
		for index := range message.Entries {
			byteCount += len(message.Entries[index].Data)
		}
	case *wire.PrepareBatch:
		if last := len(message.Items) - 1; last >= 0 {
			byteCount = message.Items[last].Prepare.CountBytes() // A large Prepare ends its batch.
		}
	case *wire.ReadResult:
		for index := range message.Versions {
			byteCount += len(message.Versions[index].Value)
		}
	case *wire.SnapshotChunk:
		byteCount = len(message.Data)
	case *wire.ScanResult:
		for index := range message.Rows {
			byteCount += message.Rows[index].CountBytes()
		}
	}
	return byteCount
}

// isPacedBySender reports whether messages of the kind leave a few times per batch interval.
func isPacedBySender(kind wire.Kind) bool {
	return kind.IsForReplica() && !kind.IsRequest() && kind != wire.KindStale && kind != wire.KindProgress
}

func (r *runner) getOrCreateFrame(to kv.NodeID) *outgoingFrame {
	if int(to) >= len(r.frames) {
		r.frames = append(r.frames, make([]*outgoingFrame, int(to)+1-len(r.frames))...)
	}
	if r.frames[to] == nil {
		r.frames[to] = &outgoingFrame{to: to}
	}
	return r.frames[to]
}

// sendFrame writes the header last, so that its clock covers every message.
func (r *runner) sendFrame(frame *outgoingFrame) {
	n, encoded := r.loop.node, frame.Buffer()
	if len(encoded) == 0 {
		return
	}
	frame.Reset(encoded[:0])
	d := n.GetDirectory()
	header := wire.FrameHeader{
		Clock: n.clock.Peek(), RunID: n.run.ID, Incarnation: uint64(n.run.Incarnation), LogPosition: n.durablePosition.Load(),
		QueueDelay: uint64(r.queueDelay), Queueing: uint64(r.pacing.GetQueueing()),
		DirectoryVersion: d.Version, RestoreState: d.Maintenance.GetRestoreState(),
		HistoryID: d.GetHistoryID(d.Version), AbandonedNodeCount: uint64(len(n.listAbandonedNodes())),
		Bulk:    r.loop.context.Bulk.MakeReport(r.now),
		BatchAt: tracing.MakeInstant(r.now), SentAt: tracing.MakeInstant(n.environment.ReadMonotonic()),
	}
	header.Code(&frame.Codec)
	frame.sentAt = r.now
	// An append, a snapshot or an eviction would change the data of an abandoned node.
	if !n.isProcessingDisabled.Load() && (r.loop == n.control.loop || !n.liveness.IsFenced(frame.to)) {
		n.environment.SendFrame(r.loop.context.LoopIndex, frame.to, encoded)
		r.loop.context.Metrics.Count(metrics.FrameSent)
		frame.phases.countFrame(r.loop.context.Metrics)
	}
	if cap(encoded) > targetFrameBytes {
		bufferpool.FreeLarge(encoded)
		encoded = nil
	}
	frame.Reset(encoded[:0])
}

// sendPending starts the log's sync, and sends the frames that are due at deadline.
func (r *runner) sendPending(deadline time.Duration) {
	if r.needsSync {
		r.needsSync = false
		r.loop.node.environment.RequestLogSync(r.loop.context.LoopIndex)
	}
	r.pendingFrames = slices.DeleteFunc(r.pendingFrames, func(frame *outgoingFrame) bool {
		if frame.isPending = frame.dueAt > deadline; !frame.isPending {
			r.sendFrame(frame)
		}
		return !frame.isPending
	})
}
