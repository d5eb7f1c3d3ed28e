package coordinator

import (
	"fmt"
	"math"
	"time"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/base/hlc"
	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/base/metrics"
	"github.com/lemonfield-pay/parakv/internal/network/wire"
	"github.com/lemonfield-pay/parakv/internal/storage/command"
	"github.com/lemonfield-pay/parakv/internal/transaction/recovery"
	"github.com/lemonfield-pay/parakv/internal/transaction/router"
)

const (
	// recordTimeout is how long the coordinator tries to mark a transaction
	// COMMITTED after it has answered. Recovery takes over from there.
	recordTimeout = 2 * time.Second
	// responseGracePeriod is how long past a commit's deadline the coordinator still waits
	// for the record, to give a definite response.
	responseGracePeriod = 500 * time.Millisecond
	// noDeadline is for Prepares, which end with their transaction.
	noDeadline = time.Duration(math.MaxInt64)
)

type commitState struct {
	lastSequence command.Sequence
	// unlandedCount is the number of Prepares that are sent and not acknowledged.
	unlandedCount int
	// maxLockTimestamp is the highest acknowledged lock timestamp. It ends as the commit timestamp.
	maxLockTimestamp hlc.Timestamp
	// lockedGroups has every group that may hold a lock, with duplicates.
	lockedGroups []kv.GroupID
	// mayBeCommitted is set once a request is sent that can commit the
	// transaction. From then on only the record can abort it.
	mayBeCommitted bool
	isOneEntry     bool
	// hasOverwrites is set unless every key is added to or created, and none was read.
	hasOverwrites bool
	// record is the two-round protocol's COMMITTED record.
	record          *command.Record
	commitStartedAt time.Duration
}

// prepareCall is a Prepare and the call that carries it.
type prepareCall struct {
	call    router.Call
	request wire.Prepare
}

// pipelineWrites sends the new writes without waiting for them. It aborts and
// returns false if one is for a group without a majority, or if they exceed a limit.
func (t *transaction) pipelineWrites() bool {
	if !t.checkAvailability(t.written, nil) {
		return false
	}
	prepares := t.buildPrepares(t.written, nil, false)
	if !t.admitPrepares(prepares) {
		return false
	}
	t.sendPrepares(prepares)
	t.written = t.written[:0]
	return true
}

// commit sends the remaining writes, the validation of the reads and the STAGING
// record at the same time. The transaction is committed once they have all landed.
func (t *transaction) commit() {
	t.phase, t.commitStartedAt = phaseCommitting, t.context.Now
	if len(t.operations) == 0 {
		t.respondCommitted(t.getReadTimestamp())
		t.releaseLocks(&wire.Outcome{}, func() {})
		return
	}
	t.written = t.written[:0]
	for index := range t.keys {
		if t.keys[index].isUnsent {
			t.written = append(t.written, index)
		}
		write := &t.keys[index].write
		t.hasOverwrites = t.hasOverwrites || t.keys[index].wasRead() || (!write.IsCommutative() && !write.IsInsertion())
	}
	t.stageCommit()
}

func (t *transaction) stageCommit() {
	t.refreshRoutes()
	if !t.checkAvailability(t.written, t.stageCommit) {
		return
	}
	prepares := t.buildPrepares(t.written, t.readSpans, !t.isTwoRound)
	switch {
	case t.isTwoRound:
		t.record = t.buildRecord(nil)
	case len(prepares) == 1 && len(t.lockedGroups) == 0:
		prepares[0].request.OneEntry, t.isOneEntry, t.mayBeCommitted = true, true, true
	default:
		prepares[0].request.Staging, t.mayBeCommitted = t.buildStagingRecord(prepares[1:]), true
	}
	if t.admitPrepares(prepares) {
		t.sendPrepares(prepares)
		t.checkLanded()
	}
}

// checkAvailability reports whether the keys' groups and the record's group all
// have a leaseholder. It aborts if one has had none for long. For a commit it
// also waits out a failover and then calls retry, because locks that were taken
// meanwhile would block keys in healthy groups.
func (t *transaction) checkAvailability(keyIndexes []int, retry func()) bool {
	isAvailable := func(group kv.GroupID) bool {
		if t.router.IsRouted(group) {
			return true
		}
		if t.router.IsUnavailable(group) {
			t.abort(newUnavailableError(group))
			return false
		}
		if retry != nil {
			t.calls.Start(t.router, &router.Call{Group: group, Deadline: noDeadline, Handle: func(wire.Message) { retry() }})
		}
		return retry == nil
	}
	for _, index := range keyIndexes {
		if !isAvailable(t.getGroup(&t.keys[index])) {
			return false
		}
	}
	return len(keyIndexes) == 0 && retry == nil || isAvailable(t.recordGroup)
}

// buildPrepares returns one Prepare per group for the unsent keys and the spans.
// If hasRecord is set, the first is for the record's group, even if it is empty.
func (t *transaction) buildPrepares(keyIndexes []int, spans []kv.Span, hasRecord bool) []prepareCall {
	t.groupIndexes.reset()
	var buffer [16]groupShare
	shares := buffer[:0]
	getOrCreateShare := func(group kv.GroupID) *groupShare {
		index, isNew := t.groupIndexes.getOrCreateIndex(int(group))
		if isNew {
			shares = append(shares, groupShare{group: group})
		}
		return &shares[index]
	}
	if hasRecord {
		getOrCreateShare(t.recordGroup)
	}
	for _, index := range keyIndexes {
		getOrCreateShare(t.getGroup(&t.keys[index])).writeCount++
	}
	for _, span := range spans {
		for group, part := range t.context.Directory.SplitSpan(span) {
			share := getOrCreateShare(group)
			share.spans = append(share.spans, part)
		}
	}
	prepares, writes := t.allocatePrepares(len(shares), len(keyIndexes))
	for index, share := range shares {
		t.lastSequence++
		prepares[index].call.Group = share.group
		prepares[index].request = wire.Prepare{Prepare: command.Prepare{Transaction: t.meta, Sequence: t.lastSequence, Writes: writes[:0:share.writeCount], ReadSpans: share.spans}}
		prepares[index].request.Generation = t.context.Directory.Groups[share.group].Generation
		if len(share.spans) > 0 {
			prepares[index].request.ReadTimestamp = t.validThrough
		}
		writes = writes[share.writeCount:]
	}
	for _, keyIndex := range keyIndexes {
		if entry := &t.keys[keyIndex]; entry.isUnsent {
			index, _ := t.groupIndexes.getOrCreateIndex(int(t.getGroup(entry)))
			prepares[index].request.Writes, entry.isUnsent = append(prepares[index].request.Writes, entry.write), false
		}
	}
	return prepares
}

type groupShare struct {
	group      kv.GroupID
	writeCount int
	spans      []kv.Span
}

// buildStagingRecord lists the Prepares that are still in flight and those that
// are sent with the record. Acknowledged ones contribute only their lock timestamps.
func (t *transaction) buildStagingRecord(others []prepareCall) *command.Record {
	inFlight := make([]command.InFlightWrite, 0, t.unlandedCount+len(others))
	list := func(prepare *wire.Prepare) {
		inFlight = append(inFlight, command.InFlightWrite{Key: prepare.GetLocator(), Sequence: prepare.Sequence})
	}
	for _, prepare := range t.unsentParts {
		list(prepare)
	}
	for call := range t.calls.IterateOutstanding() {
		if prepare, isPrepare := call.Request.(*wire.Prepare); isPrepare {
			list(prepare)
		}
	}
	for index := range others {
		list(&others[index].request)
	}
	return t.buildRecord(inFlight)
}

func (t *transaction) buildRecord(inFlight []command.InFlightWrite) *command.Record {
	return &command.Record{InFlight: inFlight, LockKeys: t.listLockKeys(inFlight), DirectoryVersion: t.context.Directory.Version, MinTimestamp: t.maxLockTimestamp}
}

// listLockKeys returns a key in each range with a lock, except the ranges of the
// record and of the listed writes.
func (t *transaction) listLockKeys(listed []command.InFlightWrite) [][]byte {
	directory := t.context.Directory
	t.rangeIndexes.reset()
	t.rangeIndexes.getOrCreateIndex(directory.FindRangeIndex(t.meta.RecordKey))
	for _, write := range listed {
		t.rangeIndexes.getOrCreateIndex(directory.FindRangeIndex(write.Key))
	}
	var buffer [bufferedKeyCount][]byte
	keys := buffer[:0]
	for index := range t.keys {
		if _, isNew := t.rangeIndexes.getOrCreateIndex(t.keys[index].rangeIndex); isNew {
			keys = append(keys, t.keys[index].write.Key)
		}
	}
	for _, span := range t.readSpans {
		for index, end := directory.FindRangeIndexes(span); index < end; index++ {
			if _, isNew := t.rangeIndexes.getOrCreateIndex(index); isNew {
				keys = append(keys, directory.GetRangeSpan(index).Intersect(span).Start)
			}
		}
	}
	return append([][]byte(nil), keys...)
}

func (t *transaction) sendPrepares(prepares []prepareCall) {
	handle, onWaiting := t.handlePrepareResult, t.checkWound
	for index := range prepares {
		call := &prepares[index].call
		call.Request, call.Deadline, call.Handle, call.OnWaiting = &prepares[index].request, noDeadline, handle, onWaiting
		t.lockedGroups = append(t.lockedGroups, call.Group)
		t.unlandedCount++
		t.calls.Start(t.router, call)
	}
}

func (t *transaction) handlePrepareResult(response wire.Message) {
	if moved, isMoved := response.(*router.Moved); isMoved {
		t.handleMovedPrepare(moved)
		return
	}
	result, hasResponse := response.(*wire.PrepareResult)
	switch {
	case !hasResponse:
		t.abort(parakvv1.NewError(reasonUnavailable, "transaction %v writes to a group without a reachable majority", t.meta.ID))
	case result.Status == wire.PrepareLanded:
		t.unlandedCount--
		t.maxLockTimestamp = max(t.maxLockTimestamp, result.LockTimestamp)
		t.checkLanded()
	case result.Status == wire.PrepareConflict:
		t.abort(newChangedKeyError(result.Key))
	case result.Status == wire.PrepareDiskFull:
		t.abort(parakvv1.NewError(parakvv1.ErrorReason_ERROR_REASON_DISK_FULL,
			"the disk of node %d is nearly full, so its ranges accept only reads and deletes; free space on it, add nodes, or stop it", result.FullNode))
	case result.Status == wire.PrepareOverloaded:
		t.abort(parakvv1.NewError(parakvv1.ErrorReason_ERROR_REASON_OVERLOADED,
			"transaction %v writes to a group whose lock budget is used by other unfinished transactions; retry, or run fewer large transactions at a time", t.meta.ID))
	case result.Status == wire.PrepareFenced:
		t.abortWithProof(result.Key)
	case result.Status == wire.PrepareConditionFailed:
		t.abortForCondition(result.Key, nil)
	default:
		t.abort(parakvv1.NewError(reasonUnavailable, "transaction %v was aborted by recovery or reached its deadline", t.meta.ID))
	}
}

// checkLanded answers the client at the implicit commit, and only then marks the
// record COMMITTED and resolves the locks.
func (t *transaction) checkLanded() {
	if t.unlandedCount > 0 || t.phase != phaseCommitting || (!t.mayBeCommitted && t.record == nil) {
		return
	}
	decide := &wire.Decide{Decide: command.Decide{ID: t.meta.ID, RecordKey: t.meta.RecordKey, Decision: command.MakeCommit(t.maxLockTimestamp), Record: t.record}}
	if t.isTwoRound {
		t.mayBeCommitted = true
		t.decide(decide, func() {
			t.fail(parakvv1.NewError(reasonUnavailable, "transaction %v was aborted by recovery", t.meta.ID))
		})
		return
	}
	t.freePrepares()
	if t.isOneEntry {
		t.context.Metrics.Count(metrics.OneEntryCommit)
		t.freeBuffers()
		t.isReleased = true
		t.respondCommitted(t.maxLockTimestamp)
		return
	}
	t.respondCommitted(t.maxLockTimestamp)
	respondedAt := t.context.Now
	t.router.Call(t.recordGroup, decide, respondedAt+recordTimeout, func(response wire.Message) {
		outcome, hasResponse := response.(*wire.Outcome)
		if !hasResponse || outcome.Status == wire.StatusExpired {
			t.markReleased()
			return
		}
		if outcome.Status != wire.StatusCommitted || outcome.Timestamp != t.maxLockTimestamp {
			panic(fmt.Sprintf("transaction %v was implicitly committed at commit_timestamp=%d, but its record has status=%d and timestamp=%d",
				t.meta.ID, t.maxLockTimestamp, outcome.Status, outcome.Timestamp))
		}
		decidedAt := t.context.Now
		t.context.Metrics.Observe(metrics.StageRecord, decidedAt-respondedAt)
		t.releaseLocks(outcome, func() {
			t.context.Metrics.Observe(metrics.StageResolution, t.context.Now-decidedAt)
			t.freeBuffers()
		})
	})
}

// decide asks the record for an outcome and follows its response, which differs if
// a recovery was first.
func (t *transaction) decide(request *wire.Decide, onAborted func()) {
	t.phase = phaseDeciding
	t.router.Call(t.recordGroup, request, t.steps[0].deadline+responseGracePeriod, func(response wire.Message) {
		outcome, hasResponse := response.(*wire.Outcome)
		switch {
		case hasResponse && outcome.Status == wire.StatusCommitted:
			if request.CommitTimestamp == 0 {
				t.context.Metrics.Count(metrics.AbortFoundCommitted)
			}
			t.respondCommitted(outcome.Timestamp)
			t.releaseLocks(outcome, func() {})
		case hasResponse && outcome.Status == wire.StatusAborted:
			t.releaseLocks(outcome, func() {})
			onAborted()
		default:
			failure := parakvv1.NewError(reasonAmbiguous, "the outcome of transaction %v is unknown: group %d, which holds its record, did not answer in time", t.meta.ID, t.recordGroup)
			failure.TransactionId, t.isReleased = t.encodedID, true
			t.fail(failure)
		}
	})
}

func (t *transaction) respondCommitted(commitTimestamp hlc.Timestamp) {
	t.phase = phaseEnded
	t.context.Metrics.Count(metrics.TransactionCommitted)
	t.context.Metrics.Observe(metrics.StageCommit, t.context.Now-t.commitStartedAt)
	response := &parakvv1.CommitResponse{CommitTimestamp: uint64(commitTimestamp)}
	if s := t.takeStep(); s.isBatch {
		s.respond(&parakvv1.Response{Body: &parakvv1.Response_CommitBatch{CommitBatch: response}})
	} else {
		s.succeed(&parakvv1.TransactionStepResponse{Result: &parakvv1.TransactionStepResponse_Commit{Commit: response}})
	}
	t.runSteps()
}

// releaseLocks resolves the locks in the background.
func (t *transaction) releaseLocks(outcome *wire.Outcome, done func()) {
	resolution := recovery.Resolution{ID: t.meta.ID, RecordKey: t.meta.RecordKey, Outcome: *outcome, Locks: t, Buffer: t.buffers.resolutions[:0]}
	resolution.MayWait = outcome.Timestamp != 0 && !t.hasOverwrites
	resolution.Start(t.context, t.router, func() {
		done()
		t.markReleased()
	})
}

func (t *transaction) markReleased() {
	t.isReleased = true
	t.runSteps()
}
