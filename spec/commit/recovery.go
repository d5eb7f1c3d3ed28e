package commit

// isSwept mirrors checkCoordinator: it reports whether some leaseholder will
// request a recovery by itself.
func (s *system) isSwept() bool {
	hasTransactionState := (s.getLockedWrites() != 0 && s.hasRule(sweepLocks)) || (s.record != outcome{} && s.hasRule(sweepRecords))
	return hasTransactionState && s.getProcess(coordinator).phase == phaseIdle
}

// handleInspected mirrors handleRecord and queryWrites.
func (s *system) handleInspected(id processID, response outcome) {
	switch {
	case response.status == statusStaging:
		s.replaceProcess(id, process{
			phase: phaseQuerying, timestamp: max(response.timestamp, s.staging.minTimestamp), awaitedGroups: s.getGroups(s.staging.inFlight),
		})
		s.checkQueried(id)
	case s.record != outcome{}:
		s.finishRecovery(id, response)
	default:
		// Without a record, each leaseholder that asked resolves its own locks.
		s.respondToClient(response)
		s.startResolution(id, response.timestamp, s.getGroups(s.getLockedWrites()), false)
	}
}

// handleQueried takes the highest lock timestamp of a group's listed writes, or zero if one is absent.
func (s *system) handleQueried(id processID, from groupID, lockTimestamp timestamp) {
	if lockTimestamp == 0 {
		s.startDecide(id, 0)
		return
	}
	p := s.getProcess(id)
	p.awaitedGroups.remove(from)
	p.timestamp = max(p.timestamp, lockTimestamp)
	s.checkQueried(id)
}

func (s *system) checkQueried(id processID) {
	if p := s.getProcess(id); p.awaitedGroups == 0 {
		s.startDecide(id, p.timestamp)
	}
}

func (s *system) handleRecoveryDecided(id processID, response outcome) {
	if !s.hasRule(followRecordResponse) {
		response = getFinalOutcome(s.getProcess(id).timestamp)
	}
	s.finishRecovery(id, response)
}

// finishRecovery mirrors finish, for a recovery that has read the record.
func (s *system) finishRecovery(id processID, response outcome) {
	s.respondToClient(response)
	groups := s.getAllGroups()
	if !s.hasRule(listLockGroups) {
		groups = s.getGroups(s.staging.inFlight)
	}
	s.startResolution(id, response.timestamp, groups, true)
}
