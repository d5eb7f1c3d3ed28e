package locktable

import (
	"fmt"

	"github.com/lemonfield-pay/parakv/internal/base/hlc"
)

// These checks run if invariants.Enabled is set. The package documentation has T1 to T5.

// checkHolders checks T1 to T3 after a change of the key's locks.
func (s *keyState) checkHolders() {
	var previous *lock
	var lockTimestamp hlc.Timestamp
	var pending bounds
	for l := s.first; l != nil; previous, l = l, l.next {
		switch {
		case l.previous != previous || l.state != s:
			panic(fmt.Sprintf("key=%q has a broken list of holders", s.key))
		case previous != nil && (l.mode != previous.mode || (l.mode == ModeExclusive && !previous.isCommitted && !previous.isRevokedWrite())):
			panic(fmt.Sprintf("key=%q has locks with mode=%d and mode=%d", s.key, previous.mode, l.mode))
		case l.writeLockTimestamp != 0 && l.writeLockTimestamp < lockTimestamp:
			panic(fmt.Sprintf("key=%q has lock_timestamp=%d after %d", s.key, l.writeLockTimestamp, lockTimestamp))
		case l.mode == ModeAdd && !isEnclosed(s.bounds.floor, s.bounds.ceiling, l.add.floor, l.add.ceiling):
			panic(fmt.Sprintf("key=%q has bounds=%+v, which do not enforce add=%+v", s.key, s.bounds, l.add))
		}
		lockTimestamp = max(lockTimestamp, l.writeLockTimestamp)
		pending.includeDelta(l.add.delta)
	}
	if previous != s.last {
		panic(fmt.Sprintf("key=%q has a last holder that does not end its list", s.key))
	}
	if previous != nil && previous.mode == ModeAdd && s.bounds.high.Subtract(s.bounds.low) != pending.high.Subtract(pending.low) {
		panic(fmt.Sprintf("key=%q has bounds=%+v, but its adds have debits=%v and credits=%v", s.key, s.bounds, pending.low, pending.high))
	}
}

// checkOwner checks T4 before the owner's locks are released.
func (t *Table) checkOwner(owner *Owner) {
	for _, l := range owner.locks {
		if l.owner != owner || t.findKey(l.state.key) != l.state {
			panic(fmt.Sprintf("transaction %v has a lock on key=%q that the table lacks", owner.Transaction.ID, l.state.key))
		}
	}
}

// checkWait checks T5 after Block.
func (w *Waiter) checkWait() {
	if (w.blocker == nil) != w.isQueued || (w.blocker != nil && w.blocker == w.Owner) {
		panic("a request waits for no other transaction")
	} else if w.claim.state != nil && w.Owner == nil {
		panic(fmt.Sprintf("a read outside a transaction claims key=%q", w.claim.state.key))
	}
}
