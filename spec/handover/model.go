package handover

import "github.com/lemonfield-pay/parakv/spec/search"

const (
	oneOwner          search.Property = "the source accepts no write that the target's range lacks"
	adopterHasTheRows search.Property = "a replica that has adopted the range finds all its rows"
)

// model implements search.TerminatingModel.
type model struct{ omittedRule rule }

// system is a state with its model. A step copies a system and changes the copy.
type system struct {
	*model
	state
}

type stepList = search.Steps[state]

func (m *model) hasRule(r rule) bool { return m.omittedRule != r }

func (m *model) GetInitialState() state { return state{targetNodes: sourceNodes} }

func (m *model) ListSteps(current state, steps *stepList) {
	s := system{m, current}
	s.proposeWrite(steps)
	s.proposeFreeze(steps)
	s.commitEntry(steps)
	s.replaceLeader(steps)
	if s.isFrozen() {
		s.receiveConfirmations(steps)
		s.offerHandoverState(steps)
		s.sendCancellation(steps)
		s.proposeUnfreeze(steps)
	}
	if s.offeredNodes != 0 {
		s.handleOffer(s.offeredNodes, steps)
	}
	if s.isCancellationSent {
		s.handleOffer(0, steps)
	}
	s.addTargetReplica(steps)
	for id := range nodeCount {
		if s.deadNodes&(1<<id) == 0 {
			s.listReplicaSteps(id, steps)
		}
	}
}

func (m *model) FindViolation(current state) search.Property {
	isAfterFreeze := false
	for _, e := range current.log[:current.committedLength] {
		if isAfterFreeze = isAfterFreeze || e == entryFreeze; isAfterFreeze && current.hasTargetServed && (e == entryWrite || e == entryUnfreezeCancelled) {
			return oneOwner
		}
	}
	writeCount := current.log.countEntries(current.committedLength, entryWrite)
	for _, n := range current.nodes {
		if n.hasAdopted && !n.hasSnapshotRows && current.log.countEntries(n.appliedLength, entryWrite) < writeCount {
			return adopterHasTheRows
		}
	}
	return ""
}

// IsFinal holds once one group serves the range again.
func (m *model) IsFinal(current state) bool {
	log, length := current.log, current.committedLength
	return log.contains(length, entryUnfreezeCancelled) || (log.contains(length, entryUnfreezeAccepted) && current.decision == accepted)
}
