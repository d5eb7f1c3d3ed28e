package coordinator

import (
	"google.golang.org/protobuf/proto"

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

// CountStep returns an error unless number is that of the next step.
func (c *StepCounter) CountStep(number uint32) *parakvv1.Error {
	expected := c.lastNumber + 1
	if c.lastNumber == 0 && (c.hasStep || number == 0) {
		expected = 0
	}
	if number != expected {
		return parakvv1.NewError(reasonUnavailable, "a step has step_number=%d, expected %d: a step was repeated, reordered or lost", number, expected)
	}
	c.lastNumber, c.hasStep = number, true
	return nil
}

// stepOrder admits the steps of one interactive transaction.
type stepOrder struct {
	stream  StreamID
	counter StepCounter
	// stepsByRequestID finds the copy of a step that has no number. It becomes nil once the
	// client has used one request_id for two different steps, because equal steps are then valid.
	stepsByRequestID map[uint64]*parakvv1.TransactionStep
}

// admitRequest returns an error unless request is the next step.
func (o *stepOrder) admitRequest(request *parakvv1.Request, stream StreamID) *parakvv1.Error {
	step := request.GetStep()
	switch {
	case !o.counter.hasStep:
		if o.stream = stream; step.StepNumber == 0 {
			o.stepsByRequestID = map[uint64]*parakvv1.TransactionStep{}
		}
	case step.GetRollback() != nil:
		return nil
	case step.Begin != nil:
		return parakvv1.NewError(reasonUnavailable, "a second step has begin: the step was repeated, or its transaction_id was already used")
	case stream != o.stream:
		return parakvv1.NewError(reasonUnavailable, "a step arrived on another stream than the first step of its transaction")
	}
	if failure := o.counter.CountStep(step.StepNumber); failure != nil {
		return failure
	}
	switch earlier := o.stepsByRequestID[request.RequestId]; {
	case o.stepsByRequestID == nil:
	case earlier == nil && len(o.stepsByRequestID) < maxQueuedStepCount:
		o.stepsByRequestID[request.RequestId] = step
	case !proto.Equal(earlier, step):
		o.stepsByRequestID = nil
	case len(step.Operations) > 0:
		return parakvv1.NewError(reasonUnavailable, "two equal steps have request_id=%d: set step_number if the second is not a copy", request.RequestId)
	}
	return nil
}

// enqueueInOrder queues s, which is the step of request, or a rejection in its place.
func (t *transaction) enqueueInOrder(request *parakvv1.Request, stream StreamID, s *step) {
	if t.getState() == commitstate.Open {
		if failure := t.order.admitRequest(request, stream); failure != nil {
			*s = step{rejection: failure, deadline: s.deadline, caller: s.caller}
		}
	}
	t.enqueue(s)
}
