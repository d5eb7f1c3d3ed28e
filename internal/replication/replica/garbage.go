package replica

import (
	"slices"

	"github.com/lemonfield-pay/parakv/internal/storage/mvcc"
)

// ListCompleteSpans returns how far the keys of each replica may be collected. An
// add reads the version below its own timestamp when it is applied, so an old lock
// or a lagging log holds back its group, and no other.
func (h *Host) ListCompleteSpans() (owners []mvcc.CompleteSpans) {
	for _, r := range h.replicas {
		owner := mvcc.CompleteSpans{Spans: r.state.GetOwnership().ListStoredSpans(), Complete: r.state.GetCompleteTimestamp()}
		if d := h.context.Directory; !r.isInitialized() || r.hasRowGaps() {
			// An import could restore a version whose deletion was just collected.
			owner = mvcc.CompleteSpans{Spans: slices.Concat(owner.Spans, d.GetGroupSpans(r.group))}
			if pending := d.FindHandover(r.group); pending != nil {
				owner.Spans = append(owner.Spans, pending.Spans...)
			}
		}
		owners = append(owners, owner)
	}
	return owners
}
