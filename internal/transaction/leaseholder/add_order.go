package leaseholder

import (
	"github.com/lemonfield-pay/parakv/internal/base/metrics"
	"github.com/lemonfield-pay/parakv/internal/network/wire"
	"github.com/lemonfield-pay/parakv/internal/transaction/locktable"
)

// waitForInheritedAdds blocks an add on key while one from an earlier leaseholder may have been acknowledged
// above this node's clock; see locktable.AddOrderWindow.
func (l *Leaseholder) waitForInheritedAdds(r *request, key []byte) (isBlocked bool) {
	var blocker *locktable.Owner
	for _, owner := range l.locks.ListInheritedAdders(r.Owner, key, r.evaluatedAt) {
		// The clock has passed a commit timestamp that is known.
		if p := l.findParticipant(owner.Transaction.ID); p.commitTimestamp == 0 && !p.hasWaivedStamps {
			l.reportBlockedAdds(p)
			l.askCoordinator(r, p, false)
			blocker = owner
		}
	}
	if blocker != nil {
		l.blockBriefly(r, blocker, key)
	}
	return blocker != nil
}

// reportBlockedAdds sends one message for all adds that wait for p. If it is lost, they wait for the outcome or the end of the window.
func (l *Leaseholder) reportBlockedAdds(p *participant) {
	if !p.hasBlockedAdds && !p.resolving {
		p.hasBlockedAdds, p.isOutcomeRequested = true, true
		l.Context.Metrics.Count(metrics.OutcomeRequested)
		l.sendToCoordinator(p, wire.Push{ID: p.Transaction.ID, IsAwaited: true, BlocksAdds: true})
	}
}

// blockBriefly is block for a wait that its caller ends after a fixed time. It cannot deadlock, so it neither claims nor wounds.
func (l *Leaseholder) blockBriefly(r *request, blocker *locktable.Owner, key []byte) {
	l.beginWait(r, blocker, key)
	l.locks.Block(&r.Waiter, blocker, nil, noClaim)
	l.locks.DropExtraClaims(&r.Waiter)
}
