package replica

import "github.com/lemonfield-pay/parakv/internal/mvcc"

// ListCompleteSpans returns how far the keys of each replica may be collected. An
// add reads the version below its own timestamp when it is applied, so an old lock
// or a lagging log holds back its group, and no other.
func (h *Host) ListCompleteSpans() (owners []mvcc.CompleteSpans) {
	for _, r := range h.replicas {
		owner := r.getCompleteSpans()
		if r.receiver.isImporting {
			owner.Complete = 0
		}
		owners = append(owners, owner)
	}
	return owners
}

func (r *Replica) getCompleteSpans() mvcc.CompleteSpans {
	return mvcc.CompleteSpans{Spans: r.context.Directory.GetGroupSpans(r.group), Complete: r.state.GetCompleteTimestamp()}
}
