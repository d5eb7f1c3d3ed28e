package search

import (
	"fmt"
	"slices"
	"strings"
)

// Counterexample is a shortest sequence of steps that violates Property.
type Counterexample struct {
	Property Property
	Trace    []string
}

// String returns the property and the numbered steps.
func (c *Counterexample) String() string {
	var text strings.Builder
	fmt.Fprintf(&text, "violated: %s", c.Property)
	for index, description := range c.Trace {
		fmt.Fprintf(&text, "\n%3d. %s", index+1, description)
	}
	return text.String()
}

func (g *graph[S]) buildCounterexample(property Property, last stateIndex) *Counterexample {
	var trace []string
	describer := Steps[S]{isDescribing: true}
	for index := last; index != 0; index = g.parents[index] {
		steps := describer.collect(g.model, g.states[g.parents[index]])
		taken := slices.IndexFunc(steps, func(s step[S]) bool { return s.next == g.states[index] })
		trace = append(trace, steps[taken].description)
	}
	slices.Reverse(trace)
	return &Counterexample{Property: property, Trace: trace}
}
