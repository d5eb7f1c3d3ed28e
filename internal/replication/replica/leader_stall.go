package replica

import (
	"cmp"
	"slices"
	"time"

	"github.com/lemonfield-pay/parakv/internal/base/limits"
	"github.com/lemonfield-pay/parakv/internal/base/metrics"
	"github.com/lemonfield-pay/parakv/internal/network/wire"
)

// Promises rest on heartbeats, which have their own connection and loop. They show neither that a
// leader can replicate, nor that its supporters are a majority of a joint configuration.

// replicationProbeInterval separates the queries by which a loop tests its path to the followers. Without
// them, a leader that receives no request would have no stalled work to show for it.
const replicationProbeInterval = 250 * time.Millisecond

// Commits and lease queries wait behind large entries on a connection. The time that
// those take at minTransferBytesPerSecond is no stall.
const (
	minLargeEntryBytes        = 64 << 10
	minTransferBytesPerSecond = 1 << 20
)

// replicationProbe is a wire.LeaseQuery of one leader of the Host after another.
type replicationProbe struct {
	// replica is nil unless its leadership has had no confirmation of sequence since startedAt.
	replica           *Replica
	leadership        *leadership
	sequence          uint64
	startedAt, sentAt time.Duration
	// replicaIndex is where the search for the next leader continues.
	replicaIndex int
}

// transferAllowance is the part of the leaders' waits that large entries explain.
type transferAllowance struct {
	duration time.Duration
	// waitingSince and estimate are the arguments of the previous call of updateDuration.
	waitingSince, estimate time.Duration
}

// updateDuration takes the start of the oldest wait and estimateTransferTime. Later entries do not delay
// that wait, so the duration changes only with progress: its end, or the commit of a large entry.
func (a *transferAllowance) updateDuration(waitingSince, estimate time.Duration, isOverdue bool) {
	switch hasWaitEnded := waitingSince != a.waitingSince; {
	case hasWaitEnded && !isOverdue:
		a.duration = estimate
	case hasWaitEnded || estimate < a.estimate:
		// A large entry commits before the messages behind it have their responses.
		a.duration = max(a.duration, estimate)
	}
	a.waitingSince, a.estimate = waitingSince, estimate
}

// MeasureLeaderStall returns for how long beyond commitStallTimeout and the transfer time of large entries
// any leader has had no response from a majority, although all its voters respond to heartbeats.
func (h *Host) MeasureLeaderStall() (longest time.Duration) {
	waitingSince := h.context.Now
	observeWait := func(r *Replica, since time.Duration) {
		if r.hasAllPromises() {
			waitingSince, longest = min(waitingSince, since), max(longest, r.measureStall(since))
		}
	}
	if h.advanceReplicationProbe(); h.probe.replica != nil {
		observeWait(h.probe.replica, h.probe.startedAt)
	}
	for _, r := range h.active {
		if r.leadership != nil && r.hasAwaitedCommit(probeInterval) {
			observeWait(r, r.commitProgress.since)
		}
	}
	h.transferAllowance.updateDuration(waitingSince, h.estimateTransferTime(), longest > 0)
	return max(longest-h.transferAllowance.duration, 0)
}

// estimateTransferTime covers the leaders' large uncommitted entries, up to limits.InflightBudgetBytes.
func (h *Host) estimateTransferTime() time.Duration {
	byteCount := 0
	for _, r := range h.active {
		if r.leadership == nil {
			continue
		}
		for _, entry := range r.log.GetEntriesAfter(r.commitIndex) {
			if len(entry.Data) >= minLargeEntryBytes {
				byteCount += len(entry.Data)
			}
		}
	}
	return time.Duration(min(byteCount, limits.InflightBudgetBytes)) * time.Second / minTransferBytesPerSecond
}

func (h *Host) advanceReplicationProbe() {
	p, now := &h.probe, h.context.Now
	isConfirmed := func(f *follower) bool { return f.confirmedSequence >= p.sequence }
	if r := p.replica; r != nil && (r.leadership != p.leadership || !r.hasAllPromises() || r.hasQuorum(isConfirmed)) {
		p.replica, p.leadership = nil, nil
	}
	if now-p.sentAt < replicationProbeInterval {
		return
	}
	p.sentAt = now
	for count := 0; count < len(h.replicas) && p.replica == nil; count++ {
		p.replicaIndex = (p.replicaIndex + 1) % len(h.replicas)
		if r := h.replicas[p.replicaIndex]; r.leadership != nil && r.hasAllPromises() {
			p.replica, p.leadership, p.sequence, p.startedAt = r, r.leadership, r.leadership.queries.sequence+1, now
		}
	}
	if p.replica != nil {
		p.replica.sendLeaseQuery()
	}
}

// hasAllPromises is false while a voter is down. The fault may then be with the other one, and neither could elect a successor.
func (r *Replica) hasAllPromises() bool {
	return !slices.ContainsFunc(r.leadership.followers, func(f *follower) bool { return r.membership.hasVote(f.id) && !r.hasPromise(f) })
}

func (r *Replica) measureStall(since time.Duration) time.Duration {
	if !r.hasAllPromises() {
		return 0
	}
	for _, id := range r.membership.Voters {
		since = max(since, r.context.Liveness.GetSupport(id.Node()).Since)
	}
	return max(r.context.Now-since-r.getCommitStallTimeout(), 0)
}

// isBlockingElection follows each probe interval. In a joint configuration, a supporter that is no
// majority with the leader still keeps the other voters from electing another one.
func (r *Replica) isBlockingElection() bool {
	l, now := r.leadership, r.context.Now
	isSupporter := func(f *follower) bool {
		return (r.membership.hasVote(f.id) || slices.Contains(l.proposedVoters, f.id)) && r.isSupportedBy(f, now, 0)
	}
	if r.hasQuorum(r.hasPromise) || !slices.ContainsFunc(l.followers, isSupporter) {
		l.minoritySince = 0
		return false
	}
	l.minoritySince = cmp.Or(l.minoritySince, now)
	return now-l.minoritySince >= probeInterval
}

// isSlowAndStalled reports that the leader should give up its lease, but cannot replicate the entries that a transfer needs.
func (r *Replica) isSlowAndStalled() bool {
	return r.context.Liveness.IsSlow(r.context.NodeID) && r.hasStalledEntries() && r.measureStall(r.commitProgress.since) > r.host.transferAllowance.duration
}

// resignLeadership releases the followers, and gives them time to win although this replica may have the longest log.
func (r *Replica) resignLeadership() {
	followers, resignation := r.leadership.followers, &wire.Resignation{LeaderQuery: wire.LeaderQuery{Leader: r.id, Term: r.term}}
	r.context.Metrics.Count(metrics.LeaderResigned)
	r.stepDown()
	r.preVoteInterval = maxPreVoteInterval
	r.scheduleCampaign(maxPreVoteInterval, 0)
	for _, f := range followers {
		r.send(f.id, resignation)
	}
}
