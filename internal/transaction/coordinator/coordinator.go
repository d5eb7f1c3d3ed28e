package coordinator

import (
	"bytes"
	"cmp"
	"slices"
	"time"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/base/budget"
	"github.com/lemonfield-pay/parakv/internal/base/hlc"
	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/base/metrics"
	"github.com/lemonfield-pay/parakv/internal/base/slab"
	"github.com/lemonfield-pay/parakv/internal/base/tracing"
	"github.com/lemonfield-pay/parakv/internal/network/wire"
	"github.com/lemonfield-pay/parakv/internal/storage/command"
	"github.com/lemonfield-pay/parakv/internal/transaction/commitstate"
	"github.com/lemonfield-pay/parakv/internal/transaction/eventloop"
	"github.com/lemonfield-pay/parakv/internal/transaction/recovery"
	"github.com/lemonfield-pay/parakv/internal/transaction/router"
)

const (
	// maxClockLag is how far a timestamp from another node may be ahead of this
	// node's clock.
	maxClockLag = 2 * time.Second
	// outcomeRetryInterval spaces the attempts to recover an undecidable transaction.
	outcomeRetryInterval = 100 * time.Millisecond
)

// Coordinator holds the requests of one event loop.
type Coordinator struct {
	// MinBlockingLimit raises every blocking limit, also above the cluster's setting. It keeps a stall of a busy machine from aborting
	// the lock holder of a test. It is zero elsewhere, because a client could then stop all others (journal/transactions/one-limit-on-blocking.md).
	MinBlockingLimit time.Duration
	// BudgetScale applies to the rows of reads outside transactions.
	BudgetScale budget.Scale

	context             *eventloop.Context
	router              *router.Router
	resolver            *recovery.Resolver
	maxTransactionCount int
	memoryBudget        *budget.Budget

	transactions     map[kv.TransactionID]*transaction
	transactionOrder []orderedTransaction
	// usedIDs keeps an ID from naming a second attempt, and abortedIDs has those of
	// them that cannot commit. Both are complete for deadlines from idHorizon.
	usedIDs, abortedIDs kv.TransactionSet
	idHorizon           hlc.Timestamp
	// canceledIDs are the latest of the aborted IDs whose failure is CANCELED.
	canceledIDs   []kv.TransactionID
	rejectedSteps map[string][]rejectedStep
	writeGates    map[kv.GroupID]reportedGate
	timers        []timer
	// preciseTimers is ordered by dueAt.
	preciseTimers []timer
	readBudget
	conflictLimit conflictLimit
	conflictQueue conflictQueue
	// groupIndexes and rangeIndexes are scratch space for partitioning keys.
	groupIndexes, rangeIndexes indexer

	piecePacer
	slowLog tracing.SlowLog

	// finished has the transactions that RecycleTransactions will reuse.
	finished               []*transaction
	responses              commitResponses
	progress               wire.Progress
	freeTransactionBuffers slab.Slab[transactionBuffers]
	freePrepareBuffers     slab.Slab[prepareBuffers]
}

// orderedTransaction lets Tick skip a transaction until checkAt without a cache miss.
type orderedTransaction struct {
	*transaction
	checkAt time.Duration
}

type timer struct {
	dueAt time.Duration
	run   func()
}

// New returns a Coordinator that rejects new transactions beyond maxTransactionCount.
func New(context *eventloop.Context, callRouter *router.Router, resolver *recovery.Resolver, maxTransactionCount int, memoryBudget *budget.Budget) *Coordinator {
	c := &Coordinator{
		context: context, router: callRouter, resolver: resolver, maxTransactionCount: maxTransactionCount, memoryBudget: memoryBudget,
		transactions: map[kv.TransactionID]*transaction{}, rejectedSteps: map[string][]rejectedStep{}, writeGates: map[kv.GroupID]reportedGate{},
	}
	callRouter.OnSuccessors = c.reportToSuccessors
	return c
}

// GetTimeout converts a timeout field, in which zero is defaultTimeout.
func GetTimeout(microseconds uint64, defaultTimeout time.Duration) time.Duration {
	return cmp.Or(time.Duration(min(microseconds, uint64(parakvv1.MaxTimeout.Microseconds())))*time.Microsecond, defaultTimeout)
}

// Submit starts a request whose encoding has requestBytes. transactionID is that of a batch or step. deadline is
// on the monotonic clock.
func (c *Coordinator) Submit(request *parakvv1.Request, requestBytes int, transactionID []byte, stream StreamID, deadline time.Duration, caller Caller) {
	switch body := request.Body.(type) {
	case *parakvv1.Request_CommitBatch:
		s := &step{operations: body.CommitBatch.GetOperations(), isBatch: true, isCommit: true, deadline: deadline, caller: caller}
		if len(s.operations) == 0 {
			c.Reject(transactionID, parakvv1.NewError(reasonInvalid, "the batch has no operations"), deadline, caller.Respond)
			return
		}
		if t := c.findTransaction(transactionID, &parakvv1.BeginTransaction{Options: body.CommitBatch.GetOptions()}, s); t != nil {
			t.enqueue(s)
		}
	case *parakvv1.Request_Step:
		s := &step{
			operations: body.Step.GetOperations(), get: body.Step.GetGet(), scan: body.Step.GetScan(),
			isCommit: body.Step.GetCommit() != nil, isRollback: body.Step.GetRollback() != nil,
			deadline: c.getStepDeadline(body.Step.GetCommit(), deadline), caller: caller, requestBytes: requestBytes,
		}
		if t := c.findTransaction(transactionID, body.Step.GetBegin(), s); t != nil {
			t.enqueueInOrder(request, stream, s)
		}
	case *parakvv1.Request_Get:
		c.serveGet(body.Get, c.newClientReader(request, deadline, caller))
	case *parakvv1.Request_Scan:
		c.serveScan(body.Scan, c.newClientReader(request, deadline, caller))
	case *parakvv1.Request_OpenSnapshot:
		c.serveOpenSnapshot(body.OpenSnapshot, deadline, caller)
	case *parakvv1.Request_GetOutcome:
		c.serveGetOutcome(body.GetOutcome, deadline, caller.Respond)
	default:
		Respond(caller.Respond).fail(parakvv1.NewError(reasonInvalid, "the request has no body"))
	}
}

// Reject fails a request that may not run. If it has a transactionID, that transaction
// aborts, because it must not commit without one of its steps.
func (c *Coordinator) Reject(transactionID []byte, failure *parakvv1.Error, deadline time.Duration, respond Respond) {
	if len(transactionID) == 0 {
		respond.fail(failure)
		return
	}
	s := &step{rejection: failure, deadline: deadline, caller: respond}
	if t := c.findTransaction(transactionID, nil, s); t != nil {
		t.enqueue(s)
	}
}

// parseTransactionID checks that an ID could have been issued by this cluster.
func (c *Coordinator) parseTransactionID(encoded []byte) (command.Transaction, *parakvv1.Error) {
	id, err := parakvv1.DecodeTransactionID(encoded)
	if err != nil {
		return command.Transaction{}, parakvv1.NewError(reasonInvalid, "%v", err)
	}
	if id.ClusterID != c.context.Directory.ClusterID {
		return command.Transaction{}, parakvv1.NewError(reasonInvalid,
			"transaction_id has cluster_id=%016x, but this is cluster %016x", id.ClusterID, c.context.Directory.ClusterID)
	}
	meta := ConvertFromClientID(id)
	if meta.ID.Deadline > c.context.Clock.Peek().Add(parakvv1.MaxTimeout+maxClockLag) {
		return command.Transaction{}, parakvv1.NewError(reasonUnavailable,
			"the deadline of transaction_id is more than max_timeout=%v ahead of the clock of node %d", parakvv1.MaxTimeout, c.context.NodeID)
	}
	return meta, nil
}

// findTransaction returns the transaction of s, which it starts if begin is set. If there
// is none, it responds to s and returns nil.
func (c *Coordinator) findTransaction(encodedID []byte, begin *parakvv1.BeginTransaction, s *step) *transaction {
	meta, failure := c.parseTransactionID(encodedID)
	if failure != nil {
		s.fail(MakeAmbiguous(failure, encodedID))
		return nil
	}
	t := c.transactions[meta.ID]
	switch {
	case t != nil && !s.isBatch && bytes.Equal(t.encodedID, encodedID):
		// A second begin goes into the queue too, ahead of the steps that follow it.
	case begin != nil && (t != nil || c.getIDStatus(&meta).wasUsed()):
		c.respondInOrder(encodedID, s, MakeAmbiguous(parakvv1.NewError(reasonInvalid, "transaction_id %v was already used", meta.ID), encodedID))
		return nil
	case begin != nil:
		t, failure = c.begin(meta, encodedID, begin, s)
	case s.isRollback:
		c.respondInOrder(encodedID, s, c.findCancellation(meta.ID))
		return nil
	case c.isCanceled(meta.ID):
		failure = newCanceledError(meta.ID)
	case s.rejection != nil:
		failure = s.rejection
	default:
		failure = parakvv1.NewError(reasonUnavailable, "node %d has no open transaction %v: it timed out, ended or never began", c.context.NodeID, meta.ID)
	}
	if failure != nil {
		c.rejectStep(&meta, encodedID, s, failure)
		return nil
	}
	return t
}

func (c *Coordinator) begin(meta command.Transaction, encodedID []byte, begin *parakvv1.BeginTransaction, first *step) (*transaction, *parakvv1.Error) {
	now := c.context.Clock.Now()
	protocol := begin.GetOptions().GetCommitProtocol()
	switch {
	case !c.isOwnID(&meta):
		id, _ := parakvv1.DecodeTransactionID(encodedID)
		return nil, parakvv1.NewError(reasonUnavailable, "transaction_id is for node %d incarnation %d, but this is node %d incarnation %d",
			id.NodeID, id.Incarnation, c.context.NodeID, GetClientIncarnation(c.context.Incarnation))
	case now >= meta.ID.Deadline:
		return nil, parakvv1.NewError(reasonUnavailable, "the deadline of transaction %v passed %v ago", meta.ID, now.Sub(meta.ID.Deadline))
	case protocol < 0 || protocol > parakvv1.CommitProtocol_COMMIT_PROTOCOL_TWO_ROUND:
		return nil, parakvv1.NewError(reasonInvalid, "commit_protocol=%d is unknown", protocol)
	case len(c.transactions) >= c.maxTransactionCount:
		c.context.Metrics.Count(metrics.RequestShed)
		return nil, parakvv1.NewError(parakvv1.ErrorReason_ERROR_REASON_OVERLOADED, "node %d has too many unfinished transactions: an event loop is at max_transaction_count=%d",
			c.context.NodeID, c.maxTransactionCount)
	}
	c.usedIDs.Add(meta.ID)
	meta.Priority = cmp.Or(hlc.Timestamp(begin.GetOptions().GetPriority()), now)
	t := c.allocateTransaction()
	t.meta, t.encodedID, t.position = meta, encodedID, len(c.transactionOrder)
	t.recordGroup = c.context.Directory.FindGroup(meta.RecordKey)
	t.routeState = routeState{indexedVersion: c.context.Directory.Version, initialGenerationSum: c.context.Directory.GetGenerationSum()}
	t.isTwoRound = protocol == parakvv1.CommitProtocol_COMMIT_PROTOCOL_TWO_ROUND
	if after := hlc.Timestamp(begin.GetOptions().GetAfterTimestamp()); after >= now {
		t.afterTimestamp = after
	}
	t.idleTimeout = GetTimeout(begin.GetIdleTimeoutMicroseconds(), parakvv1.DefaultIdleTimeout)
	t.beganAt = c.context.Now
	t.client, t.connection = GetOrigin(first.caller)
	t.sendsHeartbeats = begin.GetSendsHeartbeats() && t.connection != nil
	t.blocking.abortCount = decodeAbortCount(begin.GetOptions().GetPriority())
	t.contention.isRetry = begin.GetOptions().GetPriority() != 0
	t.abortAfter = meta.ID.Deadline.Add(-getAbortMargin(meta.ID.Deadline.Sub(now)))
	if !first.isBatch {
		t.encodedID, t.meta.RecordKey = bytes.Clone(encodedID), bytes.Clone(meta.RecordKey)
	}
	c.transactions[meta.ID] = t
	c.transactionOrder = append(c.transactionOrder, orderedTransaction{transaction: t})
	return t, nil
}

// findOpenTransaction is for work that outlives its turn, during which a transaction may end and be recycled.
func (c *Coordinator) findOpenTransaction(id kv.TransactionID) *transaction {
	if t := c.transactions[id]; t != nil && t.getState() == commitstate.Open {
		return t
	}
	return nil
}

func (c *Coordinator) removeTransaction(t *transaction) {
	if c.transactions[t.meta.ID] != t {
		return
	}
	last := len(c.transactionOrder) - 1
	c.transactionOrder[t.position], c.transactionOrder[last].position = c.transactionOrder[last], t.position
	c.transactionOrder[last] = orderedTransaction{}
	c.transactionOrder = c.transactionOrder[:last]
	delete(c.transactions, t.meta.ID)
	t.calls.Cancel(c.router)
	c.finished = append(c.finished, t)
}

func (c *Coordinator) runAfter(delay time.Duration, run func()) {
	c.timers = append(c.timers, timer{dueAt: c.context.Now + delay, run: run})
}

// IsIdle reports whether Tick has nothing to do.
func (c *Coordinator) IsIdle() bool {
	return len(c.transactionOrder) == 0 && len(c.timers) == 0 && len(c.waitingReads) == 0 && len(c.scanQueues) == 0 && len(c.gets.waiting) == 0
}

// HasUnfinishedRequests is the opposite of IsIdle, except that it ignores the transactions that only keep their failure for a later step.
func (c *Coordinator) HasUnfinishedRequests() bool {
	return len(c.timers) > 0 || len(c.waitingReads) > 0 || slices.ContainsFunc(c.transactionOrder, func(t orderedTransaction) bool {
		return !t.getState().HasEnded() || !t.machine.IsReleased() || len(t.steps) > 0
	})
}

// Tick enforces timeouts.
func (c *Coordinator) Tick() {
	clusterTime := c.context.Clock.Peek()
	// Backward, because a transaction may remove itself.
	for index, t := range slices.Backward(c.transactionOrder) {
		if c.context.Now >= t.checkAt {
			c.transactionOrder[index].checkAt = t.getNextCheckTime(clusterTime)
			t.tick(clusterTime)
		}
	}
	c.expireWaitingReads(&c.waitingReads)
	c.tickScanQueues()
	c.expireWaitingReads(&c.gets.waiting)
	c.conflictLimit.adjustIfDue(c.context.Now, c.context.Liveness.GetUnqueuedRoundTime())
	timers := c.timers
	c.timers = nil
	for _, pending := range timers {
		if c.context.Now >= pending.dueAt {
			pending.run()
		} else {
			c.timers = append(c.timers, pending)
		}
	}
}
