package locktable

import (
	"time"

	"github.com/lemonfield-pay/parakv/internal/base/hlc"
)

// AddOrderWindow is how far above its lock timestamp an add may be acknowledged without a message to its group. The
// coordinator then waits only for the clock that stamped the add. A later leaseholder's clock may lag that one, so within
// the window it stamps no other add on the key until it knows the outcome.
const AddOrderWindow = 200 * time.Millisecond

// MarkInherited records that an earlier leaseholder has locked for owner at lockTimestamp.
func (t *Table) MarkInherited(owner *Owner, lockTimestamp hlc.Timestamp) {
	owner.orderWindowEnd = max(owner.orderWindowEnd, lockTimestamp.Add(AddOrderWindow))
	t.orderWindowEnd = max(t.orderWindowEnd, owner.orderWindowEnd)
}

// ListInheritedAdders returns the transactions whose inherited adds on key may have been acknowledged at or above now.
// It is for an add of owner that FindLockBlocker does not block. An owner that holds key is concurrent with them all.
func (t *Table) ListInheritedAdders(owner *Owner, key []byte, now hlc.Timestamp) (adders []*Owner) {
	if now > t.orderWindowEnd {
		return nil
	}
	state := t.findKey(key)
	if state == nil || state.findLock(owner) != nil {
		return nil
	}
	// The inherited locks of a key precede all others.
	for l := state.skipCommitted(); l != nil && l.owner.orderWindowEnd != 0; l = l.next {
		if now <= l.owner.orderWindowEnd {
			adders = append(adders, l.owner)
		}
	}
	return adders
}
