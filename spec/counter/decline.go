package counter

func (a add) isUndecided() bool { return a.phase == phasePending && !a.isKnown }

func (s system) listDeclineSteps(steps *stepList) {
	for index := range s.addCount {
		s.learnCommit(index, steps)
	}
	s.moveLease(steps)
	s.receiveDebit(steps)
}

// learnCommit mirrors Leaseholder.learnCommit and locktable.Table.MarkCommitted.
func (s system) learnCommit(index int, steps *stepList) {
	a := &s.adds[index]
	if !a.isUndecided() || a.commitTimestamp == 0 {
		return
	}
	a.isKnown = true
	s.low += a.delta - s.getPendingDelta(a.delta)
	if s.hasRule(observeKnownCommit) {
		s.clock = max(s.clock, a.commitTimestamp)
	}
	steps.Add(s.state, "the commit of add %d becomes known", index)
}

func (s *system) forgetCommit(a *add) {
	if a.isKnown {
		a.isKnown = false
		s.low -= a.delta - s.getPendingDelta(a.delta)
	}
}

// moveLease keeps the locks. The known commits and the waiting debit are only in memory.
func (s system) moveLease(steps *stepList) {
	for index := range s.adds {
		s.forgetCommit(&s.adds[index])
	}
	s.arrival, s.acknowledged, s.hasArrived = 0, 0, false
	steps.Add(s.state, "the lease moves")
}

// receiveDebit assumes that every add that has a lock and will commit is already acknowledged.
func (s system) receiveDebit(steps *stepList) {
	if s.hasArrived {
		return
	}
	s.arrival, s.hasArrived = s.clock, true
	for _, a := range s.adds {
		s.acknowledged = max(s.acknowledged, a.commitTimestamp)
	}
	steps.Add(s.state, "a debit arrives at %d", s.arrival)
}

// findDeclineSnapshot mirrors Leaseholder.declineAdd, for a debit that fails on any value.
func (s *system) findDeclineSnapshot() (at timestamp, value amount, isFound bool) {
	at, fresh := s.clock, s.arrival
	for _, a := range s.adds {
		switch {
		case !a.isUndecided():
			// The lock timestamp of a resolved add is zero.
			if a.lockTimestamp <= s.arrival && s.hasRule(declineAboveEarlierCommits) {
				fresh = max(fresh, a.commitTimestamp)
			}
		case a.lockTimestamp <= s.arrival || s.hasRule(declineBelowUndecidedAdds):
			at = min(at, a.lockTimestamp-1)
		}
	}
	value = s.initialValue
	for _, a := range s.adds {
		if !a.isUndecided() && a.commitTimestamp <= at {
			value += a.delta
		}
	}
	return at, value, s.hasArrived && at >= fresh
}
