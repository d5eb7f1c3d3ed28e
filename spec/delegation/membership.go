package delegation

// getVoters returns a node's configuration. In etcd raft, a change takes effect
// when the node applies it, not when it appends it.
func (s *system) getVoters(id nodeID) nodeSet {
	if s.nodes[id].hasAppliedChange {
		return s.finalVoters
	}
	return s.initialVoters
}

// commitChange needs a majority that has synced the change and an entry of the
// leader's term at or after it.
func (s system) commitChange(leader nodeID, steps *stepList) {
	t := s.nodes[leader].term
	matched := s.selectNodes(func(n node) bool {
		return n.durable.term == t && n.durable.log.getLastPosition().term == t && n.durable.log.contains(s.change)
	})
	if matched.isMajorityOf(s.getVoters(leader)) {
		s.isChangeCommitted = true
		steps.Add(s.state, "node %d commits the membership change", leader)
	}
}

// applyChange mirrors applyMembershipChange. Raft applies only entries that the node has synced.
func (s system) applyChange(id nodeID, steps *stepList) {
	if n := &s.nodes[id]; s.isChangeCommitted && n.durable.log.contains(s.change) {
		n.hasAppliedChange = true
		steps.Add(s.state, "node %d applies the membership change", id)
	}
}
