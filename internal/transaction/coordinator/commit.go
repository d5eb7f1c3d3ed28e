package coordinator

import (
	"math"
	"time"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/base/hlc"
	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/network/wire"
	"github.com/lemonfield-pay/parakv/internal/storage/command"
	"github.com/lemonfield-pay/parakv/internal/transaction/commitstate"
	"github.com/lemonfield-pay/parakv/internal/transaction/recovery"
	"github.com/lemonfield-pay/parakv/internal/transaction/router"
)

const (
	// noDeadline is for Prepares, which end with their transaction.
	noDeadline = time.Duration(math.MaxInt64)
)

type commitState struct {
	machine      commitstate.Machine
	lastSequence command.Sequence
	addStamps    []addStamp
	// hasWaivedStamps is set once a leaseholder may have been told that addStamps will prove nothing.
	hasWaivedStamps bool
	// afterTimestamp is the client's after_timestamp until the clock has passed it, and otherwise zero.
	afterTimestamp hlc.Timestamp
	// isResponseHeld is set from the commit until its response, during which the transaction keeps its steps and keys.
	isResponseHeld bool
	// lockedGroups has every group that may hold a lock, with duplicates.
	lockedGroups []kv.GroupID
	// unsentSpans is nil, or the parts of readSpans that no piece has sent. It then has at least one.
	unsentSpans []kv.Span
	// isResolutionUrgent is set if a request waits for it, or is likely to: unless every key is added to or created, and none was read.
	isResolutionUrgent bool
	// record is the COMMITTED record of the two-round protocol or of a read-only commit.
	record *command.Record
	// stageStartedAt is the start of the current metrics.Stage.
	stageStartedAt time.Duration
	decide         decideCall
	// resolution holds the record's response from its arrival.
	resolution recovery.Resolution
	abortCause abortCause
	// deferredAbort is set from deferAbort until resumeAbort.
	deferredAbort *deferredAbort
	// deferredRejection is set while a fenced rejection waits for the result of the first operation.
	deferredRejection *wire.PrepareResult
	// awaitingGroups have asked for the commit timestamp.
	awaitingGroups []awaitingGroup
}

// prepareCall is a Prepare and the call that carries it.
type prepareCall struct {
	call    router.Call
	request wire.Prepare
}

// pipelineWrites sends the writes at keyIndexes without waiting for them. It aborts and
// returns false if one is for a group without a majority, or if they exceed a limit.
func (t *transaction) pipelineWrites(keyIndexes []int) bool {
	if !t.checkWriteAvailability(keyIndexes) || !t.checkWriteGates(keyIndexes) {
		return false
	}
	return t.pipelinePrepares(t.buildPrepares(keyIndexes, nil, false))
}

func (t *transaction) pipelinePrepares(prepares []prepareCall) bool {
	if !t.admitPrepares(prepares) {
		return false
	}
	t.sendPrepares(prepares, commitstate.PreparesSent)
	return true
}

// commit sends the remaining writes, the validation of the reads and the STAGING
// record at the same time. The transaction is committed once they are all replicated.
func (t *transaction) commit() {
	t.stageStartedAt = t.context.Now
	t.traceCommitStart()
	if len(t.operations) == 0 {
		t.commitReadOnly()
		return
	}
	t.applyEvent(commitstate.Event{Kind: commitstate.CommitRequested})
	t.renewOldAdds()
	t.watchAdds()
	t.listUnsentKeys()
	if len(t.readSpans) > 0 {
		t.mergeReadSpans()
	}
	for index := range t.keys {
		write := &t.keys[index].write
		t.isResolutionUrgent = t.isResolutionUrgent || t.keys[index].wasRead() || (!write.IsCommutative() && !write.IsInsertion())
	}
	t.stageCommit()
}

// commitReadOnly needs no validation, because it commits at the timestamp of the reads. It writes a
// COMMITTED record without locks, because an outcome query takes a missing outcome for an abort.
func (t *transaction) commitReadOnly() {
	if t.refreshRoutes(); t.router.IsUnavailable(t.recordGroup) {
		t.abort(newUnavailableError(t.router, t.recordGroup))
		return
	}
	if !t.checkGate(t.recordGroup, wire.ClassOutcome) {
		return
	}
	timestamp := t.getReadTimestamp()
	t.record, t.isResolutionUrgent = &command.Record{DirectoryVersion: t.context.Directory.Version, MinTimestamp: timestamp}, true
	t.applyEvent(commitstate.Event{Kind: commitstate.ReadOnlyCommitRequested, Timestamp: timestamp})
}

// listUnsentKeys sets t.written to the keys that a commit must still lock, those that were only read included.
func (t *transaction) listUnsentKeys() {
	t.written = t.written[:0]
	for index := range t.keys {
		if t.keys[index].isUnsent {
			t.written = append(t.written, index)
		}
	}
}

func (t *transaction) stageCommit() {
	if t.isCommitLate(t.getMinCommitTimeout()) {
		t.abortLateCommit()
		return
	}
	t.refreshRoutes()
	if !t.checkCommitAvailability(t.buffers.stageCommit) || !t.checkCommitGates() {
		return
	}
	if t.router.HasBacklog() && len(t.lockedGroups) == 0 {
		t.waitForRoute(t.recordGroup, t.buffers.stageCommit)
		return
	}
	t.isTwoRound = t.isTwoRound || t.dependsOnUnknownGate()
	spans := t.readSpans
	if t.unsentSpans != nil {
		spans = t.unsentSpans
	}
	prepares, kind := t.buildPrepares(t.written, spans, !t.isTwoRound), commitstate.RecordStaged
	switch {
	case t.isTwoRound:
		t.record, kind = t.completeRecord(t.allocateRecord()), commitstate.FirstRoundSent
	case len(prepares) == 1 && len(t.lockedGroups) == 0:
		prepares[0].request.OneEntry, kind = true, commitstate.OneEntrySent
	default:
		prepares[0].request.Staging = t.buildStagingRecord(prepares[1:])
	}
	if t.admitPrepares(prepares) {
		t.sendPrepares(prepares, kind)
	}
}

func (t *transaction) sendPrepares(prepares []prepareCall, kind commitstate.EventKind) {
	for index := range prepares {
		call, handle := &prepares[index].call, t.selectPrepareHandler(&prepares[index].request)
		call.Request, call.Deadline, call.Handle, call.OnWaiting = &prepares[index].request, noDeadline, handle, t.buffers.handleWaiting
		prepares[index].request.IsUnstaged = kind == commitstate.PreparesSent || kind == commitstate.FirstRoundSent
		t.lockedGroups = append(t.lockedGroups, call.Group)
		t.calls.Start(t.router, call)
	}
	t.applyEvent(commitstate.Event{Kind: kind, PrepareCount: len(prepares)})
}

func (t *transaction) handlePrepareResult(response wire.Message) {
	if moved, isMoved := response.(*router.Moved); isMoved {
		t.handleMovedPrepare(moved)
		return
	}
	if disputed, isDisputed := response.(*wire.RowDisputed); isDisputed {
		t.abort(newDisputedRowError(t.context.Directory.FindGroup(disputed.Key), disputed))
		return
	}
	result, hasResponse := response.(*wire.PrepareResult)
	t.tracePrepareResult(result)
	switch {
	case !hasResponse:
		t.abort(t.newPrepareTimeoutError())
	case result.Status == wire.PrepareReplicated:
		t.applyEvent(commitstate.Event{Kind: commitstate.PrepareReplicated, Timestamp: result.LockTimestamp})
		t.resumeRejection()
	case result.Status == wire.PrepareConflict || result.Status == wire.PrepareConditionFailed || result.Status == wire.PrepareQueueFull:
		t.handleRejection(result)
	case result.Status == wire.PrepareRefused:
		t.abortForRefusal(result)
	case result.Status == wire.PrepareOverloaded:
		t.abort(parakvv1.NewError(parakvv1.ErrorReason_ERROR_REASON_OVERLOADED,
			"transaction %v writes to a group whose lock budget is used by other unfinished transactions; retry, or run fewer large transactions at a time", t.meta.ID))
	default:
		t.abort(parakvv1.NewError(reasonUnavailable, "transaction %v was aborted by recovery or reached its deadline", t.meta.ID))
	}
}

// handleWaiting follows the notice that a Prepare or a read waits for a lock.
func (t *transaction) handleWaiting() {
	t.traceLockWait()
	if t.limitedScan != nil {
		t.limitedScan.releaseScanSlot()
	}
	t.resumeRejection()
	t.checkWound()
	t.hasWaited = true
	t.admitWaitingSteps()
}

// admitWaitingSteps passes the queued steps that it has not seen to admitWait.
func (t *transaction) admitWaitingSteps() {
	for index := len(t.steps) - 1; index >= 0 && !t.steps[index].isWaiting; index-- {
		t.steps[index].isWaiting = true
		if failure := t.admitWait(t.steps[index].caller); failure != nil && t.getState().CanAbort() {
			t.abort(failure)
			return
		}
	}
}
