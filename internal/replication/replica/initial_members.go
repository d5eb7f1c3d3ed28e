package replica

import (
	"slices"

	"github.com/lemonfield-pay/parakv/internal/base/codec"
	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/base/metrics"
	"github.com/lemonfield-pay/parakv/internal/cluster/directory"
	"github.com/lemonfield-pay/parakv/internal/storage/mvcc"
	"github.com/lemonfield-pay/parakv/internal/transaction/groupstate"
)

// CreateInitialMemberReplicas creates this loop's replicas of the groups that the directory has added.
func (h *Host) CreateInitialMemberReplicas() {
	groups := h.context.Directory.Groups
	for index := range groups {
		if group := &groups[index]; len(group.InitialMembers) > 0 && h.config.IsAssigned(group) {
			h.createInitialMemberReplica(group)
		}
	}
}

// createInitialMemberReplica reports whether the node is an initial member of the group, and creates
// its replica once. The replica starts when its checkpoint is durable, because a
// restart ignores the votes and entries of a replica without one.
func (h *Host) createInitialMemberReplica(group *directory.Group) bool {
	id := group.FindReplica(h.context.NodeID)
	if !slices.Contains(group.InitialMembers, id) {
		return false
	}
	if h.byGroup[group.ID] != nil || h.initializing[group.ID] {
		return true
	}
	r := h.newReplica(group.ID, id)
	r.restoreAppliedState(makeInitialAppliedState(group.InitialMembers, groupstate.New(h.workspace)))
	r.term, r.commitIndex, h.initializing[group.ID] = r.appliedTerm, r.appliedIndex, true
	if !h.isGroupAddedAfterRunFences(group) {
		r.markNewReplica()
	}
	r.writeCheckpoint()
	h.runAfterFlush(func() {
		delete(h.initializing, r.group)
		h.context.Metrics.Count(metrics.ReplicaFounded)
		r.startRaft()
	})
	return true
}

// isGroupAddedAfterRunFences reports whether the other initial members of group rejected this node's forgotten
// runs before they knew the group. None of those runs can then have voted for them or acknowledged their entries.
func (h *Host) isGroupAddedAfterRunFences(group *directory.Group) bool {
	return !slices.ContainsFunc(group.InitialMembers, func(id kv.ReplicaID) bool {
		return id.Node() != h.context.NodeID && !h.context.Liveness.HasRunFenceBefore(id.Node(), id.DirectoryVersion())
	})
}

// makeInitialAppliedState starts a log after index 1, so a replica that joins later needs a snapshot.
func makeInitialAppliedState(voters []kv.ReplicaID, state *groupstate.State) appliedState {
	return appliedState{appliedIndex: 1, appliedTerm: 1, membership: membership{Voters: voters}, state: state}
}

// WriteInitialCheckpoints creates the replicas of a founding node.
func WriteInitialCheckpoints(session *mvcc.Session, node kv.NodeID, d *directory.Directory) {
	session.PutMetadata([]byte(uncomparedMarksKey), nil) // These replicas are from no earlier release.
	for _, group := range d.Groups {
		if id := group.FindReplica(node); id != 0 && group.IsInitial() {
			initial := makeInitialAppliedState(group.Replicas, groupstate.NewInitial(nil, d.GetGroupSpans(group.ID)))
			session.PutMetadata(makeCheckpointKey(group.ID), codec.Append(nil, &checkpoint{appliedState: initial, id: id, term: 1}))
		}
	}
}
