package delegation

// sendDirectAcks mirrors Replica.sendDirectAcks, for the entry of the Prepare.
// Unlike the code, it also delegates while a membership change is not applied.
func (s *system) sendDirectAcks(leader nodeID) {
	applied := s.getConfiguration(leader)
	switch {
	case leader == s.localNode:
	case applied.isJoint() && s.hasRule(requireMajorityOfTwo):
	case !applied.getVoters().contains(s.localNode) && s.hasRule(directAckOnlyToVoter):
	default:
		s.hasDirectAck = true
	}
}

// handleDirectAck mirrors Replica.handleDirectAck.
func (s system) handleDirectAck(steps *stepList) {
	if s.hasDirectAck && (s.prepare.term == s.nodes[s.localNode].term || !s.hasRule(matchDirectAckTerm)) {
		s.directAcks.isPending = true
		s.observeSynced(0)
		steps.Add(s.state, "node %d receives the delegation", s.localNode)
	}
}

// deliverResponses mirrors Replica.deliverResponses. It runs as a sync of the node ends.
func (s *system) deliverResponses(id nodeID) {
	n := &s.nodes[id]
	if n.isLeader && n.term == s.prepare.term && !n.durable.log.contains(s.prepare) {
		s.sendDirectAcks(id)
	}
	if id != s.localNode {
		return
	}
	response := s.directAcks.unsyncedResponse
	s.directAcks.unsyncedResponse = position{}
	if response.term == n.term || !s.hasRule(ignoreSyncOfEarlierTerm) {
		s.observeSynced(response.index)
	}
}

// holdResponse mirrors deliverWhenDurable, for a follower's MsgAppResp.
func (s *system) holdResponse(response position) {
	if s.hasRule(awaitFollowerSync) {
		s.directAcks.unsyncedResponse = response
	} else {
		s.observeSynced(response.index)
	}
}

// observeSynced mirrors Replica.observeSynced.
func (s *system) observeSynced(index logIndex) {
	d := &s.directAcks
	d.syncedIndex = max(d.syncedIndex, index)
	if d.isPending && s.prepare.index <= d.syncedIndex {
		d.isPending, s.isAcknowledged = false, true
	}
}

// resetDirectAcks mirrors observeRole, when the term of localNode changes.
func (s *system) resetDirectAcks() {
	if s.hasRule(discardDirectAckWithTerm) {
		s.directAcks.isPending = false
	}
	if s.hasRule(resetSyncedIndexWithTerm) {
		s.directAcks.syncedIndex = 0
	}
}
