package replica

import (
	"encoding/binary"
	"fmt"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/lemonfield-pay/parakv/internal/base/codec"
	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/base/metrics"
	"github.com/lemonfield-pay/parakv/internal/network/wire"
	"github.com/lemonfield-pay/parakv/internal/replication/memorylog"
	"github.com/lemonfield-pay/parakv/internal/transaction/groupstate"
)

// removalQueryInterval is how often a replica that the directory no longer lists
// asks whether its group has removed it.
const removalQueryInterval = 500 * time.Millisecond

// maxPromotionLag is how far a learner that replaces an unreachable voter may lag.
const maxPromotionLag = time.Second

// membership is a group's applied configuration. Its slices are never modified.
type membership struct {
	Voters, Learners []kv.ReplicaID
	// Outgoing has the previous voters in a joint configuration, in which every
	// decision needs a majority of both sets.
	Outgoing []kv.ReplicaID
	// DirectoryVersion caused the latest change. A leader with an older cached
	// directory must not undo that change.
	DirectoryVersion uint64
}

func (m *membership) Code(c *codec.Codec) {
	codec.UintSlice(c, &m.Voters)
	codec.UintSlice(c, &m.Learners)
	codec.UintSlice(c, &m.Outgoing)
	codec.Uint(c, &m.DirectoryVersion)
}

func convertIDs[To, From ~uint64](ids []From) []To {
	converted := make([]To, len(ids))
	for index, id := range ids {
		converted[index] = To(id)
	}
	return converted
}

func (m *membership) toConfState() *raftpb.ConfState {
	return raftpb.EnsureConfState(&raftpb.ConfState{
		Voters: convertIDs[uint64](m.Voters), Learners: convertIDs[uint64](m.Learners), VotersOutgoing: convertIDs[uint64](m.Outgoing),
	})
}

func (m *membership) toSnapshot(index, term uint64) *raftpb.Snapshot {
	return &raftpb.Snapshot{Metadata: &raftpb.SnapshotMetadata{Index: &index, Term: &term, ConfState: m.toConfState()}}
}

func (m *membership) isJoint() bool { return len(m.Outgoing) > 0 }

func (m *membership) hasVote(id kv.ReplicaID) bool {
	return slices.Contains(m.Voters, id) || slices.Contains(m.Outgoing, id)
}

func (m *membership) contains(id kv.ReplicaID) bool {
	return m.hasVote(id) || slices.Contains(m.Learners, id)
}

// listMembers repeats the replicas that are in both sets of a joint configuration.
func (m *membership) listMembers() []kv.ReplicaID {
	return slices.Concat(m.Voters, m.Learners, m.Outgoing)
}

func (r *Replica) setMembership(next membership) {
	for _, id := range next.listMembers() {
		r.context.Liveness.CountReplica(id.Node(), 1)
	}
	for _, id := range r.membership.listMembers() {
		r.context.Liveness.CountReplica(id.Node(), -1)
	}
	r.membership = next
}

func (r *Replica) isListed() bool {
	return slices.Contains(r.context.Directory.Groups[r.group].Replicas, r.id)
}

// reconcileMembership takes one step toward the replicas that the directory
// lists: add a learner, wait for it, and swap it for the voter of its zone in a
// joint change. With two voters or four, one zone's outage would cost the majority.
// It reports whether the membership still differs.
func (r *Replica) reconcileMembership() bool {
	listed := r.context.Directory.Groups[r.group].Replicas
	if r.membership.isJoint() || r.leadership.proposedVoters != nil || r.context.Directory.Version < r.membership.DirectoryVersion {
		return true
	}
	voters := r.membership.Voters
	if index := slices.IndexFunc(r.membership.Learners, func(id kv.ReplicaID) bool { return !slices.Contains(listed, id) }); index >= 0 {
		r.proposeMembershipChange(voters, makeChange(raftpb.ConfChangeRemoveNode, r.membership.Learners[index]))
		return true
	}
	joining, leaving := r.findReplacement(listed)
	if joining == 0 {
		return !r.isListed() // The lease moves first.
	}
	switch {
	case leaving.Node() == joining.Node():
		// A node stores one replica of a group, so the voter stays and placement lists it
		// again. That is safe once no leader with an older directory can remove it, which
		// this change without effect ensures.
		r.proposeMembershipChange(voters, makeChange(raftpb.ConfChangeAddNode, leaving))
	case r.mayHaveOnlyCopy(leaving):
	case !r.membership.contains(joining):
		r.proposeMembershipChange(voters, makeChange(raftpb.ConfChangeAddLearnerNode, joining))
	case !r.mayPromote(r.findFollower(joining), leaving):
	default:
		remaining := slices.DeleteFunc(slices.Clone(voters), func(id kv.ReplicaID) bool { return id == leaving })
		r.proposeMembershipChange(append(remaining, joining), makeChange(raftpb.ConfChangeAddNode, joining), makeChange(raftpb.ConfChangeRemoveNode, leaving))
	}
	return true
}

// promotionCheck is the leader's commit index at the start of a learner's current maxPromotionLag.
type promotionCheck struct {
	startedAt   time.Duration
	commitIndex uint64
}

// mayPromote reports whether learner may replace the voter leaving. One that keeps a bounded
// lag, as behind a slow link, is never healthy, but is a better voter than an unreachable one.
func (r *Replica) mayPromote(learner *follower, leaving kv.ReplicaID) bool {
	if learner == nil || r.isHealthy(learner) {
		return learner != nil
	}
	previous := learner.promotionCheck
	if r.context.Now-previous.startedAt < maxPromotionLag {
		return false
	}
	learner.promotionCheck = promotionCheck{startedAt: r.context.Now, commitIndex: r.commitIndex}
	hasBoundedLag := previous.startedAt != 0 && learner.completeIndex >= previous.commitIndex && learner.lag == wire.LagNone && !learner.isSuspended
	return hasBoundedLag && r.isReachablePeer(learner.id) && !r.isReachablePeer(leaving)
}

// isRepairing reports whether the leader of an under-replicated group is adding a
// live replica, which then is a learner or in a joint configuration.
func (r *Replica) isRepairing() bool {
	return (r.membership.isJoint() || slices.ContainsFunc(r.membership.Learners, r.isReachablePeer)) && r.isUnderReplicated()
}

// findReplacement returns a listed replica that is not a voter, and the voter of
// its zone. It prefers a zone whose voter may leave, then one without a healthy voter, and skips its own.
func (r *Replica) findReplacement(listed []kv.ReplicaID) (joining, leaving kv.ReplicaID) {
	getZone := func(id kv.ReplicaID) string { return r.context.Directory.FindNode(id.Node()).Zone }
	isBlocked := func(joining, leaving kv.ReplicaID) bool {
		return joining.Node() != leaving.Node() && r.mayHaveOnlyCopy(leaving)
	}
	for _, id := range listed {
		if slices.Contains(r.membership.Voters, id) || getZone(id) == getZone(r.id) {
			continue
		}
		index := slices.IndexFunc(r.membership.Voters, func(voter kv.ReplicaID) bool { return getZone(voter) == getZone(id) })
		voter := r.membership.Voters[index]
		if voter.Node() == id.Node() && r.membership.DirectoryVersion >= id.DirectoryVersion() {
			continue // Placement lists the voter again.
		}
		if joining == 0 || !isBlocked(id, voter) && (isBlocked(joining, leaving) || !r.isHealthy(r.findFollower(voter))) {
			joining, leaving = id, voter
		}
	}
	return joining, leaving
}

// leaveJointMembership drops the outgoing voter, unless that is this leader: its
// followers would keep supporting it. It may also be the second copy of some rows.
func (r *Replica) leaveJointMembership() {
	if r.leadership.proposedVoters == nil && slices.Contains(r.membership.Voters, r.id) && (r.hasSecondCompleteVoter() || !r.canGainSecondCompleteVoter()) {
		r.proposeMembershipChange(r.membership.Voters)
	}
}

func makeChange(changeType raftpb.ConfChangeType, id kv.ReplicaID) *raftpb.ConfChangeSingle {
	return &raftpb.ConfChangeSingle{Type: changeType.Enum(), NodeId: new(uint64(id))}
}

// proposeMembershipChange enters a joint configuration for two changes, and leaves it for none.
func (r *Replica) proposeMembershipChange(voters []kv.ReplicaID, changes ...*raftpb.ConfChangeSingle) {
	version := max(r.context.Directory.Version, r.membership.DirectoryVersion)
	change := &raftpb.ConfChangeV2{Changes: changes, Context: binary.BigEndian.AppendUint64(nil, version)}
	if len(changes) > 1 {
		change.Transition = raftpb.ConfChangeTransitionJointExplicit.Enum()
	}
	if err := r.replayAndGetRaft().ProposeConfChange(change); err != nil {
		panic(fmt.Errorf("group %d dropped a membership change of its leaseholder: %w", r.group, err))
	}
	r.leadership.lastIndex++
	r.leadership.proposedVoters = voters
	r.ScheduleFlush()
}

func (r *Replica) applyMembershipChange(data []byte) {
	change := &raftpb.ConfChangeV2{}
	if err := proto.Unmarshal(data, change); err != nil {
		r.stopForMalformedEntry(err)
	} else if len(change.Context) != binary.Size(uint64(0)) {
		r.stopForMalformedEntry(fmt.Errorf("the membership change has context_bytes=%d", len(change.Context)))
	}
	applied := r.replayAndGetRaft().ApplyConfChange(change)
	r.setMembership(membership{
		Voters: convertIDs[kv.ReplicaID](applied.Voters), Learners: convertIDs[kv.ReplicaID](applied.Learners),
		Outgoing: convertIDs[kv.ReplicaID](applied.VotersOutgoing), DirectoryVersion: binary.BigEndian.Uint64(change.Context),
	})
	// Raft does not sync the commit index. Without it, a restart would return to
	// the previous voters, which may no longer have a majority.
	r.appendRecord(nil)
	r.observeRole()
	r.activate()
	if r.leadership != nil {
		r.leadership.proposedVoters = nil
		r.updateFollowers()
		// A follower uses the new configuration only once it knows that it is committed.
		r.leadership.membershipIndex = r.appliedIndex
		r.sendRaftHeartbeat()
		r.context.Metrics.Count(metrics.MembershipChanged)
	}
}

// createIfListed creates the empty replica that the directory assigns to this node. An
// initial replica that still waits for its flush must start and be removed first.
func (h *Host) createIfListed(group kv.GroupID) *Replica {
	id := h.context.Directory.Groups[group].FindReplica(h.context.NodeID)
	if id == 0 || h.initializing[group] || h.createInitialMemberReplica(&h.context.Directory.Groups[group]) {
		return nil
	}
	r := h.newReplica(group, id)
	r.markNewReplica()
	r.startRaft()
	return r
}

func (h *Host) newReplica(group kv.GroupID, id kv.ReplicaID) *Replica {
	h.config.Registry.setHosted(group, true)
	return &Replica{
		host: h, context: h.context, group: group, id: id,
		log: memorylog.Make(&h.logPool), state: groupstate.New(h.workspace),
	}
}

// tickRemoval reports whether the replica waits for its removal. It keeps its
// data and its vote until a peer confirms that the group no longer counts it.
func (r *Replica) tickRemoval() bool {
	if r.isListed() {
		return false
	}
	if !r.isInitialized() || r.context.Directory.Groups[r.group].IsRemoved() {
		r.host.destroy(r)
	} else if r.context.Now >= r.nextRemovalAt {
		r.nextRemovalAt = r.context.Now + removalQueryInterval
		if r.needsCheckpoint && r.leadership == nil && !r.isSupporting() {
			// It may have missed a Freeze, so its replay could write to spans that have left (see observeHandover).
			r.host.checkpointQueue = append(r.host.checkpointQueue, r)
		}
		for _, id := range r.context.Directory.Groups[r.group].Replicas {
			r.send(id, &wire.MembershipQuery{Replica: r.id, AppliedIndex: r.appliedIndex})
		}
	}
	return true
}

// handleMembershipQuery confirms a removal once a quorum and every listed voter know of it.
// One that does not would need the removed replica's vote to replace this leader.
func (r *Replica) handleMembershipQuery(query *wire.MembershipQuery) {
	r.unlistedPeer = query.Replica
	hasMembershipCommit := func(f *follower) bool { return f.commitIndex >= r.leadership.membershipIndex }
	lacksMembershipCommit := func(f *follower) bool {
		return !hasMembershipCommit(f) && r.membership.hasVote(f.id) && slices.Contains(r.context.Directory.Groups[r.group].Replicas, f.id)
	}
	if r.leadership != nil && r.appliedIndex >= query.AppliedIndex && !r.membership.contains(query.Replica) &&
		r.hasQuorum(hasMembershipCommit) && !slices.ContainsFunc(r.leadership.followers, lacksMembershipCommit) {
		r.send(query.Replica, &wire.Eviction{Replica: query.Replica})
	}
}

func (h *Host) destroy(r *Replica) {
	if r.leadership != nil {
		r.endLeadership()
	}
	r.cancelFetch()
	r.isDestroyed, r.steady = true, steadyPeriod{}
	r.backlog.reset(r.appliedIndex)
	r.endConfirmation()
	r.setMembership(membership{})
	r.log.ResetTo(0, 0)
	delete(h.byGroup, r.group)
	r.releaseQueuedRequests()
	h.replicas = slices.DeleteFunc(h.replicas, func(other *Replica) bool { return other == r })
	r.supersedeCheckpoint()
	r.deleteCopyProgress()
	r.setVerdict(Verdict{})
	h.session.DeleteMetadata(makeCheckpointKey(r.group))
	h.config.Registry.setHosted(r.group, false)
	h.config.Registry.ClearUnclaimedSpans(h.session, h.context.Directory.GetGroupSpans(r.group))
	h.context.Metrics.Count(metrics.ReplicaRemoved)
}
