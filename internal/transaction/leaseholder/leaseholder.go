package leaseholder

import (
	"time"

	"github.com/lemonfield-pay/parakv/internal/base/hashtable"
	"github.com/lemonfield-pay/parakv/internal/base/hlc"
	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/base/pacing"
	"github.com/lemonfield-pay/parakv/internal/base/slab"
	"github.com/lemonfield-pay/parakv/internal/cluster/rangestatistics"
	"github.com/lemonfield-pay/parakv/internal/network/wire"
	"github.com/lemonfield-pay/parakv/internal/storage/command"
	"github.com/lemonfield-pay/parakv/internal/transaction/dispute"
	"github.com/lemonfield-pay/parakv/internal/transaction/eventloop"
	"github.com/lemonfield-pay/parakv/internal/transaction/groupstate"
	"github.com/lemonfield-pay/parakv/internal/transaction/locktable"
	"github.com/lemonfield-pay/parakv/internal/transaction/router"
)

// Replica is the Raft leader under a Leaseholder.
type Replica interface {
	// HasLease reports whether the lease is valid now and covers timestamp.
	HasLease(timestamp hlc.Timestamp) bool
	// Propose appends an entry in the current term, and copies its arguments. The
	// acknowledgements hold as soon as the entry is committed, so any replica may send them.
	Propose(data []byte, acknowledgements []wire.Acknowledgement)
	// WithdrawAcknowledgement removes and returns the proposed acknowledgement with lockTimestamp, unless any replica may send it already.
	WithdrawAcknowledgement(lockTimestamp hlc.Timestamp) (acknowledgement wire.Acknowledgement, isWithdrawn bool)
	// UpdateAdmission returns which commands the group can store now. The result is valid until the next call.
	UpdateAdmission() *Admission
	// IsLogExhausted reports whether a log-only replica can retain only the entries of admitted transactions.
	IsLogExhausted() bool
	// ScheduleFlush makes the replica call FlushPaced at the end of the batch of events.
	ScheduleFlush()
	// IsConfinedTo reports whether every replica, now and in the log, is on one of nodes.
	IsConfinedTo(nodes []kv.NodeID) bool
	// AreFollowersHealthy reports whether every follower is live and up to date.
	AreFollowersHealthy() bool
	// GetDisputes returns the rows of the replica that may be wrong.
	GetDisputes() dispute.Set
}

// Services are shared by the leaseholders of one event loop.
type Services struct {
	Context *eventloop.Context
	Router  *router.Router
	// Recover starts or joins the recovery of a transaction whose record is here.
	Recover func(request *wire.Recover, caller eventloop.Caller)
	// OnHandoverEnded receives the reports that the system group gets.
	OnHandoverEnded func(report *wire.HandoverReport)
	// PieceKeyCount replaces DefaultPieceKeyCount unless it is zero.
	PieceKeyCount int
	// DeltaBudgetCount replaces limits.NodeDeltaBudgetCount unless it is zero.
	DeltaBudgetCount int
	// NodeDeltaCount is a recent count of the deltas in all replicas of the node, which share that budget.
	NodeDeltaCount int
	Sampler        rangestatistics.Sampler

	// pushBudgets is indexed by node ID.
	pushBudgets      []pushBudget
	lockPool         locktable.Pool
	freeParticipants slab.Slab[participant]
	freeProposals    hashtable.FreeList[proposal]
	freeRequests     hashtable.FreeList[request]
	// lock is the command that is being evaluated.
	lock command.Lock
	// balances is scratch space for what the evaluation of that command has read.
	balances [16]locktable.Balance
	// outcome and push are the messages that are being sent.
	push             wire.Push
	outcome          wire.Outcome
	prefetchedOwners []*locktable.Owner
}

// Leaseholder serves one group. It exists from the moment that the leader has
// applied an entry of its own term until the term ends.
type Leaseholder struct {
	*Services
	group   kv.GroupID
	replica Replica
	state   *groupstate.State
	locks   *locktable.Table

	participants     hashtable.Table[participant]
	participantOrder []orderedParticipant
	// waiting may include requests that were completed since the last sweep.
	waiting []*request
	// waitingReservations are those of waiting that reserve spans.
	waitingReservations []*request
	waitingReads        map[eventloop.Caller]*request
	nextSweepAt         time.Duration
	// nextScanWoundAt spaces the wounds of all blocked scans outside transactions.
	nextScanWoundAt time.Duration
	// hungQueues has the keys whose latest reported holder has reached its limit.
	hungQueues map[string]hungQueue

	// entry and next collect the next entry, and proposed has the entries that are
	// not yet applied, in log order.
	entry    command.EntryBuilder
	next     *proposal
	proposed []*proposal

	handoverState
	writeUsage
	recordingState
	deletionState
	// hasTermEnded is set by Close. The replica may have a lease again, in a later term.
	hasTermEnded bool
}

// New returns a Leaseholder whose lock table mirrors the applied state.
func New(services *Services, group kv.GroupID, replica Replica, state *groupstate.State) *Leaseholder {
	l := &Leaseholder{
		Services: services, group: group, replica: replica, state: state,
		locks: locktable.New(&services.lockPool), next: services.freeProposals.Take(),
	}
	l.Context.ObserveVersion(state.GetVersion())
	l.entry.Version = &l.Context.Version
	l.adoptTransactions(state.ListTransactions())
	for index, p := range l.participantOrder {
		p.since, p.isOverdue = p.since-pacing.WatchDelay, true // The transaction predates the term.
		l.participantOrder[index].checkAt = 0
	}
	if frozen := state.GetOwnership().Frozen; frozen != nil {
		l.frozenSpans = frozen.Spans
	}
	return l
}

// Handle evaluates a request. The caller has checked the lease.
func (l *Leaseholder) Handle(envelope *wire.Envelope) {
	l.dispatch(envelope.Body, eventloop.GetCaller(envelope))
	l.locks.RetryWoken()
}

func (l *Leaseholder) dispatch(message wire.Message, caller eventloop.Caller) {
	switch body := message.(type) {
	case *wire.PrepareBatch:
		l.handleBatch(body, caller)
	case *wire.Prepare:
		l.handlePrepare(body, caller)
	case *wire.Decide:
		l.handleDecide(body, caller)
	case *wire.Resolve:
		l.handleResolve(body, caller)
	case *wire.Cleanup:
		l.handleCleanup(body, caller)
	case *wire.Query:
		l.handleQuery(body, caller)
	case *wire.Inspect:
		l.handleInspect(body, caller)
	case *wire.Recover:
		if !l.refuseDisputedOutcome(body.ID, body.RecordKey, caller) {
			l.Recover(body, caller)
		}
	case *wire.Read:
		l.handleRead(body, body.Reader, caller)
	case *wire.Scan:
		l.handleRead(body, body.Reader, caller)
	case *wire.Validate:
		l.handleRead(body, body.Reader, caller)
	case *wire.ReadClock:
		l.handleRead(body, body.Reader, caller)
	case *wire.DeleteRows:
		l.handleDeleteRows(body, caller)
	case *wire.ReadChanges:
		l.handleReadChanges(body, caller)
	case *wire.WatchAdds:
		l.handleWatchAdds(body)
	case *wire.UpdateDirectory:
		l.handleDirectoryUpdate(body, caller)
	case *wire.Locate:
		l.Context.Respond(caller, &wire.Redirect{Leader: l.Context.NodeID})
	case *wire.HandoverOffer:
		l.handleHandoverOffer(body, caller)
	case *wire.HandoverReport:
		l.OnHandoverEnded(body)
		l.Context.Respond(caller, &wire.Done{})
	}
}

// RetryWoken evaluates the requests that waited for the applied entries.
func (l *Leaseholder) RetryWoken() {
	l.locks.RetryWoken()
	l.retryDelayedRequests()
}

// RedirectCallers tells every caller without a response to look for the
// leaseholder again. Its request may still take effect, and the caller then gets that result too:
// on slow disks, the lease can lapse during every entry.
func (l *Leaseholder) RedirectCallers() {
	redirect := &wire.Redirect{}
	for _, r := range l.waiting {
		if !r.hasResponse {
			l.finishRequest(r, newRedirect(r.body))
		}
	}
	l.waiting, l.waitingReservations = nil, nil
	l.retryHeldRequests(false)
	l.redirectDelayedRequests()
	l.locks.RetryWoken()
	redirectAll := func(p *proposal) {
		for _, r := range p.responses[p.redirectedResponseCount:] {
			l.Context.Respond(r.caller, redirect)
		}
		for _, d := range p.decisions[p.redirectedDecisionCount:] {
			l.Context.Respond(d.caller, redirect)
		}
		for _, done := range p.onApplied {
			done(0)
		}
		p.redirectedResponseCount, p.redirectedDecisionCount, p.onApplied = len(p.responses), len(p.decisions), nil
	}
	for _, p := range l.proposed {
		redirectAll(p)
	}
	redirectAll(l.next)
}

// Close ends the term.
func (l *Leaseholder) Close() {
	l.hasTermEnded = true
	l.RedirectCallers()
	// The replica redirects the acknowledgements of proposed entries, and has not received these.
	for _, acknowledgement := range l.next.acknowledgements {
		l.Context.RedirectAcknowledgement(l.group, &acknowledgement)
	}
	// The loop's slabs outlive the term, and an object that is not freed would keep its whole lock table alive.
	for len(l.participantOrder) > 0 {
		p := l.participantOrder[len(l.participantOrder)-1].participant
		l.locks.Release(&p.Owner, false)
		l.freeParticipant(p)
	}
}
