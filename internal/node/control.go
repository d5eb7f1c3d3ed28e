package node

import (
	"fmt"
	"time"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/base/codec"
	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/cluster/liveness"
	"github.com/lemonfield-pay/parakv/internal/network/wire"
	"github.com/lemonfield-pay/parakv/internal/storage/mvcc"
	"github.com/lemonfield-pay/parakv/internal/storage/raftlog"
)

// control is the loop for heartbeats, the directory and log truncation. It does
// no work per transaction, so load does not delay heartbeats.
type control struct {
	*loop
	session  *mvcc.Session
	identity identity
	// hasJoinedInThisRun is false for an initial member, which every directory lists.
	hasJoinedInThisRun bool
	lossSigns          []parakvv1.LossSign

	livenessDueAt      time.Duration
	hasLivenessChanged bool
	// syncWaiters are in order of position.
	syncWaiters     []syncWaiter
	checkpointer    checkpointer
	collector       collector
	diskMonitor     diskMonitor
	statistics      statisticsCollector
	directoryCache  directoryCache
	orphanSweeper   orphanSweeper
	lagSampler      lagSampler
	warmUp          warmUp
	coordinatorLoad coordinatorLoadMeter
	membership
	balancer
}

type syncWaiter struct {
	position raftlog.Position
	done     func()
}

func newControl(n *Node, stored identity) *control {
	c := &control{session: n.config.Store.NewSession(), identity: stored, hasJoinedInThisRun: stored.incarnation == 1 && n.GetDirectory().Version > 1}
	n.liveness = liveness.NewTracker(liveness.Config{
		NodeID: n.id, Clock: n.clock, Metrics: n.config.Metrics,
		ReadMonotonic: n.environment.ReadMonotonic, ReadWallClock: n.environment.ReadWallClock,
		Send: func(to kv.NodeID, message wire.Message) { c.send(to, wire.Envelope{Body: message}) },
		Persist: func(state *liveness.State) {
			c.persistLiveness(state, func() { n.liveness.ConfirmDurable(state, c.context.Now) })
		},
		OnChange: func() { c.hasLivenessChanged = true },
		OnRollback: func(peer kv.NodeID, seen wire.Run) {
			n.reportDataLoss(fmt.Errorf("%w: node %d saw incarnation %d reach log position %d, but incarnation %d started at position %d",
				ErrDataLoss, peer, seen.Incarnation, seen.LogPosition, n.run.Incarnation, n.run.LogPosition))
		},
	})
	c.loop = newLoop(n, n.config.ShardCount, c)
	c.statistics.sampledAt = n.environment.ReadMonotonic()
	return c
}

// persistLiveness calls done once the state and all earlier records are durable.
func (c *control) persistLiveness(state *liveness.State, done func()) {
	position := c.appendLog(codec.Append(nil, &nodeRecord{generation: c.checkpointer.durableGeneration, liveness: *state, segmentFile: c.node.log.GetSegmentFile()}))
	c.syncWaiters = append(c.syncWaiters, syncWaiter{position: position, done: done})
}

func (c *control) observe(durable raftlog.Position, _ bool) {
	for len(c.syncWaiters) > 0 && c.syncWaiters[0].position <= durable {
		waiter := c.syncWaiters[0]
		c.syncWaiters = c.syncWaiters[1:]
		waiter.done()
	}
	c.sampleLagIfDue() // The lag reports of this batch include the sample.
}

func (c *control) handle(envelope *wire.Envelope) {
	if !c.admitEnvelope(envelope) {
		return
	}
	switch body := envelope.Body.(type) {
	case *wire.Heartbeat:
		c.node.liveness.HandleHeartbeat(envelope.From, body)
		c.observeDirectoryVersion(envelope.From, body.DirectoryVersion)
		c.node.liveness.SendLagReport(envelope.From)
	case *wire.HeartbeatReply:
		wasVerified := c.node.liveness.IsVerified(envelope.From)
		c.node.liveness.HandleReply(envelope.From, body)
		if c.hasJoinedInThisRun && !wasVerified {
			// A peer drops its responses until its directory lists this node.
			c.resendCallsTo(envelope.From)
		}
		c.observeDirectoryVersion(envelope.From, body.DirectoryVersion)
		c.node.liveness.ObserveRoundTrip(envelope.From, body, c.context.Now)
	case *wire.LagReport:
		c.node.liveness.HandleLagReport(envelope.From, body, c.context.Now)
	case *wire.LoadReportRequest:
		c.respondToLoadReportRequest(envelope.From, body)
	case *wire.NodeReport:
		c.handleReport(envelope.From, body)
	case *wire.DirectoryRequest:
		c.handleDirectoryRequest(envelope.From, body)
	case *wire.DirectoryOffer:
		c.adoptDirectory(body.Changes)
	}
}

func (c *control) resendCallsTo(peer kv.NodeID) {
	for _, l := range c.node.loops {
		l.post(func() { l.router.ResendTo(peer) })
	}
}

func (c *control) tick() {
	if c.context.Now >= c.livenessDueAt {
		c.livenessDueAt = c.node.liveness.Tick(c.context.Now)
		c.router.Tick()
		c.coordinatorLoad.measureIfDue(c.context.Metrics, c.context.Now)
		c.checkWarmUpIfDue()
		c.startCheckpointIfDue()
		c.startCollectionIfDue()
		c.updateStoragePressure()
		c.startOrphanSweepIfDue()
		c.replaceLogOnlyNodeIfApproved()
		c.startRepairIfDue()
		c.finishLoadReports()
		c.startPlanIfDue()
	}
}

func (c *control) flush() {
	c.finishHandovers()
	if c.hasLivenessChanged {
		c.hasLivenessChanged = false
		for _, s := range c.node.shards {
			s.post(s.observeLiveness)
		}
	}
}

func (c *control) finishBatch() time.Duration { return min(c.livenessDueAt, c.lagSampler.dueAt) }

// runDiskTask stops the node if task fails.
func (c *control) runDiskTask(task func() error, done func()) {
	var err error
	c.runInBackground(func() { err = task() }, func() {
		if err != nil {
			panic(&mvcc.StorageError{Cause: err})
		}
		done()
	})
}
