package reroute

type response uint8

const (
	responseReplicated response = iota
	responseClosed
	responseMoved
)

func (s *system) sendPart(keys keySet, routed generation) {
	s.coordinator.calls[keys] = call{isOutstanding: true, generation: routed}
	s.sent[keys] |= 1 << routed
}

// evaluatePrepare mirrors leaseholder.handlePrepare and leaseholder.evaluatePrepare.
func (s *system) evaluatePrepare(id int, keys keySet, routed generation) response {
	g, owned := s.groups[id], s.layouts[s.generation][id]
	replayed := keys.getLocator()
	if !s.hasRule(matchReplayByLocator) {
		replayed = bothKeys
	}
	isMoved := keys&^owned != 0 || (routed < g.lossBeforeGain && s.hasRule(rejectAfterReturn))
	switch {
	case s.locked&owned&replayed != 0:
		return responseReplicated
	case g.hasResolutionMarker && (!isMoved || s.hasRule(checkMarkerBeforeMoved)):
		return responseClosed
	case isMoved:
		return responseMoved
	}
	if s.everLocked |= keys; s.isOneEntry && keys == bothKeys {
		s.groups[id].hasResolutionMarker = true
		s.applyWrites(keys)
		s.decide(committed)
	} else {
		s.locked |= keys
	}
	return responseReplicated
}

func (s system) deliverPrepare(keys keySet, routed generation, steps *stepList) {
	id := s.layouts[routed].findGroup(keys)
	result := s.evaluatePrepare(id, keys, routed)
	steps.AddFault(s.state, "group %d gives response=%d to keys=%02b of generation %d, which is lost", id, result, keys, routed)
	c := &s.coordinator
	if c.calls[keys] != (call{isOutstanding: true, generation: routed}) {
		return
	}
	switch c.calls[keys] = (call{}); result {
	case responseReplicated:
		if c.replicated |= keys; c.unsent != 0 {
			s.reroutePrepare(c.unsent, routed)
		}
	case responseMoved:
		s.reroutePrepare(keys, s.generation)
	case responseClosed:
	}
	steps.Add(s.state, "group %d gives response=%d to keys=%02b of generation %d", id, result, keys, routed)
}

// reroutePrepare mirrors coordinator.reroutePrepare.
func (s *system) reroutePrepare(keys keySet, routed generation) {
	current := s.layouts[routed]
	if s.coordinator.unsent &^= keys; current[current.findGroup(keys)]&keys == keys {
		s.sendPart(keys, routed)
		return
	}
	s.sendPart(otherKey, routed)
	if s.hasRule(sendLocatorLast) {
		s.coordinator.unsent = locatorKey
	} else {
		s.sendPart(locatorKey, routed)
	}
}

// stopCoordinator cancels the calls and asks the record to commit or to abort.
func (s system) stopCoordinator(steps *stepList) {
	if s.coordinator.hasStopped {
		return
	}
	proposed := aborted
	if s.coordinator.replicated == bothKeys {
		proposed = committed
	}
	s.coordinator = coordinator{hasStopped: true}
	if s.decide(proposed); s.isOneEntry {
		s.groups[s.layouts[s.generation].findGroup(locatorKey)].hasResolutionMarker = true
	}
	steps.Add(s.state, "the coordinator proposes outcome=%d", proposed)
}
