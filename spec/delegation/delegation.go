package delegation

// delegateAnswers mirrors Replica.delegateAnswers, for the entry of the Prepare.
// Unlike the code, it also delegates while a membership change is not applied.
func (s *system) delegateAnswers(leader nodeID) {
	applied := s.getConfiguration(leader)
	switch {
	case leader == s.localNode:
	case applied.isJoint() && s.hasRule(requireMajorityOfTwo):
	case !applied.getVoters().contains(s.localNode) && s.hasRule(delegateOnlyToVoter):
	default:
		s.isDelegated = true
	}
}

// handleDelegation mirrors Replica.handleDelegation.
func (s system) handleDelegation(steps *stepList) {
	if s.isDelegated && (s.prepare.term == s.nodes[s.localNode].term || !s.hasRule(matchDelegationTerm)) {
		s.delegations.isPending = true
		s.observeSynced(0)
		steps.Add(s.state, "node %d receives the delegation", s.localNode)
	}
}

// deliverResponses mirrors Replica.deliverResponses. It runs as a sync of the node ends.
func (s *system) deliverResponses(id nodeID) {
	n := &s.nodes[id]
	if n.isLeader && n.term == s.prepare.term && !n.durable.log.contains(s.prepare) {
		s.delegateAnswers(id)
	}
	if id != s.localNode {
		return
	}
	response := s.delegations.unsyncedResponse
	s.delegations.unsyncedResponse = position{}
	if response.term == n.term || !s.hasRule(ignoreSyncOfEarlierTerm) {
		s.observeSynced(response.index)
	}
}

// holdResponse mirrors deliverWhenDurable, for a follower's MsgAppResp.
func (s *system) holdResponse(response position) {
	if s.hasRule(awaitFollowerSync) {
		s.delegations.unsyncedResponse = response
	} else {
		s.observeSynced(response.index)
	}
}

// observeSynced mirrors Replica.observeSynced.
func (s *system) observeSynced(index logIndex) {
	d := &s.delegations
	d.syncedIndex = max(d.syncedIndex, index)
	if d.isPending && s.prepare.index <= d.syncedIndex {
		d.isPending, s.isAcknowledged = false, true
	}
}

// resetDelegations mirrors observeRole, when the term of localNode changes.
func (s *system) resetDelegations() {
	if s.hasRule(discardDelegationWithTerm) {
		s.delegations.isPending = false
	}
	if s.hasRule(resetSyncedIndexWithTerm) {
		s.delegations.syncedIndex = 0
	}
}
