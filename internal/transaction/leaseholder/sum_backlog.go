package leaseholder

import (
	"cmp"
	"slices"

	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/base/limits"
	"github.com/lemonfield-pay/parakv/internal/base/metrics"
	"github.com/lemonfield-pay/parakv/internal/network/wire"
	"github.com/lemonfield-pay/parakv/internal/storage/command"
	"github.com/lemonfield-pay/parakv/internal/transaction/locktable"
)

// The functions in this file bound the committed deltas that a group holds behind
// pending adds, and the work of storing their sums. See groupstate.State.HasSumBacklog.

// unbudgetedKeyDeltaCount deltas are always allowed on a key, so a hot key's use of the budget affects no ordinary account.
const unbudgetedKeyDeltaCount = 64

// proposeSumPiece keeps one entry without commands in flight, which stores a piece of the sum backlog.
func (l *Leaseholder) proposeSumPiece() {
	if !l.state.HasSumBacklog() || slices.ContainsFunc(l.proposed, func(p *proposal) bool { return p.isSumPiece }) {
		return
	}
	if l.replica.UpdateAdmission().HasBacklog || !l.replica.HasLease(l.Context.Clock.Peek()) {
		return
	}
	l.Flush()
	l.next.isSumPiece, l.next.isDue = true, true
	l.proposeDueEntry()
}

// admitDeltas reports whether a Prepare that no lock blocks is within the limits on deltas. Otherwise it rejects or delays it.
func (l *Leaseholder) admitDeltas(r *request, prepare *wire.Prepare) bool {
	limit := l.state.GetForcedSumLimit()
	if max(l.state.CountDeltas(), l.NodeDeltaCount) <= limit {
		return true
	}
	forcedCount := 0
	for index := range prepare.Writes {
		switch write := &prepare.Writes[index]; {
		case write.Effect == kv.EffectAdd && !l.checkDeltaBudget(r, write.Key):
			l.Context.Metrics.Count(metrics.RequestShed)
			l.finishRequest(r, &wire.PrepareResult{Status: wire.PrepareOverloaded})
			return false
		case write.Overwrites():
			forcedCount += l.state.CountKeyDeltas(write.Key)
		}
	}
	if l.next.forcedSumCount+forcedCount > limit {
		hasRaised := l.raiseOwnAdds(r, prepare)
		if l.waitForSums(r); hasRaised {
			// Its adds block reads, which would abort the commit as stalled, and a retry would hold as many deltas.
			r.hasLockWaitEnded = true
			l.Context.Respond(r.caller, &wire.Waiting{HasEnded: true})
		}
		return false
	}
	l.next.forcedSumCount += forcedCount
	l.next.isDue = l.next.isDue || forcedCount > 0 // That resets the count, also if the Prepare is rejected.
	return true
}

// raiseOwnAdds releases the deltas that the transaction's earlier adds hold on the keys that prepare overwrites.
// No other add is pending on those keys, and the transaction cannot commit without prepare, whose lock timestamp will be later.
func (l *Leaseholder) raiseOwnAdds(r *request, prepare *wire.Prepare) (hasRaised bool) {
	for index := range prepare.Writes {
		if write := &prepare.Writes[index]; write.Overwrites() && l.state.CountKeyDeltas(write.Key) > 0 && l.locks.HasLock(r.Owner, write.Key) {
			l.addCommand(r.participant, &command.RaiseAdds{Key: write.Key, Timestamp: r.evaluatedAt}, false)
			hasRaised = true
		}
	}
	l.markEntryDue()
	l.flushIfFull()
	return hasRaised
}

// checkDeltaBudget reports whether key may take another add. From 7/8 of the budget it wounds
// the key's stalled add, so that only an undecidable transaction can cause a refusal.
func (l *Leaseholder) checkDeltaBudget(r *request, key []byte) bool {
	deltaCount, budgetCount := max(l.state.CountDeltas(), l.NodeDeltaCount), cmp.Or(l.DeltaBudgetCount, limits.NodeDeltaBudgetCount)
	if deltaCount < budgetCount/8*7 || l.state.CountKeyDeltas(key) < unbudgetedKeyDeltaCount {
		return true
	}
	holder := l.locks.FindStalledHolder(r.Owner, key, locktable.ModeBound, r.evaluatedAt)
	if holder != nil {
		l.sendWound(l.findParticipant(holder.Transaction.ID), key)
	}
	return holder == nil || deltaCount < budgetCount
}

// admitReservation delays a reservation whose write admitDeltas would delay, so that it blocks no add meanwhile.
func (l *Leaseholder) admitReservation(r *request, keys [][]byte) bool {
	deltaCount, limit := 0, l.state.GetForcedSumLimit()
	for index := 0; index < len(keys) && l.state.CountDeltas() > limit; index++ {
		if !l.locks.HasLock(r.Owner, keys[index]) {
			deltaCount += l.state.CountKeyDeltas(keys[index])
		}
	}
	if deltaCount > limit {
		l.waitForSums(r)
	}
	return deltaCount <= limit
}

// waitForSums leaves the request, without a claim, to the first Tick that finds no sum backlog.
// Storing sums waits for no transaction, so this wait cannot be part of a deadlock.
func (l *Leaseholder) waitForSums(r *request) {
	l.announceWait(r)
	l.locks.Unblock(&r.Waiter)
	r.isWaitingForSums = true
}
