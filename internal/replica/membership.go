package replica

import (
	"encoding/binary"
	"fmt"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/lemonfield-pay/parakv/internal/codec"
	"github.com/lemonfield-pay/parakv/internal/groupstate"
	"github.com/lemonfield-pay/parakv/internal/kv"
	"github.com/lemonfield-pay/parakv/internal/metrics"
	"github.com/lemonfield-pay/parakv/internal/wire"
)

// removalQueryInterval is how often a replica that the directory no longer lists
// asks whether its group has removed it.
const removalQueryInterval = 500 * time.Millisecond

// membership is a group's applied configuration. Its slices are never modified.
type membership struct {
	Voters, Learners []kv.ReplicaID
	// DirectoryVersion caused the latest change. A leader with an older cached
	// directory must not undo that change.
	DirectoryVersion uint64
}

func (m *membership) Code(c *codec.Codec) {
	codec.UintSlice(c, &m.Voters)
	codec.UintSlice(c, &m.Learners)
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
	return raftpb.EnsureConfState(&raftpb.ConfState{Voters: convertIDs[uint64](m.Voters), Learners: convertIDs[uint64](m.Learners)})
}

func (m *membership) toSnapshot(index, term uint64) *raftpb.Snapshot {
	return &raftpb.Snapshot{Metadata: &raftpb.SnapshotMetadata{Index: &index, Term: &term, ConfState: m.toConfState()}}
}

func (m *membership) contains(id kv.ReplicaID) bool {
	return slices.Contains(m.Voters, id) || slices.Contains(m.Learners, id)
}

func (r *Replica) setMembership(next membership) {
	for _, id := range slices.Concat(next.Voters, next.Learners) {
		r.context.Liveness.CountReplica(id.Node(), 1)
	}
	for _, id := range slices.Concat(r.membership.Voters, r.membership.Learners) {
		r.context.Liveness.CountReplica(id.Node(), -1)
	}
	r.membership = next
}

func (r *Replica) isListed() bool {
	return slices.Contains(r.context.Directory.Groups[r.group].Replicas, r.id)
}

// reconcileMembership takes one step toward the replicas that the directory
// lists: add a learner, wait for it, and swap it for the old voter. A healthy old
// voter leaves last, so the group never tolerates fewer failures than before.
// It reports whether the membership still differs.
func (r *Replica) reconcileMembership() bool {
	listed := r.context.Directory.Groups[r.group].Replicas
	if r.leadership.proposedVoters != nil || r.context.Directory.Version < r.membership.DirectoryVersion {
		return true
	}
	isUnlisted := func(id kv.ReplicaID) bool { return id != r.id && !slices.Contains(listed, id) }
	if index := slices.IndexFunc(r.membership.Learners, isUnlisted); index >= 0 {
		r.proposeMembershipChange(raftpb.ConfChangeRemoveNode, r.membership.Learners[index], r.membership.Voters)
		return true
	}
	isVoter := func(id kv.ReplicaID) bool { return slices.Contains(r.membership.Voters, id) }
	if !r.isListed() && slices.ContainsFunc(listed, func(id kv.ReplicaID) bool { return isVoter(id) && r.isHealthy(r.findFollower(id)) }) {
		return true // The lease moves first.
	}
	var joining, leaving kv.ReplicaID
	if index := slices.IndexFunc(listed, func(id kv.ReplicaID) bool { return !isVoter(id) && id.Node() != r.id.Node() }); index >= 0 {
		joining = listed[index]
	}
	// A node stores one replica of a group, so an old one on it must leave first.
	mustVacate := false
	for _, id := range r.membership.Voters {
		if isUnlisted(id) && !mustVacate && (leaving == 0 || id.Node() == joining.Node() || !r.isHealthy(r.findFollower(id))) {
			leaving, mustVacate = id, id.Node() == joining.Node()
		}
	}
	switch canJoin := joining != 0 && !mustVacate; {
	case canJoin && !r.membership.contains(joining):
		r.proposeMembershipChange(raftpb.ConfChangeAddLearnerNode, joining, r.membership.Voters)
	case canJoin && !r.isHealthy(r.findFollower(joining)):
	case leaving != 0 && len(r.membership.Voters) >= len(listed) && (!canJoin || !r.isHealthy(r.findFollower(leaving))):
		remaining := slices.DeleteFunc(slices.Clone(r.membership.Voters), func(id kv.ReplicaID) bool { return id == leaving })
		if !slices.ContainsFunc(remaining, func(id kv.ReplicaID) bool { return id != r.id && !r.isHealthy(r.findFollower(id)) }) {
			r.proposeMembershipChange(raftpb.ConfChangeRemoveNode, leaving, remaining)
		}
	case canJoin:
		r.proposeMembershipChange(raftpb.ConfChangeAddNode, joining, append(slices.Clone(r.membership.Voters), joining))
	}
	return joining != 0 || leaving != 0
}

func (r *Replica) proposeMembershipChange(changeType raftpb.ConfChangeType, id kv.ReplicaID, voters []kv.ReplicaID) {
	change := &raftpb.ConfChange{
		Type: changeType.Enum(), NodeId: new(uint64(id)),
		Context: binary.BigEndian.AppendUint64(nil, r.context.Directory.Version),
	}
	if err := r.raft.ProposeConfChange(change); err != nil {
		panic(fmt.Errorf("group %d dropped a membership change of its leaseholder: %w", r.group, err))
	}
	r.leadership.lastIndex++
	r.leadership.proposedVoters = voters
	r.ScheduleFlush()
}

func (r *Replica) applyMembershipChange(data []byte) {
	change := &raftpb.ConfChange{}
	if err := proto.Unmarshal(data, change); err != nil {
		panic(fmt.Errorf("group %d has a malformed membership change: %w", r.group, err))
	}
	applied := r.raft.ApplyConfChange(change)
	r.setMembership(membership{
		Voters: convertIDs[kv.ReplicaID](applied.Voters), Learners: convertIDs[kv.ReplicaID](applied.Learners),
		DirectoryVersion: binary.BigEndian.Uint64(change.Context),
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

// createIfListed creates the empty replica that the directory assigns to this node.
func (h *Host) createIfListed(group kv.GroupID) *Replica {
	id := h.context.Directory.Groups[group].FindReplica(h.context.NodeID)
	if id == 0 {
		return nil
	}
	r := h.newReplica(group, id)
	r.startRaft()
	return r
}

func (h *Host) newReplica(group kv.GroupID, id kv.ReplicaID) *Replica {
	return &Replica{
		host: h, context: h.context, group: group, id: id,
		log: memoryLog{hostByteCount: &h.retainedBytes}, state: groupstate.New(h.workspace),
	}
}

// tickRemoval reports whether the replica waits for its removal. It keeps its
// data and its vote until a peer confirms that the group no longer counts it.
func (r *Replica) tickRemoval() bool {
	if r.isListed() {
		return false
	}
	if !r.isInitialized() {
		r.host.destroy(r)
	} else if r.context.Now >= r.nextRemovalAt {
		r.nextRemovalAt = r.context.Now + removalQueryInterval
		for _, id := range r.context.Directory.Groups[r.group].Replicas {
			r.send(id, &wire.MembershipQuery{Replica: r.id, AppliedIndex: r.appliedIndex})
		}
	}
	return true
}

func (r *Replica) handleMembershipQuery(query *wire.MembershipQuery) {
	if r.appliedIndex >= query.AppliedIndex && !r.membership.contains(query.Replica) {
		r.send(query.Replica, &wire.Eviction{Replica: query.Replica})
	}
}

func (h *Host) destroy(r *Replica) {
	if r.leadership != nil {
		r.endLeadership()
	}
	r.isDestroyed = true
	r.setMembership(membership{})
	r.log.reset(0, 0)
	delete(h.byGroup, r.group)
	h.replicas = slices.DeleteFunc(h.replicas, func(other *Replica) bool { return other == r })
	h.session.DeleteMetadata(makeCheckpointKey(r.group))
	h.session.ClearSpans(h.context.Directory.GetGroupSpans(r.group))
	h.context.Metrics.Count(metrics.ReplicaRemoved)
}
