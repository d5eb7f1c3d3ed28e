package leaseholder

import "github.com/lemonfield-pay/parakv/internal/base/tracing"

// traceEvaluation sets path to the time of a Prepare from its coordinator until its last evaluation.
func (l *Leaseholder) traceEvaluation(r *request, path *tracing.Path) {
	*path = tracing.StartPath(r.delivery)
	path.Advance(tracing.StoreRead, tracing.MakeInstant(r.arrivedAt)) // Only a preload separates that from the delivery.
	if r.hasWaited {
		path.Advance(tracing.LockWait, l.Context.GetBatchInstant())
	} else if r.isRetained {
		path.Advance(tracing.Throttling, l.Context.GetBatchInstant())
	}
}

func (l *Leaseholder) traceProposal(proposed *proposal) {
	batchAt, proposedAt := l.Context.GetBatchInstant(), tracing.MakeInstant(proposed.proposedAt)
	for index := range proposed.acknowledgements {
		path := &proposed.acknowledgements[index].Path
		path.Advance(tracing.LeaderPacing, batchAt)
		path.Advance(tracing.LeaderWork, proposedAt)
	}
}
