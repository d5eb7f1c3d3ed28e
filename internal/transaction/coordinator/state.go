package coordinator

import (
	"fmt"
	"slices"
)

// state is the progress of a transaction toward its outcome.
type state uint8

const (
	// stateFree is a transaction that is unused or recycled.
	stateFree state = iota
	// stateOpen accepts steps.
	stateOpen
	// stateCommitting has sent nothing that can commit the transaction. It waits for
	// a route, or in the two-round protocol for the Prepares.
	stateCommitting
	// stateStaged has sent the STAGING record or a one-entry commit, and waits for the
	// Prepares. Only the record or a fence can abort the transaction now.
	stateStaged
	// stateDeciding waits for the record's outcome.
	stateDeciding
	// stateAborting is certain not to commit. It may still read to confirm a failed condition.
	stateAborting
	// In the remaining states, every further step fails.
	stateCommitted
	stateAborted
	stateAmbiguous
)

var states = [...]struct {
	name       string
	successors []state
}{
	stateFree:       {"free", []state{stateOpen}},
	stateOpen:       {"open", []state{stateCommitting, stateAborting}},
	stateCommitting: {"committing", []state{stateStaged, stateDeciding, stateAborting, stateCommitted}},
	stateStaged:     {"staged", []state{stateCommitted, stateDeciding, stateAborting}},
	stateDeciding:   {"deciding", []state{stateCommitted, stateAborting, stateAmbiguous}},
	stateAborting:   {"aborting", []state{stateAborted}},
	stateCommitted:  {"committed", []state{stateFree}},
	stateAborted:    {"aborted", []state{stateFree}},
	stateAmbiguous:  {"ambiguous", []state{stateFree}},
}

func (s state) String() string { return states[s].name }

func (s state) canAbort() bool { return s == stateOpen || s == stateCommitting || s == stateStaged }

func (s state) hasEnded() bool { return s >= stateCommitted }

// enterState is the only assignment of t.state. An invalid transition stops the node.
func (t *transaction) enterState(next state) {
	if !slices.Contains(states[t.state].successors, next) {
		panic(fmt.Sprintf("transaction %v cannot change from state=%v to state=%v", t.meta.ID, t.state, next))
	}
	t.state = next
}
