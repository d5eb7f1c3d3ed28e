package search

import (
	"errors"
	"fmt"
)

// ErrStateLimit means that a search stopped before it had visited every state.
var ErrStateLimit = errors.New("the model has too many states")

// Result describes a finished search.
type Result struct {
	StateCount, StepCount int
	// Counterexample is nil if every property holds.
	Counterexample *Counterexample
}

// stateIndex is a state's position in breadth-first order.
type stateIndex int32

type graph[S comparable] struct {
	model  Model[S]
	states []S
	// parents has the state from which each state was first reached.
	parents []stateIndex
	// edges has the steps that are not faults, if the model must terminate.
	edges []edge
}

// Explore visits the states of model until one violates a property. It returns
// ErrStateLimit if it finds more than maxStateCount states.
func Explore[S comparable](model Model[S], maxStateCount int) (Result, error) {
	initial := model.GetInitialState()
	g := graph[S]{model: model, states: []S{initial}, parents: []stateIndex{0}}
	indexes := map[S]stateIndex{initial: 0}
	terminating, mustTerminate := model.(TerminatingModel[S])
	var steps Steps[S]
	stepCount := 0
	for from := stateIndex(0); int(from) < len(g.states); from++ {
		state := g.states[from]
		if property := model.FindViolation(state); property != "" {
			return Result{len(g.states), stepCount, g.buildCounterexample(property, from)}, nil
		}
		for _, step := range steps.collect(model, state) {
			if step.next == state {
				continue
			}
			stepCount++
			to, isKnown := indexes[step.next]
			if !isKnown {
				to = stateIndex(len(g.states))
				indexes[step.next] = to
				g.states, g.parents = append(g.states, step.next), append(g.parents, from)
			}
			if mustTerminate && !step.isFault {
				g.edges = append(g.edges, edge{from: from, to: to})
			}
		}
		if len(g.states) > maxStateCount {
			return Result{}, fmt.Errorf("%w: state_count=%d exceeds max_state_count=%d", ErrStateLimit, len(g.states), maxStateCount)
		}
	}
	result := Result{StateCount: len(g.states), StepCount: stepCount}
	if mustTerminate {
		if stuck, isFound := g.findStuckState(terminating.IsFinal); isFound {
			result.Counterexample = g.buildCounterexample(Progress, stuck)
		}
	}
	return result, nil
}
