package node

import (
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lemonfield-pay/parakv/internal/base/codec"
	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/base/metrics"
	"github.com/lemonfield-pay/parakv/internal/network/wire"
	"github.com/lemonfield-pay/parakv/internal/storage/raftlog"
	"github.com/lemonfield-pay/parakv/internal/transaction/eventloop"
	"github.com/lemonfield-pay/parakv/internal/transaction/router"
)

const (
	// tickInterval is the resolution of timers while a loop has any.
	tickInterval = 10 * time.Millisecond
	idleSleep    = time.Hour
	// maxDeferral is how long a message that nothing waits for may wait for a frame
	// that is sent anyway.
	maxDeferral = 20 * time.Millisecond
	// busyLinkGap is the longest pause between the frames of a busy link, and the
	// longest that a message with wire.Envelope.MayWait waits there.
	busyLinkGap = 10 * time.Millisecond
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

type inbox struct {
	envelopes []wire.Envelope
	tasks     []func()
}

type outgoingFrame struct {
	codec.Codec
	to     kv.NodeID
	phases framePhases
	// dueAt is in the future while the frame has only deferrable messages.
	dueAt time.Duration
	// busyUntil is busyLinkGap after the last message that could not wait.
	busyUntil time.Duration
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
	own, siblings []wire.Envelope
	// frames is indexed by node ID, and pendingFrames lists those that are not empty.
	frames        []*outgoingFrame
	pendingFrames []*outgoingFrame
	// outgoing keeps the envelope that is being sent from escaping to the heap.
	outgoing wire.Envelope

	appendedPosition, confirmedPosition atomic.Uint64
	needsSync                           bool
}

func newLoop(n *Node, index int, m machine) *loop {
	l := &loop{node: n, machine: m, isWoken: true}
	l.context = &eventloop.Context{
		NodeID: n.id, Incarnation: n.run.Incarnation, LoopIndex: index,
		ReadMonotonic: n.environment.ReadMonotonic, Clock: n.clock, Liveness: n.liveness, Directory: n.GetDirectory(),
		Random: rand.New(rand.NewPCG(n.run.ID, uint64(index))), Metrics: n.config.Metrics, Logger: n.config.Logger,
		Send: l.send, RequestRoutes: n.requestRoutes, RunInBackground: l.runInBackground,
	}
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
	defer func() {
		clear(batch.envelopes)
		clear(batch.tasks)
		l.spare = inbox{envelopes: batch.envelopes[:0], tasks: batch.tasks[:0]}
	}()
	if l.node.isSilenced.Load() {
		return idleSleep
	}

	// The monotonic clock may start at zero, which timers use to mean unset.
	l.context.Now = max(l.context.ReadMonotonic(), 1)
	previous, durable := l.context.Directory, l.node.durablePosition.Load()
	l.context.Directory = l.node.GetDirectory()
	l.confirmedPosition.Store(durable)
	l.machine.observe(raftlog.Position(durable), l.context.Directory != previous)
	for index := range batch.envelopes {
		l.dispatch(&batch.envelopes[index])
	}
	for _, task := range batch.tasks {
		task()
	}
	l.machine.tick()
	for l.handleOwn(); ; l.handleOwn() {
		if l.machine.flush(); len(l.own) == 0 {
			break
		}
	}
	l.sendPending()
	dueAt := l.machine.finishBatch()
	l.sendPending()
	for _, frame := range l.pendingFrames {
		dueAt = min(dueAt, frame.dueAt)
	}
	finishedAt := l.context.ReadMonotonic()
	l.context.Metrics.Observe(metrics.StageEventBatch, finishedAt-l.context.Now)
	return max(0, dueAt-finishedAt)
}

func (l *loop) handleOwn() {
	for index := 0; index < len(l.own); index++ {
		l.dispatch(&l.own[index])
	}
	clear(l.own)
	l.own = l.own[:0]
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
	if l.node.isFiltered(to, envelope.Body) {
		return
	}
	l.outgoing = envelope
	l.outgoing.From = l.node.id
	if to == l.node.id {
		l.outgoing.Body = wire.Detach(envelope.Body)
		if l.node.findLoop(&l.outgoing) == l {
			l.own = append(l.own, l.outgoing)
		} else {
			l.siblings = append(l.siblings, l.outgoing)
		}
		return
	}
	if l.context.Directory.FindNode(to) == nil {
		return // The node has no known address until a newer directory arrives.
	}
	frame := l.getOrCreateFrame(to)
	if len(frame.Buffer()) == 0 {
		frame.Reset(append(frame.Buffer(), make([]byte, wire.FrameHeaderBytes)...))
		frame.dueAt = l.context.Now + maxDeferral
	}
	if envelope.MayWait {
		frame.dueAt = min(frame.dueAt, frame.busyUntil)
	} else if !envelope.Body.GetKind().IsDeferrable() {
		frame.dueAt, frame.busyUntil = 0, l.context.Now+busyLinkGap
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
	header.Code(&frame.Codec)
	if !l.node.isSilenced.Load() {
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
	if l.needsSync {
		l.needsSync = false
		l.node.environment.RequestLogSync()
	}
	l.pendingFrames = slices.DeleteFunc(l.pendingFrames, func(frame *outgoingFrame) bool {
		if frame.isPending = frame.dueAt > l.context.Now; !frame.isPending {
			l.sendFrame(frame)
		}
		return !frame.isPending
	})
	if len(l.siblings) > 0 {
		l.node.distributeEnvelopes(l.siblings, nil)
		clear(l.siblings)
		l.siblings = l.siblings[:0]
	}
}
