package replica

import (
	"cmp"
	"time"
)

// commitStallTimeout is how long a leader may commit none of its entries, beyond the wait for
// their syncs, before its group is reported as unavailable, although it holds the lease.
const commitStallTimeout = time.Second

// commitProgress is the last commit index at which a leader had uncommitted entries,
// and the time at which it first had them.
type commitProgress struct {
	term, commitIndex uint64
	since             time.Duration
}

func (r *Replica) hasCommitProgress() bool {
	return r.commitProgress.term != r.term || r.commitProgress.commitIndex != r.commitIndex
}

func (r *Replica) sampleCommitProgress() {
	if r.commitIndex < r.log.GetLastIndex() && r.hasCommitProgress() {
		r.commitProgress = commitProgress{term: r.term, commitIndex: r.commitIndex, since: r.context.Now}
	}
}

func (r *Replica) isCommitStalled() bool { return r.isServing() && r.hasStalledEntries() }

func (r *Replica) hasStalledEntries() bool { return r.hasAwaitedCommit(r.getCommitStallTimeout()) }

func (r *Replica) hasAwaitedCommit(duration time.Duration) bool {
	return !r.hasCommitProgress() && r.context.Now-r.commitProgress.since >= duration
}

func (r *Replica) getCommitStallTimeout() time.Duration {
	return commitStallTimeout + r.getQuorumSyncWait()
}

// getQuorumSyncWait returns how long a record usually takes to become durable here and on the fastest reachable voter.
func (r *Replica) getQuorumSyncWait() time.Duration {
	tracker, fastest := r.context.Liveness, time.Duration(0)
	for _, id := range r.membership.Voters {
		if r.isReachablePeer(id) {
			wait := tracker.GetSyncWait(id.Node())
			fastest = min(cmp.Or(fastest, wait), wait)
		}
	}
	return max(tracker.GetSyncWait(r.context.NodeID), fastest)
}
