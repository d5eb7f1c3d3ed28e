package locktable

import (
	"slices"
	"time"

	"github.com/lemonfield-pay/parakv/internal/base/hlc"
	"github.com/lemonfield-pay/parakv/internal/base/invariants"
)

// Waiter is a request that waits for one transaction at a time, or in the queue of one key.
type Waiter struct {
	// Owner is the request's transaction, or nil for a read outside any.
	Owner *Owner
	// PassesOpenWriters is set for a read that asks open transactions to commit above it.
	PassesOpenWriters bool
	// Retry evaluates the request again.
	Retry func()
	// AnnounceTurn may be set. It is for the caller of FindNextWaiter.
	AnnounceTurn func()
	// FirstEvaluatedAt is the clock at the arrival of the request.
	FirstEvaluatedAt hlc.Timestamp

	blocker *Owner
	// stallsAt is zero unless the request claims a lock that conflicts with one of its blocker.
	stallsAt hlc.Timestamp
	claim    keyClaim
	extraClaims
	// readQueue and bound are those of BlockRead.
	readQueue *keyState
	bound     hlc.Timestamp
	// isQueued is set instead of blocker while an older exclusive claim or a lower read precedes this one, so that
	// a release retries one request of the queue. Only the oldest can need to wound the holder.
	isQueued bool
}

// contention is the state of a key that requests have waited for.
type contention struct {
	// claims are those of the requests that this key blocks, and extraClaims those of ClaimKey.
	claims, extraClaims claimQueues
	// batchStartedAt is the start of the latest batch of adds, or zero.
	batchStartedAt hlc.Timestamp
	// reads ascend by their bounds.
	reads []*Waiter
	// commits ascend by timestamp. lastCommitted is nil, or ends a prefix of committed holders.
	commits       []Commit
	lastCommitted *lock
	// grantInterval is the mean time between the exclusive locks that were granted while exclusive claims waited.
	grantInterval  time.Duration
	grantedAt      hlc.Timestamp
	stallThreshold stallThreshold
}

func (s *keyState) getOrCreateContention() *contention {
	if s.contention == nil {
		if s.spareContention == nil {
			s.spareContention = new(contention)
		}
		s.contention = s.spareContention
		*s.contention = contention{}
	}
	return s.contention
}

func (s *keyState) listClaims(mode Mode) []*Waiter {
	if s == nil || s.contention == nil {
		return nil
	}
	return s.contention.claims[mode]
}

func (c *contention) recordGrant(mode Mode, now hlc.Timestamp) {
	const smoothingDivisor = 8
	if mode != ModeExclusive && len(c.claims[ModeExclusive]) > 0 {
		return
	}
	if c.grantedAt != 0 {
		c.grantInterval += (now.Sub(c.grantedAt) - c.grantInterval) / smoothingDivisor
	}
	if c.grantedAt = now; len(c.claims[ModeExclusive]) == 0 {
		c.grantedAt = 0
	}
}

// EstimateWait returns how long the exclusive claims on key take at its recent rate, or zero if owner holds it.
func (t *Table) EstimateWait(owner *Owner, key []byte) time.Duration {
	state := t.findKey(key)
	if len(state.listClaims(ModeExclusive)) == 0 || state.findLock(owner) != nil {
		return 0
	}
	return time.Duration(len(state.listClaims(ModeExclusive))) * state.contention.grantInterval
}

// CountClaims returns the number of requests that key blocks in mode.
func (t *Table) CountClaims(key []byte, mode Mode) int { return len(t.findKey(key).listClaims(mode)) }

// FindNextWaiter returns the oldest request of a transaction besides owner that waits for an exclusive lock on key, or nil.
func (t *Table) FindNextWaiter(key []byte, owner *Owner) *Waiter {
	claims := t.findKey(key).listClaims(ModeExclusive)
	if index := slices.IndexFunc(claims, func(w *Waiter) bool { return w.Owner != owner }); index >= 0 {
		return claims[index]
	}
	return nil
}

// IsQueued reports whether the request waits behind an older claim.
func (w *Waiter) IsQueued() bool { return w.isQueued }

// GetClaimMode returns the mode in which the request claims the key that blocks it, or zero.
func (w *Waiter) GetClaimMode() Mode { return w.claim.mode }

// GetBlocker returns the transaction that the request waits for, or nil.
func (w *Waiter) GetBlocker() *Owner {
	if w.isQueued && w.readQueue != nil {
		return w.readQueue.contention.reads[0].blocker
	} else if w.isQueued && w.claim.state.last != nil {
		return w.claim.state.last.owner
	}
	return w.blocker
}

// HasWaiters reports whether any request waits for the owner.
func (o *Owner) HasWaiters() bool {
	return slices.ContainsFunc(o.waiters, func(w *Waiter) bool { return w.blocker == o })
}

// HasWaitingTransactions is HasWaiters without the reads that pass open writers.
func (o *Owner) HasWaitingTransactions() bool {
	return slices.ContainsFunc(o.waiters, func(w *Waiter) bool { return w.blocker == o && !w.PassesOpenWriters })
}

// Block makes waiter wait for blocker. If claimKey is set, later requests of lower priority for
// that key queue behind the waiter, so that a stream of compatible locks cannot starve it. mode is that of the claim.
func (t *Table) Block(waiter *Waiter, blocker *Owner, claimKey []byte, mode Mode) {
	var claim keyClaim
	if waiter.stallsAt = 0; len(claimKey) > 0 {
		claim, waiter.stallsAt = keyClaim{state: t.getOrCreateKey(claimKey), mode: mode}, t.findStallTime(blocker, claimKey, mode)
	}
	t.moveClaim(waiter, claim)
	waiter.isQueued = claim.mode == ModeExclusive && claim.state.listClaims(mode)[0].Owner != waiter.Owner && claim.state.findLock(waiter.Owner) == nil
	if waiter.isQueued {
		waiter.blocker = nil
	} else {
		waiter.waitFor(blocker)
	}
	if invariants.Enabled {
		waiter.checkWait()
	}
}

// BlockSpanLock is Block for a request that claims only by ClaimSpans and ClaimKey. blocker holds or claims key.
func (t *Table) BlockSpanLock(waiter *Waiter, blocker *Owner, key []byte) {
	t.Block(waiter, blocker, nil, 0)
	if l := t.findKey(key).findLock(blocker); l != nil && l.writeLockTimestamp != 0 {
		waiter.stallsAt = l.getStallTime()
	}
}

func (w *Waiter) waitFor(blocker *Owner) {
	if w.blocker == blocker {
		return
	}
	if len(blocker.waiters) == cap(blocker.waiters) {
		blocker.waiters = slices.DeleteFunc(blocker.waiters, func(other *Waiter) bool { return other.blocker != blocker })
	}
	w.blocker, blocker.waiters = blocker, append(blocker.waiters, w)
}

// Unblock ends the wait of a request that was completed or abandoned.
func (t *Table) Unblock(waiter *Waiter) {
	waiter.blocker, waiter.stallsAt, waiter.isQueued = nil, 0, false
	t.moveClaim(waiter, keyClaim{})
	t.DropExtraClaims(waiter)
	t.leaveReadQueue(waiter)
}

func compareWaiters(left, right *Waiter) int {
	switch {
	case left.Owner == right.Owner:
		return 0
	case left.Owner == nil || (right.Owner != nil && left.Owner.Transaction.Precedes(&right.Owner.Transaction)):
		return -1
	default:
		return 1
	}
}

func (t *Table) moveClaim(waiter *Waiter, claim keyClaim) {
	previous := waiter.claim
	if previous == claim {
		return
	}
	if waiter.claim = claim; claim.state != nil {
		claim.state.getOrCreateContention().claims.addClaim(waiter, claim.mode)
		t.claimantCount++
	}
	if previous.state != nil {
		previous.state.contention.claims.removeClaim(waiter, previous.mode)
		t.claimantCount--
		if queued := previous.state.listClaims(ModeExclusive); len(queued) > 0 && queued[0].isQueued {
			t.Wake(queued[0])
		}
		t.dropIfUnused(previous.state)
		t.WakeWaiters(waiter.Owner)
	}
}

// Wake schedules a waiting request for RetryWoken.
func (t *Table) Wake(waiter *Waiter) {
	if waiter.blocker != nil || waiter.isQueued {
		waiter.blocker, waiter.isQueued = nil, false
		t.woken = append(t.woken, waiter)
	}
}

// WakeWaiters schedules the requests that wait for owner for RetryWoken.
func (t *Table) WakeWaiters(owner *Owner) {
	for _, waiter := range owner.waiters {
		if waiter.blocker == owner {
			t.Wake(waiter)
		}
	}
	owner.waiters = nil
}

// RetryWoken retries the woken requests: plain reads first, then by priority.
func (t *Table) RetryWoken() {
	for len(t.woken) > 0 {
		woken := t.woken
		t.woken = nil
		slices.SortStableFunc(woken, compareWaiters)
		for _, waiter := range woken {
			waiter.Retry()
		}
	}
}
