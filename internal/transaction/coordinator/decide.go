package coordinator

import (
	"fmt"
	"time"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/base/hlc"
	"github.com/lemonfield-pay/parakv/internal/base/metrics"
	"github.com/lemonfield-pay/parakv/internal/network/wire"
	"github.com/lemonfield-pay/parakv/internal/storage/command"
	"github.com/lemonfield-pay/parakv/internal/transaction/recovery"
	"github.com/lemonfield-pay/parakv/internal/transaction/router"
)

const (
	// recordTimeout is how long the coordinator tries to mark a transaction
	// COMMITTED after it has responded. Recovery takes over from there.
	recordTimeout = 2 * time.Second
	// responseGracePeriod is how long past a commit's deadline the coordinator still waits
	// for the record, to give a definite response.
	responseGracePeriod = 500 * time.Millisecond
)

// decideCall is a Decide and the call that carries it.
type decideCall struct {
	call    router.Call
	request wire.Decide
}

// commitIfReplicated responds to the client at the implicit commit, and only then marks the
// record COMMITTED and resolves the locks.
func (t *transaction) commitIfReplicated() {
	switch {
	case t.unreplicatedCount > 0:
	case t.state == stateCommitting && t.record != nil:
		t.requestOutcome(command.MakeCommit(t.maxLockTimestamp), func() {
			t.fail(parakvv1.NewError(reasonUnavailable, "transaction %v was aborted by recovery", t.meta.ID))
		})
	case t.state == stateStaged && t.isOneEntry:
		t.freePrepares()
		t.context.Metrics.Count(metrics.OneEntryCommit)
		t.isReleased = true
		t.respondCommitted(t.maxLockTimestamp)
	case t.state == stateStaged:
		t.freePrepares()
		t.respondCommitted(t.maxLockTimestamp)
		t.sendDecide(command.MakeCommit(t.maxLockTimestamp), t.context.Now+recordTimeout, t.buffers.handleRecordOutcome)
	}
}

func (t *transaction) sendDecide(decision command.Decision, deadline time.Duration, handle router.Handler) {
	mayWait := t.state == stateCommitted && !t.hasOverwrites
	t.decide.request = wire.Decide{Decide: command.Decide{ID: t.meta.ID, RecordKey: t.meta.RecordKey, Decision: decision, Record: t.record}, MayWait: mayWait}
	t.decide.call = router.Call{Group: t.recordGroup, Request: &t.decide.request, Deadline: deadline, Handle: handle, MayWait: mayWait}
	t.router.Start(&t.decide.call)
}

// handleRecordOutcome follows the Decide of an implicitly committed transaction.
func (t *transaction) handleRecordOutcome(response wire.Message) {
	outcome, hasResponse := response.(*wire.Outcome)
	if !hasResponse || outcome.Status == wire.StatusExpired {
		t.markReleased()
		return
	}
	if outcome.Status != wire.StatusCommitted || outcome.Timestamp != t.maxLockTimestamp {
		panic(fmt.Sprintf("transaction %v was implicitly committed at commit_timestamp=%d, but its record has status=%d and timestamp=%d",
			t.meta.ID, t.maxLockTimestamp, outcome.Status, outcome.Timestamp))
	}
	t.finishStage(metrics.StageRecord)
	t.releaseLocks(outcome)
}

// requestOutcome proposes a decision to the record and follows its outcome, which differs
// if a recovery was first.
func (t *transaction) requestOutcome(decision command.Decision, onAborted func()) {
	t.enterState(stateDeciding)
	t.sendDecide(decision, t.steps[0].deadline+responseGracePeriod, func(response wire.Message) {
		outcome, hasResponse := response.(*wire.Outcome)
		switch {
		case hasResponse && outcome.Status == wire.StatusCommitted:
			if !decision.IsCommit() {
				t.context.Metrics.Count(metrics.AbortFoundCommitted)
			}
			t.respondCommitted(outcome.Timestamp)
			t.releaseLocks(outcome)
		case hasResponse && outcome.Status == wire.StatusAborted:
			t.enterState(stateAborting)
			t.releaseLocks(outcome)
			onAborted()
		default:
			failure := parakvv1.NewError(reasonAmbiguous, "the outcome of transaction %v is unknown: group %d, which holds its record, did not respond in time", t.meta.ID, t.recordGroup)
			failure.TransactionId, t.isReleased = t.encodedID, true
			t.fail(failure)
		}
	})
}

func (t *transaction) respondCommitted(commitTimestamp hlc.Timestamp) {
	t.enterState(stateCommitted)
	t.context.Metrics.Count(metrics.TransactionCommitted)
	t.finishStage(metrics.StageCommit)
	t.responses.respondCommitted(t.takeStep(), commitTimestamp)
	t.runSteps()
}

func (t *transaction) finishStage(stage metrics.Stage) {
	t.context.Metrics.Observe(stage, t.context.Now-t.stageStartedAt)
	t.stageStartedAt = t.context.Now
}

// releaseLocks resolves the locks in the background.
func (t *transaction) releaseLocks(outcome *wire.Outcome) {
	t.resolution = recovery.Resolution{
		ID: t.meta.ID, RecordKey: t.meta.RecordKey, Outcome: *outcome, Locks: t, MayWait: outcome.Status == wire.StatusCommitted && !t.hasOverwrites,
	}
	t.resolver.Start(&t.resolution)
}

// FinishResolution implements recovery.LockHolder.
func (t *transaction) FinishResolution() {
	if t.resolution.Outcome.Status == wire.StatusCommitted {
		t.finishStage(metrics.StageResolution)
	}
	t.markReleased()
}

func (t *transaction) markReleased() {
	t.isReleased = true
	t.runSteps()
}
