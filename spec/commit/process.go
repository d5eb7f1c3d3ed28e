package commit

type phase uint8

const (
	// phaseIdle is a coordinator that has ended, or a recovery before it has read the record.
	phaseIdle phase = iota
	phaseOpen
	phaseCommitting
	phaseQuerying
	phaseCreatingRecord
	phaseDeciding
	phaseResolving
	phaseCleaningUp
)

// process is the volatile state of the coordinator or of a recovery.
type process struct {
	phase phase
	// timestamp is the highest lock timestamp so far, and later the commit timestamp.
	timestamp     timestamp
	awaitedWrites set[writeID]
	awaitedGroups set[groupID]
	// cleansUp is set if the resolution ends with a Cleanup.
	cleansUp bool
}

func (s *system) getProcess(id processID) *process { return &s.processes[id-1] }

// replaceProcess cancels the calls of a process and starts its next phase.
func (s *system) replaceProcess(id processID, next process) {
	*s.getProcess(id) = next
	for group := range s.groups {
		for index := range s.groups[group].proposed {
			if e := &s.groups[group].proposed[index]; e.caller == id {
				e.caller = noCaller
			}
		}
	}
}

// listProcessSteps delivers the outstanding calls of a process, which the router
// repeats until they get a response, and lets the process fail.
func (s system) listProcessSteps(id processID, steps *stepList) {
	p := *s.getProcess(id)
	switch p.phase {
	case phaseIdle:
		if id != coordinator {
			s.deliverRequest(id, recordGroup, request{kind: kindInspect}, steps)
		}
	case phaseOpen, phaseCommitting:
		for write := range p.awaitedWrites.iterateValues() {
			s.listPrepareDeliveries(id, write, steps)
		}
	case phaseQuerying:
		for group := range p.awaitedGroups.iterateValues() {
			s.deliverRequest(id, group, request{kind: kindQuery}, steps)
		}
	case phaseCreatingRecord:
		s.deliverRequest(id, recordGroup, request{kind: kindCreateRecord, timestamp: p.timestamp}, steps)
	case phaseDeciding:
		s.deliverRequest(id, recordGroup, request{kind: kindDecide, timestamp: p.timestamp}, steps)
	case phaseResolving:
		for group := range p.awaitedGroups.iterateValues() {
			s.deliverRequest(id, group, request{kind: kindResolve, timestamp: p.timestamp}, steps)
		}
	case phaseCleaningUp:
		s.deliverRequest(id, recordGroup, request{kind: kindCleanup}, steps)
	}
	s.replaceProcess(id, process{})
	steps.AddFault(s.state, "%v crashes or times out", id)
}

// startDecide asks the record to commit, or to abort if commitTimestamp is zero.
func (s *system) startDecide(id processID, commitTimestamp timestamp) {
	s.network.decides.add(commitTimestamp)
	s.replaceProcess(id, process{phase: phaseDeciding, timestamp: commitTimestamp})
}

// startResolution mirrors recovery.Resolution.Start. hasRecord is set if the
// process knows the groups from the record or from its own writes.
func (s *system) startResolution(id processID, commitTimestamp timestamp, groups set[groupID], hasRecord bool) {
	s.network.resolves.add(commitTimestamp)
	cleansUp := hasRecord && commitTimestamp != 0
	if hasRecord {
		groups.remove(recordGroup)
	}
	if cleansUp && !s.hasRule(cleanUpAfterResolution) {
		s.network.hasCleanup = true
	}
	s.replaceProcess(id, process{phase: phaseResolving, timestamp: commitTimestamp, awaitedGroups: groups, cleansUp: cleansUp})
	s.checkResolved(id)
}

func (s *system) handleResolved(id processID, from groupID) {
	s.getProcess(id).awaitedGroups.remove(from)
	s.checkResolved(id)
}

func (s *system) checkResolved(id processID) {
	switch p := s.getProcess(id); {
	case p.awaitedGroups != 0:
	case p.cleansUp:
		s.network.hasCleanup = true
		s.replaceProcess(id, process{phase: phaseCleaningUp})
	default:
		s.replaceProcess(id, process{})
	}
}
