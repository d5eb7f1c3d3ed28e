package replica

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/lemonfield-pay/parakv/internal/base/hlc"
	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/base/metrics"
	"github.com/lemonfield-pay/parakv/internal/cluster/directory"
	"github.com/lemonfield-pay/parakv/internal/network/wire"
)

// probeInterval is how long a follower may make no progress before the leader
// sends a Raft heartbeat, which repairs lost messages and carries the commit index.
const probeInterval = 100 * time.Millisecond

// leadership is the state of one term as leader.
type leadership struct {
	followers []*follower
	since     time.Duration
	// minoritySince is set while the leader has supporters, but not the promises of a quorum.
	minoritySince time.Duration
	// transferDeadline is set once a transfer starts, which ends the lease for the term.
	transferDeadline time.Duration
	transferTarget   kv.ReplicaID
	// proposedVoters is set while a membership change is in the log but not applied.
	proposedVoters []kv.ReplicaID
	// membershipIndex is at or above the last applied membership change.
	membershipIndex uint64
	// lastIndex is the last proposed entry, once there is a leaseholder.
	lastIndex uint64
	acknowledgementSender
	queries     leaseQueries
	nextProbeAt time.Duration
	// commitAtProbe is the commit index at the previous probe interval.
	commitAtProbe uint64
	// isProbing lets appends without entries through, in response to a follower.
	isProbing          bool
	hasLivenessChanged bool
	handover           *handoverRun
	// inheritedMatchedIndex is the highest matchedIndex of earlier terms. A stopped voter reports none in this one.
	inheritedMatchedIndex uint64
	// excessLogBytes is the size of the entries that were proposed since a voter began to block writes.
	excessLogBytes int
	writeGateState
}

type follower struct {
	id kv.ReplicaID
	// epoch is the promise in which the follower acknowledged this term.
	epoch                   uint64
	matchIndex, commitIndex uint64
	matchAtProbe            uint64
	// confirmedSequence is that of the latest wire.LeaseQuery that it has confirmed.
	confirmedSequence uint64
	followerDelay
	promotionCheck promotionCheck
	// isCurrent is set if the follower has its rows, and lagged by less than one probe interval or syncWindow.
	suspensionNotice
	isCurrent bool
	// lacksEntries is set if a probe has found it to lag by more, and isSuspended while it gets no entries.
	lacksEntries, isSuspended bool
	lag                       wire.ReplicaLag
	// completeIndex is the highest index that it has acknowledged without row gaps.
	completeIndex uint64
	snapshot      *snapshotSender
	stateBackoff  stateBackoff
	catchUp       *logCatchUp
	syncWindow    syncWindow
}

// syncWindow checks a follower's progress once per wait for a sync, if that spans several probes.
// Equally slow disks finish their syncs at different times, so each follower is often behind the commit index.
type syncWindow struct {
	startedAt time.Duration
	// commitIndex is that of the leader at startedAt.
	commitIndex uint64
	// isMatched is set if the follower had reached the previous commitIndex by startedAt.
	isMatched bool
}

// advanceSyncWindow allows no follower a longer wait than the leader's own.
func (r *Replica) advanceSyncWindow(f *follower) {
	w, tracker, now := f.syncWindow, r.context.Liveness, r.context.Now
	if now-w.startedAt >= min(tracker.GetSyncWait(r.context.NodeID), tracker.GetSyncWait(f.id.Node())) {
		f.syncWindow = syncWindow{startedAt: now, commitIndex: r.commitIndex, isMatched: w.startedAt != 0 && f.matchIndex >= w.commitIndex}
	}
}

func (r *Replica) beginLeadership() {
	r.leadership = &leadership{membershipIndex: r.commitIndex, since: r.context.Now, nextProbeAt: r.context.Now + probeInterval}
	r.election = election{}
	r.context.Liveness.CountLeader(1)
	r.previousMatchedIndex = max(r.previousMatchedIndex, r.matchedIndex)
	r.leadership.inheritedMatchedIndex, r.matchedIndex = r.previousMatchedIndex, 0
	r.updateFollowers()
	r.updateSuspensions()
	r.context.Metrics.Count(metrics.LeaderElected)
}

func (r *Replica) endLeadership() {
	r.endAcknowledgements()
	r.releaseExcessLogBytes()
	ended := r.leadership
	r.leadership = nil
	r.context.Liveness.CountLeader(-1)
	for _, f := range ended.followers {
		r.host.cancelSnapshot(f)
	}
	if r.leaseholder != nil {
		r.leaseholder.Close()
		r.leaseholder = nil
	}
	r.election = election{support: support{leader: r.id, term: r.term}}
	r.scheduleCampaign(minPreVoteInterval, voteSyncCount)
	ended.queries.releaseReads(func(*unconfirmedRead) bool { return true }, r.redirectRequest)
}

func (r *Replica) updateFollowers() {
	members := r.membership.listMembers()
	r.leadership.followers = slices.DeleteFunc(r.leadership.followers, func(f *follower) bool {
		if slices.Contains(members, f.id) {
			return false
		}
		r.host.cancelSnapshot(f)
		return true
	})
	for _, id := range members {
		if id != r.id && r.findFollower(id) == nil {
			r.leadership.followers = append(r.leadership.followers, &follower{id: id})
		}
	}
}

func (r *Replica) findFollower(id kv.ReplicaID) *follower {
	for _, f := range r.leadership.followers {
		if f.id == id {
			return f
		}
	}
	return nil
}

func (r *Replica) observeFollower(response *wire.Raft) {
	f := r.findFollower(response.From)
	if f == nil {
		return
	}
	f.epoch, f.commitIndex = max(f.epoch, response.Epoch), max(f.commitIndex, response.Commit)
	isProbing := response.Reject || response.GetType() == raftpb.MsgHeartbeatResp
	if !isProbing {
		f.matchIndex = max(f.matchIndex, response.Index)
	}
	// A snapshot raises the commit index, so a delayed response from before a row gap has a lower one.
	if response.Lag == wire.LagRows || response.Commit == f.commitIndex {
		r.observeLag(f, response.Lag)
	}
	if isProbing {
		r.leadership.isProbing = true
		return
	}
	r.ScheduleFlush() // Acknowledgements may wait for this follower.
	r.matchedIndex = f.matchIndex
	for _, other := range r.leadership.followers {
		r.matchedIndex = min(r.matchedIndex, other.matchIndex)
	}
}

// HasLease implements leaseholder.Replica.
func (r *Replica) HasLease(timestamp hlc.Timestamp) bool {
	return r.leaseholder != nil && timestamp <= r.context.Liveness.GetDurableCeiling() && r.hasQuorumSupport(timestamp)
}

func (r *Replica) isServing() bool { return r.leaseholder != nil && r.HasLease(r.context.Clock.Peek()) }

// hasQuorumSupport reports whether a majority of each configuration in the log
// has promised not to elect another leader, nor to go below timestamp.
func (r *Replica) hasQuorumSupport(timestamp hlc.Timestamp) bool {
	if r.leadership == nil || r.leadership.transferDeadline != 0 {
		return false
	}
	now := r.context.ReadMonotonic()
	return r.hasQuorum(func(f *follower) bool { return r.isSupportedBy(f, now, timestamp) })
}

// hasQuorum counts the leader, and the followers for which isCounted holds.
func (r *Replica) hasQuorum(isCounted func(*follower) bool) bool {
	return r.hasMajorities(func(id kv.ReplicaID) bool { return id == r.id || isCounted(r.findFollower(id)) })
}

// hasMajorities reports whether isCounted holds for a majority of each configuration in the leader's log.
func (r *Replica) hasMajorities(isCounted func(kv.ReplicaID) bool) bool {
	hasMajority := func(voters []kv.ReplicaID) bool {
		count := 0
		for _, id := range voters {
			if isCounted(id) {
				count++
			}
		}
		return count > len(voters)/2
	}
	return hasMajority(r.membership.Voters) && (!r.membership.isJoint() || hasMajority(r.membership.Outgoing)) &&
		(r.leadership.proposedVoters == nil || hasMajority(r.leadership.proposedVoters))
}

// isSupportedBy counts a promise only if the follower acknowledged this term in
// the promise's epoch. A later promise would otherwise revive a deposed leader.
func (r *Replica) isSupportedBy(f *follower, now time.Duration, timestamp hlc.Timestamp) bool {
	promise := r.context.Liveness.GetSupport(f.id.Node())
	return f.epoch != 0 && f.epoch == promise.Epoch && now < promise.Expiry && timestamp <= promise.Ceiling
}

func (r *Replica) isHealthy(f *follower) bool {
	return f != nil && f.isCurrent && r.isSupportedBy(f, r.context.Now, 0) && !r.context.Liveness.IsSuspected(f.id.Node())
}

// isReadyToLead also requires the follower to know the membership, without which it does not campaign.
func (r *Replica) isReadyToLead(f *follower) bool {
	return r.isHealthy(f) && f.commitIndex >= r.leadership.membershipIndex && !r.isKnownLogOnly(f.id)
}

func (r *Replica) isUnderReplicated() bool {
	healthyCount := 1
	for _, id := range r.membership.Voters {
		if r.isReadyToLead(r.findFollower(id)) {
			healthyCount++
		}
	}
	return healthyCount < directory.ReplicaCount || r.membership.isJoint()
}

// tickLeader reports whether the leader needs another tick.
func (r *Replica) tickLeader() bool {
	l, now := r.leadership, r.context.Now
	if l.transferDeadline != 0 && now >= l.transferDeadline {
		r.abandonTransfer()
		return true
	}
	if r.deferredVoteRequest != nil {
		r.ScheduleFlush()
	}
	isBusy := (r.leaseholder != nil && r.advanceHandover()) || l.transferDeadline != 0
	isBusy = r.tickFreshReads() || isBusy
	isBusy = r.tickVersion() || isBusy
	isBusy = r.tickWriteGate() || isBusy
	isBusy = (r.updateSuspensions() && r.commitIndex < r.log.GetLastIndex()) || isBusy
	if r.leaseholder != nil && !r.leaseholder.IsIdle() {
		r.leaseholder.Tick()
		r.ScheduleFlush()
		isBusy = true
	}
	if l.hasLivenessChanged {
		l.hasLivenessChanged = false
		if slices.ContainsFunc(l.followers, r.hasUnacknowledgedEpoch) {
			r.sendRaftHeartbeat()
		}
		r.transferLeaseIfSlow() // A node that runs rarely may not reach the next probe before its next pause.
	}
	if r.membership.isJoint() && r.isServing() {
		r.leaveJointMembership() // Direct acknowledgement is off until then.
	}
	if now < l.nextProbeAt {
		return true
	}
	l.nextProbeAt = now + probeInterval
	if r.isBlockingElection() || r.isSlowAndStalled() {
		r.resignLeadership()
		return true
	}
	isBusy = r.probeFollowers() || isBusy
	if r.findVoterThatBlocksWrites() == 0 {
		r.releaseExcessLogBytes()
	}
	isBusy = l.excessLogBytes > 0 || isBusy
	isBusy = r.transferLeaseIfSlow() || isBusy
	if r.isServing() {
		isBusy = r.reconcileMembership() || isBusy
		return r.rebalanceLease() || isBusy
	}
	return isBusy || slices.ContainsFunc(l.followers, r.hasPromise)
}

func (r *Replica) hasPromise(f *follower) bool {
	return r.context.Now < r.context.Liveness.GetSupport(f.id.Node()).Expiry
}

func (r *Replica) hasUnacknowledgedEpoch(f *follower) bool {
	return r.hasPromise(f) && f.epoch != r.context.Liveness.GetSupport(f.id.Node()).Epoch
}

func (r *Replica) sendRaftHeartbeat() {
	r.replayAndGetRaft().Tick()
	r.ScheduleFlush()
}

// probeFollowers reports whether any live follower lacks an entry, the commit
// index, rows or the term. It sends a heartbeat if one has also stopped progressing.
func (r *Replica) probeFollowers() (isBehind bool) {
	l, isStalled := r.leadership, false
	for _, f := range l.followers {
		r.advanceSyncWindow(f)
		f.lacksEntries = f.matchIndex < l.commitAtProbe && !f.syncWindow.isMatched
		f.isCurrent = f.matchIndex > 0 && !f.lacksEntries && f.lag != wire.LagRows && !f.isSuspended
		needsData := f.matchIndex < r.log.GetLastIndex() || f.commitIndex < r.commitIndex || f.lag != wire.LagNone
		if r.hasPromise(f) && ((needsData && !f.isSuspended) || r.hasUnacknowledgedEpoch(f)) {
			isBehind = true
			isStalled = isStalled || f.matchIndex == f.matchAtProbe
		}
		isStalled = r.isSuspensionNoticeDue(f) || isStalled
		f.matchAtProbe = f.matchIndex
	}
	l.commitAtProbe = r.commitIndex
	if isStalled {
		r.sendRaftHeartbeat()
	}
	return isBehind
}
