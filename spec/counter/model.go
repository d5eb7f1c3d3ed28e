package counter

import (
	"slices"

	"github.com/lemonfield-pay/parakv/spec/search"
)

const (
	boundsHold    search.Property = "in commit timestamp order, every add finds at least its minimum"
	exactSnapshot search.Property = "a read returns the sum of the adds that commit at or below its timestamp"
	exactDecline  search.Property = "a decline reports the exact value, at or above every commit that was acknowledged before its debit arrived"
)

// model implements search.Model.
type model struct {
	initialValue amount
	// Each of addCount concurrent transactions may perform any of operations.
	operations    []operation
	addCount      int
	lastTimestamp timestamp
	// hasDeclines adds the steps of decline.go.
	hasDeclines bool
	omittedRule rule
}

// system is a state with its model. A step copies a system and changes the copy.
type system struct {
	*model
	state
}

type stepList = search.Steps[state]

func (m *model) hasRule(r rule) bool { return m.omittedRule != r }

func (m *model) GetInitialState() state {
	initial := state{low: m.initialValue, base: m.initialValue}
	initial.versions[0] = version{exists: true, value: m.initialValue}
	return initial
}

func (m *model) ListSteps(current state, steps *stepList) {
	s := system{m, current}
	for index := range m.addCount {
		s.resolveAdd(index, steps)
	}
	if m.hasDeclines {
		s.listDeclineSteps(steps)
	}
	if index := slices.Index(s.adds[:m.addCount], add{}); index >= 0 {
		for _, o := range m.operations {
			s.acceptAdd(index, o, steps)
		}
	}
}

func (m *model) FindViolation(current state) search.Property {
	s := system{m, current}
	for _, a := range s.adds {
		if a.commitTimestamp != 0 && s.sumCommitted(a.commitTimestamp-1) < a.minimum {
			return boundsHold
		}
	}
	for at := range m.lastTimestamp + 1 {
		if value, isServed := s.readValue(at); isServed && value != s.sumCommitted(at) {
			return exactSnapshot
		}
	}
	if at, value, isFound := s.findDeclineSnapshot(); isFound && (at < s.acknowledged || value != s.sumCommitted(at)) {
		return exactDecline
	}
	return ""
}

// sumCommitted returns the true value at a timestamp, whatever has been resolved.
func (s *system) sumCommitted(at timestamp) amount {
	sum := s.initialValue
	for _, a := range s.adds {
		if a.commitTimestamp != 0 && a.commitTimestamp <= at {
			sum += a.delta
		}
	}
	return sum
}
