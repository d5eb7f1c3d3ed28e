package lease

// startTransfer mirrors transferLease.
func (s system) startTransfer(id, target nodeID, steps *stepList) {
	n := &s.nodes[id]
	if !s.hasTransfer || s.transfer != (transfer{}) || n.role != leader {
		return
	}
	n.isTransferring, s.transfer = true, transfer{target: target, term: n.term, clock: n.clock}
	steps.Add(s.state, "node %d starts a transfer to node %d", id, target)
}

// abandonTransfer mirrors Replica.abandonTransfer.
func (s system) abandonTransfer(id nodeID, steps *stepList) {
	n := &s.nodes[id]
	if !n.isTransferring || n.term == s.lastTerm {
		return
	}
	n.isTransferring = false
	if s.hasRule(abandonTransferWithTerm) {
		n.becomeFollower(n.term + 1)
	}
	steps.Add(s.state, "node %d abandons its transfer", id)
}

// deliverTimeoutNow starts a campaign that ignores promises.
func (s system) deliverTimeoutNow(steps *stepList) {
	target := &s.nodes[s.transfer.target]
	if target.term > s.transfer.term {
		return
	}
	target.becomeFollower(s.transfer.term)
	if !s.canRequestVotes(s.transfer.target) {
		return
	}
	if s.hasRule(observeClockOfTransfer) {
		target.observeClock(s.transfer.clock)
	}
	s.requestVotes(s.transfer.target, kindTransferVote)
	steps.Add(s.state, "node %d receives MsgTimeoutNow and campaigns in term %d", s.transfer.target, target.term)
}
