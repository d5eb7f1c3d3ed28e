package lease

// exchangeHeartbeat mirrors Tracker.grantPromise and HandleReply, for a heartbeat
// from the leader with a granted ceiling.
func (s system) exchangeHeartbeat(leaderID, followerID nodeID, ceiling timestamp, steps *stepList) {
	if s.nodes[leaderID].role != leader {
		return
	}
	f := &s.nodes[followerID]
	granted, held := &f.granted[leaderID], &s.nodes[leaderID].held[followerID]
	if !granted.isActive && s.hasRule(acknowledgeTermInEpoch) {
		held.isAcknowledged = false
	}
	if s.hasRule(grantDurableCeiling) {
		f.durableCeiling = max(f.durableCeiling, ceiling)
	}
	*granted = promise{isActive: true, ceiling: max(granted.ceiling, ceiling)}
	held.promise = *granted
	steps.Add(s.state, "node %d promises node %d, with a ceiling %v", followerID, leaderID, ceiling)
}

// withdrawPromise ends an epoch. The peer's view of the promise has expired by then, unless the model has early withdrawals.
func (s system) withdrawPromise(id, peer nodeID, steps *stepList) {
	n := &s.nodes[id]
	if !n.granted[peer].isActive {
		return
	}
	if s.hasRule(observeCeilingAtWithdrawal) {
		n.observeClock(n.granted[peer].ceiling)
	}
	n.granted[peer] = promise{}
	if n.support.leader == peer {
		n.support = support{}
	}
	if s.hasEarlyWithdrawal {
		steps.Add(s.state, "node %d withdraws its promise to node %d early", id, peer)
	}
	if s.hasRule(expireLeaseBeforePromise) {
		s.expireHeldPromise(peer, id)
	}
	steps.Add(s.state, "node %d withdraws its promise to node %d", id, peer)
}

func (s *system) expireHeldPromise(leaderID, followerID nodeID) {
	held := &s.nodes[leaderID].held[followerID]
	held.promise = promise{}
	if s.hasRule(acknowledgeTermInEpoch) {
		held.isAcknowledged = false // An epoch never resumes.
	}
}

// restartNode keeps the term and the durable ceiling. Peers still hold the
// promises that the node has forgotten.
func (s system) restartNode(id nodeID, steps *stepList) {
	if s.restartCount == s.maxRestartCount {
		return
	}
	s.restartCount++
	n := &s.nodes[id]
	*n = node{term: n.term, durableCeiling: n.durableCeiling, isRestarting: s.hasRule(waitAfterRestart)}
	if s.hasRule(observeCeilingAtRestart) {
		n.observeClock(n.durableCeiling)
	}
	steps.Add(s.state, "node %d restarts", id)
}

// finishRestart mirrors Tracker.IsReady: the promises of the previous run have expired.
func (s system) finishRestart(id nodeID, steps *stepList) {
	if !s.nodes[id].isRestarting {
		return
	}
	s.nodes[id].isRestarting = false
	for peer := range nodeID(nodeCount) {
		if !s.nodes[id].granted[peer].isActive {
			s.expireHeldPromise(peer, id)
		}
	}
	steps.Add(s.state, "node %d has waited out its earlier promises", id)
}
