package replica

import (
	"fmt"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/lemonfield-pay/parakv/internal/network/wire"
	"github.com/lemonfield-pay/parakv/internal/storage/mvcc"
	"github.com/lemonfield-pay/parakv/internal/transaction/leaseholder"
)

// backlog is the entries that are committed and durable here, but not applied.
type backlog struct {
	lastIndex uint64
}

func (b *backlog) reset(appliedIndex uint64) { b.lastIndex = appliedIndex }

// markApplicable extends the backlog through index. It applies a membership change at
// once, because the library takes the backlog for applied, and may start an election.
func (r *Replica) markApplicable(index uint64) {
	for b := &r.backlog; b.lastIndex < index; {
		entry := &r.log.getEntriesAfter(b.lastIndex)[0]
		if b.lastIndex++; entry.Type != raftpb.EntryNormal {
			r.applyThrough(b.lastIndex)
		}
	}
	r.ScheduleFlush()
}

// applyThrough requires that index is within the backlog.
func (r *Replica) applyThrough(index uint64) {
	for r.appliedIndex < index {
		r.applyEntry(r.log.getEntriesAfter(r.appliedIndex)[0])
	}
	r.publishDirectory()
}

func (r *Replica) applyEntry(entry wire.RaftEntry) {
	r.appliedIndex, r.appliedTerm, r.needsCheckpoint = entry.Index, entry.Term, true
	switch {
	case entry.Type == raftpb.EntryConfChangeV2:
		r.applyMembershipChange(entry.Data)
	case len(entry.Data) == 0:
		if r.leadership != nil && r.leaseholder == nil && entry.Term == r.term && !r.isWitness() {
			r.context.Clock.Observe(r.state.GetThreshold())
			r.leadership.lastIndex = entry.Index
			r.leaseholder = leaseholder.New(r.host.config.Services, r.group, r, r.state)
			r.announceLease()
			r.activate()
		}
	default:
		if err := r.state.Apply(entry.Data); err != nil {
			r.stopForMalformedEntry(err)
		}
		if r.leaseholder != nil {
			r.leaseholder.ObserveApplied(r.leadership.takeDirectAckIndex(entry.Index))
		}
		if event := r.state.TakeHandoverEvent(); event != nil {
			r.observeHandover(event)
		}
	}
}

// stopForMalformedEntry ends the node with an error, and keeps its data. Skipping a
// committed entry would give wrong responses, and the other replicas may have it too.
func (r *Replica) stopForMalformedEntry(cause error) {
	panic(&mvcc.StorageError{Cause: fmt.Errorf("group=%d cannot apply the committed entry at index=%d: %w", r.group, r.appliedIndex, cause)})
}

func (r *Replica) publishDirectory() {
	if changes := r.state.ListDirectoryChanges(r.context.Directory.Version); len(changes) > 0 {
		r.host.config.OnDirectory(changes)
	}
}
