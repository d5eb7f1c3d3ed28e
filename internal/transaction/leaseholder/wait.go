package leaseholder

import (
	"bytes"

	"github.com/lemonfield-pay/parakv/internal/base/hlc"
	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/base/pacing"
	"github.com/lemonfield-pay/parakv/internal/network/wire"
	"github.com/lemonfield-pay/parakv/internal/transaction/locktable"
)

// The oldest transaction always makes progress: its claims stop younger requests from taking
// the locks that it needs, and its wounds remove the younger transactions that hold them.

// noClaim lets later requests for the key pass a waiting one.
const noClaim locktable.Mode = 0

// block makes the request wait for blocker's lock on key, which it claims in a mode.
func (l *Leaseholder) block(r *request, blocker *locktable.Owner, key []byte, claim locktable.Mode) {
	if claim == noClaim {
		l.beginWait(r, blocker, key)
		l.locks.Block(&r.Waiter, blocker, nil, noClaim)
		l.locks.DropExtraClaims(&r.Waiter)
		l.woundBlocker(r)
		return
	}
	if r.AnnounceTurn == nil && r.body.GetKind() == wire.KindRead {
		r.AnnounceTurn = func() { l.Context.Respond(r.caller, &wire.Waiting{IsNext: true}) }
	}
	blocker = l.beginClaim(r, blocker, key, claim)
	l.locks.Block(&r.Waiter, blocker, r.blockedKey, claim)
	l.enforceClaims(r)
}

// blockSpanLock is block for a request that needs shared locks on spans, which contain key.
func (l *Leaseholder) blockSpanLock(r *request, blocker *locktable.Owner, key []byte) {
	r.claimsAll = true
	blocker = l.beginClaim(r, blocker, key, locktable.ModeShared)
	l.locks.BlockSpanLock(&r.Waiter, blocker, r.blockedKey)
	l.enforceClaims(r)
}

// beginClaim returns the transaction to wait for. A request takes all its locks at once. So if a second key
// blocks it, it claims them all. Otherwise each key could be taken again while it waits for the next.
func (l *Leaseholder) beginClaim(r *request, blocker *locktable.Owner, key []byte, mode locktable.Mode) *locktable.Owner {
	r.claimsAll = r.claimsAll || (r.hasWaited && !bytes.Equal(key, r.blockedKey))
	if stalled := l.locks.FindStalledHolder(r.Owner, key, mode, r.evaluatedAt); stalled != nil {
		blocker = stalled
	}
	l.beginWait(r, blocker, key)
	return blocker
}

// enforceClaims updates the extra claims of a blocked request, and wounds the holders of the locks that it needs.
func (l *Leaseholder) enforceClaims(r *request) {
	if r.IsQueued() || r.IsStalled(r.evaluatedAt) {
		l.locks.DropExtraClaims(&r.Waiter)
	} else if r.claimsAll && !r.HasExtraClaims() {
		r.visitKeyLocks(func(key []byte, mode locktable.Mode) { l.locks.ClaimKey(&r.Waiter, key, mode) })
		l.locks.ClaimSpans(&r.Waiter, r.listLockedSpans())
	}
	l.woundBlocker(r)
	if r.mustWoundAll() {
		l.visitConflictingHolders(r, l.startWounds(r))
	}
}

// visitConflictingHolders visits the locks that conflict with any lock that the request needs.
func (l *Leaseholder) visitConflictingHolders(r *request, visit func(holder *locktable.Owner, key []byte)) {
	r.visitKeyLocks(func(key []byte, mode locktable.Mode) { l.locks.VisitConflictingHolders(r.Owner, key, mode, visit) })
	if r.GetClaimMode() == locktable.ModeBound {
		l.locks.VisitConflictingHolders(r.Owner, r.blockedKey, locktable.ModeBound, visit)
	}
	if spans := r.listLockedSpans(); len(spans) > 0 {
		l.locks.VisitReadBlockers(r.Owner, spans, hlc.MaxTimestamp, visit)
	}
}

// visitKeyLocks visits the key locks that the request needs.
func (r *request) visitKeyLocks(visit func(key []byte, mode locktable.Mode)) {
	switch body := r.body.(type) {
	case *wire.Prepare:
		for index := range body.Writes {
			visit(body.Writes[index].Key, locktable.GetMode(&body.Writes[index]))
		}
	case *wire.Read:
		for _, key := range body.Keys {
			visit(key, locktable.ModeExclusive)
		}
	}
}

// listLockedSpans returns the span locks that the request needs.
func (r *request) listLockedSpans() []kv.Span {
	switch body := r.body.(type) {
	case *wire.Prepare:
		return body.ReadSpans
	case *wire.ReadClock:
		return body.Spans
	default:
		return nil
	}
}

// findSpanLockBlocker returns a transaction that keeps the request from locking spans, and the key of its lock or claim.
func (l *Leaseholder) findSpanLockBlocker(r *request, spans []kv.Span) (*locktable.Owner, []byte) {
	if blocker, key := l.findSpanBlocker(r, spans, hlc.MaxTimestamp, true); blocker != nil {
		return blocker, key
	}
	return l.locks.FindSpanClaimBlocker(&r.Waiter, spans, r.evaluatedAt)
}

// mustWoundAll reports whether a blocked request wounds all its blockers now, and not only the one that it
// waits for. Most waits end within a sweep, and behind an older stalled transaction no wound would help.
func (r *request) mustWoundAll() bool {
	switch {
	case r.Owner == nil || r.IsQueued():
		return false
	case r.IsStalled(r.evaluatedAt):
		return r.Owner.Transaction.Precedes(&r.GetBlocker().Transaction)
	case r.woundedAllAt == 0:
		return r.evaluatedAt.Sub(r.FirstEvaluatedAt) >= pacing.SweepInterval
	default:
		return r.evaluatedAt.Sub(r.woundedAllAt) >= retryInterval
	}
}

// startWounds returns the function to call for each blocker once mustWoundAll holds.
func (l *Leaseholder) startWounds(r *request) func(holder *locktable.Owner, key []byte) {
	r.woundedAllAt = r.evaluatedAt
	return func(holder *locktable.Owner, key []byte) { l.woundHolder(r, holder, key) }
}

func (l *Leaseholder) woundBlocker(r *request) { l.woundHolder(r, r.GetBlocker(), r.blockedKey) }

// woundHolder applies wound-wait: a transaction that waits for one of lower
// priority tells that one's coordinator, which aborts it unless it is finishing.
func (l *Leaseholder) woundHolder(r *request, holder *locktable.Owner, key []byte) {
	if r.Owner == nil || r.deletion != nil || holder == nil || !r.Owner.Transaction.Precedes(&holder.Transaction) {
		return
	}
	if p := l.findParticipant(holder.Transaction.ID); !r.PassesOpenWriters {
		l.sendWound(p, key)
	} else if !p.resolving && l.Context.Now >= p.nextStagedWoundAt {
		p.nextStagedWoundAt = l.Context.Now + retryInterval
		l.sendToCoordinator(p, wire.Push{ID: p.Transaction.ID, WoundKey: bytes.Clone(key), WoundsOnlyIfStaged: true})
	}
}

func (l *Leaseholder) sendWound(p *participant, key []byte) {
	if !p.resolving && l.Context.Now >= p.nextWoundAt {
		p.nextWoundAt = l.Context.Now + retryInterval
		l.sendPush(p, key)
	}
}

// sweepWaiter evaluates a transaction's waiting request again, because a claim ahead of it or its blocker
// may have stalled, or a bound changed. A stalled request stays with its blocker: if it claimed
// another key at each sweep, it would hold back that key's requests for as long as the stall lasts.
func (l *Leaseholder) sweepWaiter(r *request) {
	now := l.Context.Clock.Peek()
	prepare, isPrepare := r.body.(*wire.Prepare)
	switch {
	case isPrepare && now > r.Owner.Transaction.ID.Deadline:
	case r.IsQueued():
		return
	case r.GetClaimMode() == locktable.ModeBound:
	case r.IsStalled(now):
		if !isPrepare || l.findCertainConflict(r, prepare, r.blockedKey) == nil {
			l.locks.DropExtraClaims(&r.Waiter)
			l.woundBlocker(r)
			return
		}
	case !isPrepare && r.GetClaimMode() == noClaim && !r.HasExtraClaims() && r.woundedAllAt != 0 && now.Sub(r.woundedAllAt) < retryInterval:
		l.woundBlocker(r)
		return
	}
	l.locks.Wake(&r.Waiter)
}
