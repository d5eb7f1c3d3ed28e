package counter

import "slices"

// getPendingDelta returns what a pending add contributes to the lowest value.
func (m *model) getPendingDelta(delta amount) amount {
	if (delta < 0 && !m.hasRule(countPendingDebits)) || (delta > 0 && m.hasRule(ignorePendingCredits)) {
		return 0
	}
	return delta
}

// isAcceptable mirrors locktable.Table.CheckAdd.
func (s *system) isAcceptable(o operation) bool {
	proposedLow := s.low + min(o.delta, 0)
	for _, a := range s.adds {
		if floor := a.minimum + min(a.delta, 0); a.isUndecided() && o.delta < 0 && proposedLow < floor && s.hasRule(respectPendingBounds) {
			return false
		}
	}
	return s.low >= o.minimum
}

// acceptAdd takes the lock. The transaction aborts, or commits at the lock timestamp or at
// any later timestamp, which another group issued.
func (s system) acceptAdd(index int, o operation, steps *stepList) {
	lockTimestamp := s.clock + 1
	for s.isCommitTimestamp(lockTimestamp) {
		lockTimestamp++
	}
	if lockTimestamp > s.lastTimestamp || !s.isAcceptable(o) {
		return
	}
	s.clock, s.adds[index] = lockTimestamp, add{operation: o, phase: phasePending, lockTimestamp: lockTimestamp}
	s.low += s.getPendingDelta(o.delta)
	steps.Add(s.state, "add %d (delta=%d minimum=%d) locks at %d and will abort", index, o.delta, o.minimum, lockTimestamp)
	for at := lockTimestamp; at <= s.lastTimestamp; at++ {
		if next := s; !s.isCommitTimestamp(at) {
			next.adds[index].commitTimestamp = at
			steps.Add(next.state, "add %d (delta=%d minimum=%d) locks at %d and will commit at %d", index, o.delta, o.minimum, lockTimestamp, at)
		}
	}
}

// isCommitTimestamp keeps timestamps unique, as the node ID in their low bits does.
func (s *system) isCommitTimestamp(at timestamp) bool {
	return slices.ContainsFunc(s.adds[:], func(a add) bool { return a.commitTimestamp == at })
}

// resolveAdd mirrors Leaseholder.resolve and bounds.resolveDelta.
func (s system) resolveAdd(index int, steps *stepList) {
	a := &s.adds[index]
	if a.phase != phasePending {
		return
	}
	s.forgetCommit(a)
	s.low -= s.getPendingDelta(a.delta)
	if a.commitTimestamp == 0 {
		*a = add{}
	} else {
		s.low += a.delta
		a.phase, a.lockTimestamp = phaseUnstored, 0
	}
	if s.hasRule(observeCommitTimestamp) {
		s.clock = max(s.clock, a.commitTimestamp)
	}
	s.storeSums()
	steps.Add(s.state, "add %d is resolved", index)
}
