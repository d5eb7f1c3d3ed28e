package commit

// applyCommand mirrors groupstate.State.Apply.
func (s *system) applyCommand(id groupID, command request) {
	switch command.kind {
	case kindPrepare:
		s.applyLock(command.write, command.timestamp)
	case kindCreateRecord:
		if s.record == (outcome{}) {
			s.record.status = statusStaging
		}
		s.applyDecide(command.timestamp)
	case kindDecide:
		s.applyDecide(command.timestamp)
	case kindResolve:
		s.resolveLocks(id, command.timestamp)
	case kindRevocation:
		if command.write == recordWrite {
			s.applyDecide(0)
		} else {
			s.resolveLocks(id, 0)
		}
	case kindCleanup:
		if s.record.status == statusCommitted {
			s.record = outcome{}
		}
	default:
	}
	if g := &s.groups[id]; s.leavesResolutionMarker(command.kind) && g.threshold == beforeDeadline {
		g.hasResolutionMarker = true
	}
}

func (m *model) leavesResolutionMarker(kind requestKind) bool {
	switch kind {
	case kindPrepare:
		return m.protocol == oneEntryCommit
	case kindRejection, kindRevocation, kindQuery, kindInspect, kindDecide, kindCreateRecord, kindResolve:
		return true
	default:
		return false
	}
}

func (s *system) applyLock(id writeID, lockTimestamp timestamp) {
	s.lockTimestamps[id] = lockTimestamp
	switch {
	case s.protocol == oneEntryCommit:
		s.commitInRecordGroup(lockTimestamp)
	case s.protocol == parallelCommit && id == recordWrite:
		s.record = outcome{statusStaging, lockTimestamp}
	}
}

// applyDecide is the compare-and-set on the record.
func (s *system) applyDecide(commitTimestamp timestamp) {
	switch {
	case s.record.status == statusCommitted && s.hasRule(keepCommittedRecord):
	case commitTimestamp != 0 && (s.record != outcome{} || !s.hasRule(commitOnlyExistingRecord)):
		s.record = outcome{statusCommitted, commitTimestamp}
		s.commitInRecordGroup(commitTimestamp)
	default:
		s.record = outcome{}
		s.resolveLocks(recordGroup, 0)
	}
}

func (s *system) commitInRecordGroup(commitTimestamp timestamp) {
	if s.groups[recordGroup].threshold != pastRetention && s.hasRule(storeOutcome) {
		s.storedOutcome = commitTimestamp
	}
	s.resolveLocks(recordGroup, commitTimestamp)
}

func (s *system) resolveLocks(id groupID, commitTimestamp timestamp) {
	for write := range (s.getLockedWrites() & s.getGroupWrites(id)).iterateValues() {
		s.observeOutcome(commitTimestamp, wrongResolution)
		s.lockTimestamps[write] = 0
	}
}

func (s *system) getLockedWrites() (locked set[writeID]) {
	for id, lockTimestamp := range s.lockTimestamps {
		if lockTimestamp != 0 {
			locked.add(writeID(id))
		}
	}
	return locked
}
