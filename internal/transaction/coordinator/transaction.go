package coordinator

import (
	"bytes"
	"slices"
	"time"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/base/hlc"
	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/base/metrics"
	"github.com/lemonfield-pay/parakv/internal/base/tracing"
	"github.com/lemonfield-pay/parakv/internal/storage/command"
	"github.com/lemonfield-pay/parakv/internal/transaction/commitstate"
	"github.com/lemonfield-pay/parakv/internal/transaction/router"
)

const (
	// woundGracePeriod is how long a wounded transaction that is not waiting for a lock
	// may stay open.
	woundGracePeriod = 20 * time.Millisecond
	// maxLinearKeyCount is the number of keys up to which no hash index is built.
	maxLinearKeyCount = 16
	// With maxPipelinedCount Prepares in flight, a step sends no more. Each visits those that wait at its leaseholder.
	maxPipelinedCount = 1024
	// maxQueuedStepCount allows one step for each operation and read.
	maxQueuedStepCount = parakvv1.MaxWriteCount + parakvv1.MaxReadKeyCount
)

// step is one request of a transaction. A batch is a transaction of one step.
type step struct {
	operations                    []*parakvv1.Operation
	get                           *parakvv1.GetRequest
	scan                          *parakvv1.ScanRequest
	isBatch, isCommit, isRollback bool
	// rejection replaces the content of a step that may not run.
	rejection *parakvv1.Error
	// deadline and abortAt are on the monotonic clock.
	deadline, abortAt time.Duration
	caller            Caller
	// requestBytes is the size of the encoded request, which the step's keys and values may alias. It is zero for a batch.
	requestBytes int
	// queuedBytes is the part of retainedBytes that the step's response releases.
	queuedBytes int
	// isWaiting is set once admitWait has seen the step.
	isWaiting bool
}

func (s *step) succeed(response *parakvv1.TransactionStepResponse) {
	s.caller.Respond(&parakvv1.Response{Body: &parakvv1.Response_Step{Step: response}})
}

func (s *step) hasOperations() bool { return len(s.operations) > 0 }

func (s *step) fail(failure *parakvv1.Error) { Respond(s.caller.Respond).fail(failure) }

// keyEntry is everything that the transaction has done to one key.
type keyEntry struct {
	write      kv.Write
	rangeIndex int
	// version is the committed state that was read, if write requires that version.
	version kv.Version
	// isUnsent is set while write has changes that no Prepare has carried.
	isUnsent bool
	// isValueEvicted is set if version lacks its value.
	isValueEvicted bool
	// isReserved is set once a read for update has locked the key.
	isReserved bool
	// These describe the write in the latest Prepare.
	isExpectedValueSent, isEffectSent bool
}

// canAwaitCommit reports whether the key has the lock that write needs, and a further Prepare would repeat an expected value.
func (e *keyEntry) canAwaitCommit() bool {
	return e.isExpectedValueSent && (e.isEffectSent || e.write.Effect == kv.EffectNone)
}

func (e *keyEntry) wasRead() bool { return e.write.Requires&kv.RequireVersion != 0 }

type transaction struct {
	*Coordinator
	meta        command.Transaction
	encodedID   []byte
	position    int // in transactionOrder
	recordGroup kv.GroupID
	isTwoRound  bool
	failure     *parakvv1.Error

	// steps[0] is running if isStepRunning is set.
	steps         []*step
	isStepRunning bool
	order         stepOrder
	// isClientDone is set once a commit or rollback has its response.
	isClientDone bool
	// isEndReported is set once a step has its response after the end of the transaction.
	isEndReported bool
	// isCancellationRequested makes CANCELED the failure of any abort.
	isCancellationRequested bool

	client *Client
	// connection may be nil, unless sendsHeartbeats is set.
	connection      *Connection
	sendsHeartbeats bool
	// hasUnreachableGroup is set if the transaction fails at a group that this node cannot reach.
	hasUnreachableGroup bool
	// hasWaited is set once a call has waited for a lock.
	hasWaited bool
	calls     router.CallSet

	beganAt, idleTimeout, idleSince time.Duration
	abortAfter                      hlc.Timestamp
	// commitDeadline and commitArrivedAt are zero until a commit step with anything to write is queued.
	commitDeadline, commitArrivedAt time.Duration
	woundKey                        []byte
	woundedAt                       time.Duration
	blocking                        blockingState
	contention                      contentionState

	operations []*parakvv1.Operation
	size       parakvv1.TransactionSize
	keys       []keyEntry
	keyIndexes map[string]int // nil while keys is short
	// written has the indexes in keys that operations changed since the last Prepare.
	written []int

	// batchCaller has the request of a batch, whose bytes the transaction refers to.
	batchCaller    Caller
	buffers        *transactionBuffers
	prepareBuffers *prepareBuffers

	readSet
	commitState
	balanceState
	routeState
	memoryUsage
	traceState
}

func (t *transaction) enqueue(added *step) {
	s := t.copyStep(added)
	s.abortAt = s.deadline - getAbortMargin(s.deadline-t.context.Now)
	t.traceArrival(s)
	t.steps = append(t.steps, s)
	t.requestTick()
	if s.isCommit && t.commitDeadline == 0 && (len(t.operations) > 0 || slices.ContainsFunc(t.steps, (*step).hasOperations)) {
		t.commitArrivedAt = t.context.Now
		t.commitDeadline = max(min(s.deadline, t.convertToMonotonic(t.meta.ID.Deadline)), 1)
	}
	if t.getState() == commitstate.Open {
		if failure := parakvv1.CheckLimit("queued_step_count", len(t.steps), maxQueuedStepCount); failure != nil {
			t.abort(failure)
		} else if s.isRollback && !slices.ContainsFunc(t.steps, func(queued *step) bool { return queued.isCommit }) {
			t.reportIdleRollback()
			t.abort(t.getRollbackError())
		} else {
			t.admitStep(s)
		}
	}
	t.runSteps()
	if len(t.steps) > 0 && (t.isInConflictQueue() || t.isScanQueued || (t.hasWaited && t.calls.IsWaiting())) {
		t.admitWaitingSteps()
	}
}

// getRollbackError prefers the rejection of a queued step, which may stand for a commit that the rollback follows.
func (t *transaction) getRollbackError() *parakvv1.Error {
	if index := slices.IndexFunc(t.steps, func(queued *step) bool { return queued.rejection != nil }); index >= 0 {
		return t.steps[index].rejection
	}
	return parakvv1.NewError(reasonInvalid, "transaction %v was rolled back", t.meta.ID)
}

// runSteps starts queued steps until one has to wait.
func (t *transaction) runSteps() {
	if t.isResponseHeld {
		return
	}
	for len(t.steps) > 0 && !t.isStepRunning && t.getState() == commitstate.Open {
		t.isStepRunning = true
		t.startStep(t.steps[0])
	}
	for len(t.steps) > 0 && t.getState().HasEnded() {
		t.isEndReported = true
		switch s := t.takeStep(); {
		case s.isRollback && !t.isCanceled(t.meta.ID):
			s.succeed(&parakvv1.TransactionStepResponse{})
		case t.failure != nil:
			s.fail(t.failure)
		default:
			s.fail(MakeAmbiguous(parakvv1.NewError(reasonInvalid, "transaction %v has ended, and the step was ignored", t.meta.ID), t.encodedID))
		}
	}
	if t.getState().HasEnded() && t.machine.IsReleased() {
		t.releaseBytes()
	}
	if t.isClientDone && t.machine.IsReleased() && len(t.steps) == 0 {
		t.removeTransaction(t)
	}
}

// takeStep removes the oldest step, to which the caller must respond.
func (t *transaction) takeStep() *step {
	s := t.steps[0]
	t.traceStepEnd(s)
	t.steps[0], t.steps = nil, t.steps[1:]
	t.isStepRunning, t.idleSince = false, t.context.Now
	t.isClientDone = t.isClientDone || s.isCommit || s.isRollback
	if t.addRetainedBytes(-s.queuedBytes); s.get != nil || s.scan != nil {
		t.calls.DropFinished() // Their handlers refer to the request and its rows.
		t.endLimitedScan()
	}
	return s
}

func (t *transaction) startStep(s *step) {
	t.beginStage(tracing.CoordinatorPacing)
	if s.rejection != nil {
		t.abort(s.rejection)
		return
	}
	if !t.checkAfterTimestamp() || !t.passConflictLimit(s) {
		return
	}
	t.refreshRoutes()
	if !t.applyOperations(s.operations) {
		return
	}
	if t.machine.CountUnreplicated() >= maxPipelinedCount {
		t.written = t.written[:0] // The commit sends all unsent keys.
	}
	if !t.startPieces(s) {
		t.finishStep(s)
	}
}

// finishStep sends the remaining writes, and starts the action of s.
func (t *transaction) finishStep(s *step) {
	if s.isCommit {
		t.commit()
		return
	}
	if !t.pipelineWrites(t.written) {
		return
	}
	t.beginStage(tracing.Read)
	switch t.written = t.written[:0]; {
	case s.get != nil:
		t.runGet(s)
	case s.scan != nil:
		t.runScan(s)
	default:
		t.takeStep().succeed(&parakvv1.TransactionStepResponse{})
	}
}

// applyOperations folds operations into the writes. It aborts and returns false
// if one is invalid or cannot succeed.
func (t *transaction) applyOperations(operations []*parakvv1.Operation) bool {
	if failure := t.size.CheckAddedCount(len(operations)); failure != nil {
		t.abort(failure)
		return false
	}
	for _, operation := range operations {
		if failure := t.size.AddOperation(operation); failure != nil {
			t.abort(failure)
			return false
		}
		t.context.Directory.PrefetchRoute(operation.Key)
	}
	t.keys, t.written = slices.Grow(t.keys, len(operations)), slices.Grow(t.written, len(operations))
	t.operations = slices.Grow(t.operations, len(operations))
	for _, operation := range operations {
		t.operations = append(t.operations, operation)
		index := t.getOrCreateKeyIndex(operation.Key)
		entry := &t.keys[index]
		if operation.WithResult {
			t.balanceRequests = append(t.balanceRequests, balanceRequest{operationIndex: len(t.operations) - 1, keyIndex: index})
		}
		isLocalCheck := entry.write.Overwrites() && operation.Type >= parakvv1.OperationType_OPERATION_TYPE_CHECK_VALUE
		if !entry.write.Fold(operation) {
			t.abortForCondition(operation.Key, parakvv1.NewError(reasonInvalid,
				"operation %d: the sum of the deltas on one key overflows a 128-bit integer", len(t.operations)-1))
			return false
		}
		if !isLocalCheck {
			if entry.isUnsent = true; !entry.canAwaitCommit() {
				t.written = append(t.written, index)
			}
		}
	}
	return true
}

// getOrCreateKeyIndex returns the index of key in t.keys, and adds it if it is absent.
func (t *transaction) getOrCreateKeyIndex(key []byte) int {
	if t.keyIndexes == nil && len(t.keys) > maxLinearKeyCount {
		t.keyIndexes = make(map[string]int, cap(t.keys))
		for index := range t.keys {
			t.keyIndexes[string(t.keys[index].write.Key)] = index
		}
	}
	if t.keyIndexes != nil {
		if index, found := t.keyIndexes[string(key)]; found {
			return index
		}
		t.keyIndexes[string(key)] = len(t.keys)
	} else {
		for index := range t.keys {
			if bytes.Equal(t.keys[index].write.Key, key) {
				return index
			}
		}
	}
	t.keys = append(t.keys, keyEntry{})
	entry := &t.keys[len(t.keys)-1]
	entry.write.Key, entry.rangeIndex = key, t.context.Directory.FindRangeIndex(key)
	return len(t.keys) - 1
}

func (t *transaction) getGroup(entry *keyEntry) kv.GroupID {
	if t.indexedVersion != t.context.Directory.Version {
		return t.context.Directory.FindGroup(entry.write.Key) // A split or a merge may have shifted rangeIndex.
	}
	return t.context.Directory.GetRangeGroup(entry.rangeIndex)
}

// checkWound aborts a wounded transaction that could be part of a deadlock,
// because it waits for a lock, or that the client keeps open. Any other is about
// to finish, which releases its locks just as soon.
func (t *transaction) checkWound() {
	if t.woundKey != nil && t.deferredAbort != nil {
		t.resumeAbort()
	}
	if t.woundKey == nil || !t.getState().CanAbort() {
		return
	}
	if t.calls.IsWaiting() || (t.isKeptOpen() && t.context.Now-t.woundedAt >= woundGracePeriod) {
		t.context.Metrics.Count(metrics.TransactionWounded)
		t.abort(newConflictError(t.woundKey, "an older transaction needs the lock on"))
	}
}

func (t *transaction) tick(clusterTime hlc.Timestamp) {
	now := t.context.Now
	switch {
	case t.isResponseHeld:
	case t.deferredAbort != nil:
		if now >= t.deferredAbort.resumeAt || t.isAbortUrgent() {
			t.resumeAbort()
		}
	case t.getState() == commitstate.Aborting && (t.isCommitLate(parakvv1.MinCommitTimeout) || slices.ContainsFunc(t.steps, func(s *step) bool { return now >= s.deadline })):
		// A step that arrived after the confirmation began may have an earlier deadline.
		t.calls.Cancel(t.router)
		t.fail(parakvv1.NewError(reasonUnavailable, "transaction %v was aborted, and its failed condition was not confirmed before a step's deadline", t.meta.ID))
	case !t.getState().CanAbort():
		// A failure is kept for a while, for the next step of the client.
		if t.getState().HasEnded() && t.machine.IsReleased() && (clusterTime > t.meta.ID.Deadline || now-t.idleSince > 2*t.idleTimeout) {
			t.removeTransaction(t)
		}
	case (clusterTime > t.abortAfter || t.hasOverdueStep()) && !t.isAwaitingSlowSyncs():
		t.context.Metrics.Count(metrics.TransactionTimedOut)
		t.abort(parakvv1.NewError(reasonUnavailable, "transaction %v reached its deadline before it could commit", t.meta.ID))
	case t.isCommitLate(t.getMinCommitTimeout()) && !t.isAwaitingSyncs():
		t.abortLateCommit()
	case t.isInConflictQueue() && now >= t.contention.expiresAt:
		t.abortAtConflictLimit()
	case len(t.steps) == 0 && now >= t.getIdleDeadline():
		t.context.Metrics.Count(metrics.TransactionTimedOut)
		t.reportLimitReached()
		t.abort(parakvv1.NewError(reasonUnavailable, "transaction %v was idle for longer than idle_timeout=%v", t.meta.ID, t.idleTimeout))
	default:
		t.checkWound()
		t.checkCutOffCalls()
		t.checkSilentWaiter()
		t.checkIdleMemory()
	}
}
