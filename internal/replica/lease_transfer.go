package replica

import (
	"fmt"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/lemonfield-pay/parakv/internal/kv"
	"github.com/lemonfield-pay/parakv/internal/metrics"
)

const (
	// transferTimeout is how long a lease transfer may take before the leader
	// starts a new term.
	transferTimeout = 300 * time.Millisecond
	// rebalanceDelay is how long a leader and the preferred replica must both have
	// been stable before the lease moves back.
	rebalanceDelay      = 2 * time.Second
	maxTransfersPerTick = 4
)

// rebalanceLease returns the lease to the preferred replica, or passes it to any
// other if this one must not keep it. It reports whether it needs another tick.
func (r *Replica) rebalanceLease() bool {
	candidates := r.context.Directory.ListLeaseCandidates(r.group)
	switch {
	case slices.Contains(candidates, r.id):
		candidates = candidates[:1]
	case !slices.Contains(r.membership.Voters, r.id):
		candidates = slices.Concat(candidates, r.membership.Voters)
	case !r.isListed():
		candidates = slices.Concat(candidates, r.context.Directory.Groups[r.group].Replicas)
	}
	isPending := false
	for _, id := range candidates {
		f := r.findFollower(id)
		if f == nil || !r.hasPromise(f) {
			continue
		}
		isPending = true
		stableSince := max(r.leadership.since, r.context.Liveness.GetSupport(id.Node()).Since)
		if r.host.remainingTransferCount > 0 && r.context.Now-stableSince >= rebalanceDelay && r.transferLease(id.Node()) == nil {
			r.host.remainingTransferCount--
			break
		}
	}
	return isPending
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
	if !r.isReadyToLead(r.findFollower(r.membership.Voters[index])) || r.leadership.proposedVoters != nil {
		return fmt.Errorf("the replica of group %d on node %d is unreachable or behind, or the membership is changing", r.group, target)
	}
	r.leaseholder.Flush()
	r.leadership.transferDeadline = r.context.Now + transferTimeout
	r.raft.TransferLeader(uint64(r.membership.Voters[index]))
	r.context.Metrics.Count(metrics.LeaseTransferred)
	r.ScheduleFlush()
	r.activate()
	return nil
}

// abandonTransfer moves to the next term, because a delayed MsgTimeoutNow could
// still start an election that ignores the promises of this one.
func (r *Replica) abandonTransfer() {
	r.context.Metrics.Count(metrics.TransferAbandoned)
	r.step(&raftpb.Message{Type: raftpb.MsgAppResp.Enum(), From: new(uint64(r.id)), Term: new(r.term + 1)})
}
