package coordinator

import (
	"time"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/base/metrics"
	"github.com/lemonfield-pay/parakv/internal/base/tracing"
	"github.com/lemonfield-pay/parakv/internal/network/wire"
	"github.com/lemonfield-pay/parakv/internal/storage/command"
	"github.com/lemonfield-pay/parakv/internal/transaction/commitstate"
	"github.com/lemonfield-pay/parakv/internal/transaction/router"
)

// recordTimeout is how long the coordinator tries to mark a transaction
// COMMITTED after it has responded. Recovery takes over from there.
const recordTimeout = 2 * time.Second

// decideCall is a Decide and the call that carries it.
type decideCall struct {
	call    router.Call
	request wire.Decide
}

// applyEvent steps the state machine and performs its actions, which may apply further events.
func (t *transaction) applyEvent(event commitstate.Event) {
	var outbox commitstate.Outbox
	t.machine.Step(event, &outbox)
	t.performActions(&outbox)
}

func (t *transaction) performActions(outbox *commitstate.Outbox) {
	for _, action := range outbox.ListActions() {
		switch action {
		case commitstate.CancelCalls:
			t.calls.Cancel(t.router)
		case commitstate.FreePrepares:
			t.freePrepares()
		case commitstate.DecideCommit:
			t.sendDecide(command.MakeCommit(t.machine.GetTimestamp()))
		case commitstate.DecideAbort:
			t.sendDecide(command.MakeAbort())
		case commitstate.NotifyAbort:
			t.notifyAbort()
		case commitstate.ResolveLocks:
			t.resolveLocks()
		case commitstate.RespondCommitted:
			t.respondCommitted()
		case commitstate.RespondAmbiguous:
			t.respondAmbiguous()
		case commitstate.ReportAbort:
			t.reportAbort()
		case commitstate.Release:
			t.runSteps()
		}
	}
}

func (t *transaction) getState() commitstate.State { return t.machine.GetState() }

func (t *transaction) sendDecide(decision command.Decision) {
	deadline, mayWait := t.context.Now+recordTimeout, !t.isResolutionUrgent
	if t.getState() == commitstate.Deciding {
		t.beginStage(tracing.SecondRound)
		// A commit may be ambiguous only after lost contact, and the router ends the call if the group is unavailable.
		deadline, mayWait = max(t.steps[0].deadline, t.context.Now)+parakvv1.MaxCommitOverrun, false
	}
	t.decide.request = wire.Decide{Decide: command.Decide{ID: t.meta.ID, RecordKey: t.meta.RecordKey, Decision: decision, Record: t.record}, MayWait: mayWait}
	t.decide.call = router.Call{Group: t.recordGroup, Request: &t.decide.request, Deadline: deadline, Handle: t.buffers.handleRecordOutcome, MayWait: mayWait}
	t.decide.call.ExtendsDeadline = t.getState() != commitstate.Deciding
	t.router.Start(&t.decide.call)
}

func (t *transaction) handleRecordOutcome(response wire.Message) {
	if outcome, hasResponse := response.(*wire.Outcome); hasResponse {
		t.resolution.Outcome = *outcome
	}
	outcome := &t.resolution.Outcome
	switch {
	case outcome.Status != wire.StatusCommitted:
	case t.getState() == commitstate.Committed:
		t.finishStage(metrics.StageRecord)
	case !t.decide.request.IsCommit():
		t.context.Metrics.Count(metrics.AbortFoundCommitted)
	}
	t.applyEvent(commitstate.Event{Kind: commitstate.RecordResponded, Status: outcome.Status, Timestamp: outcome.Timestamp})
}

func (t *transaction) respondCommitted() {
	t.context.Metrics.Count(metrics.TransactionCommitted)
	if t.machine.IsReleased() {
		t.context.Metrics.Count(metrics.OneEntryCommit)
	}
	t.finishStage(metrics.StageCommit)
	t.beginStage(tracing.ClockWait)
	t.reportCommit()
	t.forgetUnknownGates()
	t.recordOutcome(nil)
	if len(t.balanceRequests) > 0 {
		t.beginStage(tracing.Read)
		t.startBalanceRead()
	}
	t.respondAfterAddClocks()
}

func (t *transaction) respondAmbiguous() {
	t.context.Metrics.Count(metrics.TransactionAmbiguous)
	failure := parakvv1.NewError(reasonAmbiguous, "the outcome of transaction %v is unknown: group %d, which holds its record, did not respond in time", t.meta.ID, t.recordGroup)
	failure.TransactionId = t.encodedID
	t.failSteps(failure)
}

func (t *transaction) finishStage(stage metrics.Stage) {
	t.context.Metrics.Observe(stage, t.context.Now-t.stageStartedAt)
	t.stageStartedAt = t.context.Now
}

// resolveLocks follows the record's response. Without one, the transaction has nothing to commit.
func (t *transaction) resolveLocks() {
	r := &t.resolution
	if r.Outcome.Status == wire.StatusUnknown {
		r.Outcome.Status = wire.StatusAborted
	}
	r.ID, r.RecordKey, r.Locks, r.MayWait = t.meta.ID, t.meta.RecordKey, t, r.Outcome.Status == wire.StatusCommitted && !t.isResolutionUrgent
	t.resolver.Start(r)
}

// FinishResolution implements recovery.LockHolder.
func (t *transaction) FinishResolution() {
	if t.resolution.Outcome.Status == wire.StatusCommitted {
		t.finishStage(metrics.StageResolution)
	}
	t.applyEvent(commitstate.Event{Kind: commitstate.ResolutionFinished})
}
