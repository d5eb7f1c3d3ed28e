package replica

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/lemonfield-pay/parakv/internal/base/codec"
	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/cluster/directory"
	"github.com/lemonfield-pay/parakv/internal/network/wire"
	"github.com/lemonfield-pay/parakv/internal/replication/flowcontrol"
	"github.com/lemonfield-pay/parakv/internal/replication/memorylog"
	"github.com/lemonfield-pay/parakv/internal/storage/mvcc"
	"github.com/lemonfield-pay/parakv/internal/storage/raftlog"
	"github.com/lemonfield-pay/parakv/internal/transaction/eventloop"
	"github.com/lemonfield-pay/parakv/internal/transaction/groupstate"
	"github.com/lemonfield-pay/parakv/internal/transaction/leaseholder"
)

// Config connects a Host to its node.
type Config struct {
	Services *leaseholder.Services
	Store    *mvcc.Store
	// AppendLog copies a record to the shared log. The node syncs it and then
	// calls ConfirmDurable.
	AppendLog func(record []byte) raftlog.Position
	// RetainedLogBytes bounds the applied entries that are kept for lagging followers.
	RetainedLogBytes   int
	SnapshotChunkBytes int
	Registry           *Registry
	// GetLoopDelay returns the standing wait for the Host's event loop.
	GetLoopDelay func() time.Duration
	// ReadThreadTime returns the CPU time of the calling thread. With nil, a replay never pauses.
	ReadThreadTime func() time.Duration
	// WaitForCopy delays a background task that reads or writes byteCount bytes for a stream of rows, while the disk is congested.
	WaitForCopy func(byteCount int)
	// CheckCopy runs a step of the comparison of a copy, and later calls done on the loop.
	CheckCopy func(check CopyCheck, done func(CopyCheckResult))
	// IsAssigned reports whether the node runs a group on this Host.
	IsAssigned func(group *directory.Group) bool
	// OnReadConfirmed receives the requests of HandleFreshRead that may now be passed to Handle.
	OnReadConfirmed func(envelope *wire.Envelope)
	// OnDirectory receives directory changes that the system group has committed.
	OnDirectory func(changes [][]byte)
	// OnDataLoss reports a leader's proof that this node lost acknowledged entries.
	OnDataLoss func(cause error)
}

// Host holds the replicas of one event loop.
type Host struct {
	config    Config
	context   *eventloop.Context
	session   *mvcc.Session
	workspace *groupstate.Workspace
	encoder   codec.Codec
	record    logRecord
	logPool   memorylog.Pool
	// excessLogBytes is the sum of leadership.excessLogBytes.
	excessLogBytes int
	// gatedGroups includes the groups whose leaders have a write gate that is not open.
	gatedGroups map[kv.GroupID]bool
	// outgoing is the Raft message that is being sent.
	outgoing      wire.Raft
	proposedEntry [1]wire.RaftEntry
	placeholders  placeholders

	byGroup  map[kv.GroupID]*Replica
	replicas []*Replica
	// initializing has the groups whose first replica here waits for a flush of the store.
	initializing map[kv.GroupID]bool
	// scheduled replicas are flushed at the end of the batch of events, and
	// active ones are ticked.
	scheduled, active, spareActive []*Replica
	// backlogged replicas have entries for ApplyEntries.
	backlogged []*Replica
	// replayBytes estimates the entries from before a restart that are not yet applied.
	replayBytes       int
	replayPausedUntil time.Duration
	// paced replicas have an entry to propose. The earliest may do so at pacedUntil.
	paced      []*Replica
	pacedUntil time.Duration
	// awaitingFollower has the leaders whose acknowledgements may wait for a follower.
	awaitingFollower []*Replica

	durablePosition raftlog.Position
	unsynced        []unsyncedResponses
	unsyncedFreezes []unsyncedFreeze

	hasDiscontinuity      bool
	unsyncedConfirmations []unsyncedConfirmation

	checkpointQueue []*Replica
	onCheckpointed  func()
	// checkpointBuffer belongs to the worker while isStoringCheckpoints is set.
	checkpointBuffer     []byte
	isStoringCheckpoints bool

	// isPreloaded is set while a request is handled after its preload.
	isPreloaded bool

	probe             replicationProbe
	transferAllowance transferAllowance
	snapshots         snapshotScheduler
	delayMeter        flowcontrol.DelayMeter
	// remainingTransferCount limits the lease transfers that start in one tick.
	remainingTransferCount int
	// nextReturnAt is when the next lease may return to its preferred replica.
	nextReturnAt time.Duration
	// coordinators has the time of the latest batch of Prepares from each loop of each node.
	coordinators  map[coordinatorLoop]time.Duration
	measuredCount int
}

// unsyncedResponses are Raft messages that may be delivered only once the log is
// durable up to position.
type unsyncedResponses struct {
	replica  *Replica
	position raftlog.Position
	messages []*raftpb.Message
	// steadyEnd and leader replace messages for an append of a steady period.
	steadyEnd logEnd
	leader    kv.ReplicaID
}

// NewHost returns a Host without replicas.
func NewHost(config Config) *Host {
	context, session := config.Services.Context, config.Store.NewSession()
	return &Host{
		config: config, context: context, session: session, workspace: groupstate.NewWorkspace(session, context.Metrics, context.PieceBytes),
		byGroup: map[kv.GroupID]*Replica{}, initializing: map[kv.GroupID]bool{}, gatedGroups: map[kv.GroupID]bool{}, delayMeter: flowcontrol.DelayMeter{},
		coordinators: map[coordinatorLoop]time.Duration{},
	}
}

// Close releases the store's session, exporters and imports.
func (h *Host) Close() {
	for _, sender := range h.snapshots.running {
		sender.closeExporter()
	}
	for _, r := range h.replicas {
		r.discardImports()
	}
	h.session.Close()
}

// Handle takes a message for which wire.Kind.IsForReplica holds. A fresh read must first pass HandleFreshRead.
func (h *Host) Handle(envelope *wire.Envelope) {
	r := h.byGroup[envelope.Group]
	if envelope.Body.GetKind().IsRequest() {
		if r == nil {
			h.context.RespondToAll(envelope, h.makeAbsentResponse(envelope.Group))
		} else {
			r.handleRequest(envelope)
		}
		return
	}
	if query, isQuery := envelope.Body.(*wire.LeaderQuery); isQuery {
		h.handleLeaderQuery(envelope.From, envelope.Group, query)
		return
	}
	if query, isQuery := envelope.Body.(*wire.LogQuery); isQuery {
		h.handleLogQuery(envelope.From, envelope.Group, query)
		return
	}
	if r == nil {
		if r = h.createIfListed(envelope.Group); r == nil {
			return
		}
	}
	switch body := envelope.Body.(type) {
	case *wire.Raft:
		if err := body.Validate(envelope.From); err != nil {
			h.context.DropMessage(envelope, err)
		} else if r.observeSender(body.From); r.accepts(envelope.From, body.To) {
			r.handleRaft(body)
		}
	case *wire.SnapshotChunk:
		if r.accepts(envelope.From, body.To) {
			r.handleSnapshotChunk(body)
		}
	case *wire.DirectAck:
		if r.accepts(envelope.From, body.To) {
			r.handleDirectAck(body)
		}
	case *wire.SnapshotRequest:
		if r.accepts(envelope.From, body.To) {
			r.handleSnapshotRequest(body)
		}
	case *wire.MembershipQuery:
		r.handleMembershipQuery(body)
	case *wire.Eviction:
		if body.Replica == r.id && !r.isListed() && h.isDirectoryCurrent(r.state.GetOwnership().LastID) {
			h.destroy(r)
		}
	case *wire.LogReport:
		r.handleLogReport(envelope.From, body)
	case *wire.Resignation:
		r.handleResignation(envelope.From, body)
	case *wire.LeaseQuery:
		r.handleLeaseQuery(envelope.From, body)
	case *wire.LeaseConfirmation:
		r.handleLeaseConfirmation(envelope.From, body)
	case *wire.TermQuery:
		r.handleTermQuery(eventloop.GetCaller(envelope), body)
	case *wire.ReplacementRequest:
		r.handleReplacementRequest(body)
	case *wire.ReplacementApproval:
		r.handleReplacementApproval(body)
	case *wire.FreezeConfirmation:
		r.handleFreezeConfirmation(envelope.From, body)
	case *wire.Progress:
		if r.leaseholder != nil {
			r.leaseholder.HandleProgress(body)
			r.ScheduleFlush()
		} else if r.isAboutToServe() && len(r.queuedProgress) < maxQueuedProgressCount {
			r.queuedProgress = append(r.queuedProgress, *body)
			r.activate()
		}
	case *wire.Stale:
		if r.leaseholder != nil {
			r.leaseholder.HandleStale(body)
			r.activate()
		}
	}
}

// ConfirmDurable delivers the responses that waited for the log to reach position.
func (h *Host) ConfirmDurable(position raftlog.Position) {
	h.durablePosition = position
	syncedCount := 0
	for _, responses := range h.unsynced {
		if responses.position > position {
			break
		}
		syncedCount++
		if responses.messages == nil {
			responses.replica.syncedSteadyEnd = responses.steadyEnd
		}
	}
	for _, responses := range h.unsynced[:syncedCount] {
		r, end := responses.replica, responses.steadyEnd
		if r.unsyncedCount--; responses.messages != nil {
			r.deliverResponses(responses.messages)
		} else if end == r.syncedSteadyEnd || end.term != r.syncedSteadyEnd.term {
			r.acknowledgeSteadyEntries(responses.leader, end) // It covers the earlier entries of the term.
		}
	}
	h.unsynced = slices.Delete(h.unsynced, 0, syncedCount)
	h.confirmFreezes()
	h.deleteSyncedMarks()
}

// Flush proposes, persists and sends all that the handled events made ready.
func (h *Host) Flush() {
	h.endFollowerWaits()
	if len(h.paced) > 0 && (h.context.Now >= h.pacedUntil || h.context.Pacing.HasAllBatches(h.context.Now)) {
		for _, r := range h.paced {
			r.isPaced = false
			r.ScheduleFlush()
		}
		clear(h.paced)
		h.paced = h.paced[:0]
	}
	for index := 0; index < len(h.scheduled); index++ {
		r := h.scheduled[index]
		r.flush()
		r.isScheduled = false
	}
	clear(h.scheduled)
	h.scheduled = h.scheduled[:0]
}

func (h *Host) scheduleFlushAt(r *Replica, at time.Duration) {
	if len(h.paced) == 0 || at < h.pacedUntil {
		h.pacedUntil = at
	}
	if !r.isPaced {
		r.isPaced, h.paced = true, append(h.paced, r)
	}
}

// GetNextFlushTime returns when Flush has a paced entry to propose, if it has any.
func (h *Host) GetNextFlushTime() (at time.Duration, isPending bool) {
	return h.pacedUntil, len(h.paced) > 0
}

// CommitWrites passes the applied versions to the store. Nothing waits for it,
// so the loop calls it after it has sent its messages.
func (h *Host) CommitWrites() {
	h.session.Commit()
	h.continueCheckpoint()
}

// Activate makes every replica check its leader, followers and membership.
func (h *Host) Activate() {
	for _, r := range h.replicas {
		r.activate()
		if r.leadership != nil {
			r.leadership.hasLivenessChanged = true
		}
	}
}

// ReportUnreachable stops streaming entries to node until it responds to a probe.
func (h *Host) ReportUnreachable(node kv.NodeID) {
	for _, r := range h.replicas {
		if r.leadership == nil {
			continue
		}
		for _, f := range r.leadership.followers {
			if f.id.Node() == node {
				r.replayAndGetRaft().ReportUnreachable(uint64(f.id))
			}
		}
	}
}

// IsIdle reports whether Tick has nothing to do.
func (h *Host) IsIdle() bool {
	return len(h.active) == 0 && len(h.snapshots.running) == 0 && len(h.snapshots.fetches) == 0 && h.logPool.CountBytes() <= h.config.RetainedLogBytes
}

// Tick runs the timers of the active replicas.
func (h *Host) Tick() {
	h.remainingTransferCount = maxTransfersPerTick
	active := h.active
	h.active = h.spareActive
	for _, r := range active {
		r.isActive = false
		if !r.isDestroyed && r.tick() {
			r.activate()
		}
	}
	clear(active)
	h.spareActive = active[:0]
	h.tickSnapshots()
	h.tickFetches()
	h.limitRetainedEntries()
}

// limitRetainedEntries drops applied entries that only a lagging follower needs,
// once they exceed the budget. That follower then gets a snapshot.
func (h *Host) limitRetainedEntries() {
	if h.logPool.CountBytes() <= h.config.RetainedLogBytes || h.config.Store.HasLostRows() {
		return
	}
	averageBytes := h.logPool.CountBytes() / len(h.replicas)
	for _, r := range h.replicas {
		// A follower that is receiving a snapshot needs the entries after it.
		isExempt := r.isSendingSnapshot() && h.logPool.CountBytes() < 2*h.config.RetainedLogBytes
		if r.log.CountBytes() >= averageBytes && !isExempt {
			r.log.CompactThrough(r.appliedIndex)
		}
	}
}

// IsServing reports whether this node holds the lease of group.
func (h *Host) IsServing(group kv.GroupID) bool { return h.GetServingTerm(group) != 0 }

// GetServingTerm returns the term in which this node holds the lease of group, or zero without it.
func (h *Host) GetServingTerm(group kv.GroupID) uint64 {
	if r := h.byGroup[group]; r != nil && r.isServing() {
		return r.term
	}
	return 0
}

// makeAbsentResponse responds to a request to a group that has no replica here.
func (h *Host) makeAbsentResponse(group kv.GroupID) wire.Message {
	if listed := &h.context.Directory.Groups[group]; listed.IsRemoved() {
		return &wire.Moved{Generation: listed.Generation, IsGroupRemoved: true}
	}
	return &wire.Redirect{}
}

// isDirectoryCurrent reports whether the directory has at least requested the
// handover. Until then it cannot tell which replica needs the handover's rows.
func (h *Host) isDirectoryCurrent(id kv.HandoverID) bool {
	return h.context.Directory.Version >= uint64(id)
}
