package reroute

// decide is the compare-and-set on the record.
func (s *system) decide(proposed outcome) {
	if s.outcome == staging {
		s.outcome, s.sawReplicated, s.sawFenced = proposed, false, false
	}
}

func (s *system) applyWrites(keys keySet) {
	s.appliedTwice, s.applied = s.appliedTwice|s.applied&keys, s.applied|keys
}

// queryLocator mirrors leaseholder.handleQuery, at the group that has the locator now.
func (s system) queryLocator(steps *stepList) {
	isReplicated := s.locked&locatorKey != 0
	if !isReplicated {
		g := &s.groups[s.layouts[s.generation].findGroup(locatorKey)]
		g.hasResolutionMarker, g.hasFence = true, true
	}
	if s.outcome == staging {
		s.sawReplicated, s.sawFenced = s.sawReplicated || isReplicated, s.sawFenced || !isReplicated
	}
	steps.Add(s.state, "a recovery finds replicated=%t", isReplicated)
}

func (s system) decideByRecovery(steps *stepList) {
	if next := s; s.sawReplicated {
		next.decide(committed)
		steps.Add(next.state, "a recovery commits")
	}
	if next := s; s.sawFenced {
		next.decide(aborted)
		steps.Add(next.state, "a recovery aborts")
	}
}

// listResolutionSteps mirrors recovery.Resolution.Start.
func (s system) listResolutionSteps(steps *stepList) {
	for routed := range s.generation + 1 {
		next := s
		next.resolution = resolution{isStarted: true, generation: routed}
		steps.Add(next.state, "a resolution starts at generation %d", routed)
	}
	isConfirmed := s.resolution.isStarted
	for id := range groupCount {
		s.resolveLocks(id, true, steps)
		if s.coordinator.hasStopped {
			s.resolveLocks(id, false, steps)
		}
		isConfirmed = isConfirmed && (s.resolution.confirmed[id] || s.layouts[s.resolution.generation][id] == 0)
	}
	if isConfirmed {
		s.isCleanedUp = true
		steps.Add(s.state, "the record is deleted")
	}
}

// resolveLocks mirrors leaseholder.handleResolve.
func (s system) resolveLocks(id int, isRecovery bool, steps *stepList) {
	g, resolved := &s.groups[id], s.locked&s.layouts[s.generation][id]
	g.hasResolutionMarker, g.hasFence = true, g.hasFence || isRecovery
	if s.locked &^= resolved; s.outcome == committed {
		s.applyWrites(resolved)
	}
	if s.resolution.isStarted && (s.resolution.generation >= g.loss || !s.hasRule(checkResolveGeneration)) {
		s.resolution.confirmed[id] = true
	}
	steps.Add(s.state, "group %d resolves keys=%02b with recovery=%t", id, resolved, isRecovery)
}
