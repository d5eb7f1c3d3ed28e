package search_test

import (
	"errors"
	"slices"
	"testing"

	"github.com/lemonfield-pay/parakv/spec/search"
)

const notForbidden search.Property = "the value is not the forbidden one"

// arithmeticModel increments or doubles a value from 1 up to 20. The increment
// of faultyValue is a fault.
type arithmeticModel struct{ forbiddenValue, faultyValue int }

func (arithmeticModel) GetInitialState() int   { return 1 }
func (arithmeticModel) IsFinal(value int) bool { return value == 20 }

func (m arithmeticModel) ListSteps(value int, steps *search.Steps[int]) {
	if value == m.faultyValue {
		steps.AddFault(value+1, "increment %d", value)
	} else if value < 20 {
		steps.Add(value+1, "increment %d", value)
	}
	if value <= 10 {
		steps.Add(2*value, "double %d", value)
	}
}

func (m arithmeticModel) FindViolation(value int) search.Property {
	if value == m.forbiddenValue {
		return notForbidden
	}
	return ""
}

func TestExploreCountsEveryStateAndStep(t *testing.T) {
	result, err := search.Explore(arithmeticModel{}, 20)
	if expected := (search.Result{StateCount: 20, StepCount: 29}); err != nil || result != expected {
		t.Fatalf("result=%+v err=%v, expected %+v", result, err, expected)
	}
}

func TestExploreReportsShortestTrace(t *testing.T) {
	for name, test := range map[string]struct {
		model    arithmeticModel
		property search.Property
		trace    []string
	}{
		"initial state":   {arithmeticModel{forbiddenValue: 1}, notForbidden, nil},
		"later state":     {arithmeticModel{forbiddenValue: 10}, notForbidden, []string{"increment 1", "double 2", "increment 4", "double 5"}},
		"necessary fault": {arithmeticModel{faultyValue: 12}, search.Progress, []string{"increment 1", "increment 2", "double 3", "double 6"}},
	} {
		t.Run(name, func(t *testing.T) {
			result, err := search.Explore(test.model, 20)
			if found := result.Counterexample; err != nil || found == nil || found.Property != test.property || !slices.Equal(found.Trace, test.trace) {
				t.Fatalf("counterexample=%v err=%v, expected property=%q trace=%q", found, err, test.property, test.trace)
			}
		})
	}
}

func TestExploreStopsAtStateLimit(t *testing.T) {
	if _, err := search.Explore(arithmeticModel{}, 19); !errors.Is(err, search.ErrStateLimit) {
		t.Fatalf("err=%v, expected %v", err, search.ErrStateLimit)
	}
}
