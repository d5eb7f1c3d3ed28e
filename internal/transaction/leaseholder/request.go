package leaseholder

import (
	"cmp"
	"slices"
	"time"

	"github.com/lemonfield-pay/parakv/internal/base/hlc"
	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/base/metrics"
	"github.com/lemonfield-pay/parakv/internal/base/tracing"
	"github.com/lemonfield-pay/parakv/internal/network/wire"
	"github.com/lemonfield-pay/parakv/internal/storage/command"
	"github.com/lemonfield-pay/parakv/internal/transaction/eventloop"
	"github.com/lemonfield-pay/parakv/internal/transaction/locktable"
)

// request is a Prepare or a read, which may have to wait for locks.
type request struct {
	locktable.Waiter
	body        wire.Message
	caller      eventloop.Caller
	participant *participant // nil for a read outside a transaction
	// arrivedAt is the time of the first delivery, and deliveredAt that of the latest.
	arrivedAt, deliveredAt time.Duration
	// delivery is that of the first frame with the request.
	delivery tracing.Delivery
	// isLongRead is set once announceLongRead has sent its message.
	isLongRead bool
	// bound is the lock timestamp up to which a fresh read or ReadClock waits for locks.
	// isPinned is set once a fresh read has chosen bound as its timestamp.
	bound    hlc.Timestamp
	isPinned bool
	// evaluatedAt is the clock at the latest evaluation, which the lease covered.
	evaluatedAt hlc.Timestamp
	// woundedAllAt is the evaluatedAt of the latest startWounds, or zero.
	woundedAllAt hlc.Timestamp
	// woundedStalledAt is the time of the latest wounds of woundStalledBlockers, or zero.
	woundedStalledAt time.Duration
	// reportedAllAt is when reportBlockers last covered all locks that the request needs, or zero.
	reportedAllAt time.Duration
	// claimsAll is set once a span or a second key has blocked the request.
	claimsAll bool
	// reservationPace is set once a reservation of spans has waited for another, and mustYield until it has then paused.
	reservationPace *reservationPace
	mustYield       bool
	// reserverID is zero, or the transaction behind whose reservation of spans the request has waited since reserverSince.
	reserverID    kv.TransactionID
	reserverSince time.Duration
	// blockedKey is the key that the request last waited for.
	blockedKey []byte
	// isRetained is set once the request has outlived its delivery, and hasWaited once that was for a lock.
	isRetained, hasWaited, hasResponse bool
	// isWaitingForSums is set from waitForSums until the next evaluation.
	isWaitingForSums bool
	// hasLockWaitEnded is set while the latest wire.Waiting of a retained request has HasEnded.
	hasLockWaitEnded bool
	// pieces is nil unless the request has visited too many keys for one turn of the loop.
	pieces *pieceProgress
	// deletion is set if the leaseholder has started the request itself, as the Prepare of that deletion.
	deletion *deletion
	// keyWait is for a wire.Read.
	keyWait keyWait
	// scanPass is for a wire.Scan.
	scanPass scanPass
}

func (l *Leaseholder) startRequest(body wire.Message, transaction *command.Transaction, caller eventloop.Caller) {
	l.sampleKeys(body)
	r := l.freeRequests.Take()
	r.body, r.arrivedAt, r.PassesOpenWriters = body, l.Context.Now, transaction == nil || passesOpenWriters(body)
	r.delivery = l.Context.Delivery
	if transaction != nil {
		r.participant = l.getOrCreateParticipant(transaction)
		r.participant.useCount++
		r.Owner = &r.participant.Owner
	}
	l.recordDelivery(r, caller)
	if l.evaluate(r); !r.isRetained {
		*r = request{}
		l.freeRequests.Free(r)
	}
}

// evaluate completes or blocks the request. now is above every timestamp in the
// request, and every lock that is taken later is timestamped above now.
func (l *Leaseholder) evaluate(r *request) {
	if r.hasResponse || (r.deletion != nil && !l.selectDeletedRows(r)) {
		return
	}
	r.isWaitingForSums = false
	l.Context.Clock.Observe(getReadTimestamp(r.body))
	now := l.Context.Clock.Now()
	if !l.replica.HasLease(now) {
		l.finishRequest(r, newRedirect(r.body))
		return
	}
	if l.rejectAcrossRestore(r) {
		return
	}
	if r.evaluatedAt = now; r.bound == 0 {
		r.bound, r.FirstEvaluatedAt = min(cmp.Or(getReadBound(r.body), now), now), now
	}
	if prepare, isPrepare := r.body.(*wire.Prepare); isPrepare {
		if l.isDeadlineUncertain(prepare.Transaction.ID) && !l.isClosed(r.participant, now) {
			l.finishRequest(r, l.Context.Liveness.MakeClockProbe(l.Context.Now)) // A refusal would be final.
			return
		}
		l.evaluatePrepare(r, prepare, now)
		return
	}
	if !l.admitRequest(r.body, r.caller) {
		l.finishRequest(r, nil)
		return
	}
	switch body := r.body.(type) {
	case *wire.Read:
		l.evaluateRead(r, body, now)
	case *wire.Scan:
		l.evaluateScan(r, body)
	case *wire.Validate:
		l.evaluateValidate(r, body)
	case *wire.ReadClock:
		if body.Reserve && !l.reserveSpans(r, body.Spans) {
			return
		}
		if body.IsToAllGroups || !l.blockOnSpans(r, body.Spans, r.bound, false) {
			l.finishRequest(r, &wire.ClockResult{Timestamp: now})
		}
	}
}

// isDeadlineUncertain reports whether the deadline of id may have passed on its coordinator, whose client then takes reads as final.
func (l *Leaseholder) isDeadlineUncertain(id kv.TransactionID) bool {
	maxLag := l.Context.Liveness.GetMaxClockLag(id.Coordinator()) // It holds only for later readings of the clock.
	return maxLag > 0 && maxLag > id.Deadline.Sub(l.Context.Clock.Peek())
}

func getReadTimestamp(body wire.Message) hlc.Timestamp {
	switch body := body.(type) {
	case *wire.Prepare:
		return body.ReadTimestamp
	case *wire.Read:
		return body.Timestamp
	case *wire.Scan:
		return body.Timestamp
	case *wire.Validate:
		return body.To
	default:
		return 0
	}
}

func passesOpenWriters(body wire.Message) bool {
	switch body := body.(type) {
	case *wire.Read:
		return body.PassesOpenWriters
	case *wire.Validate:
		return body.PassesOpenWriters
	default:
		return false
	}
}

func getReadBound(body wire.Message) hlc.Timestamp {
	switch body := body.(type) {
	case *wire.Read:
		return body.Bound
	case *wire.Scan:
		return body.Bound
	case *wire.ReadClock:
		return body.Bound
	default:
		return 0
	}
}

// getWitness returns what the caller must confirm before it uses the bound of body.
func getWitness(body wire.Message) wire.TermWitness {
	if read, isRead := body.(*wire.Read); isRead {
		return read.Witness
	}
	return wire.TermWitness{}
}

// storeBound is needed because a handover ends the request, and keeps only its body. The sender may share the original.
func (r *request) storeBound() { r.body = wire.CopyWithReadBound(r.body, r.bound) }

// newRedirect lets a waiting read keep its bound at the next leaseholder.
func newRedirect(body wire.Message) *wire.Redirect {
	return &wire.Redirect{ReadBound: getReadBound(body), Witness: getWitness(body)}
}

// finishRequest ends the request. It sends nothing if message is nil.
func (l *Leaseholder) finishRequest(r *request, message wire.Message) {
	r.hasResponse = true
	if r.deletion != nil {
		l.finishDeletionPrepare(r, message)
	} else if message != nil {
		l.Context.Respond(r.caller, message)
	}
	if r.isRetained {
		l.locks.Unblock(&r.Waiter)
		delete(l.waitingReads, r.caller)
	}
	if r.hasWaited {
		l.Context.Metrics.Observe(metrics.StageLockWait, l.Context.Now-r.arrivedAt)
	}
	if p := r.participant; p != nil {
		p.waiting = slices.DeleteFunc(p.waiting, func(other *request) bool { return other == r })
		l.releaseParticipant(p)
	}
}

// retainRequest lets the request be evaluated again after its delivery.
func (l *Leaseholder) retainRequest(r *request) {
	if r.isRetained {
		return
	}
	r.isRetained, r.body, r.Retry = true, wire.Retain(r.body), func() { l.evaluate(r) }
	r.storeBound()
	l.waiting = append(l.waiting, r)
	if clock, isClock := r.body.(*wire.ReadClock); isClock && clock.Reserve && r.Owner != nil {
		l.waitingReservations = append(l.waitingReservations, r)
	}
	if r.body.GetKind() != wire.KindPrepare {
		if l.waitingReads == nil {
			l.waitingReads = map[eventloop.Caller]*request{}
		}
		l.waitingReads[r.caller] = r
	}
	if r.participant != nil {
		r.participant.waiting = append(r.participant.waiting, r)
	}
}

func (l *Leaseholder) announceWait(r *request) {
	if l.retainRequest(r); !r.hasWaited || r.hasLockWaitEnded {
		r.hasWaited, r.hasLockWaitEnded = true, false
		if l.Context.Metrics.Count(metrics.LockWait); r.participant != nil {
			l.Context.Respond(r.caller, &wire.Waiting{})
		}
	}
}

func (l *Leaseholder) beginWait(r *request, blocker *locktable.Owner, key []byte) {
	l.announceWait(r)
	r.blockedKey = append(r.blockedKey[:0], key...)
	if blocker.ProposedOutcome != locktable.OutcomeUndecided {
		l.markEntryDue()
	}
}
