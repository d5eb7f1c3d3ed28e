package delegation

// listProposals appends the Prepare, the membership change or another entry to the leader's log.
func (s system) listProposals(leader nodeID, steps *stepList) {
	n := &s.nodes[leader]
	entry := position{n.term, n.log.getLastPosition().index + 1}
	if entry.index > s.lastIndex {
		return
	}
	n.log[entry.index-1] = entry.term
	s.leaderships[n.term].log = n.log
	steps.Add(s.state, "node %d proposes another entry at index %d", leader, entry.index)
	if s.change == (position{}) && s.final != s.initial && s.final.voters.contains(leader) {
		next := s.state
		next.change = entry
		steps.Add(next, "node %d proposes the membership change at index %d", leader, entry.index)
	}
	// A Prepare of lastTerm has no later leader that could lack it.
	if s.prepare == (position{}) && n.term < s.lastTerm {
		s.prepare = entry
		if !s.hasRule(awaitLeaderSync) {
			s.sendDirectAcks(leader)
		}
		steps.Add(s.state, "node %d proposes the Prepare at index %d", leader, entry.index)
	}
}

// listAppends delivers each prefix of the log of the leader of term t.
func (s system) listAppends(follower nodeID, t term, steps *stepList) {
	if n := s.nodes[follower]; n.isLeader && n.term == t {
		return
	}
	var prefix raftLog
	sent := s.leaderships[t].log
	for offset := range sent.getLastPosition().index {
		prefix[offset] = sent[offset]
		last, next := prefix.getLastPosition(), s
		next.enterTerm(follower, t)
		if n := &next.nodes[follower]; !n.log.contains(last) {
			n.log = prefix
		}
		if follower == s.localNode {
			next.holdResponse(position{t, last.index})
		} else {
			next.syncLog(follower) // An append that it loses equals one that never arrives.
		}
		steps.Add(next.state, "node %d receives the log of term %d through index %d", follower, t, last.index)
	}
}

func (s system) finishSync(id nodeID, steps *stepList) {
	s.syncLog(id)
	steps.Add(s.state, "node %d syncs its log", id)
}

func (s *system) syncLog(id nodeID) {
	s.deliverResponses(id)
	s.nodes[id].durable = s.nodes[id].logRecord
}

func (s system) restartNode(id nodeID, steps *stepList) {
	durable := s.nodes[id].durable
	s.nodes[id] = node{logRecord: durable, durable: durable}
	if id == s.localNode {
		s.directAcks = directAcks{}
	}
	steps.AddFault(s.state, "node %d crashes and loses its unsynced writes", id)
}
