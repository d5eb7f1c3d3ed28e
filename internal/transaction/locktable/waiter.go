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
	// Retry evaluates the request again.
	Retry func()
	// AnnounceTurn may be set. It is for the caller of FindNextWaiter.
	AnnounceTurn func()

	blocker *Owner
	claim   *keyState
	// readQueue and bound are those of BlockRead.
	readQueue *keyState
	bound     hlc.Timestamp
	// isQueued is set instead of blocker while an older exclusive claim or a lower read precedes this one, so that
	// a release retries one request of the queue. Only the oldest can need to wound the holder.
	isExclusive, isQueued bool
}

// contention is the state of a key that requests have waited for.
type contention struct {
	// claims are the waiting writers, oldest first. Younger requests queue behind them.
	claims []*Waiter
	// reads ascend by their bounds.
	reads []*Waiter
	// commits ascend by timestamp. lastCommitted is nil, or ends a prefix of committed holders.
	commits       []Commit
	lastCommitted *lock
	// grantInterval is the mean time between the locks that were granted while claims waited.
	grantInterval time.Duration
	grantedAt     hlc.Timestamp
}

func (s *keyState) getOrCreateContention() *contention {
	if s.contention == nil {
		s.contention = &contention{}
	}
	return s.contention
}

func (s *keyState) listClaims() []*Waiter {
	if s == nil || s.contention == nil {
		return nil
	}
	return s.contention.claims
}

func (c *contention) recordGrant(now hlc.Timestamp) {
	const smoothingDivisor = 8
	if c.grantedAt != 0 {
		c.grantInterval += (now.Sub(c.grantedAt) - c.grantInterval) / smoothingDivisor
	}
	if c.grantedAt = now; len(c.claims) == 0 {
		c.grantedAt = 0
	}
}

// EstimateWait returns how long the present claims on key take at its recent rate, or zero if owner holds it.
func (t *Table) EstimateWait(owner *Owner, key []byte) time.Duration {
	state := t.findKey(key)
	if len(state.listClaims()) == 0 || state.findLock(owner) != nil {
		return 0
	}
	return time.Duration(len(state.contention.claims)) * state.contention.grantInterval
}

// FindNextWaiter returns the oldest request of a transaction besides owner that waits for an exclusive lock on key, or nil.
func (t *Table) FindNextWaiter(key []byte, owner *Owner) *Waiter {
	claims := t.findKey(key).listClaims()
	if index := slices.IndexFunc(claims, func(w *Waiter) bool { return w.isExclusive && w.Owner != owner }); index >= 0 {
		return claims[index]
	}
	return nil
}

// IsQueued reports whether the request waits behind an older claim.
func (w *Waiter) IsQueued() bool { return w.isQueued }

// GetBlocker returns the transaction that the request waits for, or nil.
func (w *Waiter) GetBlocker() *Owner {
	if w.isQueued && w.readQueue != nil {
		return w.readQueue.contention.reads[0].blocker
	} else if w.isQueued && w.claim.last != nil {
		return w.claim.last.owner
	}
	return w.blocker
}

// HasWaiters reports whether any request waits for the owner.
func (o *Owner) HasWaiters() bool {
	return slices.ContainsFunc(o.waiters, func(w *Waiter) bool { return w.blocker == o })
}

// Block makes waiter wait for blocker. If claimKey is set, later requests of lower priority for
// that key queue behind the waiter, so that a stream of compatible locks cannot starve it. mode is that of the claim.
func (t *Table) Block(waiter *Waiter, blocker *Owner, claimKey []byte, mode Mode) {
	var claim *keyState
	if len(claimKey) > 0 {
		claim = t.findKey(claimKey)
	}
	t.moveClaim(waiter, claim)
	if waiter.isExclusive = claim != nil && mode == ModeExclusive; waiter.isExclusive {
		waiter.isQueued = claim.findFirstExclusiveClaim().Owner != waiter.Owner && claim.findLock(waiter.Owner) == nil
	} else {
		waiter.isQueued = false
	}
	if waiter.isQueued {
		waiter.blocker = nil
	} else {
		waiter.waitFor(blocker)
	}
	if invariants.Enabled {
		waiter.checkWait()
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

func (s *keyState) findFirstExclusiveClaim() *Waiter {
	if index := slices.IndexFunc(s.listClaims(), func(w *Waiter) bool { return w.isExclusive }); index >= 0 {
		return s.contention.claims[index]
	}
	return nil
}

// Unblock ends the wait of a request that was completed or abandoned.
func (t *Table) Unblock(waiter *Waiter) {
	waiter.blocker, waiter.isQueued = nil, false
	t.moveClaim(waiter, nil)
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

func (t *Table) moveClaim(waiter *Waiter, state *keyState) {
	previous := waiter.claim
	if previous == state {
		return
	}
	if waiter.claim = state; state != nil {
		c := state.getOrCreateContention()
		index, _ := slices.BinarySearchFunc(c.claims, waiter, compareWaiters)
		c.claims = slices.Insert(c.claims, index, waiter)
	}
	if previous != nil {
		previous.contention.claims = deleteItem(previous.contention.claims, waiter)
		if next := previous.findFirstExclusiveClaim(); next != nil && next.isQueued {
			t.Wake(next)
		}
		t.dropIfUnused(previous)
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
