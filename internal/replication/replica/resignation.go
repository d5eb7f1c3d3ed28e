package replica

import (
	"slices"
	"time"

	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/network/wire"
)

// An outgoing voter can win an election, commit the entry that removes it, and
// step down. Its node stays live, so its followers would support it for ever. They
// therefore ask that node while such an entry may exist, or if a peer campaigns.

const leaderQueryInterval = 200 * time.Millisecond

// tickSupport reports whether a follower that supports a leader needs another tick.
func (r *Replica) tickSupport() bool {
	if !r.membership.isJoint() && (!r.isInitialized() || r.membership.contains(r.support.leader)) {
		return false
	}
	r.queryLeader()
	return true
}

func (r *Replica) queryLeader() {
	if r.context.Now >= r.nextLeaderQueryAt {
		r.nextLeaderQueryAt = r.context.Now + leaderQueryInterval
		r.send(r.support.leader, &wire.LeaderQuery{Leader: r.support.leader, Term: r.support.term})
	}
}

// handleLeaderQuery responds also if the replica is gone. The sender has seen it
// lead in that term, so it never will again.
func (h *Host) handleLeaderQuery(from kv.NodeID, group kv.GroupID, query *wire.LeaderQuery) {
	if r := h.byGroup[group]; r != nil && r.id == query.Leader && r.term == query.Term && r.leadership != nil {
		if !r.isBlockingRemovedVoter(from) {
			return
		}
		r.resignLeadership()
	}
	h.context.Send(from, wire.Envelope{Group: group, Body: &wire.Resignation{LeaderQuery: *query}})
}

// isBlockingRemovedVoter reports whether the leader has no quorum, and has removed the replica on the node
// supporter. Followers that do not know that the removal is committed need its vote to elect another leader.
func (r *Replica) isBlockingRemovedVoter(supporter kv.NodeID) bool {
	isOnSupporter := func(f *follower) bool { return f.id.Node() == supporter }
	return !slices.ContainsFunc(r.leadership.followers, isOnSupporter) && !r.hasQuorum(r.hasPromise)
}

// handleResignation ends the support early. The frame has carried the former
// leader's clock, which is above all its reads.
func (r *Replica) handleResignation(from kv.NodeID, resignation *wire.Resignation) {
	if from == resignation.Leader.Node() && r.support.leader == resignation.Leader && r.support.term == resignation.Term {
		r.support.epoch = 0
		r.activate()
	}
}
