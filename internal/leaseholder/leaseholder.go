// Package leaseholder evaluates the requests to one group during one term of
// leadership: it takes locks, serves reads, proposes commands, and detects
// transactions that their coordinator has abandoned. Every check happens here,
// against applied and proposed state, so applying a write never rejects it.
//
// A Leaseholder belongs to one event loop.
package leaseholder

import (
	"cmp"
	"slices"
	"time"

	"github.com/lemonfield-pay/parakv/internal/codec"
	"github.com/lemonfield-pay/parakv/internal/eventloop"
	"github.com/lemonfield-pay/parakv/internal/groupstate"
	"github.com/lemonfield-pay/parakv/internal/hlc"
	"github.com/lemonfield-pay/parakv/internal/kv"
	"github.com/lemonfield-pay/parakv/internal/locktable"
	"github.com/lemonfield-pay/parakv/internal/metrics"
	"github.com/lemonfield-pay/parakv/internal/router"
	"github.com/lemonfield-pay/parakv/internal/wire"
)

// targetEntryBytes is the size at which an entry is proposed without waiting for
// the end of the batch of events.
const targetEntryBytes = 512 << 10

// Replica is the Raft leader under a Leaseholder.
type Replica interface {
	// HasLease reports whether the lease is valid now and covers timestamp.
	HasLease(timestamp hlc.Timestamp) bool
	// Propose appends an entry in the current term. It copies data. The answers
	// hold as soon as the entry is committed, so any replica may send them.
	Propose(data []byte, answers []wire.Answer)
	// ScheduleFlush makes the replica call Flush at the end of the batch of events.
	ScheduleFlush()
}

// Services are shared by the leaseholders of one event loop.
type Services struct {
	Context *eventloop.Context
	Router  *router.Router
	// Recover starts or joins the recovery of a transaction whose record is here.
	Recover func(request *wire.Recover, caller eventloop.Caller)

	encoder codec.Codec
}

// Leaseholder serves one group. It exists from the moment that the leader has
// applied an entry of its own term until the term ends.
type Leaseholder struct {
	*Services
	group   kv.GroupID
	replica Replica
	state   *groupstate.State
	locks   *locktable.Table

	participants     map[kv.TransactionID]*participant
	participantOrder []*participant
	// waiting may include requests that were answered since the last sweep.
	waiting     []*request
	nextSweepAt time.Duration

	// next collects the commands of the next entry, and proposed has the entries
	// that are not yet applied, in log order.
	next     proposal
	proposed []proposal
}

// participant is the leaseholder's view of one transaction.
type participant struct {
	locktable.Owner
	position int // in participantOrder
	since    time.Duration
	// prepares are the accepted Prepares, proposed or applied.
	prepares    []*wire.Lock
	maxSequence wire.Sequence
	// closed is set once a command that leaves a receipt is proposed, and
	// resolving once one that releases the locks is.
	closed, resolving bool
	// useCount counts the proposed commands and current requests of the transaction.
	useCount int
	waiting  []*request
	staleness
}

type proposal struct {
	entry      wire.Entry
	byteCount  int
	responses  []response
	answers    []wire.Answer
	proposedAt time.Duration
	// isDue is unset while the entry has only commands that nobody waits for.
	// Those share a later entry, or are proposed by the next sweep.
	isDue     bool
	onApplied []func(time.Duration)
}

// response is sent when its entry is applied. If message is nil, it is computed
// from request and the applied state.
type response struct {
	caller           eventloop.Caller
	message, request wire.Message
}

// New returns a Leaseholder whose lock table mirrors the applied state.
func New(services *Services, group kv.GroupID, replica Replica, state *groupstate.State) *Leaseholder {
	l := &Leaseholder{
		Services: services, group: group, replica: replica, state: state,
		locks: locktable.New(), participants: map[kv.TransactionID]*participant{},
	}
	var locks []*wire.Lock
	for _, transaction := range state.ListTransactions() {
		p := l.getParticipant(&transaction.Meta)
		p.since, p.isOverdue = p.since-watchDelay, true // The transaction predates the term.
		locks = append(locks, transaction.Locks...)
	}
	slices.SortFunc(locks, func(left, right *wire.Lock) int { return cmp.Compare(left.Stamp, right.Stamp) })
	for _, lock := range locks {
		l.acquire(l.participants[lock.Prepare.Transaction.ID], lock, func(index int) kv.Version {
			if write := &lock.Prepare.Writes[index]; write.IsCommutative() {
				return state.Get(write.Key, hlc.MaxTimestamp)
			}
			return kv.Version{}
		})
	}
	return l
}

func (l *Leaseholder) getParticipant(transaction *wire.Transaction) *participant {
	p := l.participants[transaction.ID]
	if p == nil {
		p = &participant{position: len(l.participantOrder), since: l.Context.Now}
		p.Transaction = *transaction
		l.participants[transaction.ID] = p
		l.participantOrder = append(l.participantOrder, p)
	}
	return p
}

// release ends one use of p, and forgets p if the group holds nothing of it.
func (l *Leaseholder) release(p *participant) {
	p.useCount--
	if p.useCount > 0 || p.CountLocks() > 0 || l.state.FindTransaction(p.Transaction.ID) != nil {
		return
	}
	last := len(l.participantOrder) - 1
	l.participantOrder[p.position], l.participantOrder[last].position = l.participantOrder[last], p.position
	l.participantOrder[last] = nil
	l.participantOrder = l.participantOrder[:last]
	delete(l.participants, p.Transaction.ID)
	l.cancelRecovery(p)
}

// Handle evaluates a request. The caller has checked the lease.
func (l *Leaseholder) Handle(envelope *wire.Envelope) {
	caller := eventloop.GetCaller(envelope)
	switch body := envelope.Body.(type) {
	case *wire.Prepare:
		l.handlePrepare(body, caller)
	case *wire.Decide:
		l.handleDecide(body, caller)
	case *wire.Resolve:
		l.handleResolve(body, caller)
	case *wire.Cleanup:
		l.handleCleanup(body)
	case *wire.Query:
		l.handleQuery(body, caller)
	case *wire.Inspect:
		l.handleInspect(body, caller)
	case *wire.Recover:
		l.Recover(body, caller)
	case *wire.Read:
		l.start(body, body.Reader, caller)
	case *wire.Scan:
		l.start(body, body.Reader, caller)
	case *wire.Validate:
		l.start(body, body.Reader, caller)
	case *wire.ReadClock:
		l.start(body, body.Reader, caller)
	case *wire.UpdateDirectory:
		l.addCommand(body, len(body.Directory))
		l.respondAfterApply(response{caller: caller, request: body})
	case *wire.Locate:
		l.Context.Respond(caller, &wire.Redirect{Leader: l.Context.NodeID})
	}
	l.locks.RetryWoken()
}

func (l *Leaseholder) addCommand(command wire.Message, byteCount int) {
	l.next.entry.Commands = append(l.next.entry.Commands, command)
	l.next.byteCount += byteCount
	l.next.isDue = true
	if l.next.byteCount >= targetEntryBytes {
		l.Flush()
	}
}

// respondAfterApply sends a response once everything proposed so far is applied.
func (l *Leaseholder) respondAfterApply(r response) {
	target := &l.next
	if len(l.next.entry.Commands) == 0 && len(l.proposed) > 0 {
		target = &l.proposed[len(l.proposed)-1]
	} else {
		l.next.isDue = true
	}
	target.responses = append(target.responses, r)
}

// MeasureConsensus proposes an entry and reports the time until it is applied.
func (l *Leaseholder) MeasureConsensus(done func(time.Duration)) {
	l.next.onApplied = append(l.next.onApplied, done)
	l.next.isDue = true
}

// Flush proposes the collected commands as one entry.
func (l *Leaseholder) Flush() {
	if !l.next.isDue {
		return
	}
	l.next.entry.Threshold = l.Context.Clock.Now()
	l.next.proposedAt = l.Context.ReadMonotonic()
	l.encoder.Reset(l.encoder.Buffer()[:0])
	l.next.entry.Code(&l.encoder)
	answers := l.next.answers
	l.proposed = append(l.proposed, l.next)
	l.next = proposal{}
	l.Context.Metrics.Count(metrics.EntryProposed)
	l.replica.Propose(l.encoder.Buffer(), answers)
	if cap(l.encoder.Buffer()) > 4*targetEntryBytes {
		l.encoder.Reset(nil)
	}
}

// ApplyNext applies the oldest proposed entry, which Raft has committed.
func (l *Leaseholder) ApplyNext() {
	applied := l.proposed[0]
	l.proposed[0] = proposal{}
	l.proposed = l.proposed[1:]
	elapsed := l.Context.ReadMonotonic() - applied.proposedAt
	l.Context.Metrics.Observe(metrics.StageConsensus, elapsed)
	l.state.Apply(&applied.entry)
	for _, command := range applied.entry.Commands {
		l.observeApplied(command)
	}
	for _, r := range applied.responses {
		if r.message == nil {
			r.message = l.answerFromState(r.request)
		}
		l.Context.Respond(r.caller, r.message)
	}
	for _, done := range applied.onApplied {
		done(elapsed)
	}
}

// RetryWoken evaluates the requests whose blockers the applied entries released.
func (l *Leaseholder) RetryWoken() { l.locks.RetryWoken() }

func (l *Leaseholder) observeApplied(command wire.Message) {
	var id kv.TransactionID
	var resolved, committed bool
	switch command := command.(type) {
	case *wire.Lock:
		id, resolved, committed = command.Prepare.Transaction.ID, command.Prepare.OneEntry, true
	case *wire.Decide:
		id, resolved, committed = command.ID, true, command.CommitTimestamp != 0
	case *wire.Resolve:
		id, resolved, committed = command.ID, true, command.CommitTimestamp != 0
	case *wire.Fence:
		id = command.ID
	case *wire.Cleanup:
		id = command.ID
	default:
		return
	}
	p := l.participants[id]
	if resolved {
		l.locks.Release(&p.Owner, committed)
		p.prepares, p.resolving = nil, false
	}
	l.release(p)
}

// RedirectCallers tells every caller without an answer to look for the
// leaseholder again. Its request may still take effect.
func (l *Leaseholder) RedirectCallers() {
	redirect := &wire.Redirect{}
	for _, r := range l.waiting {
		if !r.isAnswered {
			l.answer(r, redirect)
		}
	}
	l.waiting = nil
	l.locks.RetryWoken()
	redirectAll := func(p *proposal) {
		for _, r := range p.responses {
			l.Context.Respond(r.caller, redirect)
		}
		for _, done := range p.onApplied {
			done(0)
		}
		p.responses, p.onApplied = nil, nil
	}
	for index := range l.proposed {
		redirectAll(&l.proposed[index])
	}
	redirectAll(&l.next)
}

// Close ends the term.
func (l *Leaseholder) Close() {
	l.RedirectCallers()
	for _, p := range l.participantOrder {
		l.cancelRecovery(p)
	}
}
