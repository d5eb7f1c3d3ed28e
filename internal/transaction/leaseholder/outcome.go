package leaseholder

import (
	"bytes"
	"slices"

	"github.com/lemonfield-pay/parakv/internal/base/hlc"
	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/base/metrics"
	"github.com/lemonfield-pay/parakv/internal/cluster/directory"
	"github.com/lemonfield-pay/parakv/internal/network/wire"
	"github.com/lemonfield-pay/parakv/internal/storage/command"
	"github.com/lemonfield-pay/parakv/internal/transaction/eventloop"
	"github.com/lemonfield-pay/parakv/internal/transaction/locktable"
)

// addClosingCommand adds a command that leaves a resolution marker for the transaction to
// the next entry, and rejects its waiting Prepares. None of these commands
// enters a lock queue.
func (l *Leaseholder) addClosingCommand(id kv.TransactionID, added command.Command) *participant {
	p := l.getOrCreateParticipant(&command.Transaction{ID: id})
	p.closed = true
	for _, r := range p.waiting {
		l.locks.Wake(&r.Waiter)
	}
	l.addCommand(p, added, added.GetKind() != command.KindFence)
	return p
}

// resolve advances the clock before the locks are released, so that the next
// lock on their keys is timestamped above the commit.
func (l *Leaseholder) resolve(added *command.Resolve) {
	l.Context.Clock.Observe(added.CommitTimestamp)
	p := l.addClosingCommand(added.ID, added)
	if !p.resolving && !added.IsCommit() {
		// An abort is final and changes no value, and later locks follow it in the log.
		l.recordAbortedBlocker(p)
		l.locks.Release(&p.Owner, false)
	}
	if p.markResolving(added.IsCommit()); added.IsCommit() {
		l.learnCommit(p, added.CommitTimestamp)
	}
	l.next.isDue = l.next.isDue || p.HasWaiters()
}

func (l *Leaseholder) handleResolve(resolve *wire.Resolve, caller eventloop.Caller) {
	if !l.admitRequest(resolve, caller) {
		return
	}
	l.prefetchResolutions(resolve.Commands)
	omittedCount := 0
	for index := range resolve.Commands {
		// Only a commit needs a confirmation through consensus, after which its record is deleted.
		if added := &resolve.Commands[index]; !added.IsCommit() && l.mustOmitCommand(added.ID) {
			l.releaseReservations(added.ID)
			omittedCount++
		} else {
			l.resolve(added)
		}
	}
	if l.frozenSpans.CountSpans() > 0 {
		l.holdRequest(resolve, caller) // The handover state may have more of its locks.
		return
	}
	if omittedCount > 0 && omittedCount == len(resolve.Commands) {
		l.Context.Respond(caller, &wire.Done{})
		return
	}
	l.next.responses = append(l.next.responses, response{caller: caller, message: &wire.Done{}})
}

func (l *Leaseholder) handleDecide(decide *wire.Decide, caller eventloop.Caller) {
	if !l.admitRequest(decide, caller) || (decide.Record != nil && !l.admitCommand(decide, caller, decide.Record.CountBytes())) {
		return
	}
	if l.refuseDisputedOutcome(decide.ID, decide.RecordKey, caller) {
		return
	}
	l.Context.Clock.Observe(decide.CommitTimestamp)
	if l.mustOmitCommand(decide.ID) {
		l.decideWithoutCommand(decide, caller)
		return
	}
	p := l.getOrCreateParticipant(&command.Transaction{ID: decide.ID, RecordKey: decide.RecordKey})
	if decide.Record != nil && (l.isClosed(p, l.Context.Clock.Now()) || l.refusesRecord(p, decide.Record)) {
		// The record may not be created. An abort leaves an existing commit as it is.
		decide = &wire.Decide{Decide: command.Decide{ID: decide.ID, RecordKey: decide.RecordKey, Decision: command.MakeAbort()}}
	}
	if l.addClosingCommand(decide.ID, &decide.Decide); p.hasAdoptedState && !p.resolving {
		p.resolving, p.ProposedOutcome = true, l.predictAdoptedOutcome(&decide.Decide)
	} else {
		p.markResolving(decide.IsCommit())
	}
	// Only the coordinator's Decide of an implicit commit cannot lose to another.
	if decide.IsCommit() && decide.Record == nil && !decide.IsRecovery {
		l.learnCommit(p, decide.CommitTimestamp)
	}
	next := l.next
	next.recordKeys = append(next.recordKeys, decide.RecordKey...)
	next.decisions = append(next.decisions, decisionResponse{caller: caller, id: decide.ID, recordKey: next.recordKeys[len(next.recordKeys)-len(decide.RecordKey):], mayWait: decide.MayWait})
	next.isDue = next.isDue || !decide.MayWait || p.HasWaiters() || len(l.proposed) == 0
	l.flushIfFull()
}

// predictAdoptedOutcome returns the effect of the first command that releases the locks of a
// transaction with adopted state. Only a Lock that is not yet applied can still change its record.
func (l *Leaseholder) predictAdoptedOutcome(decide *command.Decide) locktable.ProposedOutcome {
	switch status, hasRecord := l.state.FindRecordStatus(decide.ID); {
	case status.IsCommitted || (decide.IsCommit() && (hasRecord || decide.Record != nil)):
		return locktable.OutcomeCommitting
	case decide.IsCommit():
		return locktable.OutcomeUnpredictable
	default:
		return locktable.OutcomeAborting
	}
}

// handleCleanup adds the command to the next entry without making that due.
func (l *Leaseholder) handleCleanup(cleanup *wire.Cleanup, caller eventloop.Caller) {
	if !l.admitRequest(cleanup, caller) {
		return
	}
	// A handover may have moved the record, whose new leaseholder then recovers it.
	if p := l.findParticipant(cleanup.ID); p != nil && p.CountLocks() == 0 && l.state.HasTransaction(cleanup.ID) {
		p.resolving = true
		l.addCommand(p, &cleanup.Cleanup, false)
		l.Context.Metrics.Count(metrics.RecordCleanedUp)
	}
}

// handleQuery responds from applied state only: a write that is merely proposed
// may still be lost, and one that is absent may still arrive until it is fenced.
func (l *Leaseholder) handleQuery(query *wire.Query, caller eventloop.Caller) {
	if !l.admitRequest(query, caller) {
		return
	}
	p := l.findParticipant(query.ID)
	isRevoked := p != nil && p.IsRevoked // The applied state may have the Lock, but not yet its revocation.
	if result := l.findReplicated(query); result.LockTimestamp != 0 && !isRevoked {
		l.Context.Respond(caller, result)
		return
	}
	if l.mustOmitCommand(query.ID) {
		if l.isDurablyClosed(query.ID) {
			l.Context.Respond(caller, &wire.QueryResult{})
		}
		return // Otherwise the recovery ends without an outcome, and is repeated.
	}
	l.Context.Metrics.Count(metrics.WriteFenced)
	l.addClosingCommand(query.ID, &command.Fence{ID: query.ID})
	l.respondAfterApply(response{caller: caller, request: query})
}

func (l *Leaseholder) findReplicated(query *wire.Query) *wire.QueryResult {
	transaction := l.state.FindTransaction(query.ID)
	if transaction == nil {
		return &wire.QueryResult{}
	}
	var lockTimestamp hlc.Timestamp
	bySequence := make(map[command.Sequence][]*command.Lock, len(transaction.Locks))
	for _, lock := range transaction.Locks {
		bySequence[lock.Prepare.Sequence] = append(bySequence[lock.Prepare.Sequence], lock)
	}
	for _, write := range query.Writes {
		parts := bySequence[write.Sequence]
		index := slices.IndexFunc(parts, func(part *command.Lock) bool { return part.Prepare.IsPartOf(write.Sequence, write.Key) })
		if index < 0 {
			return &wire.QueryResult{}
		}
		lockTimestamp = max(lockTimestamp, parts[index].LockTimestamp)
	}
	return &wire.QueryResult{LockTimestamp: lockTimestamp}
}

func (l *Leaseholder) handleInspect(inspect *wire.Inspect, caller eventloop.Caller) {
	if !l.admitRequest(inspect, caller) || l.refuseDisputedOutcome(inspect.ID, inspect.RecordKey, caller) {
		return
	}
	if _, hasRecord := l.state.FindRecordStatus(inspect.ID); hasRecord {
		if outcome := l.inspectState(inspect); outcome.Record != nil {
			l.Context.Respond(caller, outcome)
			return
		}
	}
	if inspect.IsReadOnly || l.mustOmitCommand(inspect.ID) {
		l.Context.Respond(caller, l.inspectWithoutFence(inspect))
		return
	}
	l.addClosingCommand(inspect.ID, &command.Fence{ID: inspect.ID})
	l.respondAfterApply(response{caller: caller, request: inspect})
}

func (l *Leaseholder) buildResponseFromState(request wire.Message) wire.Message {
	switch request := request.(type) {
	case *wire.Query:
		return l.findReplicated(request)
	case *wire.Inspect:
		return l.inspectState(request)
	default:
		return l.makeDirectoryResult(request.(*wire.UpdateDirectory))
	}
}

// inspectState ignores the record and the locks of a transaction whose ID has another record key.
func (l *Leaseholder) inspectState(inspect *wire.Inspect) *wire.Outcome {
	transaction := l.state.FindTransaction(inspect.ID)
	if transaction == nil || !bytes.Equal(transaction.Meta.RecordKey, inspect.RecordKey) {
		return l.readStoredOutcome(inspect.ID, inspect.RecordKey)
	}
	outcome := l.readOutcome(inspect.ID, inspect.RecordKey)
	if outcome.Record = transaction.Record; len(transaction.Locks) == 0 {
		l.markResolved(outcome)
	}
	return outcome
}

func (l *Leaseholder) makeDirectoryResult(update *wire.UpdateDirectory) *wire.DirectoryResult {
	changes := directory.LimitChanges(l.state.ListDirectoryChanges(update.Version - 1))
	if len(changes) > 0 && bytes.Equal(changes[0], update.Change) {
		return &wire.DirectoryResult{IsAccepted: true, Changes: changes[1:], Version: l.state.GetDirectoryVersion()}
	}
	return &wire.DirectoryResult{Changes: changes, Version: l.state.GetDirectoryVersion()}
}

// markResolved is for a transaction without applied locks. A handover state may still have some.
func (l *Leaseholder) markResolved(outcome *wire.Outcome) *wire.Outcome {
	ownership := l.state.GetOwnership()
	outcome.IsResolved, outcome.Generation = ownership.Frozen == nil, ownership.GetGeneration()
	return outcome
}

// readOutcome needs a transaction that has a record or can no longer create one. The
// result is valid until the next call.
func (l *Leaseholder) readOutcome(id kv.TransactionID, recordKey []byte) *wire.Outcome {
	if record, hasRecord := l.state.FindRecordStatus(id); hasRecord {
		outcome := &l.outcome
		*outcome = wire.Outcome{Status: wire.StatusStaging, Timestamp: record.Timestamp}
		if record.IsCommitted {
			outcome.Status = wire.StatusCommitted
		}
		return outcome
	}
	return l.readStoredOutcome(id, recordKey)
}

func (l *Leaseholder) readStoredOutcome(id kv.TransactionID, recordKey []byte) *wire.Outcome {
	// The horizon rises concurrently, so it is checked after the read.
	commitTimestamp, committed := l.state.GetOutcome(recordKey, id)
	if l.isPastOutcomeRetention(id) || id.Deadline < l.state.GetHorizons().Outcome {
		return &wire.Outcome{Status: wire.StatusExpired}
	}
	if committed {
		return &wire.Outcome{Status: wire.StatusCommitted, Timestamp: commitTimestamp}
	}
	return &wire.Outcome{Status: wire.StatusAborted}
}

func (l *Leaseholder) isPastOutcomeRetention(id kv.TransactionID) bool {
	threshold, retention := l.state.GetThreshold(), l.Context.Directory.Settings.OutcomeRetention
	return threshold.Sub(id.Deadline) > retention && l.Context.Liveness.GetClockStep().DiscountTime(threshold, retention).Sub(id.Deadline) > retention
}

// inspectWithoutFence reports on a transaction that has no record. The outcome is final only if no record can appear.
func (l *Leaseholder) inspectWithoutFence(inspect *wire.Inspect) *wire.Outcome {
	if l.isDurablyClosed(inspect.ID) {
		return l.readStoredOutcome(inspect.ID, inspect.RecordKey)
	}
	return &wire.Outcome{Status: wire.StatusUnknown}
}

// isDurablyClosed reports whether no leaseholder can add a lock or a record of the transaction. A replicated
// resolution marker or threshold excludes that, and so does a lease past the deadline if nothing of the
// transaction is proposed, because every successor starts above that lease.
func (l *Leaseholder) isDurablyClosed(id kv.TransactionID) bool {
	now := l.Context.Clock.Now()
	isPastDeadline := now > id.Deadline && l.replica.HasLease(now) && l.findParticipant(id) == nil
	return isPastDeadline || l.state.HasResolutionMarker(id) || l.state.GetThreshold() > id.Deadline
}
