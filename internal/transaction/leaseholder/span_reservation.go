package leaseholder

import (
	"time"

	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/network/wire"
)

// lowestKey stands for the start of the key space in a wound, whose key cannot be empty.
var lowestKey = []byte{0}

// reservationPace measures how fast the group serves its queue of span reservations.
type reservationPace struct {
	grantedAt, grantInterval time.Duration
}

func (p *reservationPace) recordGrant(arrivedAt, now time.Duration) {
	const smoothingDivisor = 8
	p.grantInterval += (now - max(p.grantedAt, arrivedAt) - p.grantInterval) / smoothingDivisor
	p.grantedAt = now
}

func (l *Leaseholder) estimateReservationWait() (wait time.Duration) {
	for _, r := range l.waiting {
		if r.followsReservation && !r.hasResponse {
			wait += l.reservationPace.grantInterval
		}
	}
	return wait
}

// reserveSpans reports whether the request may continue. Otherwise it refuses, blocks or pauses it.
func (l *Leaseholder) reserveSpans(r *request, spans []kv.Span) bool {
	if r.participant == nil || l.isClosed(r.participant, r.evaluatedAt) {
		return true
	}
	if reserver := l.locks.FindSpanReserver(r.Owner, spans); reserver != nil {
		key := spans[0].Start
		if len(key) == 0 {
			key = lowestKey
		}
		if !r.followsReservation && l.isWaitTooLong(r, l.estimateReservationWait()) {
			l.finishRequest(r, &wire.ClockResult{QueueKey: key})
			return false
		}
		r.followsReservation, r.mustYield = true, true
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
	if r.followsReservation {
		l.reservationPace.recordGrant(r.arrivedAt, l.Context.Now)
	}
	l.locks.ReserveSpans(r.Owner, kv.CloneSpans(spans), r.evaluatedAt)
	return true
}
