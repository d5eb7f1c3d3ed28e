package replica

import (
	"cmp"
	"fmt"
	"math"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/base/limits"
	"github.com/lemonfield-pay/parakv/internal/network/wire"
	"github.com/lemonfield-pay/parakv/internal/replication/memorylog"
	"github.com/lemonfield-pay/parakv/internal/storage/raftlog"
	"github.com/lemonfield-pay/parakv/internal/transaction/eventloop"
	"github.com/lemonfield-pay/parakv/internal/transaction/groupstate"
	"github.com/lemonfield-pay/parakv/internal/transaction/leaseholder"
)

const (
	maxAppendBytes       = 1 << 20
	maxInflightAppends   = 1024
	maxInflightBytes     = limits.InflightBudgetBytes
	maxApplyBytesPerPass = 16 << 20
)

// Replica is one member of a Raft group.
type Replica struct {
	host    *Host
	context *eventloop.Context
	group   kv.GroupID
	id      kv.ReplicaID
	// rawNode lacks the events of a steady period, so use replayAndGetRaft.
	rawNode *raft.RawNode
	log     memorylog.Log
	state   *groupstate.State

	// term, vote and commitIndex mirror Raft's hard state.
	term, vote, commitIndex   uint64
	role                      raft.StateType
	appliedIndex, appliedTerm uint64
	// membership has no voters until a new replica has received a snapshot.
	membership membership
	// matchedIndex is the highest index that every replica is known to have.
	matchedIndex uint64
	// previousMatchedIndex is the highest matchedIndex that a leader has replaced. A new leader starts at zero.
	previousMatchedIndex uint64
	// unmatchedLogBytes is about the size of the entries in the shared log that follow the matchedIndex recorded there.
	unmatchedLogBytes int
	// withheldIndex is the latest wire.Raft.WithheldIndex.
	withheldIndex uint64
	// leaderCommitIndex is the highest that a leader has sent. It is beyond the log only while the replica catches up.
	leaderCommitIndex uint64

	backlog          backlog
	steady           steadyPeriod
	steadyEntryLimit int
	// syncedSteadyEnd is the last durable entry that a steady period appended.
	syncedSteadyEnd logEnd

	// deposedNodes are those whose leaders deposeLeaderAfterRollback has deposed.
	deposedNodes []kv.NodeID
	// logEpoch changes when a snapshot replaces the log, so that a replay
	// ignores the entries from before it.
	logEpoch      uint64
	logPosition   raftlog.Position
	unsyncedCount int
	// storedLockCount is that of the latest checkpoint, or zero if that is below minStoredLockBytes.
	storedLockCount int
	// needsCheckpoint is set while the shared log has records that the store lacks.
	needsCheckpoint   bool
	pendingCheckpoint *pendingCheckpoint

	election
	// confirmation is set from a restart until the log is known to have every entry
	// that the replica acknowledged before.
	confirmation        *confirmation
	isMarkedUnconfirmed bool
	// markedLoss is the value that the mark had at the start.
	markedLoss wire.LogLoss
	// confirmingRunIDs are the runs of the voters when the replica recovered from markedLoss.
	confirmingRunIDs  []uint64
	resynchronization *resynchronization
	// lastUncertainTerm is the highest term in which the replica may have forgotten its vote.
	lastUncertainTerm uint64
	// isContradicted is set once a leader lacks an entry that is committed here.
	isContradicted bool
	// termBoundaries has the committed entries on both sides of the latest term changes.
	termBoundaries []wire.EntryID
	commitProgress commitProgress
	// leadership is set in the leader role, and leaseholder once the leader has
	// applied an entry of its own term.
	leadership  *leadership
	leaseholder *leaseholder.Leaseholder
	receiver    snapshotReceiver
	// rowGaps is set from the installation of a snapshot's state until its rows have arrived.
	rowGaps    *rowGaps
	directAcks directAcks
	probes     []probe
	successor  successor
	successorQueue
	replacement replacement
	// deferredVoteRequest is from the target of a lease transfer. It outlasts the leadership, because a candidate does not repeat it.
	deferredVoteRequest *wire.Raft
	// receivedAppends serves only traces.
	receivedAppends []receivedAppend
	// verification has the latest result of the comparison of the group's replicas.
	verification verificationState
	// unlistedPeer sent the latest wire.MembershipQuery.
	unlistedPeer kv.ReplicaID

	isScheduled, isPaced, isActive, isDestroyed bool
}

func (r *Replica) newRawNode() *raft.RawNode {
	rawNode, err := raft.NewRawNode(&raft.Config{
		ID: uint64(r.id), Storage: (*raftStorage)(r), Applied: r.appliedIndex,
		// Only a leader is ticked, to make it send a heartbeat. Elections and the
		// end of a transfer are started explicitly.
		HeartbeatTick: 1, ElectionTick: math.MaxInt32,
		PreVote: true, AsyncStorageWrites: true, DisableProposalForwarding: true, StepDownOnRemoval: true,
		MaxSizePerMsg: maxAppendBytes, MaxCommittedSizePerReady: maxApplyBytesPerPass,
		MaxInflightMsgs: maxInflightAppends, MaxInflightBytes: maxInflightBytes,
		Logger: raftLogger{},
	})
	if err != nil {
		panic(err)
	}
	return rawNode
}

func (r *Replica) startRaft() {
	if other := r.host.byGroup[r.group]; other != nil {
		// They would share one checkpoint and the group's rows.
		panic(fmt.Errorf("group %d starts replica %d beside replica %d", r.group, r.id, other.id))
	}
	r.rawNode = r.newRawNode()
	r.startConfirmation()
	r.host.byGroup[r.group] = r
	r.host.replicas = append(r.host.replicas, r)
	r.activate()
}

func (r *Replica) isInitialized() bool { return len(r.membership.Voters) > 0 }

// ScheduleFlush implements leaseholder.Replica.
func (r *Replica) ScheduleFlush() {
	if !r.isScheduled {
		r.isScheduled = true
		r.host.scheduled = append(r.host.scheduled, r)
	}
}

func (r *Replica) activate() {
	if !r.isActive {
		r.isActive = true
		r.host.active = append(r.host.active, r)
	}
}

// tick reports whether the replica needs another tick.
func (r *Replica) tick() bool {
	if r.isContradicted {
		return false
	}
	// A leader asks too: if all its peers have left the group, nobody deposes it.
	needsTick := r.tickRemoval()
	r.releaseQueuedRequests()
	needsTick = !r.isQueueEmpty() || needsTick
	needsTick = r.tickLogOnly() || needsTick
	needsTick = r.tickRowGaps() || needsTick
	needsTick = r.tickResynchronization() || needsTick
	if r.leadership != nil {
		r.sampleCommitProgress()
		return r.tickLeader() || needsTick
	}
	if r.confirmation != nil && r.tickConfirmation() {
		return true
	}
	return !r.isDestroyed && (r.tickElection() || needsTick)
}

func (r *Replica) handleRequest(envelope *wire.Envelope) {
	if r.isServing() {
		r.host.recordCoordinator(envelope)
		if r.host.startPreload(envelope, r.state) {
			return
		}
		r.leaseholder.Handle(envelope)
		r.ScheduleFlush()
		r.activate()
		return
	}
	r.redirectRequest(envelope)
}

// redirectRequest responds to a request that this replica cannot serve, or queues or relays it.
func (r *Replica) redirectRequest(envelope *wire.Envelope) {
	if r.queueRequest(envelope) {
		return
	}
	if envelope.Body.GetKind() == wire.KindLocate && r.isAwaitingRenewal() {
		// The probe interval is a multiple of the heartbeat interval, so each probe may arrive during a lapse.
		r.context.RespondToAll(envelope, &wire.Redirect{Leader: r.context.NodeID})
		return
	}
	r.recordProbe(envelope)
	leader := r.getLiveLeader()
	if leader != 0 && envelope.Origin == envelope.From {
		r.context.Send(leader, *envelope)
		return
	}
	if leader == 0 && envelope.Origin == 0 {
		leader = r.getSuccessorNode() // A router would take it for a leader that its relay has reached.
	}
	r.context.RespondToAll(envelope, &wire.Redirect{Leader: cmp.Or(leader, r.getUnlistedPeerNode()), AwaitedNode: r.getAwaitedNode()})
}

// accepts reports whether a replication message may be processed. A node takes
// part in a group only with peers that have checked its disk for a rollback.
func (r *Replica) accepts(from kv.NodeID, to kv.ReplicaID) bool {
	if !r.context.Liveness.IsVerified(from) {
		r.context.Liveness.Watch(from, r.context.Now)
		return false
	}
	if to > r.id {
		// The sender waits for this replica's successor on the node. It may be the
		// only one that can confirm the removal, if no listed replica has data yet.
		r.context.Send(from, wire.Envelope{Group: r.group, Body: &wire.MembershipQuery{Replica: r.id, AppliedIndex: r.appliedIndex}})
	}
	return to == r.id && !r.isContradicted && (r.confirmation == nil || r.updateConfirmation())
}

func (r *Replica) handleRaft(message *wire.Raft) {
	r.deposeLeaderAfterRollback(message)
	messageType := message.GetType()
	switch messageType {
	case raftpb.MsgPreVote, raftpb.MsgVote:
		if r.deferTransferVote(message) || !r.admitVoteRequest(message) {
			return
		}
		r.adoptCommittedEntry(message)
	case raftpb.MsgPreVoteResp, raftpb.MsgVoteResp:
		r.adoptCommittedEntry(message)
		if messageType == raftpb.MsgPreVoteResp && !message.Reject && r.isYielding {
			return
		}
	case raftpb.MsgTimeoutNow:
		if !r.context.Liveness.IsReady() || r.confirmation != nil {
			return
		}
	case raftpb.MsgApp:
		if r.detectContradiction(message) {
			return
		}
		r.traceAppend(message)
	case raftpb.MsgHeartbeat:
		if message.Term >= r.term && message.Commit > r.log.GetLastIndex() {
			r.host.config.OnDataLoss(fmt.Errorf("group %d: node %d holds an acknowledgement of index %d, but the log ends at index %d",
				r.group, message.From.Node(), message.Commit, r.log.GetLastIndex()))
			return
		}
	case raftpb.MsgAppResp:
		r.observeRejectedAppend(message)
	case raftpb.MsgHeartbeatResp:
	default:
		return
	}
	if !r.isWithheld(message) && !r.tryCatchUpStep(message) && !r.trySteadyStep(message) {
		r.step(message.ToRaftMessage())
	}
	if messageType == raftpb.MsgTimeoutNow && r.role == raft.StateCandidate && r.term == message.Term+1 {
		r.expectSuccessor(r.id, r.term)
	}
	if message.Term != r.term {
		return
	}
	switch messageType {
	case raftpb.MsgApp, raftpb.MsgHeartbeat:
		r.supportLeader(message.From, message.Term)
		r.previousMatchedIndex = max(r.previousMatchedIndex, r.matchedIndex)
		r.matchedIndex, r.withheldIndex = message.MatchedIndex, message.WithheldIndex
		r.leaderCommitIndex = max(r.leaderCommitIndex, message.Commit)
	case raftpb.MsgAppResp, raftpb.MsgHeartbeatResp:
		if message.IsLogOnly {
			r.markLogOnly(message.From)
		}
		if r.leadership != nil {
			r.traceAppendResponse(message)
			r.observeFollower(message)
		}
	default:
	}
}

func (r *Replica) step(message *raftpb.Message) {
	// The only errors are for messages from a replica that has left the group.
	_ = r.replayAndGetRaft().Step(message)
	if message.GetTerm() > r.term || r.role == raft.StatePreCandidate || r.role == raft.StateCandidate || message.GetType() == raftpb.MsgTimeoutNow {
		r.observeRole()
	}
	r.ScheduleFlush()
}

// observeRole follows a change of term or role at once, so that no request is
// evaluated for a term that has ended.
func (r *Replica) observeRole() {
	status := r.replayAndGetRaft().BasicStatus()
	term := status.GetTerm()
	if term == r.term && status.RaftState == r.role {
		return
	}
	if r.leadership != nil {
		r.endLeadership()
	}
	r.term, r.role, r.directAcks = term, status.RaftState, directAcks{}
	switch r.role {
	case raft.StateFollower, raft.StatePreCandidate:
	case raft.StateLeader:
		r.beginLeadership()
	case raft.StateCandidate:
		r.support = support{}
		r.scheduleCampaign(r.extendToRoundTrip(voteTimeout), voteSyncCount)
	}
	r.activate()
}

// Propose implements leaseholder.Replica.
func (r *Replica) Propose(data []byte, acknowledgements []wire.Acknowledgement) {
	r.suspendBeforeLargeLocks()
	if !r.trySteadyProposal(data) {
		if err := r.replayAndGetRaft().Propose(data); err != nil {
			panic(fmt.Errorf("group %d dropped a proposal of its leaseholder: %w", r.group, err))
		}
	}
	r.leadership.lastIndex++
	r.countExcessLogBytes(len(data) + memorylog.EntryOverheadBytes)
	r.queueAcknowledgements(r.leadership.lastIndex, acknowledgements)
	r.ScheduleFlush()
	r.activate() // A probe sends the commit index if no entry follows.
}

func (r *Replica) flush() {
	for !r.isDestroyed {
		r.drainReady() // A steady period can begin only after that.
		r.compactLog()
		r.releaseQueuedRequests()
		if r.leaseholder != nil {
			r.acknowledgeCommittedEntries()
			r.sendLeaseQueryIfAwaited()
			if r.leadership.handover != nil {
				r.advanceHandover()
			}
			r.leaseholder.RetryWoken()
			if retryAt := r.leaseholder.FlushPaced(); retryAt != 0 {
				r.host.scheduleFlushAt(r, retryAt)
			}
		}
		if r.leadership != nil && r.leadership.transferTarget != 0 {
			r.advanceTransfer()
		}
		if r.deferredVoteRequest != nil {
			r.releaseTransferVote()
		}
		if !r.hasReady() {
			return
		}
	}
}

func (r *Replica) hasReady() bool { return !r.isSteady() && r.rawNode.HasReady() }

func (r *Replica) drainReady() {
	for r.hasReady() {
		r.handleReady()
	}
}

func (r *Replica) handleReady() {
	ready := r.rawNode.Ready()
	if ready.HardState != nil {
		r.commitIndex = ready.GetCommit()
	}
	var committed *raftpb.Message
	for _, message := range ready.Messages {
		switch message.GetType() {
		case raftpb.MsgStorageAppend:
			r.persist(message, ready.MustSync)
		case raftpb.MsgStorageApply:
			committed = message
		case raftpb.MsgSnap:
			r.queueSnapshot(kv.ReplicaID(message.GetTo()))
		default:
			r.sendRaft(message)
		}
	}
	if r.leadership != nil {
		r.leadership.isProbing = false
	}
	if committed != nil {
		r.markApplicable(getLastEntryIndex(committed))
		for _, response := range committed.GetResponses() {
			r.step(response)
		}
	}
}

// persist appends to the shared log and holds the responses until that is durable.
func (r *Replica) persist(message *raftpb.Message, mustSync bool) {
	if message.Term != nil {
		r.vote = message.GetVote()
	}
	if message.Snapshot != nil {
		r.installSnapshot()
	}
	entries := wire.FromRaftEntries(message.Entries)
	r.log.AppendEntries(entries)
	if mustSync && r.isInitialized() {
		r.appendRecord(entries)
	}
	r.deliverWhenDurable(message.Responses)
}

func (r *Replica) deliverWhenDurable(responses []*raftpb.Message) {
	if len(responses) == 0 {
		return
	}
	if r.unsyncedCount == 0 && r.logPosition <= r.host.durablePosition {
		r.deliverResponses(responses)
		return
	}
	r.unsyncedCount++
	r.host.unsynced = append(r.host.unsynced, unsyncedResponses{replica: r, position: r.logPosition, messages: responses})
}

func (r *Replica) deliverResponses(messages []*raftpb.Message) {
	if r.isDestroyed {
		return
	}
	if r.receiver.isInstalling {
		r.receiver.heldResponses = append(r.receiver.heldResponses, messages...)
		return
	}
	for _, message := range messages {
		isAcknowledgement := message.GetType() == raftpb.MsgAppResp && !message.GetReject() && message.GetTerm() == r.term
		if message.GetTo() == uint64(r.id) {
			if isAcknowledgement && r.leadership != nil {
				r.sendDirectAcks(message.GetIndex())
			}
			r.step(message)
		} else {
			if isAcknowledgement {
				r.observeSynced(message.GetIndex())
			}
			r.sendRaft(message)
		}
	}
}

func (r *Replica) sendRaft(message *raftpb.Message) {
	// An append that carries only a commit index is dropped: the next append or
	// probe carries it too, and no response to a client depends on a follower's apply.
	if message.GetType() != raftpb.MsgApp || len(message.Entries) > 0 || (r.leadership != nil && r.leadership.isProbing) {
		r.host.outgoing.SetRaftMessage(message)
		r.sendOutgoing()
	}
}

// sendOutgoing sends Host.outgoing, with the facts for leases and log truncation.
func (r *Replica) sendOutgoing() {
	message, to := &r.host.outgoing, r.host.outgoing.To
	// The response to the heartbeat of adoptCommittedEntry has no receiver.
	if to == 0 || !r.context.Liveness.IsVerified(to.Node()) || r.isWithheld(message) {
		*message = wire.Raft{}
		return
	}
	switch message.GetType() {
	case raftpb.MsgAppResp, raftpb.MsgHeartbeatResp:
		message.Commit, message.Lag, message.IsLogOnly = r.commitIndex, r.getLag(), r.isLogOnly()
		message.AppendTiming = r.takeAppendTiming(message)
		if r.support.leader == to && r.support.term == message.Term {
			message.Epoch = r.support.epoch
		}
	case raftpb.MsgVoteResp, raftpb.MsgPreVoteResp:
		r.observeOwnVote(!message.Reject)
		if message.GetType() == raftpb.MsgPreVoteResp && !message.Reject {
			r.yieldToPreferredReplica(to)
		}
	default:
		message.MatchedIndex, message.WithheldIndex = r.getMatchedIndexFor(to), r.getWithheldIndexFor(to)
	}
	r.attachCommittedEntry(message)
	r.send(to, message)
	*message = wire.Raft{}
}

func (r *Replica) send(to kv.ReplicaID, message wire.Message) {
	r.context.Send(to.Node(), wire.Envelope{Group: r.group, Body: message})
}
