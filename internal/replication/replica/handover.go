package replica

import (
	"cmp"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/base/limits"
	"github.com/lemonfield-pay/parakv/internal/base/metrics"
	"github.com/lemonfield-pay/parakv/internal/cluster/directory"
	"github.com/lemonfield-pay/parakv/internal/network/wire"
	"github.com/lemonfield-pay/parakv/internal/storage/command"
	"github.com/lemonfield-pay/parakv/internal/storage/raftlog"
	"github.com/lemonfield-pay/parakv/internal/transaction/groupstate"
)

// The source's leader carries out a handover that the directory requests:
//
//  1. It asks the target whether it would accept, so that a handover that would fail freezes nothing.
//  2. It proposes Freeze. Applying that moves the transaction state of the spans into a handover state.
//  3. Every replica confirms the Freeze, so every node has all rows of the spans.
//  4. It offers the handover state, or after a timeout a cancellation. The target's log decides.
//  5. It proposes Unfreeze with that decision, and reports it to the system group.
//
// A leader that inherits a Freeze starts at step 4 with a cancellation.

const (
	// dryRunTimeout covers the creation and first election of a new target.
	dryRunTimeout = 5 * time.Second
	// confirmationTimeout bounds the freeze if a replica fails after the dry run. A replica whose node
	// is not suspected gets confirmationExtension more, because a saturated node most needs its ranges moved.
	confirmationTimeout   = 150 * time.Millisecond
	confirmationExtension = 600 * time.Millisecond
	handoverCallTimeout   = time.Second
	handoverRetryInterval = 50 * time.Millisecond
	// sizeCheckInterval follows a check that found the handover state too large. A check may decode all locks of the group.
	sizeCheckInterval = time.Second
)

// handoverRun is the progress of one handover in one term.
type handoverRun struct {
	id kv.HandoverID
	// deadline ends the dry runs, and later the wait for confirmations.
	deadline, nextCallAt time.Duration
	isCalling            bool
	isTargetReady        bool
	frozenAt             time.Duration
	// freezeIndex is set once this leader has applied its own Freeze.
	freezeIndex uint64
	// notified followers were sent the commit of freezeIndex.
	notified   []kv.ReplicaID
	confirmed  []kv.NodeID
	hasOffered bool
	decision   *wire.HandoverResult
}

// unsyncedFreeze is a Freeze that a restart applies once the log is durable up to position.
type unsyncedFreeze struct {
	replica  *Replica
	id       kv.HandoverID
	position raftlog.Position
}

// advanceHandover takes the next step of the group's handover as source, and
// reports whether there is one.
func (r *Replica) advanceHandover() bool {
	l, ownership := r.leadership, r.state.GetOwnership()
	requested := r.context.Directory.FindHandover(r.group)
	var id kv.HandoverID
	switch {
	case ownership.Frozen != nil:
		id = ownership.Frozen.ID
	case requested != nil && requested.Source == r.group && requested.ID >= ownership.LastID:
		id = requested.ID
	default:
		l.handover = nil
		return false
	}
	if l.handover == nil || l.handover.id != id {
		l.handover = &handoverRun{id: id, deadline: r.context.Now + dryRunTimeout}
	}
	switch run := l.handover; {
	case run.isCalling || !r.isServing() || r.leaseholder.IsHandoverProposed():
	case ownership.Frozen != nil:
		r.advanceFrozenHandover(run, ownership.Frozen)
	case id > ownership.LastID:
		r.advanceRequestedHandover(run, requested)
	case r.context.Now >= run.nextCallAt:
		r.callForHandover(kv.SystemGroupID, &wire.HandoverReport{ID: id, Source: r.group, IsAccepted: ownership.IsLastAccepted}, func(*wire.HandoverResult) {})
	}
	return true
}

func (r *Replica) advanceRequestedHandover(run *handoverRun, requested *directory.Handover) {
	var foreign []kv.Span
	if run.isTargetReady {
		// Until then this runs in every batch of events, and the spans may be thousands.
		_, foreign = r.state.GetOwnership().Spans.Partition(requested.Spans)
	}
	switch {
	case r.context.Now >= run.deadline || len(foreign) > 0:
		r.context.Metrics.Count(metrics.HandoverWithdrawn)
		r.leaseholder.ProposeHandover(&command.Unfreeze{ID: run.id})
	case !r.AreFollowersHealthy() || r.leadership.proposedVoters != nil || len(r.membership.Learners) > 0 || r.membership.isJoint():
		// Only the voters confirm a Freeze. Another member could apply earlier entries to rows that its node has cleared.
		run.isTargetReady = false
	case r.mayDiffer():
		// The target would not know that its voters must stay.
	case !r.isKnownToAllVoters(run.id):
		// After an abandonment of this node, another must return the request to the system group.
	case run.isTargetReady && r.state.CountSpanDeltas(requested.Spans) > r.state.GetForcedSumLimit():
		run.isTargetReady = false // The deltas are counted again after the next dry run.
	case run.isTargetReady && r.state.IsHandoverStateAbove(kv.MakeSpanSet(requested.Spans), limits.MaxHandoverStateBytes):
		// Locks that are proposed and not yet applied can still exceed the limit, which cancels the Freeze.
		run.isTargetReady, run.nextCallAt = false, r.context.Now+sizeCheckInterval
	case run.isTargetReady:
		r.context.Metrics.Count(metrics.HandoverFrozen)
		run.frozenAt, run.nextCallAt = r.context.Now, 0
		r.leaseholder.ProposeHandover(&command.Freeze{ID: run.id, Target: requested.Target, Spans: kv.MakeSpanSet(requested.Spans)})
	case r.context.Now >= run.nextCallAt:
		offer := &wire.HandoverOffer{ID: run.id, IsDryRun: true}
		for _, id := range r.membership.Voters {
			offer.Nodes = append(offer.Nodes, id.Node())
		}
		r.callForHandover(requested.Target, offer, func(result *wire.HandoverResult) { run.isTargetReady = result.IsAccepted })
	}
}

func (r *Replica) advanceFrozenHandover(run *handoverRun, frozen *groupstate.Frozen) {
	offer := &wire.HandoverOffer{ID: run.id}
	switch {
	case run.decision != nil:
		event := metrics.HandoverCancelled
		if run.decision.IsAccepted {
			event = metrics.HandoverAccepted
		}
		r.context.Metrics.Count(event)
		run.nextCallAt = 0
		r.leaseholder.ProposeHandover(&command.Unfreeze{ID: run.id, IsAccepted: run.decision.IsAccepted})
		return
	case run.freezeIndex == 0 || run.hasOffered || len(frozen.HandoverState) > limits.MaxHandoverStateBytes:
	case !slices.ContainsFunc(r.membership.Voters, func(id kv.ReplicaID) bool { return !slices.Contains(run.confirmed, id.Node()) }):
		offer.Nodes, offer.HandoverState = slices.Clone(run.confirmed), frozen.HandoverState
	case r.context.Now < run.deadline || r.context.Now < run.deadline+confirmationExtension && !r.hasSuspectedVoter():
		r.notifyFollowersOfFreeze(run)
		return
	}
	if r.context.Now >= run.nextCallAt {
		run.hasOffered = true
		r.callForHandover(frozen.Target, offer, func(result *wire.HandoverResult) { run.decision = result })
	}
}

func (r *Replica) isKnownToAllVoters(id kv.HandoverID) bool {
	return !slices.ContainsFunc(r.membership.Voters, func(voter kv.ReplicaID) bool {
		return voter != r.id && r.context.Liveness.GetDirectoryVersion(voter.Node()) < uint64(id)
	})
}

func (r *Replica) hasSuspectedVoter() bool {
	return slices.ContainsFunc(r.membership.Voters, func(id kv.ReplicaID) bool { return id != r.id && r.context.Liveness.IsSuspected(id.Node()) })
}

// notifyFollowersOfFreeze sends the commit index, which otherwise waits for the next entry.
func (r *Replica) notifyFollowersOfFreeze(run *handoverRun) {
	notifiedCount := len(run.notified)
	for _, f := range r.leadership.followers {
		if f.matchIndex >= run.freezeIndex && !slices.Contains(run.notified, f.id) {
			run.notified = append(run.notified, f.id)
		}
	}
	if len(run.notified) > notifiedCount {
		r.sendRaftHeartbeat()
	}
}

func (r *Replica) callForHandover(group kv.GroupID, request wire.Message, handle func(*wire.HandoverResult)) {
	run := r.leadership.handover
	if int(group) >= len(r.context.Directory.Groups) {
		return // A restart has returned to an older directory.
	}
	run.isCalling = true
	r.host.config.Services.Router.CallWithTimeout(group, request, handoverCallTimeout, func(response wire.Message) {
		run.isCalling, run.nextCallAt = false, r.context.Now+handoverRetryInterval
		if result, hasResponse := response.(*wire.HandoverResult); hasResponse {
			handle(result)
		}
		r.ScheduleFlush()
	})
}

// observeHandover follows the application of a handover command.
func (r *Replica) observeHandover(event *groupstate.HandoverEvent) {
	r.host.config.Registry.setOwnership(r.group, r.state.GetOwnership())
	if event.IsFreeze && !r.receiver.isInstalling {
		// The spans may now be cleared, and imported again without their history. The
		// checkpoint is durable whenever that is, so no replay writes to them afterwards.
		r.writeCheckpoint()
		// The target may run on another loop, and Raft does not sync the commit index.
		r.host.session.Commit()
		r.appendRecord(nil)
		if !r.hasRowGaps() {
			r.host.unsyncedFreezes = append(r.host.unsyncedFreezes, unsyncedFreeze{replica: r, id: r.state.GetOwnership().LastID, position: r.logPosition})
		}
	}
	r.observeGeneration()
	if r.leaseholder == nil {
		return
	}
	switch run := r.leadership.handover; {
	case run == nil || run.frozenAt == 0:
	case event.IsFreeze:
		run.freezeIndex, run.deadline = r.appliedIndex, r.context.Now+confirmationTimeout
	default:
		r.context.Metrics.Observe(metrics.StageHandoverFreeze, r.context.Now-run.frozenAt)
		run.frozenAt = 0
	}
	r.leaseholder.ObserveHandover(event)
	r.activate()
}

// confirmFreezes sends the confirmations that waited for the log.
func (h *Host) confirmFreezes() {
	h.unsyncedFreezes = slices.DeleteFunc(h.unsyncedFreezes, func(freeze unsyncedFreeze) bool {
		if freeze.position > h.durablePosition {
			return false
		}
		r := freeze.replica
		leader := r.support.leader
		if r.leadership != nil {
			leader = r.id
		}
		if leader != 0 && !r.isDestroyed {
			r.send(leader, &wire.FreezeConfirmation{ID: freeze.id})
		}
		return true
	})
}

func (r *Replica) handleFreezeConfirmation(from kv.NodeID, confirmation *wire.FreezeConfirmation) {
	if r.leadership != nil && r.leadership.handover != nil && r.leadership.handover.id == confirmation.ID {
		r.leadership.handover.confirmed = append(r.leadership.handover.confirmed, from)
		r.ScheduleFlush()
	}
}

// IsConfinedTo implements leaseholder.Replica.
func (r *Replica) IsConfinedTo(nodes []kv.NodeID) bool {
	return r.leadership.proposedVoters == nil &&
		!slices.ContainsFunc(r.membership.listMembers(), func(id kv.ReplicaID) bool { return !slices.Contains(nodes, id.Node()) })
}

// AreFollowersHealthy implements leaseholder.Replica. A slow follower would lengthen the freeze. An urgent
// handover accepts that, because overload makes the nodes of a triple slow in turn until its ranges have left.
func (r *Replica) AreFollowersHealthy() bool {
	requested := r.context.Directory.FindHandover(r.group)
	isUrgent := requested != nil && requested.IsUrgent
	return !slices.ContainsFunc(r.leadership.followers, func(f *follower) bool {
		return !r.isHealthy(f) || (!isUrgent && r.context.Liveness.IsSlow(f.id.Node()))
	})
}

// replayFreezes applies each group's log through its committed Freezes, in the
// order of the handovers, before any loop runs. A target then finds the rows
// that its source had written when this node confirmed the Freeze.
func (l *Loader) replayFreezes() {
	type loggedFreeze struct {
		*command.Freeze
		replica *Replica
		index   uint64
	}
	var freezes []loggedFreeze
	for _, r := range l.replicas {
		for _, entry := range r.log.GetEntriesAfter(r.appliedIndex)[:r.commitIndex-r.appliedIndex] {
			if freeze := findFreeze(entry); freeze != nil {
				freezes = append(freezes, loggedFreeze{Freeze: freeze, replica: r, index: entry.Index})
			}
		}
	}
	slices.SortStableFunc(freezes, func(left, right loggedFreeze) int { return cmp.Compare(left.ID, right.ID) })
	for _, freeze := range freezes {
		r := freeze.replica
		r.markApplicable(freeze.index)
		r.applyBacklog()
		r.rawNode = r.newRawNode() // A RawNode learns the applied index only when it starts.
	}
}

func findFreeze(entry wire.RaftEntry) *command.Freeze {
	if entry.Type != raftpb.EntryNormal {
		return nil
	}
	return command.FindFreeze(entry.Data)
}
