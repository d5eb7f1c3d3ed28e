package commit

import "github.com/lemonfield-pay/parakv/spec/search"

type protocol uint8

const (
	parallelCommit protocol = iota
	twoRoundCommit
	oneEntryCommit
)

// write is one Prepare. A pipelined one is sent before the client commits.
type write struct {
	group       groupID
	isPipelined bool
}

// model implements search.TerminatingModel.
type model struct {
	protocol protocol
	// writes[recordWrite] is for recordGroup and is not pipelined.
	writes        []write
	recoveryCount processID
	// maxProposedCount limits the unapplied entries of all groups together.
	maxProposedCount int
	// hasDuplicate lets leaseholders revoke Prepares. It requires parallelCommit.
	hasDuplicate bool
	omittedRule  rule
}

// system is a state with its model. A step copies a system and changes the copy.
type system struct {
	*model
	state
}

type stepList = search.Steps[state]

func (m *model) hasRule(r rule) bool { return m.omittedRule != r }

func (m *model) selectWrites(accept func(write) bool) (selected set[writeID]) {
	for id, w := range m.writes {
		if accept(w) {
			selected.add(writeID(id))
		}
	}
	return selected
}

func (m *model) getAllWrites() set[writeID] { return 1<<len(m.writes) - 1 }

func (m *model) getGroupWrites(id groupID) set[writeID] {
	return m.selectWrites(func(w write) bool { return w.group == id })
}

func (m *model) getGroups(writes set[writeID]) (groups set[groupID]) {
	for id := range writes.iterateValues() {
		groups.add(m.writes[id].group)
	}
	return groups
}

func (m *model) getAllGroups() set[groupID] { return m.getGroups(m.getAllWrites()) }

func (m *model) GetInitialState() state {
	s := system{model: m}
	s.beginTransaction()
	return s.state
}

func (m *model) ListSteps(current state, steps *stepList) {
	s := system{m, current}
	s.listCoordinatorSteps(steps)
	for id := coordinator; id <= coordinator+m.recoveryCount; id++ {
		s.listProcessSteps(id, steps)
	}
	for id := range m.getAllGroups().iterateValues() {
		s.listLogSteps(id, steps)
	}
	s.listDelayedDeliveries(steps)
}

func (m *model) FindViolation(current state) search.Property {
	return properties[current.history.violation]
}

// IsFinal reports whether no lock, record, entry or call of the transaction is left.
func (m *model) IsFinal(current state) bool {
	s := system{m, current}
	return s.getLockedWrites() == 0 && s.record == outcome{} &&
		s.countProposed() == 0 && s.processes == [maxProcessCount]process{}
}
