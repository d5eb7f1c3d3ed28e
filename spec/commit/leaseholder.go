package commit

// evaluateRequest mirrors Leaseholder.Handle. It responds at once or proposes an entry.
func (s *system) evaluateRequest(id groupID, e entry) {
	hasEarlyResponse := false
	switch e.kind {
	case kindPrepare:
		s.evaluatePrepare(id, e)
		return
	case kindQuery:
		if (s.findReplicated(id) != 0 && !s.isRevoked(id, hideRevokedFromQuery)) || !s.hasRule(fenceAbsentWrite) {
			s.sendResponse(id, e)
			return
		}
	case kindInspect:
		if e.caller != noCaller && (s.record != outcome{} || !s.hasRule(fenceAbsentRecord)) {
			s.sendResponse(id, e)
			return
		}
	case kindCreateRecord:
		if s.isClosed(id) && s.hasRule(rejectClosedRecord) {
			e.request = request{kind: kindDecide}
		}
	case kindResolve:
		hasEarlyResponse = !s.hasRule(confirmAppliedResolve)
	case kindCleanup:
		hasEarlyResponse = true // Its sender expects no response and ends.
	default:
	}
	s.proposeEntry(id, e, hasEarlyResponse)
}

// evaluatePrepare mirrors handlePrepare and evaluatePrepare.
func (s *system) evaluatePrepare(id groupID, e entry) {
	switch lockTimestamp := s.findAcceptedLockTimestamp(e.write); {
	case lockTimestamp != 0 && s.hasRule(replayAcceptedPrepare) && !s.isRevoked(id, hideRevokedFromReplay):
		if e.caller != noCaller {
			s.proposeEntry(id, entry{request: request{kindReplay, e.write, lockTimestamp}, caller: e.caller}, false)
		}
	case !s.isClosed(id) && e.timestamp == 0:
		e.kind = kindRejection
		s.proposeEntry(id, e, !s.hasRule(acknowledgeAppliedRejection))
	case !s.isClosed(id):
		s.proposeEntry(id, e, !s.hasRule(acknowledgeAppliedPrepare))
	case e.caller != noCaller:
		s.abortTransaction()
	}
}

// findAcceptedLockTimestamp returns the lock timestamp of a write that is proposed or applied, or zero.
func (s *system) findAcceptedLockTimestamp(id writeID) timestamp {
	for _, e := range s.groups[s.writes[id].group].proposed {
		if e.kind == kindPrepare && e.write == id {
			return e.timestamp
		}
	}
	return s.lockTimestamps[id]
}

// isClosed reports whether the transaction may no longer lock or create its record.
func (s *system) isClosed(id groupID) bool {
	g := &s.groups[id]
	for _, e := range g.proposed {
		if s.leavesResolutionMarker(e.kind) && s.hasRule(closeOnProposal) {
			return true
		}
	}
	return (g.hasResolutionMarker && s.hasRule(closeOnMarker)) || (g.threshold != beforeDeadline && s.hasRule(closeAtDeadline))
}

// findReplicated returns the highest lock timestamp of the group's listed writes, or zero if one is absent.
func (s *system) findReplicated(id groupID) (maxLockTimestamp timestamp) {
	for write := range (s.staging.inFlight & s.getGroupWrites(id)).iterateValues() {
		lockTimestamp := s.lockTimestamps[write]
		if !s.hasRule(queryAppliedState) {
			lockTimestamp = s.findAcceptedLockTimestamp(write)
		}
		if lockTimestamp == 0 {
			return 0
		}
		maxLockTimestamp = max(maxLockTimestamp, lockTimestamp)
	}
	return maxLockTimestamp
}

// readOutcome mirrors Leaseholder.readOutcome.
func (s *system) readOutcome() outcome {
	switch {
	case s.record != outcome{}:
		return s.record
	case s.groups[recordGroup].threshold == pastRetention && s.hasRule(reportExpiry):
		return outcome{status: statusExpired}
	default:
		return getFinalOutcome(s.storedOutcome)
	}
}

// sendResponse responds from the current state and runs the caller's handler.
func (s *system) sendResponse(from groupID, e entry) {
	if e.caller == noCaller {
		return
	}
	switch e.kind {
	case kindPrepare, kindReplay:
		s.handleReplicated(e.write, e.timestamp)
	case kindRejection, kindRevocation:
		s.handleFenced()
	case kindQuery:
		s.handleQueried(e.caller, from, s.findReplicated(from))
	case kindInspect:
		s.handleInspected(e.caller, s.readOutcome())
	case kindDecide, kindCreateRecord:
		if e.caller == coordinator {
			s.handleCoordinatorDecided(s.readOutcome())
		} else {
			s.handleRecoveryDecided(e.caller, s.readOutcome())
		}
	case kindResolve:
		s.handleResolved(e.caller, from)
	case kindCleanup:
		s.replaceProcess(e.caller, process{})
	case kindNone:
	}
}
