package replica

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/lemonfield-pay/parakv/internal/base/hlc"
	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/cluster/directory"
	"github.com/lemonfield-pay/parakv/internal/network/wire"
)

// A node whose store has lost its rows still has its log and checkpoints. Its replicas
// are log-only replicas: they vote, append and apply, but hold no lease and send no snapshot.
// The node replaces itself once the leaders of all its groups approve at the same time.
// A leader approves one voter at a time, and only while the other two are current and not draining.

const (
	replacementRequestInterval = 200 * time.Millisecond
	// approvalLifetime starts when the request is sent.
	approvalLifetime = 600 * time.Millisecond
	// approvalInterval separates the approvals of different replicas. It covers
	// approvalLifetime and the expiry of the promise of a node that has left.
	approvalInterval = 1500 * time.Millisecond
	// replacementOrderPeriod covers approvalInterval and the 10 s for which an approved node waits for its requests.
	replacementOrderPeriod = 12 * time.Second
)

// replacement is a replica's part in the replacement of log-only replicas.
type replacement struct {
	// As a log-only replica:
	nextRequestAt, approvedUntil time.Duration
	// As a leader. A replica remains a log-only replica for as long as it has its ID.
	logOnlyReplicas []kv.ReplicaID
	approved        kv.ReplicaID
	approvedAt      time.Duration
	// fullReplica is a log-only replica whose latest request had IsLogFull, or zero.
	fullReplica kv.ReplicaID
}

func (r *Replica) isLogOnly() bool { return r.host.config.Store.HasLostRows() }

func (r *Replica) isKnownLogOnly(id kv.ReplicaID) bool {
	return slices.Contains(r.replacement.logOnlyReplicas, id)
}

func (r *Replica) markLogOnly(id kv.ReplicaID) {
	if r.membership.contains(id) && !r.isKnownLogOnly(id) {
		r.replacement.logOnlyReplicas = append(r.replacement.logOnlyReplicas, id)
	}
}

// tickLogOnly reports whether the replica is a log-only replica, which always needs another tick.
func (r *Replica) tickLogOnly() bool {
	if !r.isLogOnly() || r.isDestroyed {
		return false
	}
	if r.leadership != nil {
		r.transferLogOnlyLeadership()
	} else if now := r.context.Now; now >= r.replacement.nextRequestAt && r.getLiveLeader() != 0 {
		r.replacement.nextRequestAt = now + replacementRequestInterval
		r.send(r.support.leader, &wire.ReplacementRequest{Replica: r.id, SentAt: now, Incarnation: r.context.Incarnation, IsLogFull: r.host.isRetainedLogFull()})
	}
	return true
}

// transferLogOnlyLeadership passes the leadership to a voter with rows. A log-only replica
// must be able to win an election, because it may have the longest log.
func (r *Replica) transferLogOnlyLeadership() {
	l := r.leadership
	index := slices.IndexFunc(l.followers, func(f *follower) bool { return r.membership.hasVote(f.id) && r.isReadyToLead(f) })
	if index < 0 && r.isLogOnly() {
		index = r.findSnapshotProvider()
	}
	if index >= 0 && l.transferDeadline == 0 {
		r.startTransfer(l.followers[index].id)
	}
}

// findSnapshotProvider returns the index of a follower with row gaps that can lead, or -1. It
// returns one only if a voter needs a snapshot, which a log-only replica cannot send. That voter may
// have the missing rows as entries, and learn only from the snapshot that they are committed.
func (r *Replica) findSnapshotProvider() int {
	l := r.leadership
	if !slices.ContainsFunc(l.followers, func(f *follower) bool { return r.membership.hasVote(f.id) && f.matchIndex < r.log.GetCompactedIndex() }) {
		return -1
	}
	return slices.IndexFunc(l.followers, func(f *follower) bool {
		return r.membership.hasVote(f.id) && f.lag == wire.LagRows && f.matchIndex >= r.commitIndex &&
			f.commitIndex >= l.membershipIndex && r.isReachablePeer(f.id)
	})
}

func (r *Replica) handleReplacementRequest(request *wire.ReplacementRequest) {
	if r.leadership == nil {
		return
	}
	if r.markLogOnly(request.Replica); request.IsLogFull {
		r.replacement.fullReplica = request.Replica
		r.sendRaftHeartbeat() // An idle group sends nothing else that tells it which entries to drop.
	} else if r.replacement.fullReplica == request.Replica {
		r.replacement.fullReplica = 0
	}
	if r.isServing() && r.canReplaceLogOnlyReplica(request.Replica) {
		r.replacement.approved, r.replacement.approvedAt = request.Replica, r.context.Now
		r.send(request.Replica, &wire.ReplacementApproval{ReplacementRequest: *request})
	}
}

func (r *Replica) canReplaceLogOnlyReplica(logOnlyReplica kv.ReplicaID) bool {
	// An earlier leader may have approved another replica.
	otherApprovedAt := r.leadership.since
	if r.replacement.approved != logOnlyReplica {
		otherApprovedAt = max(otherApprovedAt, r.replacement.approvedAt)
	}
	if r.context.Now < otherApprovedAt+approvalInterval || r.membership.isJoint() || r.leadership.proposedVoters != nil {
		return false
	}
	return !slices.ContainsFunc(r.membership.Voters, func(id kv.ReplicaID) bool {
		if node := r.context.Directory.FindNode(id.Node()); id != logOnlyReplica && node != nil && node.State == directory.NodeDraining {
			return true // The operator may stop it at any moment.
		}
		hasPriority := r.isKnownLogOnly(id) && precedesInReplacement(id.Node(), logOnlyReplica.Node(), r.context.Clock.Peek())
		return id != r.id && id != logOnlyReplica && (hasPriority || !r.isHealthy(r.findFollower(id)))
	})
}

// precedesInReplacement is the same order in all groups, so two log-only nodes do not wait for each other. It changes
// with cluster time, because the first node may be unable to leave another group. Every second period
// reverses the order of the previous one. Only progress depends on this order: approvalInterval excludes two approvals.
func precedesInReplacement(node, other kv.NodeID, now hlc.Timestamp) bool {
	period := now.Microseconds() / uint64(replacementOrderPeriod.Microseconds())
	mask := rand.NewPCG(period/2, 0).Uint64()
	if period%2 == 1 {
		mask = ^mask
	}
	return uint64(node)^mask < uint64(other)^mask
}

func (r *Replica) handleReplacementApproval(approval *wire.ReplacementApproval) {
	if approval.Replica == r.id && approval.Incarnation == r.context.Incarnation {
		r.replacement.approvedUntil = max(r.replacement.approvedUntil, approval.SentAt+approvalLifetime)
	}
}

// LimitReplacementDeadline returns deadline, or the earlier monotonic time from which
// a group may need its log-only replica on this loop.
func (h *Host) LimitReplacementDeadline(deadline time.Duration) time.Duration {
	for _, r := range h.replicas {
		if r.isInitialized() {
			deadline = min(deadline, r.replacement.approvedUntil)
		}
	}
	return deadline
}
