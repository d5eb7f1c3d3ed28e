package commit

import "slices"

// listRevocations mirrors Leaseholder.revokeDuplicate. An older duplicate may arrive at any time.
func (s system) listRevocations(id groupID, steps *stepList) {
	if !s.hasDuplicate || s.countProposed() == s.maxProposedCount {
		return
	}
	for index, e := range s.groups[id].proposed {
		if e.kind != kindPrepare || !s.isRevocable(id, e) {
			continue
		}
		next := s
		next.groups[id].proposed[index].caller = noCaller
		next.proposeEntry(id, entry{request: request{kind: kindRevocation, write: e.write}, caller: e.caller}, false)
		steps.AddFault(next.state, "group %d revokes %v", id, e.request)
	}
}

// isRevocable mirrors participant.isRevocable and Replica.WithdrawAcknowledgement, for a proposed Prepare.
func (s *system) isRevocable(id groupID, e entry) bool {
	for write := range s.getGroupWrites(id).iterateValues() {
		if write != e.write && s.findAcceptedLockTimestamp(write) != 0 {
			return false
		}
	}
	for _, other := range s.groups[id].proposed {
		switch {
		case other.kind == kindRevocation:
			return false
		case other.kind == kindReplay && s.hasRule(keepRepeatedPrepare):
			return false
		case s.leavesResolutionMarker(other.kind) && s.hasRule(keepQueriedPrepare):
			return false
		}
	}
	return !s.writes[e.write].isPipelined && (!e.isAcknowledged || !s.hasRule(keepAcknowledgedPrepare))
}

// isRevoked reports whether the group has a revocation that is not applied, and hides the Prepare by hidingRule.
func (s *system) isRevoked(id groupID, hidingRule rule) bool {
	isRevocation := func(e entry) bool { return e.kind == kindRevocation }
	return s.hasRule(hidingRule) && slices.ContainsFunc(s.groups[id].proposed[:], isRevocation)
}
