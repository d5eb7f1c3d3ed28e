package node

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lemonfield-pay/parakv/internal/base/codec"
	"github.com/lemonfield-pay/parakv/internal/base/invariants"
	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/base/metrics"
	"github.com/lemonfield-pay/parakv/internal/base/pacing"
	"github.com/lemonfield-pay/parakv/internal/network/wire"
	"github.com/lemonfield-pay/parakv/internal/storage/raftlog"
	"github.com/lemonfield-pay/parakv/internal/transaction/eventloop"
	"github.com/lemonfield-pay/parakv/internal/transaction/router"
)

const (
	// tickInterval is the resolution of timers while a loop has any.
	tickInterval = 10 * time.Millisecond
	idleSleep    = time.Hour
	// targetFrameBytes is the size at which a frame is sent before the end of a batch.
	targetFrameBytes = 256 << 10
)

// machine is the state machines that a loop drives.
type machine interface {
	// observe takes the log's durable position, and whether the directory changed.
	observe(durable raftlog.Position, hasNewDirectory bool)
	handle(envelope *wire.Envelope)
	// tick runs due timers.
	tick()
	// flush turns the handled events into messages and log records.
	flush()
	// finishBatch does work that nothing waits for, and returns the time of the next tick.
	finishBatch() time.Duration
}

type outgoingFrame struct {
	codec.Codec
	to     kv.NodeID
	phases framePhases
	// dueAt is in the future while the frame has only deferrable messages.
	dueAt time.Duration
	// busyUntil is pacing.BusyLinkGap after the last message that could not wait.
	busyUntil time.Duration
	sentAt    time.Duration
	isPending bool
}

// loop handles events in batches. All that a batch sends to one node shares a
// frame, and all that it appends to the log shares a sync.
type loop struct {
	node    *Node
	machine machine
	context *eventloop.Context
	router  *router.Router

	mutex   sync.Mutex
	inbox   inbox
	isWoken bool

	spare inbox
	// own holds messages for this loop, and siblings those for the node's other loops.
	own, spareOwn, siblings codec.Codec
	decoder                 wire.Decoder
	// frames is indexed by node ID, and pendingFrames lists those that are not empty.
	frames        []*outgoingFrame
	pendingFrames []*outgoingFrame
	// incoming and outgoing keep the current envelopes from escaping to the heap.
	incoming, outgoing wire.Envelope

	appendedPosition, confirmedPosition atomic.Uint64
	needsSync                           bool
}

func newLoop(n *Node, index int, m machine) *loop {
	l := &loop{node: n, machine: m, isWoken: true}
	l.context = &eventloop.Context{
		NodeID: n.id, Incarnation: n.run.Incarnation, LoopIndex: index,
		ReadMonotonic: n.environment.ReadMonotonic, ReadWallClock: n.environment.ReadWallClock, Clock: n.clock, Liveness: n.liveness, Directory: n.GetDirectory(),
		Random: rand.New(rand.NewPCG(n.run.ID, uint64(index))), Metrics: n.config.Metrics, Logger: n.config.Logger,
		Send: l.send, RequestRoutes: n.requestRoutes, RunInBackground: l.runInBackground,
	}
	l.context.Load.FixedInterval = n.config.BatchInterval
	l.router = router.New(l.context)
	return l
}

// post queues tasks for the loop and wakes it. Any goroutine may call it.
func (l *loop) post(tasks ...func()) {
	l.mutex.Lock()
	l.inbox.tasks = append(l.inbox.tasks, tasks...)
	l.unlockAndWake()
}

func (l *loop) unlockAndWake() {
	wasWoken := l.isWoken
	l.isWoken = true
	l.mutex.Unlock()
	if !wasWoken {
		l.node.environment.WakeLoop(l.context.LoopIndex)
	}
}

func (l *loop) runInBackground(work, done func()) {
	l.node.environment.RunInBackground(func() {
		work()
		l.post(done)
	})
}

func (l *loop) appendLog(record []byte) raftlog.Position {
	position := l.node.log.Append(record)
	l.appendedPosition.Store(uint64(position))
	l.needsSync = true
	return position
}

func (l *loop) run() time.Duration {
	l.mutex.Lock()
	batch := l.inbox
	l.inbox, l.isWoken = l.spare, false
	l.mutex.Unlock()
	defer func() { l.spare = batch.resetQueues() }()
	if l.node.isSilenced.Load() {
		return idleSleep
	}

	// The monotonic clock may start at zero, which timers use to mean unset.
	l.context.Now = max(l.context.ReadMonotonic(), 1)
	previous, durable := l.context.Directory, l.node.durablePosition.Load()
	l.context.Directory = l.node.GetDirectory()
	l.confirmedPosition.Store(durable)
	l.context.Load.ObservePeerInterval(batch.peerInterval)
	l.machine.observe(raftlog.Position(durable), l.context.Directory != previous)
	for _, source := range batch.sources {
		l.handleEnvelopes(source.node, batch.envelopes[source.start:source.end])
	}
	for _, request := range batch.requests {
		request.runOnShard(l.node.shards[l.context.LoopIndex])
	}
	for _, task := range batch.tasks {
		task()
	}
	l.machine.tick()
	l.router.SendDueCalls() // Requests to this loop share the entries of the other messages.
	for l.handleOwn(); ; l.handleOwn() {
		l.machine.flush()
		if l.router.SendDueCalls(); len(l.own.Buffer()) == 0 {
			break
		}
	}
	l.sendPending()
	dueAt := min(l.machine.finishBatch(), l.router.GetNextSendTime())
	if l.sendPending(); len(l.own.Buffer()) > 0 {
		dueAt = l.context.Now
	}
	for _, frame := range l.pendingFrames {
		dueAt = min(dueAt, frame.dueAt)
	}
	finishedAt := l.context.ReadMonotonic()
	l.context.Load.ObserveRun(l.context.Now, finishedAt)
	l.context.Metrics.Observe(metrics.StageEventBatch, finishedAt-l.context.Now)
	return max(0, dueAt-finishedAt)
}

func (l *loop) handleOwn() {
	for len(l.own.Buffer()) > 0 {
		l.own, l.spareOwn = l.spareOwn, l.own
		l.handleEnvelopes(l.node.id, l.spareOwn.Buffer())
		l.spareOwn.Reset(resetBuffer(l.spareOwn.Buffer()))
	}
}

// handleEnvelopes takes encoded envelopes whose addresses are valid.
func (l *loop) handleEnvelopes(from kv.NodeID, encoded []byte) {
	for envelope := &l.incoming; len(encoded) > 0; {
		kind, body, byteCount, err := envelope.DecodeAddress(encoded)
		if err != nil {
			panic(fmt.Errorf("queued envelope: %w", err))
		}
		if envelope.From = from; kind == wire.KindReadResult || kind == wire.KindScanResult {
			l.context.Metrics.Add(metrics.CallBytes, uint64(byteCount))
		}
		if envelope.Body, err = l.decoder.DecodeBody(kind, body); err != nil {
			l.context.DropMessage(envelope, err)
		} else {
			l.dispatch(envelope)
		}
		invariants.PoisonBytes(encoded[:byteCount])
		encoded = encoded[byteCount:]
	}
}

func (l *loop) dispatch(envelope *wire.Envelope) {
	switch {
	case !envelope.Body.GetKind().IsResponse():
		l.machine.handle(envelope)
	case l.node.isRelayed(envelope):
		l.send(envelope.Origin, *envelope)
	default:
		l.router.HandleResponse(envelope)
	}
}

func (l *loop) send(to kv.NodeID, envelope wire.Envelope) {
	if envelope.Body = l.node.filterMessage(to, envelope.Body); envelope.Body == nil {
		return
	}
	l.outgoing = envelope
	l.outgoing.From = l.node.id
	if to == l.node.id {
		if l.node.findLoop(&l.outgoing, envelope.Body.GetKind()) == l {
			l.outgoing.Code(&l.own)
		} else {
			l.outgoing.Code(&l.siblings)
		}
		return
	}
	if l.context.Directory.FindNode(to) == nil {
		return // The node has no known address until a newer directory arrives.
	}
	frame := l.getOrCreateFrame(to)
	if len(frame.Buffer()) == 0 {
		frame.Reset(append(frame.Buffer(), make([]byte, wire.FrameHeaderBytes)...))
		frame.dueAt = l.context.Now + pacing.MaxDeferral
	}
	if envelope.MayWait {
		frame.dueAt = min(frame.dueAt, frame.busyUntil)
		if pacing.LimitsDuplicates && frame.busyUntil <= l.context.Now {
			frame.busyUntil = l.context.Now + pacing.BusyLinkGap
		}
	} else if !envelope.Body.GetKind().IsDeferrable() {
		frame.dueAt, frame.busyUntil = 0, l.context.Now+pacing.BusyLinkGap
	}
	if !frame.isPending {
		frame.isPending, l.pendingFrames = true, append(l.pendingFrames, frame)
	}
	l.outgoing.Code(&frame.Codec)
	frame.phases.addMessage(envelope.Body.GetKind())
	if len(frame.Buffer()) >= targetFrameBytes {
		l.sendFrame(frame)
	}
}

func (l *loop) getOrCreateFrame(to kv.NodeID) *outgoingFrame {
	if int(to) >= len(l.frames) {
		l.frames = append(l.frames, make([]*outgoingFrame, int(to)+1-len(l.frames))...)
	}
	if l.frames[to] == nil {
		l.frames[to] = &outgoingFrame{to: to}
	}
	return l.frames[to]
}

// sendFrame writes the header last, so that its clock covers every message.
func (l *loop) sendFrame(frame *outgoingFrame) {
	encoded := frame.Buffer()
	if len(encoded) == 0 {
		return
	}
	frame.Reset(encoded[:0])
	header := wire.FrameHeader{Clock: l.node.clock.Peek(), RunID: l.node.run.ID, Incarnation: uint64(l.node.run.Incarnation), LogPosition: l.node.durablePosition.Load()}
	header.BatchInterval = uint64(l.context.Load.GetFanOutInterval())
	header.Code(&frame.Codec)
	l.context.Load.ObserveFrame(frame.sentAt)
	frame.sentAt = l.context.Now
	// An append, a snapshot or an eviction would change the data of an abandoned node.
	if !l.node.isSilenced.Load() && (l == l.node.control.loop || !l.node.liveness.IsFenced(frame.to)) {
		l.node.environment.SendFrame(l.context.LoopIndex, frame.to, encoded)
		l.context.Metrics.Count(metrics.FrameSent)
		frame.phases.countFrame(l.context.Metrics)
	}
	if cap(encoded) > targetFrameBytes {
		encoded = nil
	}
	frame.Reset(encoded[:0])
}

func (l *loop) sendPending() {
	if encoded := l.siblings.Buffer(); len(encoded) > 0 {
		if err := l.node.distributeEnvelopes(l.node.id, nil, encoded); err != nil {
			panic(fmt.Errorf("envelope for another loop: %w", err))
		}
		l.siblings.Reset(resetBuffer(encoded))
	}
	if l.needsSync {
		l.needsSync = false
		l.node.environment.RequestLogSync(l.context.LoopIndex)
	}
	l.pendingFrames = slices.DeleteFunc(l.pendingFrames, func(frame *outgoingFrame) bool {
		if frame.isPending = frame.dueAt > l.context.Now; !frame.isPending {
			l.sendFrame(frame)
		}
		return !frame.isPending
	})
}
