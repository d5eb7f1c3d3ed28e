package replica

import (
	"slices"

	"github.com/lemonfield-pay/parakv/internal/base/kv"
)

// Readiness counts the voters of a node that keep it from replacing a peer that stops.
// Each is in the first of the first three counts that applies.
type Readiness struct {
	// UnconfirmedCount voters may have lost entries, and do not count toward a majority.
	UnconfirmedCount int
	// LaggingCount voters lack entries or rows that their groups have committed.
	LaggingCount int
	// LeaderlessCount voters know no leaseholder.
	LeaderlessCount int
	// ReplayingCount voters, which may be in another count too, have many entries to receive or to apply.
	ReplayingCount int
	// AwaitedNodes are the unreachable nodes for which the unconfirmed voters wait, in order.
	AwaitedNodes []kv.NodeID
}

// AddToReadiness adds the Host's voters to readiness.
func (h *Host) AddToReadiness(readiness *Readiness) {
	for _, r := range h.replicas {
		if r.membership.hasVote(r.id) && (r.isCatchingUp() || r.hasLargeBacklog()) {
			readiness.ReplayingCount++
		}
		switch {
		case !r.membership.hasVote(r.id):
		case r.confirmation != nil:
			readiness.UnconfirmedCount++
			for _, node := range r.listUnreachableAwaitedNodes() {
				if index, isListed := slices.BinarySearch(readiness.AwaitedNodes, node); !isListed {
					readiness.AwaitedNodes = slices.Insert(readiness.AwaitedNodes, index, node)
				}
			}
		case r.isLagging():
			readiness.LaggingCount++
		case !r.isServing() && r.getLiveLeader() == 0 && r.isListed():
			readiness.LeaderlessCount++
		}
	}
}

// isCatchingUp reports whether the log may lack entries that were committed while the node was down, paused or cut off.
func (r *Replica) isCatchingUp() bool {
	return r.resynchronization != nil || r.log.GetLastIndex() < r.leaderCommitIndex
}

func (r *Replica) isLagging() bool {
	return r.resynchronization != nil || r.hasRowGaps() || r.isContradicted || r.log.GetLastIndex() < r.withheldIndex
}

// listUnreachableAwaitedNodes leaves out the voters that have only reported longer logs.
func (r *Replica) listUnreachableAwaitedNodes() []kv.NodeID {
	return slices.DeleteFunc(r.listAwaitedNodes(), func(node kv.NodeID) bool { return !r.context.Liveness.IsSuspected(node) })
}

// getAwaitedNode returns an unreachable node for which the replica waits, or zero.
func (r *Replica) getAwaitedNode() kv.NodeID {
	if nodes := r.listUnreachableAwaitedNodes(); len(nodes) > 0 {
		return nodes[0]
	}
	return 0
}

// IsVoter reports whether the Host has a voter of group.
func (h *Host) IsVoter(group kv.GroupID) bool {
	r := h.byGroup[group]
	return r != nil && r.membership.hasVote(r.id)
}

// HasUnconfirmedReplicas reports whether a replica was unconfirmed when the node stopped.
// It precedes MarkDiscontinuity.
func (l *Loader) HasUnconfirmedReplicas() bool {
	for _, r := range l.replicas {
		if r.isMarkedUnconfirmed {
			return true
		}
	}
	return false
}
