package locktable

import "github.com/lemonfield-pay/parakv/internal/base/hlc"

// A batch is the adds that had arrived at a key when one of them claimed it in ModeBound. They pass each other's claims,
// so they are decided together, in a few rounds however many they are. Later adds wait until no such claim is left.

// IsInBatch reports whether waiter arrived before the latest batch on key began. The key must have a lock.
func (t *Table) IsInBatch(waiter *Waiter, key []byte) bool {
	return t.findKey(key).contention.isInBatch(waiter)
}

func (c *contention) isInBatch(waiter *Waiter) bool {
	return c != nil && c.batchStartedAt != 0 && waiter.FirstEvaluatedAt <= c.batchStartedAt
}

// JoinBatch precedes the claim of an undecided add in ModeBound, and starts a batch unless one is running. It returns the
// transaction to wait for: that of the newest undecided add, so that a large batch does not wake for each outcome.
func (t *Table) JoinBatch(waiter *Waiter, key []byte, now hlc.Timestamp) *Owner {
	state := t.findKey(key)
	c := state.getOrCreateContention()
	if len(c.claims[ModeBound]) == 0 && !c.isInBatch(waiter) {
		c.batchStartedAt = now
	}
	for l := state.last; l != nil; l = l.previous {
		if l.isUndecidedWrite(waiter.Owner) {
			return l.owner
		}
	}
	return state.findFirstOtherLock(waiter.Owner).owner
}
