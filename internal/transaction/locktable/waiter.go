package locktable

import (
	"slices"

	"github.com/lemonfield-pay/parakv/internal/base/invariants"
)

// Waiter is a request that waits for one transaction at a time.
type Waiter struct {
	// Owner is the request's transaction, or nil for a read outside any.
	Owner *Owner
	// Retry evaluates the request again.
	Retry func()

	blocker *Owner
	claim   *keyState
}

// GetBlocker returns the transaction that the request waits for, or nil.
func (w *Waiter) GetBlocker() *Owner { return w.blocker }

// HasWaiters reports whether any request waits for the owner.
func (o *Owner) HasWaiters() bool {
	return slices.ContainsFunc(o.waiters, func(w *Waiter) bool { return w.blocker == o })
}

// Block makes waiter wait for blocker. If claimKey is set, later requests of
// lower priority for that key queue behind the waiter, so that a stream of
// compatible locks cannot starve it.
func (t *Table) Block(waiter *Waiter, blocker *Owner, claimKey []byte) {
	if waiter.blocker != blocker {
		if len(blocker.waiters) == cap(blocker.waiters) {
			blocker.waiters = slices.DeleteFunc(blocker.waiters, func(w *Waiter) bool { return w.blocker != blocker })
		}
		waiter.blocker = blocker
		blocker.waiters = append(blocker.waiters, waiter)
	}
	var claim *keyState
	if len(claimKey) > 0 {
		claim = t.findKey(claimKey)
	}
	if t.moveClaim(waiter, claim); invariants.Enabled {
		waiter.checkWait()
	}
}

// Unblock ends the wait of a request that was completed or abandoned.
func (t *Table) Unblock(waiter *Waiter) {
	waiter.blocker = nil
	t.moveClaim(waiter, nil)
}

func (t *Table) moveClaim(waiter *Waiter, state *keyState) {
	previous := waiter.claim
	if previous == state {
		return
	}
	waiter.claim = state
	if state != nil {
		state.claims = append(state.claims, waiter)
	}
	if previous != nil {
		previous.claims = deleteItem(previous.claims, waiter)
		t.dropIfUnused(previous)
		t.wakeWaitersOf(waiter.Owner)
	}
}

// Wake schedules a waiting request for RetryWoken.
func (t *Table) Wake(waiter *Waiter) {
	if waiter.blocker != nil {
		waiter.blocker = nil
		t.woken = append(t.woken, waiter)
	}
}

func (t *Table) wakeWaitersOf(owner *Owner) {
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
		slices.SortStableFunc(woken, func(left, right *Waiter) int {
			switch {
			case left.Owner == right.Owner:
				return 0
			case left.Owner == nil || (right.Owner != nil && left.Owner.Transaction.Precedes(&right.Owner.Transaction)):
				return -1
			default:
				return 1
			}
		})
		for _, waiter := range woken {
			waiter.Retry()
		}
	}
}
