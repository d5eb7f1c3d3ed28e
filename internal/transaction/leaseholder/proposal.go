package leaseholder

import (
	"slices"
	"time"

	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/base/metrics"
	"github.com/lemonfield-pay/parakv/internal/network/wire"
	"github.com/lemonfield-pay/parakv/internal/storage/command"
	"github.com/lemonfield-pay/parakv/internal/transaction/eventloop"
	"github.com/lemonfield-pay/parakv/internal/transaction/locktable"
)

// targetEntryBytes is the size at which an entry is proposed without waiting for
// the end of the batch of events.
const targetEntryBytes = 512 << 10

// proposal is what the leaseholder does when one entry is applied.
type proposal struct {
	commands  []proposedCommand
	responses []response
	// acknowledgements are sent by the replica, once the entry is committed.
	acknowledgements []wire.Acknowledgement
	decisions        []decisionResponse
	// These count the first responses and decisions, whose callers were redirected.
	redirectedResponseCount, redirectedDecisionCount int
	// recordKeys backs the keys of decisions.
	recordKeys []byte
	// dueAt is set by the first FlushPaced after isDue.
	dueAt, proposedAt time.Duration
	byteCount         int
	// directoryVersion is that of the entry's last UpdateDirectory, or zero.
	directoryVersion uint64
	// forcedSumCount is the number of deltas that admitDeltas has counted, and isSumPiece is set by proposeSumPiece.
	forcedSumCount int
	isSumPiece     bool
	// isDue is unset while the entry has only commands that nobody waits for.
	// Those share a later entry, or are proposed by the next sweep.
	isDue     bool
	onApplied []func(time.Duration)
}

type proposedCommand struct {
	participant           *participant
	isLock, releasesLocks bool
}

// response is sent when its entry is applied. If message is nil, it is computed
// from request and the applied state.
type response struct {
	caller           eventloop.Caller
	message, request wire.Message
}

// decisionResponse is the Outcome that a Decide gets when its entry is applied.
type decisionResponse struct {
	caller    eventloop.Caller
	id        kv.TransactionID
	recordKey []byte
	mayWait   bool
}

// addCommand adds a transaction's command to the next entry, without making that due.
func (l *Leaseholder) addCommand(p *participant, added command.Command, releasesLocks bool) {
	p.useCount++
	l.entry.AddCommand(added)
	_, isLock := added.(*command.Lock)
	if isLock {
		p.unappliedLockCount++
	}
	l.next.commands = append(l.next.commands, proposedCommand{participant: p, isLock: isLock, releasesLocks: releasesLocks})
}

// respondAfterApply sends a response once every command so far is applied.
func (l *Leaseholder) respondAfterApply(r response) {
	target := l.next
	if l.entry.IsEmpty() && len(l.proposed) > 0 {
		target = l.proposed[len(l.proposed)-1]
	} else {
		l.next.isDue = true
	}
	target.responses = append(target.responses, r)
	l.flushIfFull()
}

func (l *Leaseholder) flushIfFull() {
	if !l.entry.IsEmpty() && l.entry.CountBytes() >= targetEntryBytes {
		l.proposeDueEntry()
	}
}

// handleDirectoryUpdate proposes a version once. A further update to that version, such
// as a re-sent one, could have no effect, and may be as large as the directory.
// An update without a change only reads.
func (l *Leaseholder) handleDirectoryUpdate(update *wire.UpdateDirectory, caller eventloop.Caller) {
	if update.Version > l.state.GetDirectoryVersion() && l.lacksAbandonment(update.AbandonedNodes) {
		return // Another node may have a lost change with that version. The caller repeats the update.
	}
	hasVersion := func(p *proposal) bool { return p.directoryVersion == update.Version }
	isProposed := slices.ContainsFunc(l.proposed, hasVersion)
	if len(update.Change) == 0 && !isProposed {
		l.Context.Respond(caller, l.makeDirectoryResult(update))
		return
	}
	if len(l.state.ListDirectoryChanges(update.Version-1)) == 0 && !isProposed {
		if update.Deadline != 0 && l.Context.Clock.Peek() > update.Deadline {
			return
		}
		if !l.admitCommand(update, caller, len(update.Change)) {
			return
		}
		l.entry.AddCommand(&update.UpdateDirectory)
		l.next.directoryVersion = update.Version
	}
	l.respondAfterApply(response{caller: caller, request: update})
}

// lacksAbandonment reports whether recorded, the abandoned nodes of a directory, omits a node that this one rejects.
func (l *Leaseholder) lacksAbandonment(recorded []kv.NodeID) bool {
	for _, node := range l.Context.Directory.Nodes {
		if l.Context.Liveness.IsFenced(node.ID) && !slices.Contains(recorded, node.ID) {
			return true
		}
	}
	return false
}

// markEntryDue makes the next entry due if it has any command.
func (l *Leaseholder) markEntryDue() { l.next.isDue = l.next.isDue || !l.entry.IsEmpty() }

// MeasureConsensus proposes an entry and reports the time until it is applied.
func (l *Leaseholder) MeasureConsensus(done func(time.Duration)) {
	l.next.onApplied = append(l.next.onApplied, done)
	l.next.isDue = true
}

// FlushPaced proposes a due entry, unless that waits for the other batches of an interval. It
// then returns the time at which to call it again, and otherwise zero.
func (l *Leaseholder) FlushPaced() (retryAt time.Duration) {
	if l.proposeSumPiece(); !l.next.isDue {
		return 0
	}
	if l.next.dueAt == 0 {
		l.next.dueAt = l.Context.Pacing.ScheduleEntry(l.Context.Now)
	}
	if l.Context.Now < l.next.dueAt && !l.Context.Pacing.HasAllBatches(l.Context.Now) {
		return l.next.dueAt
	}
	l.proposeDueEntry()
	return 0
}

// Flush proposes every collected command, also those that could wait. It precedes a
// lease transfer, during which Raft drops proposals.
func (l *Leaseholder) Flush() {
	l.markEntryDue()
	l.proposeDueEntry()
}

// proposeDueEntry proposes the collected commands as one entry, if it is due.
func (l *Leaseholder) proposeDueEntry() {
	proposed := l.next
	if !proposed.isDue {
		return
	}
	proposed.proposedAt = l.Context.ReadMonotonic()
	l.proposed, l.next = append(l.proposed, proposed), l.freeProposals.Take()
	l.Context.Metrics.Count(metrics.EntryProposed)
	data := l.entry.Finish(l.Context.Clock.Now())
	proposed.byteCount = len(data)
	l.unappliedBytes += len(data)
	l.traceProposal(proposed)
	l.replica.Propose(data, proposed.acknowledgements)
	// A loop may lead thousands of groups, so one with no other entry or transaction keeps at most maxIdleBufferBytes.
	if cap(data) > targetEntryBytes || (cap(data) > maxIdleBufferBytes && len(l.proposed) == 1 && len(l.participantOrder) <= 1) {
		l.entry = command.EntryBuilder{Version: l.entry.Version}
	}
}

const maxIdleBufferBytes = 4 << 10

// ObserveApplied follows the application of the oldest proposed entry.
func (l *Leaseholder) ObserveApplied() {
	applied := l.proposed[0]
	l.proposed = slices.Delete(l.proposed, 0, 1)
	l.unappliedBytes -= applied.byteCount
	elapsed := l.Context.ReadMonotonic() - applied.proposedAt
	l.Context.Metrics.Observe(metrics.StageConsensus, elapsed)
	l.Context.Pacing.ObserveRound(elapsed)
	l.prefetchApplied(applied.commands)
	for _, added := range applied.commands {
		p := added.participant
		if added.isLock {
			p.unappliedLockCount--
		}
		if added.releasesLocks {
			isCommitted := l.isCommitted(p)
			if isCommitted && l.Context.Now-p.since > locktable.MinRecordedLifetime {
				l.locks.RecordLifetimes(&p.Owner, l.Context.Clock.Peek())
			}
			l.locks.Release(&p.Owner, isCommitted)
			p.prepares, p.resolving = nil, false
			l.addLockBytes(p, -p.lockBytes)
		} else if p.commitTimestamp != 0 && p.HasWaiters() {
			l.markCommitted(p)
		}
		l.releaseParticipant(p)
	}
	for _, r := range applied.responses {
		if r.message == nil {
			r.message = l.buildResponseFromState(r.request)
		}
		l.Context.Respond(r.caller, r.message)
	}
	for _, d := range applied.decisions {
		l.Context.SendResponse(d.caller, l.markResolved(l.readOutcome(d.id, d.recordKey)), d.mayWait)
	}
	// A Decide waits for another entry only while entries are in flight.
	if len(l.proposed) == 0 && len(l.next.decisions) > 0 {
		l.next.isDue = true
		l.replica.ScheduleFlush()
	}
	for _, done := range applied.onApplied {
		done(elapsed)
	}
	clear(applied.responses)
	*applied = proposal{
		commands: applied.commands[:0], responses: applied.responses[:0], acknowledgements: applied.acknowledgements[:0],
		decisions: applied.decisions[:0], recordKeys: applied.recordKeys[:0],
	}
	l.freeProposals.Free(applied)
}
