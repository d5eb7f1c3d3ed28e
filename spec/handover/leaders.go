package handover

func (s *system) appendEntry(e entry) { s.log[s.length], s.length = e, s.length+1 }

func (s system) hasUnfreeze() bool {
	return s.log.contains(s.length, entryUnfreezeAccepted) || s.log.contains(s.length, entryUnfreezeCancelled)
}

func (s system) isFrozen() bool {
	return s.log.contains(s.committedLength, entryFreeze) && !s.hasUnfreeze()
}

// proposeWrite mirrors leaseholder.admitRequest.
func (s system) proposeWrite(steps *stepList) {
	visibleLength := s.length
	if !s.hasRule(stopServingAtProposal) {
		visibleLength = s.committedLength
	}
	if !s.log.contains(visibleLength, entryFreeze) && s.log.countEntries(s.length, entryWrite) < maxWriteCount {
		s.appendEntry(entryWrite)
		steps.AddFault(s.state, "the source proposes a write")
	}
}

// proposeFreeze mirrors replica.advanceRequestedHandover.
func (s system) proposeFreeze(steps *stepList) {
	if !s.log.contains(s.length, entryFreeze) {
		s.appendEntry(entryFreeze)
		s.leader.hasOwnFreeze = true
		steps.Add(s.state, "the source proposes Freeze")
	}
}

func (s system) commitEntry(steps *stepList) {
	if s.committedLength < s.length {
		s.committedLength++
		steps.Add(s.state, "the source commits entry %d", s.committedLength)
	}
}

// replaceLeader loses the uncommitted entries. An earlier commitEntry keeps a prefix of them.
func (s system) replaceLeader(steps *stepList) {
	clear(s.log[s.committedLength:])
	s.length, s.leader = s.committedLength, leader{}
	steps.AddFault(s.state, "the source elects another leader")
}

// receiveConfirmations mirrors replica.handleFreezeConfirmation.
func (s system) receiveConfirmations(steps *stepList) {
	for id := range sourceNodeCount {
		if next := s; s.sentConfirmations&^s.leader.confirmed&(1<<id) != 0 {
			next.leader.confirmed |= 1 << id
			steps.Add(next.state, "the source receives the confirmation of node %d", id)
		}
	}
}

// offerHandoverState and sendCancellation mirror replica.advanceFrozenHandover.
func (s system) offerHandoverState(steps *stepList) {
	isConfirmed := s.leader.confirmed == sourceNodes || (!s.hasRule(awaitEveryConfirmation) && s.leader.confirmed != 0)
	if s.leader.hasOwnFreeze && isConfirmed {
		s.offeredNodes = sourceNodes
		steps.Add(s.state, "the source offers the handover state")
	}
}

func (s system) sendCancellation(steps *stepList) {
	if (s.leader.hasOwnFreeze && !s.hasRule(cancelAfterTimeout)) || (!s.leader.hasOwnFreeze && !s.hasRule(cancelInheritedFreeze)) {
		return
	}
	if s.hasRule(cancelThroughTarget) {
		s.isCancellationSent = true
	} else {
		s.leader.decision = cancelled
	}
	steps.Add(s.state, "the source asks to cancel")
}

// handleOffer mirrors leaseholder.handleHandoverOffer and groupstate.applyAdopt.
func (s system) handleOffer(nodes nodeSet, steps *stepList) {
	if s.decision == undecided || !s.hasRule(decideOnce) {
		s.decision = cancelled
		if nodes != 0 && (s.targetNodes&^nodes == 0 || !s.hasRule(confineToConfirmedNodes)) {
			s.decision, s.hasTargetServed = accepted, true
		}
	}
	steps.AddFault(s.state, "the target has decision=%d after an offer of nodes=%03b, and its response is lost", s.decision, nodes)
	// A leader that never asked has no call that the response could match.
	if s.isFrozen() && (s.leader.hasOwnFreeze || (nodes == 0 && s.hasRule(cancelInheritedFreeze))) {
		s.leader.decision = s.decision
		steps.Add(s.state, "the target responds to an offer of nodes=%03b with decision=%d", nodes, s.decision)
	}
}

func (s system) proposeUnfreeze(steps *stepList) {
	switch s.leader.decision {
	case undecided:
		return
	case accepted:
		s.appendEntry(entryUnfreezeAccepted)
	case cancelled:
		s.appendEntry(entryUnfreezeCancelled)
	}
	steps.Add(s.state, "the source proposes Unfreeze with decision=%d", s.leader.decision)
}
