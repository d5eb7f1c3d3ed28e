package leaseholder

import (
	"slices"
	"time"

	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/network/wire"
	"github.com/lemonfield-pay/parakv/internal/transaction/locktable"
)

// lowestKey stands for the start of the key space in a wound, whose key cannot be empty.
var lowestKey = []byte{0}

// reservationPace measures how fast a queue of overlapping span reservations is served. Its requests share it.
type reservationPace struct {
	grantedAt, grantInterval time.Duration
}

func (p *reservationPace) recordGrant(arrivedAt, now time.Duration) {
	const smoothingDivisor = 8
	p.grantInterval += (now - max(p.grantedAt, arrivedAt) - p.grantInterval) / smoothingDivisor
	p.grantedAt = now
}

// estimateReservationWait covers the waiting reservations that overlap spans. pace is that of the last one, or new without any.
func (l *Leaseholder) estimateReservationWait(spans []kv.Span) (wait time.Duration, pace *reservationPace) {
	requested, pace := kv.MakeSpanSet(slices.Clone(spans)), &reservationPace{}
	for _, r := range l.waiting {
		if r.reservationPace != nil && !r.hasResponse && slices.ContainsFunc(r.body.(*wire.ReadClock).Spans, requested.Overlaps) {
			pace = r.reservationPace
			wait += pace.grantInterval
		}
	}
	return wait, pace
}

func (r *request) recordReserver(reserver *locktable.Owner, now time.Duration) {
	if reserver == nil {
		r.reserverID = kv.TransactionID{}
	} else if r.reserverID != reserver.Transaction.ID {
		r.reserverID, r.reserverSince = reserver.Transaction.ID, now
	}
}

// findOlderReservation returns an older transaction that waits to reserve any part of spans, or nil. As with a
// claim, r passes one whose wait is stalled, and one that waits for r's own transaction.
func (l *Leaseholder) findOlderReservation(r *request, spans []kv.Span) *locktable.Owner {
	requested := kv.MakeSpanSet(slices.Clone(spans))
	for _, other := range l.waitingReservations {
		if other.hasResponse || !other.Owner.Transaction.Precedes(&r.Owner.Transaction) || other.GetBlocker() == r.Owner {
			continue
		}
		isStalled := other.IsStalled(r.evaluatedAt) || (other.reserverID != kv.TransactionID{} && l.Context.Now-other.reserverSince > locktable.StalledLockAge)
		if !isStalled && slices.ContainsFunc(other.listLockedSpans(), requested.Overlaps) {
			return other.Owner
		}
	}
	return nil
}

// reserveSpans reports whether the request may continue. Otherwise it refuses, blocks or pauses it.
func (l *Leaseholder) reserveSpans(r *request, spans []kv.Span) bool {
	if r.participant == nil || l.isClosed(r.participant, r.evaluatedAt) {
		return true
	}
	reserver := l.locks.FindSpanReserver(r.Owner, spans)
	if reserver == nil {
		reserver = l.findOlderReservation(r, spans)
	}
	if r.recordReserver(reserver, l.Context.Now); reserver != nil {
		key := spans[0].Start
		if len(key) == 0 {
			key = lowestKey
		}
		if r.reservationPace == nil {
			wait, pace := l.estimateReservationWait(spans)
			if l.isWaitTooLong(r, wait) {
				l.finishRequest(r, &wire.ClockResult{QueueKey: key})
				return false
			}
			r.reservationPace = pace
		}
		r.mustYield = true
		l.block(r, reserver, key, noClaim)
		return false
	}
	if r.mustYield {
		// The writers that waited for the previous reservation go first, so a queue of scans cannot stop a hot key.
		r.mustYield = false
		l.pauseRequest(r, nil)
		return false
	}
	if blocker, key := l.findSpanLockBlocker(r, spans); blocker != nil {
		l.blockSpanLock(r, blocker, key)
		return false
	}
	if r.reservationPace != nil {
		r.reservationPace.recordGrant(r.arrivedAt, l.Context.Now)
	}
	l.locks.ReserveSpans(r.Owner, kv.CloneSpans(spans), r.evaluatedAt)
	return true
}
