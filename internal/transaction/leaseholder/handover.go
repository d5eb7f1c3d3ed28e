package leaseholder

import (
	"cmp"
	"slices"

	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/network/wire"
	"github.com/lemonfield-pay/parakv/internal/storage/command"
	"github.com/lemonfield-pay/parakv/internal/transaction/eventloop"
	"github.com/lemonfield-pay/parakv/internal/transaction/groupstate"
	"github.com/lemonfield-pay/parakv/internal/transaction/locktable"
)

// handoverState is a leaseholder's view of its group's current handover.
type handoverState struct {
	// frozenSpans are not served from the proposal of a Freeze until its Unfreeze is applied.
	frozenSpans kv.SpanSet
	// isHandoverProposed is set while a handover command is proposed and not applied.
	// No command that releases locks follows it meanwhile, because the lock table
	// predicts such a command's effect from the locks and records that it has now.
	isHandoverProposed bool
	held               []heldRequest
}

// IsHandoverProposed reports whether a handover command waits to be applied.
func (l *Leaseholder) IsHandoverProposed() bool { return l.isHandoverProposed }

// ProposeHandover proposes a Freeze, an Adopt or an Unfreeze as an entry of its
// own. The caller has checked the lease and IsHandoverProposed.
func (l *Leaseholder) ProposeHandover(added command.Command) {
	if freeze, isFreeze := added.(*command.Freeze); isFreeze {
		l.frozenSpans = freeze.Spans
	}
	l.markEntryDue()
	l.proposeDueEntry()
	l.entry.AddCommand(added)
	l.isHandoverProposed, l.next.isDue = true, true
	l.proposeDueEntry()
}

// ObserveHandover brings the lock table in line with an applied handover command.
func (l *Leaseholder) ObserveHandover(event *groupstate.HandoverEvent) {
	l.handoverState = handoverState{held: l.held}
	if frozen := l.state.GetOwnership().Frozen; frozen != nil {
		l.frozenSpans = frozen.Spans
	}
	if event.IsFreeze {
		for _, p := range slices.Clone(l.participantOrder) {
			p.useCount++
			l.locks.ReleaseSpans(&p.Owner, l.frozenSpans)
			l.releaseParticipant(p.participant)
		}
	}
	l.adoptTransactions(event.Added)
	for _, r := range l.waiting {
		if l.locks.Wake(&r.Waiter); r.body.GetKind() == wire.KindPrepare {
			r.pieces = nil // The locks that protected its validated keys may be gone.
		}
	}
	l.retryHeldRequests(l.replica.HasLease(l.Context.Clock.Peek()))
}

// adoptTransactions takes the locks of applied transaction state that the lock table lacks.
func (l *Leaseholder) adoptTransactions(transactions []*groupstate.Transaction) {
	var locks []*command.Lock
	for _, transaction := range transactions {
		// A participant that a Resolve created knows only the transaction's ID.
		p := l.getOrCreateParticipant(&transaction.Meta)
		if len(transaction.Locks) > 0 || len(p.Transaction.RecordKey) == 0 {
			p.Transaction = transaction.Meta
		}
		p.hasAdoptedState = true
		locks = append(locks, transaction.Locks...)
	}
	slices.SortFunc(locks, func(left, right *command.Lock) int { return cmp.Compare(left.LockTimestamp, right.LockTimestamp) })
	for _, lock := range locks {
		p := l.findParticipant(lock.Prepare.Transaction.ID)
		l.locks.MarkInherited(&p.Owner, lock.LockTimestamp)
		l.acquireLocks(p, &lock.Prepare, lock.LockTimestamp, func(index int) locktable.Balance {
			var balance locktable.Balance
			if write := &lock.Prepare.Writes[index]; write.IsCommutative() {
				balance.Value, balance.Exists = l.state.ReadNewestInteger(write.Key)
			}
			return balance
		})
	}
}

// handleHandoverOffer runs in the target. Only the applied state decides an offer.
func (l *Leaseholder) handleHandoverOffer(offer *wire.HandoverOffer, caller eventloop.Caller) {
	switch ownership := l.state.GetOwnership(); {
	case offer.IsDryRun:
		l.Context.Respond(caller, &wire.HandoverResult{IsAccepted: l.replica.IsConfinedTo(offer.Nodes) && l.replica.AreFollowersHealthy()})
	case offer.ID < ownership.LastID:
		// The source learned the decision before a later handover began.
	case offer.ID == ownership.LastID:
		l.Context.Respond(caller, &wire.HandoverResult{IsAccepted: ownership.IsLastAccepted})
	default:
		if !l.isHandoverProposed {
			adopt := &command.Adopt{ID: offer.ID}
			if l.replica.IsConfinedTo(offer.Nodes) && groupstate.ValidateHandoverState(offer.HandoverState) == nil {
				adopt.HandoverState = offer.HandoverState
			}
			l.ProposeHandover(adopt)
		}
		l.held = append(l.held, heldRequest{body: offer, caller: caller, heldAt: l.Context.Now})
	}
}
