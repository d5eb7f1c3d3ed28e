package counter

import "slices"

func (s *system) hasPendingLockTimestamp(atOrBelow timestamp) bool {
	return slices.ContainsFunc(s.adds[:], func(a add) bool { return a.phase == phasePending && a.lockTimestamp <= atOrBelow })
}

// storeSums mirrors groupstate.State.removePending.
func (s *system) storeSums() {
	for at := timestamp(1); at <= s.lastTimestamp; at++ {
		if s.hasPendingLockTimestamp(at) && s.hasRule(storeBelowPendingLockTimestamps) {
			return
		}
		for index := range s.adds {
			if a := &s.adds[index]; a.phase == phaseUnstored && a.commitTimestamp == at {
				s.base += a.delta
				a.phase, s.versions[at] = phaseStored, version{exists: true, value: s.base}
			}
		}
	}
}

// readValue mirrors FindReadBlocker and groupstate.State.Get. A read that waits is
// not served, and every unstored delta is above a pending lock timestamp.
func (s *system) readValue(at timestamp) (value amount, isServed bool) {
	if s.hasPendingLockTimestamp(at) && s.hasRule(blockReadOnPendingAdd) {
		return 0, false
	}
	for !s.versions[at].exists {
		at--
	}
	return s.versions[at].value, true
}
