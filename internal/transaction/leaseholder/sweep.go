package leaseholder

import (
	"bytes"
	"slices"
	"time"

	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/base/metrics"
	"github.com/lemonfield-pay/parakv/internal/base/pacing"
	"github.com/lemonfield-pay/parakv/internal/network/wire"
	"github.com/lemonfield-pay/parakv/internal/storage/command"
	"github.com/lemonfield-pay/parakv/internal/transaction/router"
)

const (
	// A transaction is pushed at half its age, within these bounds, and within the push budget
	// unless requests wait. Heartbeats, not pushes, detect a coordinator that has failed.
	minPushInterval = 400 * time.Millisecond
	maxPushInterval = time.Second
	// recheckInterval spaces the checks of a transaction whose coordinator is healthy.
	recheckInterval = minPushInterval / 2
	// retryInterval spaces wounds, and requests for a recovery that was undecidable.
	retryInterval = 100 * time.Millisecond
	// recoveryDelay lets the record's leaseholder resolve a stale transaction
	// first, which saves a request from each of its other groups. It also applies
	// if requests wait, so that readers add no messages after a coordinator fails.
	recoveryDelay   = 200 * time.Millisecond
	recoveryTimeout = 2 * time.Second
	// abandonedRequestAge exceeds the interval at which a coordinator that is only cut off relays a request.
	abandonedRequestAge = 200 * time.Millisecond
	// raiseTimeout is how long a slow coordinator has to let a read pass an open transaction.
	raiseTimeout = time.Second
	// readTimeout is how long a read waits without another delivery from its caller.
	readTimeout = 2 * router.ResendInterval
)

// staleness tracks whether a transaction's coordinator will finish it. Times are
// monotonic, and zero is never.
type staleness struct {
	pushedAt, nextWoundAt time.Duration
	blockerState
	staleSince     time.Duration
	nextRecoveryAt time.Duration
	recovery       *router.Call
	// isOverdue is set if no recovery can be expected to start at the record now:
	// the coordinator does not know the transaction, or it predates this term.
	isOverdue bool
}

func (l *Leaseholder) sendPush(p *participant, woundKey []byte) {
	p.pushedAt = l.Context.Now
	l.Context.Metrics.Count(metrics.PushSent)
	l.sendToCoordinator(p, wire.Push{ID: p.Transaction.ID, WoundKey: bytes.Clone(woundKey)})
}

// HandleStale starts the recovery of a transaction that its coordinator does not know.
func (l *Leaseholder) HandleStale(stale *wire.Stale) {
	if p := l.findParticipant(stale.ID); p != nil && p.staleSince == 0 {
		p.staleSince, p.isOverdue, l.participantOrder[p.position].recheckAt = l.Context.Now, true, 0
		l.getOrCreatePushBudget(stale.ID.Coordinator()).extraPushCount += 2
		l.checkCoordinator(p)
	}
}

// IsIdle reports whether Tick has nothing to do.
func (l *Leaseholder) IsIdle() bool {
	return len(l.participantOrder) == 0 && len(l.waiting) == 0 && len(l.held) == 0 && !l.state.HasSumBacklog() && !l.isRecordingOutdated()
}

// Tick expires waiting requests and checks the coordinators of old transactions.
func (l *Leaseholder) Tick() {
	now := l.Context.Now
	if now < l.nextSweepAt {
		return
	}
	l.nextSweepAt = now + pacing.SweepInterval
	if !l.replica.HasLease(l.Context.Clock.Peek()) {
		l.RedirectCallers()
		return
	}
	l.markEntryDue()
	l.proposeRecordingIfDue()
	l.expireHeldRequests()
	l.waiting = slices.DeleteFunc(l.waiting, func(r *request) bool {
		switch {
		case r.hasResponse:
		case r.Owner != nil && l.isAbandoned(r):
			l.finishRequest(r, &wire.Redirect{})
		case r.isWaitingForSums && (!l.state.HasSumBacklog() || l.isClosed(r.participant, l.Context.Clock.Peek())):
			l.evaluate(r)
		case r.body.GetKind() == wire.KindPrepare:
			l.sweepWaiter(r)
		case now-r.deliveredAt > readTimeout+l.Context.Liveness.GetCongestionDelay():
			l.finishRequest(r, nil)
		case r.Owner != nil:
			l.sweepWaiter(r)
		case r.GetBlocker() != nil:
			l.askCoordinator(r, l.findParticipant(r.GetBlocker().Transaction.ID), false) // A message may be lost.
			l.woundStalledBlockers(r)
		}
		l.announceLongRead(r)
		return r.hasResponse
	})
	l.waitingReservations = slices.DeleteFunc(l.waitingReservations, func(r *request) bool { return r.hasResponse })
	l.woundStalledScanBlockers()
	l.locks.RetryWoken()
	for _, r := range l.waiting {
		l.reportBlockers(r)
	}
	l.expireHungQueues()
	l.checkCoordinators()
}

// isAbandoned reports whether the coordinator of a waiting request seems to have failed. Each such request
// would take its locks in turn, and keep them until its recovery. A live coordinator sends it again.
func (l *Leaseholder) isAbandoned(r *request) bool {
	coordinator := r.Owner.Transaction.ID.Coordinator()
	if l.Context.Now-r.deliveredAt < abandonedRequestAge && (r.caller.GetRelay() != 0 || !l.Context.Liveness.HasFailed(coordinator)) {
		return false
	}
	return (!l.Context.IsNodeHealthy(coordinator) && l.Context.Liveness.IsSuspected(coordinator)) || l.hasRestarted(coordinator, r.Owner.Transaction.Incarnation)
}

func (l *Leaseholder) checkCoordinators() {
	now := l.Context.Now
	var staleIDs []kv.TransactionID
	for index := range l.participantOrder {
		p := &l.participantOrder[index]
		hasFailed := l.Context.Liveness.HasFailed(p.coordinator)
		if !hasFailed && (now < p.checkAt || (now < p.recheckAt && l.Context.IsNodeHealthy(p.coordinator) && !l.hasRestarted(p.coordinator, p.incarnation))) {
			continue
		}
		if age := now - p.since; hasFailed || age >= pacing.RecordWatchDelay || (age >= pacing.WatchDelay && (p.CountLocks() > 0 || p.isOverdue)) {
			l.checkCoordinator(p.participant)
		}
		if p.staleSince == 0 {
			p.recheckAt, p.incarnation = now+recheckInterval, p.Transaction.Incarnation
			if pushAt := p.getPushTime(now); pushAt > now {
				p.recheckAt = min(p.recheckAt, pushAt)
			}
		} else {
			p.recheckAt, staleIDs = 0, append(staleIDs, p.Transaction.ID)
		}
	}
	// No commit depends on a reservation, so it does not wait for a recovery, whose record may be unavailable.
	for _, id := range staleIDs {
		l.releaseStaleReservations(id)
	}
	l.locks.RetryWoken()
}

// releaseStaleReservations is releaseReservations, but also applies after a Prepare. It waits for
// the transaction's requests to end, because a paused validation depends on its in-memory locks.
func (l *Leaseholder) releaseStaleReservations(id kv.TransactionID) {
	if p := l.findParticipant(id); p != nil && p.useCount == 0 {
		p.useCount++
		l.locks.ReleaseReservations(&p.Owner)
		l.releaseParticipant(p)
	}
}

// hasRestarted is false for a record that a two-round Decide created, whose incarnation is 0.
func (l *Leaseholder) hasRestarted(coordinator kv.NodeID, incarnation uint32) bool {
	return incarnation != 0 && l.Context.Liveness.HasRestarted(coordinator, incarnation)
}

func (p *participant) getPushTime(now time.Duration) time.Duration {
	return max(p.pushedAt, p.since) + min(max(minPushInterval, (now-p.since)/2), maxPushInterval)
}

// checkCoordinator pushes or recovers a transaction that holds locks or a record.
// All requests that wait for it share that one message.
func (l *Leaseholder) checkCoordinator(p *participant) {
	now, id := l.Context.Now, p.Transaction.ID
	if p.resolving || (p.CountLocks() == 0 && !l.state.HasTransaction(id)) {
		return
	}
	// A coordinator that is only slow keeps the transactions that nobody waits for.
	isAbandoned := !l.Context.IsNodeHealthy(id.Coordinator()) && (l.Context.Liveness.IsSuspected(id.Coordinator()) || l.delaysOthers(p)) && !l.checkRelayContact(p)
	if p.staleSince == 0 && (isAbandoned || l.hasRestarted(id.Coordinator(), p.Transaction.Incarnation)) {
		if p.staleSince = now; l.Context.Liveness.IsSuspected(id.Coordinator()) {
			l.Context.Metrics.Count(metrics.CoordinatorSuspected)
		}
	}
	if p.staleSince == 0 {
		if now >= p.getPushTime(now) && (p.HasWaiters() || l.admitRoutinePush(p)) {
			l.sendPush(p, nil)
		}
		return
	}
	_, hasRecord := l.state.FindRecordStatus(id)
	// The record's leaseholder leaves a slow coordinator's transaction alone, unless requests wait there too.
	isDue := p.isOverdue || hasRecord || (l.Context.Liveness.IsSlow(id.Coordinator()) && l.delaysOthers(p)) || now-p.staleSince >= recoveryDelay
	isDue = isDue || (l.mayLackRecord(p) && l.delaysOthers(p))
	if isDue && p.recovery == nil && now >= p.nextRecoveryAt {
		l.requestRecovery(p, p.HasWaiters())
	}
}

// mayLackRecord reports whether the coordinator of p has failed so soon after its request that it may
// have sent no record. Then no other leaseholder starts the recovery. Few transactions are that young.
func (l *Leaseholder) mayLackRecord(p *participant) bool {
	return p.staleSince-p.since < recoveryDelay && l.Context.Liveness.HasFailed(p.Transaction.ID.Coordinator())
}

// delaysOthers reports whether p must be recovered if its coordinator is slow. That would abort an open transaction,
// which a read outside transactions passes once the coordinator responds. A read waits for one lock, but asks about all.
func (l *Leaseholder) delaysOthers(p *participant) bool {
	if p.isStaged {
		return p.HasWaiters() || (p.isOutcomeRequested && p.commitTimestamp == 0)
	}
	return p.HasWaitingTransactions() || (p.raiseAwaitedSince != 0 && l.Context.Now-p.raiseAwaitedSince >= raiseTimeout) || (p.commitTimestamp != 0 && p.HasWaiters())
}

func (l *Leaseholder) requestRecovery(p *participant, isUrgent bool) {
	id, recordGroup := p.Transaction.ID, l.Context.Directory.FindGroup(p.Transaction.RecordKey)
	if l.Router.IsUnavailableToProxies(recordGroup) {
		return
	}
	l.Context.Metrics.Count(metrics.RecoveryRequested)
	request := &wire.Recover{ID: id, RecordKey: bytes.Clone(p.Transaction.RecordKey), Urgent: isUrgent}
	p.recovery = &router.Call{Group: recordGroup, Request: request, Deadline: l.Context.Now + recoveryTimeout, ExtendsDeadline: true, MayUseProxy: true}
	p.recovery.Handle = func(response wire.Message) {
		p.recovery, p.nextRecoveryAt = nil, l.Context.Now+maxPushInterval
		outcome, isFinal := response.(*wire.Outcome)
		if !isFinal || outcome.Status == wire.StatusUnknown || l.isHandoverProposed {
			p.nextRecoveryAt = l.Context.Now + retryInterval
			return
		}
		hasLocks := p.CountLocks() > 0 || len(p.prepares) > 0
		if hasLocks && !p.resolving && l.replica.HasLease(l.Context.Clock.Peek()) {
			l.resolve(&command.Resolve{ID: id, Decision: outcome.GetDecision(), IsRecovery: true})
			l.locks.RetryWoken()
			l.replica.ScheduleFlush()
		}
	}
	l.Router.Start(p.recovery)
}

func (l *Leaseholder) cancelRecovery(p *participant) {
	if p.recovery != nil {
		l.Router.Cancel(p.recovery)
		p.recovery = nil
	}
}
