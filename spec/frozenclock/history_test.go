package frozenclock

import (
	"fmt"
	"hash/maphash"
)

// history is the hash of a sequence of events.
type history uint64

var historySeed = maphash.MakeSeed()

func (h history) appendEvent(event ...any) history {
	return history(maphash.String(historySeed, fmt.Sprintln(h, event)))
}

// listExecutions returns all that have at most maxStepCount steps.
func listExecutions[E comparable](initial E, maxStepCount int, listSuccessors func(E) []E) map[E]bool {
	executions, frontier := map[E]bool{initial: true}, []E{initial}
	for range maxStepCount {
		var reached []E
		for _, execution := range frontier {
			for _, next := range listSuccessors(execution) {
				if !executions[next] {
					executions[next], reached = true, append(reached, next)
				}
			}
		}
		frontier = reached
	}
	return executions
}
