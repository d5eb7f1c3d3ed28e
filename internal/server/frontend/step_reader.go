package frontend

import (
	"context"
	"sync"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/transaction/coordinator"
)

// A stepReader holds at most maxReadAheadStepCount steps of maxReadAheadStepBytes,
// and one more step of any size.
const (
	maxReadAheadStepCount = 512
	maxReadAheadStepBytes = 8 << 10
)

// stepReader receives the steps of a Transact stream ahead of their execution,
// so that consecutive small writes share one request to the event loop. It checks
// their numbers before a merge leaves gaps in them.
type stepReader struct {
	ctx      context.Context
	received chan receivedStep
	// counter belongs to the receiver.
	counter coordinator.StepCounter
	// resume lets the receiver continue after a step that is not mergeable.
	resume chan struct{}
	// pending was received and ended the previous merge.
	pending *receivedStep
	// isPaused is set while the receiver waits for resume.
	isPaused bool

	account *bufferAccount
	mutex   sync.Mutex
	// heldBytes is the size of the steps that are received and not taken.
	heldBytes int
}

// addHeldBytes releases all bytes instead once the stream has ended.
func (r *stepReader) addHeldBytes(byteCount int) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.ctx.Err() != nil {
		byteCount = -r.heldBytes
	}
	r.heldBytes += byteCount
	r.account.addBytes(byteCount)
}

type receivedStep struct {
	step      *parakvv1.TransactionStep
	stepBytes int
	err       error
	// isMergeable is set for a small step that has only operations.
	isMergeable bool
}

// startStepReader receives the steps after the first, which counter has counted, until the stream
// ends. It starts with the first call of takeSteps.
func (s *keyValueService) startStepReader(stream parakvv1.KeyValue_TransactServer, counter coordinator.StepCounter) *stepReader {
	r := &stepReader{ctx: stream.Context(), counter: counter, received: make(chan receivedStep, maxReadAheadStepCount), resume: make(chan struct{}, 1), isPaused: true}
	r.account = getConnection(r.ctx).account
	context.AfterFunc(r.ctx, func() { r.addHeldBytes(0) })
	go r.receiveSteps(s, stream)
	return r
}

func (r *stepReader) receiveSteps(service *keyValueService, stream parakvv1.KeyValue_TransactServer) {
	for last := (receivedStep{}); last.err == nil; {
		if !last.isMergeable {
			select {
			case <-r.resume:
			case <-r.ctx.Done():
				return
			}
		}
		step, err := service.receiveStep(stream)
		if err == nil && step.GetRollback() == nil {
			if failure := r.counter.CountStep(step); failure != nil {
				err = ConvertError(failure)
			}
		}
		stepBytes := step.SizeVT()
		r.addHeldBytes(stepBytes)
		last = receivedStep{step, stepBytes, err, err == nil && step.Action == nil && step.Begin == nil && stepBytes <= maxReadAheadStepBytes}
		select {
		case r.received <- last:
		case <-r.ctx.Done():
			return
		}
	}
}

// takeSteps waits for the next step, and appends to it the operations of the
// mergeable steps that have arrived behind it.
func (r *stepReader) takeSteps() (merged *parakvv1.TransactionStep, stepCount int, err error) {
	first := r.takeNext()
	r.addHeldBytes(-first.stepBytes)
	r.isPaused = !first.isMergeable
	for stepCount = 1; first.isMergeable && stepCount < maxReadAheadStepCount && len(r.received) > 0; stepCount++ {
		next := <-r.received
		if !next.isMergeable {
			r.pending = &next
			break
		}
		r.addHeldBytes(-next.stepBytes)
		first.step.Operations = append(first.step.Operations, next.step.Operations...)
	}
	return first.step, stepCount, first.err
}

func (r *stepReader) takeNext() receivedStep {
	if next := r.pending; next != nil {
		r.pending = nil
		return *next
	}
	if r.isPaused {
		r.resume <- struct{}{}
	}
	select {
	case next := <-r.received:
		return next
	case <-r.ctx.Done():
		return receivedStep{err: r.ctx.Err()}
	}
}
