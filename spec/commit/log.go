package commit

func (g *group) countProposed() (count int) {
	for count < len(g.proposed) && g.proposed[count].kind != kindNone {
		count++
	}
	return count
}

func (s *system) countProposed() (count int) {
	for id := range s.groups {
		count += s.groups[id].countProposed()
	}
	return count
}

// proposeEntry appends to a group's log. The response follows the entry's
// application, unless hasEarlyResponse is set.
func (s *system) proposeEntry(id groupID, e entry, hasEarlyResponse bool) {
	g := &s.groups[id]
	if hasEarlyResponse {
		g.proposed[g.countProposed()] = entry{request: e.request}
		s.sendResponse(id, e)
	} else {
		g.proposed[g.countProposed()] = e
	}
}

// listLogSteps applies or loses proposed entries, or else lets time pass.
func (s system) listLogSteps(id groupID, steps *stepList) {
	g := &s.groups[id]
	if g.countProposed() == 0 {
		s.listThresholdSteps(id, steps)
		return
	}
	// Any prefix survives a leader change if it is applied before this step. The
	// committed one always does: a new leader serves only after it has applied it.
	if g.committedCount == 0 {
		lost := s
		lost.groups[id].proposed = [maxEntryCount]entry{}
		steps.AddFault(lost.state, "group %d changes its leader and loses its proposed entries", id)
	}
	for index := range g.proposed {
		s.acknowledgeDirectly(id, uint8(index), steps)
	}
	s.listRevocations(id, steps)

	oldest := g.proposed[0]
	s.commitEntries(id, 1)
	g.committedCount--
	copy(g.proposed[:], g.proposed[1:])
	g.proposed[maxEntryCount-1] = entry{}
	s.applyCommand(id, oldest.request)
	s.sendResponse(id, oldest)
	steps.Add(s.state, "group %d applies the entry of %v", id, oldest.request)
}

// commitEntries makes the first count proposed entries of a group permanent.
func (s *system) commitEntries(id groupID, count uint8) {
	for g := &s.groups[id]; g.committedCount < count; g.committedCount++ {
		if e := g.proposed[g.committedCount]; e.kind == kindPrepare {
			s.history.observeLock(e.write, e.timestamp)
		}
	}
}

// acknowledgeDirectly mirrors Replica.observeSynced: a follower responds to a Prepare
// whose entry is committed, before the leaseholder has applied it.
func (s system) acknowledgeDirectly(id groupID, index uint8, steps *stepList) {
	e := s.groups[id].proposed[index]
	if (e.kind != kindPrepare && e.kind != kindRejection && e.kind != kindRevocation) || e.caller == noCaller {
		return
	}
	if s.hasRule(directAckCommittedPrepare) {
		s.commitEntries(id, index+1)
	}
	s.groups[id].proposed[index].caller = noCaller
	s.groups[id].proposed[index].isAcknowledged = s.hasDuplicate && e.kind == kindPrepare
	s.sendResponse(id, e)
	steps.AddFault(s.state, "a follower of group %d acknowledges %v", id, e.request)
}

// listThresholdSteps applies an entry of another transaction, with a higher threshold.
func (s system) listThresholdSteps(id groupID, steps *stepList) {
	switch g := &s.groups[id]; {
	case g.threshold == beforeDeadline:
		g.threshold, g.hasResolutionMarker = pastDeadline, false
		steps.AddFault(s.state, "group %d passes the deadline and drops its resolution marker", id)
	case g.threshold == pastDeadline && id == recordGroup:
		g.threshold, s.storedOutcome = pastRetention, 0
		if !s.hasRule(retainRecordPastExpiry) {
			s.record = outcome{}
		}
		steps.AddFault(s.state, "group %d passes the retention period and drops the stored outcome", id)
	}
}
