package replica

import "slices"

// A checkpoint keeps the locks that its group held, until the next one replaces it. Only the growth of the log
// starts that, and a group that refuses writes has none. A node with a full disk therefore asks for released locks.

// minStoredLockBytes is the least size of a checkpoint that is worth replacing early.
const minStoredLockBytes = 256 << 10

// recordStoredLocks takes the size of a checkpoint of the present state.
func (r *Replica) recordStoredLocks(byteCount int) {
	r.storedLockCount = 0
	if byteCount >= minStoredLockBytes {
		r.storedLockCount, _, _ = r.state.CountLocksAndRecords()
	}
}

// HasReleasedStoredLocks reports whether a replica has at most half as many locks as its large checkpoint.
// Successive checkpoints for this reason therefore shrink geometrically.
func (h *Host) HasReleasedStoredLocks() bool {
	return slices.ContainsFunc(h.replicas, func(r *Replica) bool {
		if r.storedLockCount == 0 || !r.needsCheckpoint {
			return false
		}
		lockCount, _, _ := r.state.CountLocksAndRecords()
		return lockCount <= r.storedLockCount/2
	})
}
