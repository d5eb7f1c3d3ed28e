package commit

// isSwept mirrors checkCoordinator: it reports whether some leaseholder will
// request a recovery by itself.
func (s *system) isSwept() bool {
	hasEvidence := (s.getLockedWrites() != 0 && s.hasRule(sweepLocks)) || (s.record != outcome{} && s.hasRule(sweepRecords))
	return hasEvidence && s.getProcess(coordinator).phase == phaseIdle
}

// handleInspected mirrors handleRecord and queryWrites.
func (s *system) handleInspected(id processID, answer outcome) {
	switch {
	case answer.status == statusStaging:
		s.replaceProcess(id, process{
			phase: phaseQuerying, timestamp: max(answer.timestamp, s.staging.minTimestamp), awaitedGroups: s.getGroups(s.staging.inFlight),
		})
		s.checkQueried(id)
	case s.record != outcome{}:
		s.finishRecovery(id, answer)
	default:
		// Without a record, each leaseholder that asked resolves its own locks.
		s.answerClient(answer)
		s.startResolution(id, answer.timestamp, s.getGroups(s.getLockedWrites()), false)
	}
}

// handleQueried takes the highest stamp of a group's listed writes, or zero if one is absent.
func (s *system) handleQueried(id processID, from groupID, stamp timestamp) {
	if stamp == 0 {
		s.startDecide(id, 0)
		return
	}
	p := s.getProcess(id)
	p.awaitedGroups.remove(from)
	p.timestamp = max(p.timestamp, stamp)
	s.checkQueried(id)
}

func (s *system) checkQueried(id processID) {
	if p := s.getProcess(id); p.awaitedGroups == 0 {
		s.startDecide(id, p.timestamp)
	}
}

func (s *system) handleRecoveryDecided(id processID, answer outcome) {
	if !s.hasRule(followRecordAnswer) {
		answer = getFinalOutcome(s.getProcess(id).timestamp)
	}
	s.finishRecovery(id, answer)
}

// finishRecovery mirrors finish, for a recovery that has read the record.
func (s *system) finishRecovery(id processID, answer outcome) {
	s.answerClient(answer)
	groups := s.getAllGroups()
	if !s.hasRule(listLockGroups) {
		groups = s.getGroups(s.staging.inFlight)
	}
	s.startResolution(id, answer.timestamp, groups, true)
}
