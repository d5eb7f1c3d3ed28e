package coordinator

import (
	"bytes"
	"slices"
	"time"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/base/tracing"
	"github.com/lemonfield-pay/parakv/internal/network/wire"
)

// TracedCaller is a Caller whose request has waited before it reached the coordinator.
type TracedCaller interface {
	// GetArrivalTimes returns when the node read the request, and when the event loop first saw it.
	GetArrivalTimes() (submittedAt, dequeuedAt time.Duration)
}

// traceState follows a transaction from the arrival of its first step until its outcome is reported.
type traceState struct {
	trace tracing.Trace
	// beforeCommit is nil, or the stages of an interactive transaction when its commit arrived.
	beforeCommit *[tracing.StageCount]uint32
	// slowestGroup and slowestNode are the destination of the Prepare that the commit waited for last.
	slowestGroup kv.GroupID
	slowestNode  kv.NodeID
}

// GetSlowLog returns the slowest recent transactions.
func (c *Coordinator) GetSlowLog() *tracing.SlowLog { return &c.slowLog }

func (t *transaction) beginStage(stage tracing.Stage) {
	t.trace.BeginStage(stage, t.context.GetBatchInstant())
}

// traceArrival precedes the queueing of s.
func (t *transaction) traceArrival(s *step) {
	submittedAt, dequeuedAt := t.context.Now, t.context.Now
	if caller, isTraced := s.caller.(TracedCaller); isTraced {
		submittedAt, dequeuedAt = caller.GetArrivalTimes()
	}
	switch {
	case !t.trace.IsStarted():
		t.trace.Start(tracing.MakeInstant(submittedAt))
	case s.isCommit:
		t.trace.Advance(t.trace.CurrentStage, tracing.MakeInstant(submittedAt))
		t.beforeCommit = new(t.trace.Microseconds)
	case len(t.steps) == 0:
		t.trace.Advance(t.trace.CurrentStage, tracing.MakeInstant(submittedAt))
	}
	if len(t.steps) == 0 { // Otherwise an earlier step is on the critical path.
		t.trace.Advance(tracing.CoordinatorQueue, tracing.MakeInstant(dequeuedAt))
		t.trace.CurrentStage = tracing.Admission
	}
}

// traceLockWait attributes the running read or commit to a lock, unless a Path explains it better.
func (t *transaction) traceLockWait() {
	if len(t.steps) > 0 && t.getState().CanAbort() {
		t.trace.CurrentStage = tracing.LockWait
	}
}

// traceCommitStart leaves the commit's time to the Path of its last result.
func (t *transaction) traceCommitStart() {
	t.beginStage(tracing.Unattributed)
	if t.hasWaited && t.calls.IsWaiting() {
		t.traceLockWait()
	}
}

// tracePrepareResult adds the round trip of a Prepare if its result ends the commit's round.
func (t *transaction) tracePrepareResult(result *wire.PrepareResult) {
	isLast := result != nil && (result.Status != wire.PrepareReplicated || t.machine.CountUnreplicated() == 1)
	if isLast && len(t.steps) > 0 && t.steps[0].isCommit {
		t.slowestGroup, t.slowestNode = t.router.TraceHandledCall(&t.trace)
	}
}

// traceStepEnd precedes the response to a step.
func (t *transaction) traceStepEnd(s *step) {
	if s.isCommit && t.failure == nil && !t.isClientDone {
		t.finishTrace()
		response := &t.responses.commit
		response.StageMicroseconds = append(response.StageMicroseconds[:0], t.trace.Microseconds[:]...)
		if t.beforeCommit != nil {
			for stage, microseconds := range t.beforeCommit {
				response.StageMicroseconds[stage] -= microseconds
			}
		}
		return
	}
	t.beginStage(tracing.ClientIdle)
}

// finishTrace runs once, when the outcome is reported. t.failure is nil for a commit.
func (t *transaction) finishTrace() {
	now := t.context.ReadMonotonic()
	t.beginStage(tracing.CoordinatorWork)
	t.trace.Advance(tracing.CoordinatorWork, tracing.MakeInstant(now))
	if !t.slowLog.IsSlow(now, t.trace.GetDuration()) {
		return
	}
	outcome := "committed"
	if t.failure.GetReason() == reasonAmbiguous {
		outcome = "ambiguous"
	} else if t.failure != nil {
		outcome = "aborted"
	}
	t.slowLog.AddTransaction(now, &parakvv1.SlowTransaction{
		TransactionId: bytes.Clone(t.encodedID), Outcome: outcome, StageMicroseconds: slices.Clone(t.trace.Microseconds[:]),
		ClientName: t.client.Name, ClientAddress: t.client.Address, SlowestGroupId: uint32(t.slowestGroup), SlowestNodeId: uint32(t.slowestNode),
	})
}
