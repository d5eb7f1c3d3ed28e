package delegation

// learnTerm is a failed campaign, or any message of term t that carries no entry.
// At a node other than localNode it would only disable steps.
func (s system) learnTerm(t term, steps *stepList) {
	s.enterTerm(s.localNode, t)
	steps.AddFault(s.state, "node %d enters term %d", s.localNode, t)
}

func (s *system) enterTerm(id nodeID, t term) {
	if n := &s.nodes[id]; t > n.term {
		n.term, n.isLeader = t, false
		if id == s.localNode {
			s.resetDirectAcks()
		}
	}
}

// listElections elects the candidate with each majority of its applied configuration.
func (s system) listElections(candidate nodeID, t term, steps *stepList) {
	if s.leaderships[t].hasLeader {
		return
	}
	log, applied := s.nodes[candidate].log, s.getConfiguration(candidate)
	eligible := applied.getVoters() & s.selectNodes(func(n node) bool {
		return n.term <= t && !log.getLastPosition().isBefore(n.log.getLastPosition())
	})
	for quorum := eligible; quorum != 0; quorum = (quorum - 1) & eligible {
		if !quorum.contains(candidate) || !applied.isQuorum(quorum) {
			continue
		}
		next := s
		for id := range s.countNodes() {
			if quorum.contains(id) {
				next.enterTerm(id, t)
				next.syncLog(id) // A vote is sent only once it is durable.
			}
		}
		next.nodes[candidate].isLeader = true
		next.leaderships[t] = leadership{hasLeader: true, log: log}
		steps.AddFault(next.state, "node %d wins term %d with votes=%04b", candidate, t, quorum)
	}
}

func (s *system) selectNodes(accept func(node) bool) (selected nodeSet) {
	for id := range s.countNodes() {
		if accept(s.nodes[id]) {
			selected |= 1 << id
		}
	}
	return selected
}
