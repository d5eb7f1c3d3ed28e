package locktable

import (
	"slices"

	"github.com/lemonfield-pay/parakv/internal/base/hlc"
	"github.com/lemonfield-pay/parakv/internal/base/kv"
)

// A waiting request claims locks, and a younger request that conflicts with a claim waits behind it. Together
// with wounds, that lets the oldest transaction always make progress. A younger request passes a claim in four cases:
//
//   - Both are adds of one batch (batch.go).
//   - Its transaction already holds the key.
//   - The claimant waits for a stalled lock (stall.go).
//   - It was already waiting when a transaction older than the claimant took a compatible lock. Otherwise
//     alternating adds and conditions would be served one at a time.

// claimQueues has the claimants of one key by mode, oldest first.
type claimQueues [ModeBound + 1][]*Waiter

func (q *claimQueues) addClaim(waiter *Waiter, mode Mode) {
	index, _ := slices.BinarySearchFunc(q[mode], waiter, compareWaiters)
	q[mode] = slices.Insert(q[mode], index, waiter)
}

func (q *claimQueues) removeClaim(waiter *Waiter, mode Mode) { q[mode] = deleteItem(q[mode], waiter) }

func (q *claimQueues) isEmpty() bool {
	return !slices.ContainsFunc(q[:], func(claims []*Waiter) bool { return len(claims) > 0 })
}

// extraClaims are those of ClaimKey and ClaimSpans.
type extraClaims struct {
	extraKeys  []keyClaim
	extraSpans []*spanLock
}

type keyClaim struct {
	state *keyState
	mode  Mode
}

func areCompatible(left, right Mode) bool { return left == right && left <= ModeAdd }

// HasExtraClaims reports whether ClaimKey or ClaimSpans is in effect.
func (w *Waiter) HasExtraClaims() bool { return len(w.extraKeys)+len(w.extraSpans) > 0 }

// ClaimKey adds a claim to that of Block. The caller must drop it while the waiter is stalled or queued.
func (t *Table) ClaimKey(waiter *Waiter, key []byte, mode Mode) {
	state := t.getOrCreateKey(key)
	state.getOrCreateContention().extraClaims.addClaim(waiter, mode)
	waiter.extraKeys = append(waiter.extraKeys, keyClaim{state: state, mode: mode})
}

// ClaimSpans is ClaimKey for shared locks on spans, whose bytes it keeps.
func (t *Table) ClaimSpans(waiter *Waiter, spans []kv.Span) {
	waiter.extraSpans = t.spanClaims.appendLocks(waiter.extraSpans, waiter.Owner, spans, 0)
}

// DropExtraClaims undoes ClaimKey and ClaimSpans, and wakes the requests behind them.
func (t *Table) DropExtraClaims(waiter *Waiter) {
	if !waiter.HasExtraClaims() {
		return
	}
	for _, claim := range waiter.extraKeys {
		claim.state.contention.extraClaims.removeClaim(waiter, claim.mode)
		t.dropIfUnused(claim.state)
	}
	for _, claim := range waiter.extraSpans {
		t.spanClaims.deleteLock(claim)
	}
	waiter.extraClaims = extraClaims{}
	t.WakeWaiters(waiter.Owner)
}

// claimSearch looks for a claim that holds back a request in mode.
type claimSearch struct {
	request *Waiter
	mode    Mode
	now     hlc.Timestamp
	// joined is nil, or has taken a compatible lock on the key since the request arrived.
	joined *Owner
}

func (s *claimSearch) observeHolder(holder *Owner, lockedAt hlc.Timestamp) {
	if lockedAt > s.request.FirstEvaluatedAt {
		s.joined = holder
	}
}

func (s *claimSearch) mustYield(claimant *Owner) bool {
	return claimant.Transaction.Precedes(&s.request.Owner.Transaction) && (s.joined == nil || !s.joined.Transaction.Precedes(&claimant.Transaction))
}

// findClaimant visits only the first claim of each queue. The others are younger, and wait for the same locks.
func (s *claimSearch) findClaimant(c *contention) *Owner {
	for mode := ModeShared; c != nil && mode <= ModeBound; mode++ {
		if areCompatible(mode, s.mode) || (mode == ModeBound && s.mode == ModeAdd && c.isInBatch(s.request)) {
			continue
		}
		if claims := c.claims[mode]; len(claims) > 0 && !claims[0].IsStalled(s.now) && s.mustYield(claims[0].Owner) {
			return claims[0].Owner
		}
		if claims := c.extraClaims[mode]; len(claims) > 0 && s.mustYield(claims[0].Owner) {
			return claims[0].Owner
		}
	}
	return nil
}

// FindClaimBlocker returns a transaction whose claim keeps request from locking a key that no lock blocks, or nil.
func (t *Table) FindClaimBlocker(request *Waiter, key []byte, mode Mode, now hlc.Timestamp) *Owner {
	if t.claimantCount == 0 && t.spanClaims.root == nil {
		return nil
	}
	search := claimSearch{request: request, mode: mode, now: now}
	if state := t.findKey(key); state != nil {
		if state.findLock(request.Owner) != nil {
			return nil
		}
		if first := state.first; first != nil && areCompatible(first.mode, mode) {
			search.observeHolder(first.owner, first.lockedAt)
		}
		if claimant := search.findClaimant(state.contention); claimant != nil {
			return claimant
		}
	}
	if mode == ModeShared {
		return nil
	}
	return t.spanClaims.root.findLock(key, func(claim *spanLock) bool { return search.mustYield(claim.owner) }).getOwner()
}

// FindSpanClaimBlocker is FindClaimBlocker for shared locks on spans, and also returns the claimed key.
func (t *Table) FindSpanClaimBlocker(request *Waiter, spans []kv.Span, now hlc.Timestamp) (claimant *Owner, key []byte) {
	if t.claimantCount == 0 && t.spanClaims.root == nil {
		return nil, nil
	}
	t.visitKeys(spans, func(state *keyState) {
		if claimant != nil || state.contention == nil {
			return
		}
		search := claimSearch{request: request, mode: ModeShared, now: now}
		if holder := t.spans.findOtherLock(request.Owner, state.key); holder != nil {
			search.observeHolder(holder.owner, holder.lockedAt)
		}
		if found := search.findClaimant(state.contention); found != nil && state.findLock(request.Owner) == nil && t.spans.findOwnLock(request.Owner, state.key) == nil {
			claimant, key = found, state.key
		}
	})
	return claimant, key
}

// VisitConflictingHolders visits the locks on key that conflict with mode. It does nothing
// if a transaction older than owner waits for that key in that mode, and thus for the same locks.
func (t *Table) VisitConflictingHolders(owner *Owner, key []byte, mode Mode, visit func(holder *Owner, key []byte)) {
	if state := t.findKey(key); state != nil {
		if claims := state.listClaims(mode); len(claims) > 0 && claims[0].Owner.Transaction.Precedes(&owner.Transaction) {
			return
		}
		for l := state.first; l != nil && !areCompatible(l.mode, mode); l = l.next {
			visit(l.owner, key)
		}
	}
	if mode != ModeShared {
		t.spans.root.findLock(key, func(l *spanLock) bool {
			visit(l.owner, key)
			return false
		})
	}
}
