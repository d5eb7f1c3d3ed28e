package lease

// hasQuorumSupport mirrors Replica.hasQuorumSupport. With three voters, one follower suffices.
func (s *system) hasQuorumSupport(id nodeID, at timestamp) bool {
	n := &s.nodes[id]
	if n.isTransferring && s.hasRule(endLeaseAtTransfer) {
		return false
	}
	for _, held := range n.held {
		if held.isActive && held.isAcknowledged && (at <= held.ceiling || !s.hasRule(readBelowGrantedCeiling)) {
			return true
		}
	}
	return false
}

// canConfirmTerm mirrors handleLeaseQuery, for a query that the leader sends now. Terms only rise, so a later delivery confirms no more.
func (s *system) canConfirmTerm(id nodeID) bool {
	for peer := range nodeID(nodeCount) {
		if peer != id && s.nodes[peer].term == s.nodes[id].term {
			return true
		}
	}
	return !s.hasRule(confirmTermForFreshRead)
}

func (s *system) isReadPending() bool { return s.hasRead && s.readTerm == 0 }

// serveRead mirrors Leaseholder.evaluate, after the sync that HasLease waits for.
func (s system) serveRead(id nodeID, steps *stepList) {
	if !s.isReadPending() || !s.hasQuorumSupport(id, coversRead) {
		return
	}
	if s.hasRule(readBelowOwnCeiling) {
		s.nodes[id].durableCeiling = coversRead
	}
	s.nodes[id].observeClock(coversRead)
	s.readTerm = s.nodes[id].term
	steps.Add(s.state, "node %d serves the read", id)
}

// deliverAppend mirrors supportLeader and observeFollower, for an append or a
// Raft heartbeat from the leader of sentTerm.
func (s system) deliverAppend(sentTerm term, to nodeID, steps *stepList) {
	e, n := s.elections[sentTerm], &s.nodes[to]
	if !e.hasLeader || e.leader == to || sentTerm < n.term {
		return
	}
	if s.hasRule(observeClockOfAppend) {
		n.observeClock(e.clock)
	}
	n.becomeFollower(sentTerm)
	n.support = support{}
	if n.granted[e.leader].isActive {
		n.support = support{leader: e.leader, term: sentTerm}
		if sender := &s.nodes[e.leader]; sender.role == leader && sender.term == sentTerm {
			sender.held[to].isAcknowledged = true
		}
	}
	steps.Add(s.state, "node %d acknowledges an append of node %d in term %d", to, e.leader, sentTerm)
}
