package search

import "fmt"

// Property names a requirement on a model. The zero value is no property.
type Property string

// Progress requires that, from every reachable state, a final state is reachable
// without a further fault.
const Progress Property = "a final state is reachable without a further fault"

// Model is a transition system with states of type S.
type Model[S comparable] interface {
	GetInitialState() S
	// ListSteps adds the steps that state enables, in a deterministic order.
	ListSteps(state S, steps *Steps[S])
	// FindViolation returns a property that state violates, or the zero Property.
	FindViolation(state S) Property
}

// TerminatingModel is a Model that must also satisfy Progress.
type TerminatingModel[S comparable] interface {
	Model[S]
	IsFinal(state S) bool
}

// Steps collects the successors of one state.
type Steps[S comparable] struct {
	steps []step[S]
	// isDescribing is set only while a trace is built, because formatting costs
	// more than the rest of a step.
	isDescribing bool
}

type step[S comparable] struct {
	next        S
	isFault     bool
	description string
}

// Add adds a step that a correct system takes by itself.
func (s *Steps[S]) Add(next S, format string, arguments ...any) {
	s.add(next, false, format, arguments)
}

// AddFault adds a step that may happen, but on which Progress must not depend.
func (s *Steps[S]) AddFault(next S, format string, arguments ...any) {
	s.add(next, true, format, arguments)
}

func (s *Steps[S]) add(next S, isFault bool, format string, arguments []any) {
	added := step[S]{next: next, isFault: isFault}
	if s.isDescribing {
		added.description = fmt.Sprintf(format, arguments...)
	}
	s.steps = append(s.steps, added)
}

// collect returns the steps of state. They are valid until the next call.
func (s *Steps[S]) collect(model Model[S], state S) []step[S] {
	s.steps = s.steps[:0]
	model.ListSteps(state, s)
	return s.steps
}
