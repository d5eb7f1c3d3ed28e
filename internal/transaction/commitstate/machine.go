package commitstate

import (
	"fmt"

	"github.com/lemonfield-pay/parakv/internal/base/hlc"
	"github.com/lemonfield-pay/parakv/internal/network/wire"
)

// Machine decides the outcome of one transaction. The zero value is Open.
type Machine struct {
	state                  State
	isOneEntry, isReleased bool
	// unreplicatedCount is the number of Prepares that are sent and not acknowledged.
	unreplicatedCount int
	timestamp         hlc.Timestamp
}

// GetState returns the state.
func (m *Machine) GetState() State { return m.state }

// GetTimestamp returns the highest acknowledged lock timestamp, which ends as the commit timestamp.
func (m *Machine) GetTimestamp() hlc.Timestamp { return m.timestamp }

// CountUnreplicated returns the number of Prepares that are sent and not acknowledged.
func (m *Machine) CountUnreplicated() int { return m.unreplicatedCount }

// IsReleased reports whether Release was among the actions so far.
func (m *Machine) IsReleased() bool { return m.isReleased }

// Step applies event and adds its actions to outbox. It panics if the state does not accept the event.
func (m *Machine) Step(event Event, outbox *Outbox) {
	switch kind, state := event.Kind, m.state; {
	case kind == PrepareReplicated && state.CanAbort() && m.unreplicatedCount > 0:
		m.timestamp = max(m.timestamp, event.Timestamp)
		m.countPrepares(-1, state, outbox)
	case kind == PreparesSent && state.CanAbort():
		m.unreplicatedCount += event.PrepareCount
	case kind == TimestampRaised && state.CanRaiseTimestamp():
		m.timestamp = max(m.timestamp, event.Timestamp)
	case kind == CommitRequested && state == Open:
		m.state = Committing
	case kind == ReadOnlyCommitRequested && state == Open && m.unreplicatedCount == 0:
		m.state, m.timestamp = Deciding, event.Timestamp
		outbox.addActions(DecideCommit)
	case kind == RecordStaged && state == Committing && event.PrepareCount > 0:
		m.countPrepares(event.PrepareCount, Staged, outbox)
	case kind == OneEntrySent && state == Committing && m.unreplicatedCount == 0:
		m.isOneEntry = true
		m.countPrepares(1, Staged, outbox)
	case kind == OneEntrySplit && state == Staged && m.isOneEntry:
		m.isOneEntry = false
	case kind == FirstRoundSent && state == Committing:
		m.countPrepares(event.PrepareCount, Preparing, outbox)
	case kind == AbortRequested && state == Staged:
		// Neither a timeout nor an unfenced rejection is proof: another delivery of the write may still be replicated.
		m.state = Deciding
		outbox.addActions(CancelCalls, DecideAbort)
	case kind == PrepareFenced && state == Staged:
		m.state = Aborting
		outbox.addActions(CancelCalls, ResolveLocks, NotifyAbort, ReportAbort)
	case (kind == AbortRequested || kind == PrepareFenced) && state.CanAbort():
		m.state = Aborting
		outbox.addActions(CancelCalls, ResolveLocks, ReportAbort)
	case kind == RecordResponded && state == Deciding:
		m.followRecord(event, outbox)
	case kind == RecordResponded && state == Committed && !m.isReleased:
		m.confirmImplicitCommit(event, outbox)
	case kind == AbortReported && state == Aborting:
		m.state = Aborted
	case kind == ResolutionFinished && state >= Aborting && !m.isReleased:
		m.releaseTransaction(outbox)
	default:
		panic(fmt.Sprintf("a transaction in state=%v with unreplicated_count=%d cannot accept event=%+v", state, m.unreplicatedCount, event))
	}
}

// countPrepares enters state, and commits if that has no Prepare left to wait for.
func (m *Machine) countPrepares(addedCount int, state State, outbox *Outbox) {
	switch m.unreplicatedCount, m.state = m.unreplicatedCount+addedCount, state; {
	case m.unreplicatedCount > 0:
	case state == Preparing:
		m.state = Deciding
		outbox.addActions(DecideCommit)
	case state == Staged && m.isOneEntry:
		m.state = Committed
		outbox.addActions(FreePrepares, RespondCommitted)
		m.releaseTransaction(outbox)
	case state == Staged:
		m.state = Committed
		outbox.addActions(FreePrepares, RespondCommitted, DecideCommit)
	}
}

// followRecord takes the record's outcome, which differs from the request if a recovery was first.
func (m *Machine) followRecord(event Event, outbox *Outbox) {
	switch event.Status {
	case wire.StatusCommitted:
		m.state, m.timestamp = Committed, event.Timestamp
		outbox.addActions(RespondCommitted, ResolveLocks)
	case wire.StatusAborted:
		m.state = Aborting
		outbox.addActions(ResolveLocks, ReportAbort)
	default:
		m.state = Ambiguous
		outbox.addActions(RespondAmbiguous)
		m.releaseTransaction(outbox)
	}
}

// confirmImplicitCommit leaves the locks to recovery unless the record is known to be final.
func (m *Machine) confirmImplicitCommit(event Event, outbox *Outbox) {
	switch {
	case event.Status == wire.StatusUnknown || event.Status == wire.StatusExpired:
		m.releaseTransaction(outbox)
	case event.Status == wire.StatusCommitted && event.Timestamp == m.timestamp:
		outbox.addActions(ResolveLocks)
	default:
		panic(fmt.Sprintf("a transaction was implicitly committed at commit_timestamp=%d, but its record has status=%d and timestamp=%d", m.timestamp, event.Status, event.Timestamp))
	}
}

func (m *Machine) releaseTransaction(outbox *Outbox) {
	m.isReleased = true
	outbox.addActions(Release)
}
