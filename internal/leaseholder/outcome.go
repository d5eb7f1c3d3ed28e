package leaseholder

import (
	"github.com/lemonfield-pay/parakv/internal/eventloop"
	"github.com/lemonfield-pay/parakv/internal/hlc"
	"github.com/lemonfield-pay/parakv/internal/kv"
	"github.com/lemonfield-pay/parakv/internal/locktable"
	"github.com/lemonfield-pay/parakv/internal/metrics"
	"github.com/lemonfield-pay/parakv/internal/wire"
)

// addClosingCommand adds a command that leaves a receipt for the transaction to
// the next entry, and refuses its waiting Prepares. None of these commands
// enters a lock queue.
func (l *Leaseholder) addClosingCommand(id kv.TransactionID, command wire.Message) *participant {
	p := l.getParticipant(&wire.Transaction{ID: id})
	p.closed = true
	p.useCount++
	for _, r := range p.waiting {
		l.locks.Wake(&r.Waiter)
	}
	l.next.entry.Commands = append(l.next.entry.Commands, command)
	return p
}

// resolve advances the clock before the locks are released, so that the next
// lock on their keys is stamped above the commit.
func (l *Leaseholder) resolve(command *wire.Resolve) {
	l.Context.Clock.Observe(command.CommitTimestamp)
	p := l.addClosingCommand(command.ID, command)
	p.markResolving(command.CommitTimestamp != 0)
	l.next.isDue = l.next.isDue || p.HasWaiters()
}

// markResolving records the outcome of the first command that releases the locks.
func (p *participant) markResolving(isCommit bool) {
	if !p.resolving && isCommit {
		p.Fate = locktable.FateCommitting
	} else if !p.resolving {
		p.Fate = locktable.FateAborting
	}
	p.resolving = true
}

func (l *Leaseholder) handleResolve(resolve *wire.Resolve, caller eventloop.Caller) {
	l.resolve(resolve)
	l.next.responses = append(l.next.responses, response{caller: caller, message: &wire.Done{}})
}

func (l *Leaseholder) handleDecide(decide *wire.Decide, caller eventloop.Caller) {
	l.Context.Clock.Observe(decide.CommitTimestamp)
	p := l.getParticipant(&wire.Transaction{ID: decide.ID, RecordKey: decide.RecordKey})
	if decide.Record != nil && l.isClosed(p, l.Context.Clock.Now()) {
		// The record may not be created. An abort leaves an existing commit as it is.
		decide = &wire.Decide{ID: decide.ID, RecordKey: decide.RecordKey}
	}
	l.addClosingCommand(decide.ID, decide).markResolving(decide.CommitTimestamp != 0)
	l.respondAfterApply(response{caller: caller, request: decide})
}

// handleCleanup adds the command to the next entry without making that due.
func (l *Leaseholder) handleCleanup(cleanup *wire.Cleanup) {
	if p := l.participants[cleanup.ID]; p != nil {
		p.useCount++
		p.resolving = true
		l.next.entry.Commands = append(l.next.entry.Commands, cleanup)
		l.Context.Metrics.Count(metrics.RecordCleanedUp)
	}
}

// handleQuery answers from applied state only: a write that is merely proposed
// may still be lost, and one that is absent may still arrive until it is fenced.
func (l *Leaseholder) handleQuery(query *wire.Query, caller eventloop.Caller) {
	if result := l.findLanded(query); result.Stamp != 0 {
		l.Context.Respond(caller, result)
		return
	}
	l.Context.Metrics.Count(metrics.WriteFenced)
	l.addClosingCommand(query.ID, &wire.Fence{ID: query.ID})
	l.respondAfterApply(response{caller: caller, request: query})
}

func (l *Leaseholder) findLanded(query *wire.Query) *wire.QueryResult {
	transaction := l.state.FindTransaction(query.ID)
	if transaction == nil {
		return &wire.QueryResult{}
	}
	var stamp hlc.Timestamp
	for _, sequence := range query.Sequences {
		lock := findLock(transaction.Locks, sequence)
		if lock == nil {
			return &wire.QueryResult{}
		}
		stamp = max(stamp, lock.Stamp)
	}
	return &wire.QueryResult{Stamp: stamp}
}

func (l *Leaseholder) handleInspect(inspect *wire.Inspect, caller eventloop.Caller) {
	if transaction := l.state.FindTransaction(inspect.ID); transaction != nil && transaction.Record != nil {
		l.Context.Respond(caller, l.answerFromState(inspect))
		return
	}
	l.addClosingCommand(inspect.ID, &wire.Fence{ID: inspect.ID})
	l.respondAfterApply(response{caller: caller, request: inspect})
}

func (l *Leaseholder) answerFromState(request wire.Message) wire.Message {
	switch request := request.(type) {
	case *wire.Query:
		return l.findLanded(request)
	case *wire.Inspect:
		return l.readOutcome(request.ID, request.RecordKey)
	case *wire.Decide:
		outcome := l.readOutcome(request.ID, request.RecordKey)
		outcome.Record = nil
		return outcome
	default:
		_, encoded := l.state.GetDirectory()
		return &wire.DirectoryResult{Directory: encoded}
	}
}

// readOutcome needs a transaction that has a record or can no longer create one.
func (l *Leaseholder) readOutcome(id kv.TransactionID, recordKey []byte) *wire.Outcome {
	if transaction := l.state.FindTransaction(id); transaction != nil && transaction.Record != nil {
		outcome := &wire.Outcome{Status: wire.StatusStaging, Timestamp: transaction.RecordTimestamp, Record: transaction.Record}
		if transaction.Committed {
			outcome.Status = wire.StatusCommitted
		}
		return outcome
	}
	if l.state.GetThreshold().Sub(id.Deadline) > l.Context.Directory.Settings.OutcomeRetention {
		return &wire.Outcome{Status: wire.StatusExpired}
	}
	if commitTimestamp, committed := l.state.GetOutcome(recordKey, id); committed {
		return &wire.Outcome{Status: wire.StatusCommitted, Timestamp: commitTimestamp}
	}
	return &wire.Outcome{Status: wire.StatusAborted}
}
