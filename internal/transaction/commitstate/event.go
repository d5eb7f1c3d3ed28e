package commitstate

import (
	"github.com/lemonfield-pay/parakv/internal/base/hlc"
	"github.com/lemonfield-pay/parakv/internal/network/wire"
)

// EventKind says what has happened to a transaction.
type EventKind uint8

const (
	// CommitRequested starts the commit of a transaction with operations.
	CommitRequested EventKind = iota + 1
	// ReadOnlyCommitRequested asks the record to commit a transaction without operations at Event.Timestamp.
	ReadOnlyCommitRequested
	// PreparesSent adds Event.PrepareCount pipelined Prepares, or further parts of a split one.
	PreparesSent
	// RecordStaged adds the last Event.PrepareCount Prepares, one of which has the STAGING record.
	RecordStaged
	// OneEntrySent adds the only Prepare, which commits by itself.
	OneEntrySent
	// OneEntrySplit gives that Prepare a STAGING record, because its keys are now in several groups.
	OneEntrySplit
	// FirstRoundSent adds the last Event.PrepareCount Prepares of the two-round protocol.
	FirstRoundSent
	// PrepareReplicated acknowledges a Prepare with the lock timestamp Event.Timestamp.
	PrepareReplicated
	// TimestampRaised keeps the commit timestamp at or above Event.Timestamp. It needs State.CanRaiseTimestamp.
	TimestampRaised
	// PrepareFenced proves that a Prepare can never be replicated.
	PrepareFenced
	// AbortRequested is a rejection, conflict, timeout or rollback.
	AbortRequested
	// RecordResponded ends a Decide with Event.Status and Event.Timestamp. Without a response, the status is unknown.
	RecordResponded
	// AbortReported means that the cause of an abort is known.
	AbortReported
	// ResolutionFinished ends ResolveLocks.
	ResolutionFinished
)

// Event is the input of Machine.Step. Its kind names the other fields that it uses.
type Event struct {
	Kind         EventKind
	Status       wire.Status
	PrepareCount int
	Timestamp    hlc.Timestamp
}

// Action is what the coordinator must do after an event.
type Action uint8

const (
	// CancelCalls ends the transaction's Prepares and reads. None will be sent again.
	CancelCalls Action = iota + 1
	// FreePrepares follows the acknowledgement of the last Prepare.
	FreePrepares
	// DecideCommit asks the record to commit at Machine.GetTimestamp. RecordResponded must follow.
	DecideCommit
	// DecideAbort asks the record to abort. RecordResponded must follow.
	DecideAbort
	// NotifyAbort tells the record of an abort that is already certain, and awaits no response.
	NotifyAbort
	// ResolveLocks commits the locks if the record has responded so, and otherwise removes them. ResolutionFinished must follow.
	ResolveLocks
	// RespondCommitted tells the client of the commit at Machine.GetTimestamp.
	RespondCommitted
	// RespondAmbiguous tells the client that the outcome is unknown.
	RespondAmbiguous
	// ReportAbort finds the cause of the abort and tells the client. AbortReported must follow.
	ReportAbort
	// Release means that nothing remains to be done about the locks.
	Release
)

// Outbox lists the actions of one event, in order. The zero value is empty.
type Outbox struct {
	actions [4]Action
	count   int
}

func (o *Outbox) addActions(actions ...Action) { o.count += copy(o.actions[o.count:], actions) }

// ListActions returns the actions.
func (o *Outbox) ListActions() []Action { return o.actions[:o.count] }
