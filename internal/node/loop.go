package node

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lemonfield-pay/parakv/internal/base/codec"
	"github.com/lemonfield-pay/parakv/internal/base/invariants"
	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/base/metrics"
	"github.com/lemonfield-pay/parakv/internal/base/tracing"
	"github.com/lemonfield-pay/parakv/internal/network/wire"
	"github.com/lemonfield-pay/parakv/internal/storage/raftlog"
	"github.com/lemonfield-pay/parakv/internal/transaction/eventloop"
	"github.com/lemonfield-pay/parakv/internal/transaction/router"
)

const (
	// tickInterval is the resolution of timers while a loop has any.
	tickInterval = 10 * time.Millisecond
	idleSleep    = time.Hour
)

// eventHandler is the set of state machines that a loop drives.
type eventHandler interface {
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

// loop handles events in batches, on a runner.
type loop struct {
	node         *Node
	eventHandler eventHandler
	context      *eventloop.Context
	router       *router.Router
	// runner is ownRunner or, while the shards are merged, that of the first shard.
	runner, ownRunner *runner

	mutex   sync.Mutex
	inbox   inbox
	isWoken bool

	spare inbox
	// localMessages holds messages for this loop, and otherLoopMessages those for the node's other loops.
	localMessages, spareLocalMessages, otherLoopMessages codec.Codec
	decoder                                              wire.Decoder
	// incoming and outgoing keep the current envelopes from escaping to the heap.
	incoming, outgoing wire.Envelope

	// hasHandledResponse is set by each response to a call of this loop.
	hasHandledResponse bool
	// hasHandledBatch is set by each batch of Prepares.
	hasHandledBatch bool

	appendedPosition, confirmedPosition atomic.Uint64
	// syncedAt is the monotonic time of the latest sync that this loop has waited for.
	syncedAt atomic.Int64
}

func newLoop(n *Node, index int, handler eventHandler) *loop {
	l := &loop{node: n, eventHandler: handler, isWoken: true}
	l.context = &eventloop.Context{
		NodeID: n.id, Incarnation: n.run.Incarnation, LoopIndex: index,
		ReadMonotonic: n.environment.ReadMonotonic, Clock: n.clock, Liveness: n.liveness, Directory: n.GetDirectory(), Version: n.GetDirectory().ActiveVersion,
		Random: rand.New(rand.NewPCG(n.randomSeed, uint64(index))), Metrics: n.config.Metrics.GetLoopStripe(index), Logger: n.config.Logger,
		PieceBytes: cmp.Or(n.config.PieceBytes, eventloop.DefaultPieceBytes), Send: l.send, RequestRoutes: n.requestRoutes, RunInBackground: l.runInBackground,
	}
	l.ownRunner = newRunner(l)
	l.setRunner(l.ownRunner)
	l.router = router.New(l.context)
	return l
}

func (l *loop) setRunner(r *runner) { l.runner, l.context.Pacing = r, &r.pacing }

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
		l.node.wakeRunner(l.context.LoopIndex)
	}
}

func (l *loop) runInBackground(work, done func()) {
	l.node.environment.RunAndReport(work, func() { l.post(done) })
}

func (l *loop) appendLog(record []byte) raftlog.Position {
	position := l.node.log.Append(record)
	l.appendedPosition.Store(uint64(position))
	l.runner.needsSync = true
	return position
}

// handleEvents handles the queued events and the due timers.
func (l *loop) handleEvents(now time.Duration) {
	l.mutex.Lock()
	batch := l.inbox
	l.inbox, l.isWoken = l.spare, false
	l.mutex.Unlock()
	defer func() { l.spare = batch.resetQueues() }()
	if l.node.isProcessingDisabled.Load() {
		return
	}

	l.context.Now = now
	previous, durable := l.context.Directory, l.node.durablePosition.Load()
	l.context.Directory = l.node.GetDirectory()
	l.context.ObserveVersion(l.context.Directory.ActiveVersion)
	l.confirmedPosition.Store(durable)
	l.context.SyncedAt = tracing.MakeInstant(time.Duration(l.syncedAt.Load()))
	l.eventHandler.observe(raftlog.Position(durable), l.context.Directory != previous)
	for _, source := range batch.sources {
		if source.node != l.node.id {
			l.context.Pacing.ObserveFrame(now, source.node, tracing.MakeInstant(now).GetTimeSince(source.delivery.ArrivedAt), source.queueing)
			l.context.Bulk.ObserveReport(now, source.bulk)
		}
		l.hasHandledResponse, l.hasHandledBatch = false, false
		l.handleEnvelopes(source.node, source.delivery, batch.envelopes[source.start:source.end])
		if l.hasHandledResponse && l != l.node.control.loop {
			l.node.shards[l.context.LoopIndex].observeQueueDelay(source.node, source.queueDelay)
		}
		if l.hasHandledBatch && source.node != l.node.id {
			l.context.Pacing.ObserveBatch(now, source.node, time.Duration(source.clock.Microseconds())*time.Microsecond)
		}
	}
	for _, request := range batch.requests {
		request.shard.admitRequest(request)
	}
	for _, task := range batch.tasks {
		task()
	}
	l.eventHandler.tick()
}

// flushEvents turns the handled events into messages and log records.
func (l *loop) flushEvents() {
	l.router.SendDueCalls() // Requests to this loop share the entries of the other messages.
	for l.handleLocalMessages(); ; l.handleLocalMessages() {
		l.eventHandler.flush()
		if l.router.SendDueCalls(); len(l.localMessages.Buffer()) == 0 {
			break
		}
	}
	l.sendToOtherLoops()
}

// finishBatch does the work that nothing waits for, and returns when the loop is due again.
func (l *loop) finishBatch() time.Duration {
	dueAt := min(l.eventHandler.finishBatch(), l.router.GetNextSendTime())
	if l.sendToOtherLoops(); len(l.localMessages.Buffer()) > 0 {
		return l.context.Now
	}
	return dueAt
}

func (l *loop) handleLocalMessages() {
	for len(l.localMessages.Buffer()) > 0 {
		l.localMessages, l.spareLocalMessages = l.spareLocalMessages, l.localMessages
		l.handleEnvelopes(l.node.id, tracing.MakeLocalDelivery(l.context.Now, l.context.Now), l.spareLocalMessages.Buffer())
		l.spareLocalMessages.Reset(resetBuffer(l.spareLocalMessages.Buffer()))
	}
}

// handleEnvelopes takes encoded envelopes whose addresses are valid.
func (l *loop) handleEnvelopes(from kv.NodeID, delivery tracing.Delivery, encoded []byte) {
	delivery.HandledAt = l.context.GetBatchInstant()
	l.context.Delivery = delivery
	for envelope := &l.incoming; len(encoded) > 0; {
		kind, body, byteCount, err := envelope.DecodeAddress(encoded)
		if err != nil {
			panic(fmt.Errorf("queued envelope: %w", err))
		}
		if envelope.From = from; kind == wire.KindReadResult || kind == wire.KindScanResult {
			l.context.Metrics.Add(metrics.CallBytes, uint64(byteCount))
		}
		if envelope.Body, err = l.decoder.DecodeBody(kind, envelope.Version, body); err != nil {
			l.context.DropMessage(envelope, err)
		} else {
			l.context.ObserveVersion(envelope.Version)
			l.dispatch(envelope)
		}
		invariants.PoisonBytes(encoded[:byteCount])
		encoded = encoded[byteCount:]
	}
	l.context.Delivery = tracing.Delivery{}
}

func (l *loop) dispatch(envelope *wire.Envelope) {
	switch kind := envelope.Body.GetKind(); {
	case !kind.IsResponse():
		l.hasHandledBatch = l.hasHandledBatch || kind == wire.KindPrepareBatch
		l.eventHandler.handle(envelope)
	case l.node.isRelayed(envelope):
		l.send(envelope.Origin, *envelope)
	default:
		l.hasHandledResponse = true
		l.router.HandleResponse(envelope)
	}
}

func (l *loop) send(to kv.NodeID, envelope wire.Envelope) {
	if envelope.Body = l.node.filterMessage(to, envelope.Body); envelope.Body == nil {
		return
	}
	l.outgoing = envelope
	l.outgoing.From, l.outgoing.Version = l.node.id, l.context.Version
	if to == l.node.id {
		if l.node.findLoop(&l.outgoing, envelope.Body.GetKind()) == l {
			l.outgoing.Code(&l.localMessages)
		} else {
			l.outgoing.Code(&l.otherLoopMessages)
		}
		return
	}
	if kind := envelope.Body.GetKind(); l.context.Directory.FindNode(to) == nil && kind != wire.KindDirectoryRequest && kind != wire.KindDirectoryOffer {
		return // The node has no known address until a newer directory arrives, which its own connection can carry.
	}
	l.runner.addEnvelope(to, &l.outgoing)
}

func (l *loop) sendToOtherLoops() {
	if encoded := l.otherLoopMessages.Buffer(); len(encoded) > 0 {
		delivery := tracing.MakeLocalDelivery(l.context.Now, l.context.ReadMonotonic())
		if err := l.node.distributeEnvelopes(l.node.id, nil, delivery, encoded); err != nil {
			panic(fmt.Errorf("envelope for another loop: %w", err))
		}
		l.otherLoopMessages.Reset(resetBuffer(encoded))
	}
}
