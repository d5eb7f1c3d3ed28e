package node

import (
	"cmp"
	"fmt"
	"time"

	"github.com/lemonfield-pay/parakv/internal/cluster/directory"
	"github.com/lemonfield-pay/parakv/internal/network/wire"
	"github.com/lemonfield-pay/parakv/internal/node/admission"
	"github.com/lemonfield-pay/parakv/internal/node/forwarding"
	"github.com/lemonfield-pay/parakv/internal/replication/replica"
	"github.com/lemonfield-pay/parakv/internal/storage/raftlog"
	"github.com/lemonfield-pay/parakv/internal/transaction/coordinator"
	"github.com/lemonfield-pay/parakv/internal/transaction/leaseholder"
	"github.com/lemonfield-pay/parakv/internal/transaction/recovery"
)

// shard is a loop that runs some of the node's replicas and client requests.
type shard struct {
	*loop
	host           *replica.Host
	services       *leaseholder.Services
	coordinator    *coordinator.Coordinator
	forwarder      *forwarding.Forwarder
	resolver       *recovery.Resolver
	requests       requestQueue
	outageReporter outageReporter
	deltaUsage     deltaUsage
	// hasServedBulkRequest is set once a bulk request of this batch of events has skipped the queue.
	hasServedBulkRequest bool
	queuedBulkCalls      map[bulkCall]struct{}
	nextTickAt           time.Duration
	// restoreState is that of the latest directory that observe has seen.
	restoreState uint64

	writeGateReporter writeGateReporter
}

func newShard(n *Node, index int) *shard {
	s := &shard{restoreState: n.GetDirectory().Maintenance.GetRestoreState(), queuedBulkCalls: map[bulkCall]struct{}{}}
	s.loop = newLoop(n, index, s)
	s.requests.controller = admission.NewController[*Submission](max(n.config.MaxActiveRequests/n.config.ShardCount, 1))
	s.requests.laterSteps = map[string][]*Submission{}
	s.context.RefreshDirectory = func(done func(error)) {
		n.RefreshDirectory(func(err error) { s.post(func() { done(err) }) })
	}
	s.resolver = recovery.NewResolver(s.context, s.router)
	// A transaction stays with its coordinator after the response, until it is resolved.
	s.coordinator = coordinator.New(s.context, s.router, s.resolver, 4*n.config.MaxActiveRequests/n.config.ShardCount+1, n.memoryBudget)
	s.coordinator.MinBlockingLimit, s.coordinator.BudgetScale = n.config.MinBlockingLimit, n.config.BudgetScale
	s.forwarder = forwarding.New(s.context, s.coordinator)
	services := &leaseholder.Services{Context: s.context, Router: s.router, Recover: recovery.NewManager(s.resolver).Recover, PieceKeyCount: n.config.PieceKeyCount}
	services.DeltaBudgetCount = n.config.DeltaBudgetCount
	services.OnHandoverEnded = func(report *wire.HandoverReport) {
		n.control.post(func() { n.control.directoryCache.AddHandoverReport(report) })
	}
	s.services = services
	s.host = replica.NewHost(replica.Config{
		Services: services, Registry: n.registry, OnReadConfirmed: s.deliverToHost,
		IsAssigned: func(group *directory.Group) bool { return n.getShard(group.ID) == s },
		Store:      n.config.Store, AppendLog: s.appendLog,
		RetainedLogBytes: n.config.RetainedLogBytes / n.config.ShardCount, SnapshotChunkBytes: n.config.SnapshotChunkBytes,
		ReadThreadTime: n.config.ReadThreadTime,
		WaitForCopy:    n.waitForCopy,
		CheckCopy:      s.checkCopy,
		GetLoopDelay:   func() time.Duration { return s.runner.delayMeter.GetDelay() },
		OnDirectory:    func(changes [][]byte) { n.control.post(func() { n.control.directoryCache.AdoptChanges(changes) }) },
		OnDataLoss:     func(cause error) { n.reportDataLoss(fmt.Errorf("%w: %w", ErrDataLoss, cause)) },
	})
	s.post(s.host.CreateInitialMemberReplicas)
	return s
}

func (s *shard) observe(durable raftlog.Position, hasNewDirectory bool) {
	s.host.ConfirmDurable(durable)
	if hasNewDirectory {
		s.abortAtRestoreChange()
		s.router.RerouteCalls()
		s.host.CreateInitialMemberReplicas()
		s.host.Activate()
	}
}

func (s *shard) observeLiveness() {
	s.host.Activate()
	s.outageReporter.extendWatch(s.context.Now)
	s.nextTickAt = 0
}

func (s *shard) handle(envelope *wire.Envelope) {
	kind := envelope.Body.GetKind()
	switch push, isPush := envelope.Body.(*wire.Push); {
	case isPush && envelope.Origin == envelope.From && push.ID.Coordinator() != s.node.id:
		s.send(push.ID.Coordinator(), *envelope)
	case isPush:
		s.coordinator.HandlePush(envelope, push)
	case (kind == wire.KindProgress || kind == wire.KindStale) && s.node.isRelayed(envelope):
		s.send(envelope.Origin, *envelope)
	case kind == wire.KindClockEcho && envelope.Origin != envelope.From: // Otherwise the replica relays it.
		s.node.liveness.HandleClockEcho(cmp.Or(envelope.Origin, envelope.From), *envelope.Body.(*wire.ClockEcho))
	case kind == wire.KindUpdateDirectory && envelope.Body.(*wire.UpdateDirectory).ChangesHistoryHolds && !s.node.control.directoryCache.AdmitHoldChange(s.context.Now):
	case kind == wire.KindForwardedRequest:
		s.submitForwarded(envelope)
	case kind == wire.KindForwardedResponse:
		s.forwarder.HandleResponse(envelope)
	case s.router.IsProxyRequest(envelope):
		s.router.HandleProxyRequest(envelope)
	case wire.IsFreshRead(envelope.Body):
		s.host.HandleFreshRead(envelope)
	default:
		s.deliverToHost(envelope)
	}
}

func (s *shard) deliverToHost(envelope *wire.Envelope) {
	if !s.queueBulkRequest(envelope) {
		s.host.Handle(envelope)
	}
}

func (s *shard) tick() {
	if s.context.Now >= s.nextTickAt {
		s.nextTickAt = s.context.Now + tickInterval
		s.router.Tick()
		s.forwarder.Tick()
		s.coordinator.Tick()
		s.host.Tick()
		s.tickAdmission()
		s.reportOutages()
		s.reportWriteGates()
		s.countDeltas()
	}
	s.coordinator.RunDueTimers()
	s.coordinator.StartQueuedTransactions()
	s.startQueuedRequests()
	s.coordinator.StartWaitingReads()
	s.coordinator.SendDuePieces()
}

func (s *shard) flush() {
	s.host.Flush()
	s.resolver.SendDueBatches()
}

func (s *shard) finishBatch() time.Duration {
	s.host.ApplyEntries()
	s.runBulkTasks()
	s.flush()
	s.host.CommitWrites()
	s.coordinator.RecycleTransactions()
	dueAt := min(s.resolver.GetNextSendTime(), s.coordinator.GetNextPieceTime(), s.coordinator.GetNextTimerTime(), s.context.Bulk.GetNextRunTime())
	return min(s.host.LimitToFollowerWait(s.host.LimitToApplyTime(s.getNextTickTime())), dueAt)
}

func (s *shard) getNextTickTime() time.Duration {
	switch flushAt, isPaced := s.host.GetNextFlushTime(); {
	case s.coordinator.HasStartableRead() || s.coordinator.HasStartableTransaction() || s.requests.controller.CanStartNext():
		return s.context.Now
	case isPaced:
		return min(flushAt, s.nextTickAt)
	case s.router.IsIdle() && s.forwarder.IsIdle() && s.coordinator.IsIdle() && s.host.IsIdle() && s.requests.controller.GetState().QueueLength == 0:
		return max(s.nextTickAt, min(s.outageReporter.getWakeTime(s.context.Now), s.deltaUsage.getWakeTime(s.context.Now)))
	default:
		return s.nextTickAt
	}
}

// visitShards calls visit on the loop of each shard in turn, and then done on the last one.
func visitShards(shards []*shard, visit func(*shard), done func()) {
	if len(shards) == 0 {
		done()
		return
	}
	shards[0].post(func() {
		visit(shards[0])
		visitShards(shards[1:], visit, done)
	})
}
