package handover

// addTargetReplica sends the last node a snapshot of the target as it is now.
func (s system) addTargetReplica(steps *stepList) {
	const id = nodeCount - 1
	if s.targetNodes&(1<<id) == 0 {
		s.targetNodes |= 1 << id
		s.nodes[id].hasSnapshotRows = s.decision == accepted
		steps.AddFault(s.state, "node %d joins the target", id)
	}
}

func (s system) listReplicaSteps(id int, steps *stepList) {
	if next := s; s.decision == accepted && s.targetNodes&(1<<id) != 0 {
		next.nodes[id].hasAdopted = true
		steps.Add(next.state, "node %d applies Adopt", id)
	}
	if id >= sourceNodeCount {
		return
	}
	if next := s; s.nodes[id].appliedLength < s.committedLength {
		next.nodes[id].appliedLength++
		steps.Add(next.state, "node %d applies entry %d of the source", id, next.nodes[id].appliedLength)
	}
	s.confirmFreeze(id, steps)
	s.restartNode(id, steps)
	if next := s; s.deadNodes == 0 {
		next.deadNodes = 1 << id
		steps.AddFault(next.state, "node %d fails for good", id)
	}
}

// confirmFreeze mirrors replica.observeHandover and replica.confirmFreezes.
func (s system) confirmFreeze(id int, steps *stepList) {
	if !s.log.contains(s.nodes[id].appliedLength, entryFreeze) {
		return
	}
	synced := s
	synced.nodes[id].isFreezeSynced = true
	steps.Add(synced.state, "node %d syncs the commit of Freeze", id)
	if s.nodes[id].isFreezeSynced || !s.hasRule(syncBeforeConfirming) {
		s.sentConfirmations |= 1 << id
		steps.Add(s.state, "node %d confirms Freeze", id)
	}
}

// restartNode loses all that the store has not flushed, and mirrors replica.replayFreezes.
func (s system) restartNode(id int, steps *stepList) {
	n := &s.nodes[id]
	n.appliedLength, n.hasAdopted = 0, false
	for n.isFreezeSynced && s.hasRule(replayFreezeFirst) && !s.log.contains(n.appliedLength, entryFreeze) {
		n.appliedLength++
	}
	steps.AddFault(s.state, "node %d restarts", id)
}
