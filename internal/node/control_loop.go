package node

import (
	"time"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/base/clusterversion"
	"github.com/lemonfield-pay/parakv/internal/base/codec"
	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/cluster/liveness"
	"github.com/lemonfield-pay/parakv/internal/network/wire"
	"github.com/lemonfield-pay/parakv/internal/node/control"
	"github.com/lemonfield-pay/parakv/internal/replication/replica"
	"github.com/lemonfield-pay/parakv/internal/storage/mvcc"
	"github.com/lemonfield-pay/parakv/internal/storage/raftlog"
)

// controlLoop is the loop for heartbeats, the directory and log truncation. It does
// no work per transaction, so load does not delay heartbeats.
type controlLoop struct {
	*loop
	session  *mvcc.Session
	identity identity
	// hasJoinedInThisRun is false for an initial member, which every directory lists.
	hasJoinedInThisRun bool
	lossSigns          []parakvv1.LossSign

	// isCheckingRollback is set while handleRollbackProof waits for a load report.
	isCheckingRollback bool
	// isAdmittingPlainNodeIDs is set while the change of admitPlainNodeIDsIfDue is proposed.
	isAdmittingPlainNodeIDs bool

	livenessDueAt      time.Duration
	hasLivenessChanged bool
	// syncWaiters are in order of position.
	syncWaiters     []syncWaiter
	lagSampler      lagSampler
	warmUp          warmUp
	zoneCheck       zoneCheck
	coordinatorLoad coordinatorLoadMeter
	controlTasks
}

type syncWaiter struct {
	position raftlog.Position
	done     func()
}

func newControlLoop(n *Node, stored identity, storedDirectory control.StoredDirectory) *controlLoop {
	c := &controlLoop{session: n.config.Store.NewSession(), identity: stored, hasJoinedInThisRun: stored.incarnation == 1 && n.GetDirectory().Version > 1}
	n.liveness = liveness.NewTracker(liveness.Config{
		NodeID: n.id, Clock: n.clock, Metrics: n.config.Metrics,
		ReadMonotonic: n.environment.ReadMonotonic, ReadWallClock: n.environment.ReadWallClock,
		Send: func(to kv.NodeID, message wire.Message) { c.send(to, wire.Envelope{Body: message}) },
		Persist: func(state *liveness.State) {
			c.persistLiveness(state, func() { n.liveness.ConfirmDurable(state, c.context.Now) })
		},
		OnChange:    func() { c.hasLivenessChanged = true },
		RequestTick: func() { c.post(c.scheduleLivenessTick) },
		OnRollback:  c.handleRollbackProof,

		ToleratedStall: n.config.ToleratedStall,
	})
	c.loop = newLoop(n, n.config.ShardCount, c)
	c.warmUp.isActive.Store(stored.incarnation > 1 || c.hasJoinedInThisRun)
	c.createTasks(storedDirectory)
	if storedDirectory.GetInitialClusterVersion() > clusterversion.Initial {
		replica.OmitInitialUncomparedMarks(n.config.Store)
	}
	return c
}

// persistLiveness calls done once the state and all earlier records are durable.
func (c *controlLoop) persistLiveness(state *liveness.State, done func()) {
	position := c.appendLog(codec.Append(nil, &nodeRecord{generation: c.durableGeneration, liveness: *state, segmentFile: c.node.log.GetSegmentFile()}))
	c.syncWaiters = append(c.syncWaiters, syncWaiter{position: position, done: done})
}

func (c *controlLoop) observe(durable raftlog.Position, _ bool) {
	for len(c.syncWaiters) > 0 && c.syncWaiters[0].position <= durable {
		waiter := c.syncWaiters[0]
		c.syncWaiters = c.syncWaiters[1:]
		waiter.done()
	}
	c.sampleLagIfDue() // The lag reports of this batch include the sample.
}

func (c *controlLoop) handle(envelope *wire.Envelope) {
	if !c.admitEnvelope(envelope) {
		return
	}
	switch body := envelope.Body.(type) {
	case *wire.Heartbeat:
		c.node.liveness.HandleHeartbeat(envelope.From, body)
		c.directoryCache.ObserveVersion(envelope.From, body.DirectoryVersion)
		c.node.liveness.SendLagReport(envelope.From)
	case *wire.HeartbeatReply:
		wasVerified := c.node.liveness.IsVerified(envelope.From)
		c.node.liveness.HandleReply(envelope.From, body)
		if c.hasJoinedInThisRun && !wasVerified {
			// A peer drops its responses until its directory lists this node.
			c.resendCallsTo(envelope.From)
		}
		c.directoryCache.ObserveVersion(envelope.From, body.DirectoryVersion)
		c.node.liveness.ObserveRoundTrip(envelope.From, body, c.context.Now)
	case *wire.LagReport:
		c.node.liveness.HandleLagReport(envelope.From, body, c.context.Now)
	case *wire.SilenceReport:
		c.node.liveness.HandleSilenceReport(envelope.From, body, c.context.Now)
		c.scheduleLivenessTick()
	case *wire.WriteGateReport:
		c.handleWriteGateReport(envelope.From, body)
	case *wire.OutageReport:
		c.node.handleOutageReport(body)
	case *wire.LoadReportRequest:
		from := envelope.From
		c.taskLoop.Marker.RaiseMarker(body.MarkVersion, func() { c.respondToLoadReportRequest(from, body) })
	case *wire.NodeReport:
		c.placer.HandleReport(envelope.From, body)
	case *wire.Verification:
		c.verifier.HandleMessage(envelope, body)
	case *wire.DirectoryRequest:
		c.directoryCache.HandleRequest(envelope.From, body)
	case *wire.DirectoryOffer:
		c.handleDirectoryOffer(envelope.From, body)
	}
}

func (c *controlLoop) resendCallsTo(peer kv.NodeID) {
	for _, l := range c.node.loops {
		l.post(func() { l.router.ResendTo(peer) })
	}
}

func (c *controlLoop) scheduleLivenessTick() { c.livenessDueAt = 0 }

// ReportDialRefused reports that the address of peer has refused a connection, or has closed it during the handshake.
func (n *Node) ReportDialRefused(peer kv.NodeID) {
	n.control.post(func() {
		n.liveness.DeclareFailed(peer, n.control.context.Now)
		n.control.scheduleLivenessTick()
	})
}

func (c *controlLoop) tick() {
	if c.context.Now >= c.livenessDueAt {
		c.livenessDueAt = c.node.liveness.Tick(c.context.Now)
		c.router.Tick()
		c.coordinatorLoad.measureIfDue(c.context.Metrics, c.context.Now)
		c.checkWarmUpIfDue()
		c.advanceZoneCheck()
		c.checkpointer.StartIfDue()
		c.collector.StartIfDue()
		c.diskMonitor.UpdateStoragePressure(c.checkpointer)
		c.orphanSweeper.StartIfDue()
		c.replaceLogOnlyNodeIfApproved()
		c.placer.Tick()
		c.verifier.Tick()
		if c.placer.IsLeading() {
			c.deleter.StoreClockStepsIfDue()
		}
		c.admitPlainNodeIDsIfDue()
	}
	c.deleter.Tick()
}

func (c *controlLoop) flush() {
	c.directoryCache.FinishHandovers()
	if c.hasLivenessChanged {
		c.hasLivenessChanged = false
		for _, s := range c.node.shards {
			s.post(s.observeLiveness)
		}
	}
}

func (c *controlLoop) finishBatch() time.Duration {
	return min(c.livenessDueAt, c.lagSampler.dueAt, c.deleter.GetNextTickTime())
}
