package commit

// beginTransaction mirrors pipelineWrites.
func (s *system) beginTransaction() {
	s.network.prepares = s.selectWrites(func(w write) bool { return w.isPipelined })
	s.replaceProcess(coordinator, process{phase: phaseOpen, awaitedWrites: s.network.prepares})
}

func (s system) listCoordinatorSteps(steps *stepList) {
	current := s.getProcess(coordinator).phase
	if current == phaseOpen {
		next := s
		next.stageTransaction()
		steps.Add(next.state, "the coordinator sends the commit")
	}
	if current == phaseOpen || current == phaseCommitting {
		s.abortTransaction()
		steps.AddFault(s.state, "the coordinator aborts after a timeout, a wound, a conflict or a failed condition")
	}
}

// stageTransaction mirrors stageCommit and buildStagingRecord.
func (s *system) stageTransaction() {
	p, unsent := s.getProcess(coordinator), s.getAllWrites()&^s.network.prepares
	p.phase, p.awaitedWrites = phaseCommitting, p.awaitedWrites|unsent
	s.network.prepares |= unsent
	if s.protocol != parallelCommit {
		return
	}
	s.staging.inFlight = unsent
	if s.hasRule(listInFlightWrites) {
		s.staging.inFlight = p.awaitedWrites
	}
	s.staging.inFlight.remove(recordWrite)
	if s.hasRule(recordAcknowledgedLockTimestamps) {
		s.staging.minTimestamp = p.timestamp
	}
}

// abortTransaction mirrors the event commitstate.AbortRequested.
func (s *system) abortTransaction() {
	mayBeCommitted := s.getProcess(coordinator).phase == phaseCommitting && s.protocol != twoRoundCommit
	if mayBeCommitted && s.hasRule(abortThroughRecord) {
		s.startDecide(coordinator, 0)
		return
	}
	s.respondToClient(getFinalOutcome(0))
	s.startResolution(coordinator, 0, s.getGroups(s.network.prepares), false)
}

// handleFenced mirrors the event commitstate.PrepareFenced.
func (s *system) handleFenced() {
	s.network.decides.add(0)
	s.respondToClient(getFinalOutcome(0))
	s.startResolution(coordinator, 0, s.getGroups(s.network.prepares), false)
}

// handleReplicated mirrors handlePrepareResult and the event commitstate.PrepareReplicated.
func (s *system) handleReplicated(id writeID, lockTimestamp timestamp) {
	p := s.getProcess(coordinator)
	p.awaitedWrites.remove(id)
	p.timestamp = max(p.timestamp, lockTimestamp)
	if p.awaitedWrites != 0 || p.phase != phaseCommitting {
		return
	}
	commitTimestamp := p.timestamp
	switch s.protocol {
	case twoRoundCommit:
		s.network.createRecords.add(commitTimestamp)
		s.replaceProcess(coordinator, process{phase: phaseCreatingRecord, timestamp: commitTimestamp})
	case oneEntryCommit:
		s.respondToClient(getFinalOutcome(commitTimestamp))
		s.replaceProcess(coordinator, process{})
	case parallelCommit:
		s.respondToClient(getFinalOutcome(commitTimestamp))
		s.startDecide(coordinator, commitTimestamp)
		if !s.hasRule(resolveAfterRecord) {
			s.network.resolves.add(commitTimestamp)
		}
	}
}

// handleCoordinatorDecided mirrors the handlers of the coordinator's Decide.
func (s *system) handleCoordinatorDecided(response outcome) {
	s.respondToClient(response)
	if response.status == statusExpired {
		s.replaceProcess(coordinator, process{})
	} else {
		s.startResolution(coordinator, response.timestamp, s.getAllGroups(), true)
	}
}
