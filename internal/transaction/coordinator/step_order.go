package coordinator

import (
	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/transaction/commitstate"
)

// A proxy can repeat, reorder or drop the steps of a transaction, and move them to another
// stream. A misplaced step aborts the transaction, unless the commit is ahead of it. Ignoring
// the step would not suffice, because it may be the only delivery of its operations.

// StreamID identifies a multiplexed stream within a process. Every other request has
// StreamID 0: Transact needs none, because it continues only a transaction that it began.
type StreamID uint64

// StepCounter checks the step_number of each step of one transaction.
type StepCounter struct {
	// lastNumber stays 0 in a transaction whose steps have no numbers.
	lastNumber uint32
	hasStep    bool
}

// CountStep returns an error unless step is the next one. Steps without numbers may only read,
// because a lost or repeated one is undetectable. A step with both begin and commit has no others.
func (c *StepCounter) CountStep(step *parakvv1.TransactionStep) *parakvv1.Error {
	number, expected, isCommit := step.StepNumber, c.lastNumber+1, step.GetCommit() != nil
	if c.lastNumber == 0 && (c.hasStep || number == 0) {
		expected = 0
	}
	if number != expected {
		return parakvv1.NewError(reasonUnavailable, "a step has step_number=%d, expected %d: a step was repeated, reordered or lost", number, expected)
	}
	if isOnlyStep := step.Begin != nil && isCommit; number == 0 && !isOnlyStep && (isCommit || len(step.Operations) > 0) {
		return parakvv1.NewError(reasonInvalid, "a step with operations or a commit has step_number=0: number all steps of the transaction from 1")
	}
	c.lastNumber, c.hasStep = number, true
	return nil
}

// stepOrder admits the steps of one interactive transaction.
type stepOrder struct {
	stream  StreamID
	counter StepCounter
}

// admitStep returns an error unless step is the next one.
func (o *stepOrder) admitStep(step *parakvv1.TransactionStep, stream StreamID) *parakvv1.Error {
	switch {
	case !o.counter.hasStep:
		o.stream = stream
	case step.GetRollback() != nil:
		return nil
	case step.Begin != nil:
		return parakvv1.NewError(reasonUnavailable, "a second step has begin: the step was repeated, or its transaction_id was already used")
	case stream != o.stream:
		return parakvv1.NewError(reasonUnavailable, "a step arrived on another stream than the first step of its transaction")
	}
	return o.counter.CountStep(step)
}

// enqueueInOrder queues s, which is the step of request, or a rejection in its place.
func (t *transaction) enqueueInOrder(request *parakvv1.Request, stream StreamID, s *step) {
	if t.getState() == commitstate.Open {
		if failure := t.order.admitStep(request.GetStep(), stream); failure != nil {
			*s = step{rejection: failure, deadline: s.deadline, caller: s.caller}
		}
	}
	t.enqueue(s)
}
