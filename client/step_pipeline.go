package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
)

// stepPipeline sends the steps of one interactive transaction to its coordinator,
// which runs them and responds in order.
type stepPipeline struct {
	db *DB
	// ctx is the context of the whole transaction.
	ctx      context.Context
	state    *attemptState
	deadline time.Time
	idle     idleState

	// The first step sets the remaining fields.
	connection       *connection
	id               TransactionID
	stopAutoRollback func() bool
	markEnded        func()
	lastStepNumber   uint32
	// calls are the steps whose results were not taken yet, oldest first.
	calls []*call
	// rollbackCall is that of rollBack, until its result is taken.
	rollbackCall *call
	// hasLastStepFailed is set once the node has failed the step of waitForLast, or has not responded to it.
	hasLastStepFailed bool
}

// send queues step and does not wait. The first step begins the transaction with
// its record in the range of recordKey.
func (p *stepPipeline) send(ctx context.Context, recordKey []byte, step *parakvv1.TransactionStep, deadline time.Time) error {
	if err := cmp.Or(p.takeFinishedResults(), p.checkContexts(ctx)); err != nil {
		return err
	}
	if p.connection == nil {
		if err := p.begin(ctx, recordKey, step); err != nil {
			return err
		}
	}
	request := &parakvv1.Request{
		TimeoutMicroseconds: countMicrosecondsUntil(pickEarlier(deadline, p.deadline)),
		Body:                &parakvv1.Request_Step{Step: step},
	}
	// Only a step without an action can be in calls here, so the merged step
	// still applies its operations before its action.
	if len(p.calls) > 0 && p.connection.extendCall(p.calls[len(p.calls)-1], request) {
		return nil
	}
	p.lastStepNumber++
	step.TransactionId, step.StepNumber = p.id, p.lastStepNumber
	call, err := p.connection.startCall(request)
	if err == nil {
		p.calls = append(p.calls, call)
	}
	return err
}

// roundTrip sends a read and waits for its response.
func (p *stepPipeline) roundTrip(ctx context.Context, recordKey []byte, step *parakvv1.TransactionStep) (*parakvv1.TransactionStepResponse, error) {
	ctx, cancel := p.limitContext(ctx)
	defer cancel()
	deadline, _ := ctx.Deadline()
	if err := p.send(ctx, recordKey, step, deadline); err != nil {
		return nil, err
	}
	return p.waitForLast(ctx)
}

// waitForLast waits for the step that was sent last. If an earlier step was
// rejected, that is the reason for its failure.
func (p *stepPipeline) waitForLast(ctx context.Context) (*parakvv1.TransactionStepResponse, error) {
	last := p.calls[len(p.calls)-1]
	p.calls = p.calls[:len(p.calls)-1]
	response, err := p.connection.waitForCall(ctx, last)
	if err == nil {
		return response.GetStep(), nil
	}
	p.hasLastStepFailed = true
	p.state.observeFailure(response)
	// Whether the last step was sent is known only from its own error.
	if earlierErr := p.takeFinishedResults(); earlierErr != nil && response != nil && !isResponseMissing(err) && !isResponseMissing(earlierErr) {
		return nil, earlierErr
	}
	return nil, p.convertRollbackError(err)
}

// convertRollbackError reports the end of p.ctx instead of the ErrInvalidArgument with
// which the node fails the steps that the automatic rollback has overtaken.
func (p *stepPipeline) convertRollbackError(err error) error {
	if p.ctx.Err() != nil && errors.Is(err, ErrInvalidArgument) {
		return wrapUnavailable(p.ctx.Err())
	}
	return err
}

// takeFinishedResults returns the first error among the steps that have finished.
func (p *stepPipeline) takeFinishedResults() error {
	for len(p.calls) > 0 {
		call := p.calls[0]
		select {
		case <-call.done:
		default:
			return nil
		}
		p.calls = p.calls[1:]
		if response, err := call.takeResult(); err != nil {
			p.state.observeFailure(response)
			return p.convertRollbackError(err)
		}
	}
	return nil
}

func (p *stepPipeline) checkContexts(ctx context.Context) error {
	if err := cmp.Or(ctx.Err(), p.ctx.Err()); err != nil {
		return wrapUnavailable(err)
	}
	if overdue := time.Since(p.deadline); overdue > 0 {
		return wrapUnavailable(fmt.Errorf("the transaction timed out %v ago: %w", overdue.Round(time.Microsecond), context.DeadlineExceeded))
	}
	return nil
}

// limitContext bounds a wait in case the coordinator does not enforce deadline.
func (p *stepPipeline) limitContext(ctx context.Context) (context.Context, context.CancelFunc) {
	return ensureDeadline(ctx, time.Until(p.deadline)+maxOutcomeReserve)
}

func (p *stepPipeline) begin(ctx context.Context, recordKey []byte, step *parakvv1.TransactionStep) error {
	ctx, cancel := p.limitContext(ctx)
	defer cancel()
	connection, err := p.state.pickConnection(ctx, p.db.pool)
	if err != nil {
		return err
	}
	connection.refreshClock(ctx, p.deadline)
	p.connection, p.id = connection, connection.createTransactionID(recordKey, p.deadline)
	connection.openTransactionCount.Add(1)
	p.markEnded = sync.OnceFunc(func() { connection.openTransactionCount.Add(-1) })
	p.stopAutoRollback = context.AfterFunc(p.ctx, func() { p.sendRollback() })
	step.Begin = &parakvv1.BeginTransaction{
		Options:                 p.db.buildOptions(p.state.priority),
		IdleTimeoutMicroseconds: uint64(p.db.config.IdleTimeout.Microseconds()),
		SendsHeartbeats:         true,
	}
	connection.extendHeartbeats(p.deadline)
	return nil
}

// release ends a pipeline whose transaction needs no rollback.
func (p *stepPipeline) release() {
	if p.connection != nil {
		p.stopAutoRollback()
		p.markEnded()
	}
}

func (p *stepPipeline) rollBack() {
	if p.connection != nil {
		p.stopAutoRollback()
		p.rollbackCall = p.sendRollback()
	}
}

// preferCancellation returns ErrCanceled instead of the retryable failure that caused the rollback, if an
// operator canceled the transaction first. For a failure of the client's own, only the rollback's response shows that.
func (p *stepPipeline) preferCancellation(failure error) error {
	rollback := p.rollbackCall
	if rollback == nil || p.hasLastStepFailed || !errors.Is(failure, ErrUnavailable) {
		return failure
	}
	p.rollbackCall = nil
	ctx, cancel := context.WithTimeout(p.ctx, p.db.config.RequestTimeout)
	defer cancel()
	// Unlike waitForCall, this keeps an unsent rollback in the queue.
	select {
	case <-rollback.done:
		if _, err := rollback.takeResult(); errors.Is(err, ErrCanceled) {
			return err
		}
	case <-ctx.Done():
	}
	return failure
}

// sendRollback may run on any goroutine. It cannot undo a commit that was sent.
func (p *stepPipeline) sendRollback() *call {
	defer p.markEnded()
	// An error means that the stream is closed, which rolls back as well.
	rollback, _ := p.connection.startCall(&parakvv1.Request{Body: &parakvv1.Request_Step{Step: &parakvv1.TransactionStep{
		TransactionId: p.id,
		Action:        &parakvv1.TransactionStep_Rollback{Rollback: &parakvv1.RollbackTransaction{}},
	}}})
	return rollback
}
