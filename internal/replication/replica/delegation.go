package replica

import (
	"slices"

	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/base/metrics"
	"github.com/lemonfield-pay/parakv/internal/cluster/directory"
	"github.com/lemonfield-pay/parakv/internal/network/wire"
)

// A leader in another zone answers a coordinator after two cross-zone round
// trips: its own with the coordinator, and one with a follower. The follower in
// the coordinator's zone can answer after one. An entry is committed as soon as
// the leader and that follower have both synced it in the term that created it.
// The leader still answers as well, with its next frame, so a lost or slow delegation costs only time.

// maxPendingDelegations bounds what a follower holds while its disk is behind.
const maxPendingDelegations = 256

type entryAnswers struct {
	index   uint64
	answers []wire.Answer
}

// delegations is a follower's state in the current term.
type delegations struct {
	// syncedIndex is the highest index that it has acknowledged to the leader.
	syncedIndex uint64
	pending     []*wire.Delegation
}

// delegateAnswers runs when the leader has synced its log through syncedIndex.
func (r *Replica) delegateAnswers(syncedIndex uint64) {
	l := r.leadership
	syncedCount := 0
	for syncedCount < len(l.undelegated) && l.undelegated[syncedCount].index <= syncedIndex {
		syncedCount++
	}
	// Two replicas must be a majority of every configuration in the log.
	if l.proposedVoters == nil && !r.membership.isJoint() {
		for _, entry := range l.undelegated[:syncedCount] {
			if entry.index <= r.commitIndex {
				continue
			}
			for _, id := range r.membership.Voters {
				if id != r.id {
					r.delegateEntry(id, entry)
				}
			}
			if len(r.membership.Voters) == directory.ReplicaCount && r.AreFollowersHealthy() {
				l.delegated = append(l.delegated, entry.index)
			}
		}
	}
	l.undelegated = slices.Delete(l.undelegated, 0, syncedCount)
}

// takeDelegated reports whether healthy followers hold the answers of the entry that is being applied.
func (l *leadership) takeDelegated(index uint64) bool {
	if len(l.delegated) == 0 || l.delegated[0] != index {
		return false
	}
	l.delegated = slices.Delete(l.delegated, 0, 1)
	return true
}

func (r *Replica) delegateEntry(to kv.ReplicaID, entry entryAnswers) {
	d := r.context.Directory
	follower := d.FindNode(to.Node())
	var answers []wire.Answer
	for _, answer := range entry.answers {
		if caller := d.FindNode(answer.Caller); caller != nil && follower != nil && caller.Zone == follower.Zone {
			answers = append(slices.Grow(answers, len(entry.answers)-len(answers)), answer)
		}
	}
	if len(answers) > 0 {
		r.send(to, &wire.Delegation{To: to, Term: r.term, Index: entry.index, Answers: answers})
	}
}

func (r *Replica) handleDelegation(delegation *wire.Delegation) {
	if delegation.Term == r.term && len(r.delegations.pending) < maxPendingDelegations {
		r.delegations.pending = append(r.delegations.pending, delegation)
		r.observeSynced(0)
	}
}

// observeSynced sends the answers of the entries that both replicas have synced.
func (r *Replica) observeSynced(index uint64) {
	r.delegations.syncedIndex = max(r.delegations.syncedIndex, index)
	r.delegations.pending = slices.DeleteFunc(r.delegations.pending, func(delegation *wire.Delegation) bool {
		if delegation.Index > r.delegations.syncedIndex {
			return false
		}
		results := make([]wire.PrepareResult, len(delegation.Answers))
		for position, answer := range delegation.Answers {
			results[position] = answer.GetResult()
			r.context.Send(answer.Caller, wire.Envelope{Group: r.group, CallID: answer.CallID, Body: &results[position]})
			r.context.Metrics.Count(metrics.DirectAcknowledgement)
		}
		return true
	})
}
