package replica

import "github.com/lemonfield-pay/parakv/internal/leaseholder"

// ListLocks returns the lock holders and waiting requests of the leased groups.
func (h *Host) ListLocks() (list leaseholder.LockList) {
	// A leaseholder with a lock or a waiting request is always active.
	for _, r := range h.active {
		if !r.isDestroyed && r.isServing() {
			r.leaseholder.AppendLocks(&list)
		}
	}
	return list
}
