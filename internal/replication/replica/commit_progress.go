package replica

import "time"

// commitStallTimeout is how long a leader may commit none of its entries before its
// group is reported as unavailable, although it holds the lease.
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

func (r *Replica) hasStalledEntries() bool {
	return !r.hasCommitProgress() && r.context.Now-r.commitProgress.since >= commitStallTimeout
}
