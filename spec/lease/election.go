package lease

func (n *node) becomeFollower(newTerm term) {
	n.term, n.role, n.isTransferring, n.held = newTerm, follower, false, [nodeCount]heldPromise{}
}

// learnTerm is any response that carries the peer's higher term.
func (s system) learnTerm(id, peer nodeID, steps *stepList) {
	if higher := s.nodes[peer].term; higher > s.nodes[id].term {
		s.nodes[id].becomeFollower(higher)
		steps.Add(s.state, "node %d learns term %d", id, higher)
	}
}

func (s *system) canRequestVotes(id nodeID) bool {
	n := &s.nodes[id]
	return n.role != leader && !n.isRestarting && n.term < s.lastTerm && s.requestCount < s.maxCampaignCount
}

// canCampaign mirrors tickElection.
func (s *system) canCampaign(id nodeID) bool {
	return s.canRequestVotes(id) && (!s.nodes[id].isSupporting() || !s.hasRule(rejectCampaignWhileSupporting))
}

// requestVotes sends a request for the node's next term.
func (s *system) requestVotes(id nodeID, kind requestKind) {
	n := &s.nodes[id]
	s.requests[s.requestCount] = voteRequest{kind: kind, from: id, term: n.term + 1, clock: n.clock}
	s.requestCount++
	if kind == kindPreVote {
		n.role = follower // A pre-candidate ignores the votes of its current term.
	} else {
		n.term, n.role, n.support = n.term+1, candidate, support{}
	}
}

// startPreVote is limited to former leaders. Their pre-votes release followers,
// and others' have no effect, because a campaign here needs no pre-vote.
func (s system) startPreVote(id nodeID, steps *stepList) {
	for _, e := range s.elections {
		if e.hasLeader && e.leader == id && s.canCampaign(id) {
			s.requestVotes(id, kindPreVote)
			steps.Add(s.state, "node %d requests pre-votes for term %d", id, s.nodes[id].term+1)
			return
		}
	}
}

func (s system) startCampaign(id nodeID, steps *stepList) {
	if s.canCampaign(id) {
		s.requestVotes(id, kindVote)
		steps.Add(s.state, "node %d campaigns in term %d", id, s.nodes[id].term)
	}
}

// deliverVoteRequest mirrors admitVoteRequest. The voter may also reject, or
// its vote may be lost.
func (s system) deliverVoteRequest(request voteRequest, to nodeID, steps *stepList) {
	voter := &s.nodes[to]
	if request.from == to || voter.isRestarting {
		return
	}
	if s.hasRule(observeClockOfVoteRequest) {
		voter.observeClock(request.clock)
	}
	isLater := request.term > voter.support.term || !s.hasRule(releaseOnlyForLaterTerm)
	if isLater && (request.kind == kindTransferVote || request.from == voter.support.leader) {
		voter.support = support{}
	}
	isAdmitted := request.kind != kindPreVote && (!voter.isSupporting() || !s.hasRule(rejectVoteWhileSupporting))
	if isAdmitted && request.term > voter.term {
		voter.becomeFollower(request.term)
	}
	steps.Add(s.state, "node %d receives the request of node %d for a %v in term %d", to, request.from, request.kind, request.term)

	winner := &s.nodes[request.from]
	isUndecided := winner.role == candidate && winner.term == request.term && !s.elections[request.term].hasLeader
	if !isAdmitted || !isUndecided || voter.term != request.term || voter.role != follower {
		return
	}
	if s.hasRule(observeClockOfVote) {
		winner.observeClock(voter.clock)
	}
	winner.role, s.elections[request.term] = leader, election{hasLeader: true, leader: request.from, clock: winner.clock}
	steps.Add(s.state, "node %d elects node %d in term %d", to, request.from, request.term)
}
