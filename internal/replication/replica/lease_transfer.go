package replica

import (
	"fmt"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/base/metrics"
	"github.com/lemonfield-pay/parakv/internal/cluster/liveness"
	"github.com/lemonfield-pay/parakv/internal/network/wire"
)

const (
	// transferTimeout is how long a lease transfer may take before the leader
	// starts a new term, apart from the target's syncs of the last entries and of its vote.
	transferTimeout = 300 * time.Millisecond
	// rebalanceDelay is how long a leader and the preferred replica must both have
	// been stable before the lease moves back.
	rebalanceDelay      = 2 * time.Second
	maxTransfersPerTick = 4
	// A loop returns a lease to a preferred replica at most every returnTime, divided by its
	// replicas. That node's caches are cold, and each transfer delays the group's requests.
	returnTime = 1500 * time.Millisecond
	// maxReturnSyncWait postpones a return whose election would wait for slow syncs, and stop the group for seconds.
	maxReturnSyncWait = time.Second
)

// rebalanceLease returns the lease to the preferred replica, or passes it to any
// other if this one must not keep it. It reports whether it needs another tick.
func (r *Replica) rebalanceLease() bool {
	candidates := r.context.Directory.ListLeaseCandidates(r.group)
	mayKeepLease := slices.Contains(candidates, r.id)
	switch {
	case mayKeepLease && r.isKnownIncomplete(r.id):
		r.transferLeaseToCompleteReplica()
		return true
	case mayKeepLease && r.isRepairing():
		return true // A transfer would cancel the snapshot and delay the promotion.
	case mayKeepLease:
		candidates = []kv.ReplicaID{r.findPreferredLeaseholder()}
	case !slices.Contains(r.membership.Voters, r.id):
		candidates = slices.Concat(candidates, r.membership.Voters)
	case !r.isListed():
		candidates = slices.Concat(candidates, r.context.Directory.Groups[r.group].Replicas)
	}
	isPending := false
	for _, id := range candidates {
		f := r.findFollower(id)
		if f == nil || !r.hasPromise(f) || (mayKeepLease && (!r.mayReturnLeaseTo(id) || r.isKnownIncomplete(id))) {
			continue
		}
		isPending = true
		stableSince := max(r.leadership.since, r.context.Liveness.GetSupport(id.Node()).Since)
		isDue := r.context.Now-stableSince >= rebalanceDelay && (!mayKeepLease || r.isReturnDue(id))
		if isDue && r.host.remainingTransferCount > 0 && r.transferLease(id.Node()) == nil {
			r.host.remainingTransferCount--
			r.host.nextReturnAt = max(r.host.nextReturnAt, r.context.Now-probeInterval) + returnTime/time.Duration(len(r.host.replicas))
			break
		}
	}
	return isPending
}

func (r *Replica) isReturnDue(target kv.ReplicaID) bool {
	return r.context.Now >= r.host.nextReturnAt && max(r.context.Liveness.GetSyncWait(target.Node()), r.getQuorumSyncWait()) <= maxReturnSyncWait
}

// mayReturnLeaseTo includes a disk that is no fuller than this one, or the last disk to fill would keep all leases.
func (r *Replica) mayReturnLeaseTo(id kv.ReplicaID) bool {
	slowness := r.context.Liveness.GetSlowness(id.Node())
	return slowness == liveness.SlownessNone || (slowness == liveness.SlownessFullDisk && r.getStoragePressure(id) <= r.getStoragePressure(r.id))
}

// findPreferredLeaseholder returns the first candidate that is not suspected, or zero. The
// leases of a failed node thereby spread over both survivors, also over one that returns later.
func (r *Replica) findPreferredLeaseholder() kv.ReplicaID {
	for _, id := range r.context.Directory.ListLeaseCandidates(r.group) {
		if id == r.id || !r.context.Liveness.IsSuspected(id.Node()) {
			return id
		}
	}
	return 0
}

func (r *Replica) isPreferredLeaseholder() bool { return r.findPreferredLeaseholder() == r.id }

// transferLeaseIfSlow passes the leadership of a slow node to the first candidate
// that is less slow. It needs no valid lease, because the promises may reach a slow
// node only after they have expired. It reports whether it needs another tick.
func (r *Replica) transferLeaseIfSlow() (isPending bool) {
	l := r.leadership
	if r.context.Liveness.GetSlowness(r.context.NodeID) == liveness.SlownessNone || l.transferDeadline != 0 {
		return false
	}
	for _, id := range r.context.Directory.ListLeaseCandidates(r.group) {
		if !r.isLessSlowVoter(id) {
			continue
		}
		isPending = true
		if f := r.findFollower(id); f.isCurrent && f.commitIndex >= l.membershipIndex && l.proposedVoters == nil {
			r.startTransfer(id)
			break
		}
	}
	return isPending
}

// isLessSlowVoter reports whether id is a live follower that would serve better than this leader, once it is current.
func (r *Replica) isLessSlowVoter(id kv.ReplicaID) bool {
	tracker := r.context.Liveness
	return r.findFollower(id) != nil && slices.Contains(r.membership.Voters, id) && !r.isKnownLogOnly(id) &&
		tracker.GetSlowness(id.Node()) < tracker.GetSlowness(r.context.NodeID) && !tracker.IsSuspected(id.Node())
}

// HasLeaseToTransfer reports whether any leader has a less slow voter to take its lease.
func (h *Host) HasLeaseToTransfer() bool {
	return slices.ContainsFunc(h.replicas, func(r *Replica) bool {
		return r.leadership != nil && slices.ContainsFunc(r.context.Directory.ListLeaseCandidates(r.group), r.isLessSlowVoter)
	})
}

// TransferLease starts to move the lease of group to its replica on target.
func (h *Host) TransferLease(group kv.GroupID, target kv.NodeID) error {
	if !h.IsServing(group) {
		return fmt.Errorf("node %d does not hold the lease of group %d", h.context.NodeID, group)
	}
	if target == h.context.NodeID {
		return nil
	}
	return h.byGroup[group].transferLease(target)
}

func (r *Replica) transferLease(target kv.NodeID) error {
	index := slices.IndexFunc(r.membership.Voters, func(id kv.ReplicaID) bool { return id.Node() == target })
	if index < 0 {
		return fmt.Errorf("node %d has no voter of group %d", target, r.group)
	}
	if !r.isCaughtUp(r.findFollower(r.membership.Voters[index])) || r.leadership.proposedVoters != nil {
		return fmt.Errorf("the replica of group %d on node %d is unreachable or behind, or the membership is changing", r.group, target)
	}
	r.startTransfer(r.membership.Voters[index])
	return nil
}

func (r *Replica) startTransfer(target kv.ReplicaID) {
	if r.leaseholder != nil {
		r.leaseholder.Flush()
	}
	// In a steady period, the election starts before the loop handles another request.
	isLogSent := r.isLogSent(target)
	r.startRaftTransfer(target)
	r.leadership.transferTarget = target
	if isLogSent {
		r.startSuccessorElection()
	}
}

// startRaftTransfer ends the lease. It is the part of a transfer that the Raft library carries out without advanceTransfer.
func (r *Replica) startRaftTransfer(target kv.ReplicaID) {
	r.leadership.transferDeadline = r.context.Now + r.extendToRoundTrip(transferTimeout) + 2*r.context.Liveness.GetSyncWait(target.Node())
	r.replayAndGetRaft().TransferLeader(uint64(target))
	r.context.Metrics.Count(metrics.LeaseTransferred)
	r.ScheduleFlush()
	r.activate()
}

// advanceTransfer follows the output of the Raft library, in each batch of events of a transfer.
func (r *Replica) advanceTransfer() {
	if r.successor.term <= r.term && r.isLogSent(r.leadership.transferTarget) {
		r.startSuccessorElection()
	}
}

// releaseTransferVote handles deferredVoteRequest once the last entries are applied, or the leadership has ended.
func (r *Replica) releaseTransferVote() {
	if request := r.deferredVoteRequest; !r.mayStillRespond() {
		r.deferredVoteRequest = nil
		r.handleRaft(request)
	}
}

// mayStillRespond reports whether a leader that transfers its lease expects to apply more entries, and to respond to their callers.
func (r *Replica) mayStillRespond() bool {
	return r.leaseholder != nil && r.appliedIndex < r.log.GetLastIndex() && r.hasSuccessor()
}

// deferTransferVote reports whether it has postponed the successor's request, which can overtake the acknowledgements of the last
// entries. Their callers would otherwise repeat them with the successor. A third voter can elect it meanwhile.
func (r *Replica) deferTransferVote(request *wire.Raft) bool {
	l := r.leadership
	if l == nil || request.From != l.transferTarget || request.Term != r.term+1 || request.GetType() != raftpb.MsgVote || !r.mayStillRespond() {
		return false
	}
	r.deferredVoteRequest = wire.Retain(request).(*wire.Raft)
	return true
}

// isLogSent reports whether all entries have left for the follower, in order.
func (r *Replica) isLogSent(id kv.ReplicaID) (isSent bool) {
	rawNode, lastIndex := r.replayAndGetRaft(), r.log.GetLastIndex()
	rawNode.WithProgress(func(rawID uint64, _ raft.ProgressType, progress tracker.Progress) {
		if rawID == uint64(id) {
			isSent = progress.State == tracker.StateReplicate && progress.Next > lastIndex
		}
	})
	return isSent && !rawNode.HasReady()
}

// startSuccessorElection follows the end of the lease and the last entries. The Raft library would first wait
// one round for their acknowledgement. If they are lost, the target loses the election, and another follows.
func (r *Replica) startSuccessorElection() {
	target := r.leadership.transferTarget
	r.host.outgoing = wire.Raft{Type: uint8(raftpb.MsgTimeoutNow), From: r.id, To: target, Term: r.term}
	r.sendOutgoing()
	r.expectSuccessor(target, r.term+1)
	r.announceSuccessor()
}

// abandonTransfer moves to the next term, because a delayed MsgTimeoutNow could
// still start an election that ignores the promises of this one.
func (r *Replica) abandonTransfer() {
	r.context.Metrics.Count(metrics.TransferAbandoned)
	r.stepDown()
}

// stepDown makes the leader a follower in the next term.
func (r *Replica) stepDown() {
	r.step(&raftpb.Message{Type: raftpb.MsgAppResp.Enum(), From: new(uint64(r.id)), Term: new(r.term + 1)})
}
