package reroute

import "github.com/lemonfield-pay/parakv/spec/search"

const (
	commitIsWhole       search.Property = "a transaction commits only after every key is replicated"
	abortIsFinal        search.Property = "an aborted transaction applies no write"
	appliedAtMostOnce   search.Property = "a write is applied at most once"
	recordOutlivesLocks search.Property = "a COMMITTED record is deleted only after every write is applied"
)

// model implements search.Model.
type model struct {
	handoverCount generation
	// isOneEntry commits the Prepare as it is replicated, unless it was split.
	isOneEntry  bool
	omittedRule rule
}

// system is a state with its model. A step copies a system and changes the copy.
type system struct {
	*model
	state
}

type stepList = search.Steps[state]

func (m *model) hasRule(r rule) bool { return m.omittedRule != r }

// GetInitialState has the whole Prepare in flight to group 0.
func (m *model) GetInitialState() state {
	s := system{model: m}
	s.layouts[0] = layout{bothKeys, 0}
	s.sendPart(bothKeys, 0)
	return s.state
}

func (m *model) ListSteps(current state, steps *stepList) {
	s := system{m, current}
	for keys := locatorKey; keys <= bothKeys; keys++ {
		s.handOver(keys, steps)
		for routed := range s.generation + 1 {
			if s.sent[keys]&(1<<routed) != 0 {
				s.deliverPrepare(keys, routed, steps)
			}
		}
	}
	s.stopCoordinator(steps)
	s.queryLocator(steps)
	s.decideByRecovery(steps)
	if s.outcome != staging {
		s.listResolutionSteps(steps)
	}
}

func (m *model) FindViolation(current state) search.Property {
	switch {
	case current.outcome == committed && current.everLocked != bothKeys:
		return commitIsWhole
	case current.outcome == aborted && current.applied != 0:
		return abortIsFinal
	case current.appliedTwice != 0:
		return appliedAtMostOnce
	case current.outcome == committed && current.isCleanedUp && current.applied != bothKeys:
		return recordOutlivesLocks
	default:
		return ""
	}
}

// handOver mirrors groupstate.extractHandoverState and groupstate.applyAdopt.
func (s system) handOver(keys keySet, steps *stepList) {
	next := s.layouts[s.generation]
	from := next.findGroup(keys)
	if s.generation == s.handoverCount || next[from]&keys != keys {
		return
	}
	next[from], next[1-from] = next[from]&^keys, next[1-from]|keys
	s.generation++
	s.layouts[s.generation] = next
	source, target := &s.groups[from], &s.groups[1-from]
	source.loss, target.lossBeforeGain = s.generation, target.loss
	if source.hasFence && s.hasRule(copyFences) {
		target.hasFence, target.hasResolutionMarker = true, true
	}
	steps.Add(s.state, "keys=%02b move from group %d", keys, from)
}
