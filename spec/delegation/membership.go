package delegation

// configuration is joint if outgoing is not empty.
type configuration struct{ voters, outgoing nodeSet }

func (c configuration) isJoint() bool      { return c.outgoing != 0 }
func (c configuration) getVoters() nodeSet { return c.voters | c.outgoing }

func (c configuration) isQuorum(nodes nodeSet) bool {
	return nodes.isMajorityOf(c.voters) && (!c.isJoint() || nodes.isMajorityOf(c.outgoing))
}

// getConfiguration follows etcd raft, in which a change takes effect when the
// node applies it, not when it appends it.
func (s *system) getConfiguration(id nodeID) configuration {
	if s.nodes[id].hasAppliedChange {
		return s.final
	}
	return s.initial
}

// commitChange needs a majority that has synced the change and an entry of the
// leader's term at or after it.
func (s system) commitChange(leader nodeID, steps *stepList) {
	t := s.nodes[leader].term
	matched := s.selectNodes(func(n node) bool {
		return n.durable.term == t && n.durable.log.getLastPosition().term == t && n.durable.log.contains(s.change)
	})
	if s.getConfiguration(leader).isQuorum(matched) {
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
