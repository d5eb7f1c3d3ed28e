package delegation

import (
	"math/bits"

	"github.com/lemonfield-pay/parakv/spec/search"
)

const acknowledgedEntrySurvives search.Property = "an acknowledged entry is in the log of every leader of a later term"

// model implements search.Model.
type model struct {
	// initial contains node 0. final equals it, or enters or leaves a joint
	// configuration. A node that is only in final starts as a learner.
	initial, final configuration
	// localNode has the replica in the coordinator's zone.
	localNode   nodeID
	lastTerm    term
	lastIndex   logIndex
	omittedRule rule
}

// system is a state with its model. A step copies a system and changes the copy.
type system struct {
	*model
	state
}

type stepList = search.Steps[state]

func (m *model) hasRule(r rule) bool { return m.omittedRule != r }

func (m *model) countNodes() nodeID {
	return nodeID(bits.Len8(uint8(m.initial.getVoters() | m.final.getVoters())))
}

// GetInitialState makes node 0 the leader of term 1, with empty logs.
func (m *model) GetInitialState() (initial state) {
	for id := range m.countNodes() {
		initial.nodes[id] = node{logRecord: logRecord{term: 1}, durable: logRecord{term: 1}, isLeader: id == 0}
	}
	initial.leaderships[1].hasLeader = true
	return initial
}

func (m *model) ListSteps(current state, steps *stepList) {
	s := system{m, current}
	for id := range m.countNodes() {
		if s.nodes[id].isLeader {
			s.listProposals(id, steps)
			s.commitChange(id, steps)
		}
		s.applyChange(id, steps)
		s.finishSync(id, steps)
		s.restartNode(id, steps)
		for t := s.nodes[id].term; t <= m.lastTerm; t++ {
			s.listElections(id, t, steps)
			s.listAppends(id, t, steps)
		}
	}
	for t := s.nodes[m.localNode].term + 1; t <= m.lastTerm; t++ {
		s.learnTerm(t, steps)
	}
	s.handleDirectAck(steps)
}

func (m *model) FindViolation(current state) search.Property {
	for _, later := range current.leaderships[current.prepare.term+1:] {
		if current.isAcknowledged && later.hasLeader && !later.log.contains(current.prepare) {
			return acknowledgedEntrySurvives
		}
	}
	return ""
}
