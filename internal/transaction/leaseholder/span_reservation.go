package leaseholder

import (
	"github.com/lemonfield-pay/parakv/internal/base/kv"
)

// lowestKey stands for the start of the key space in a wound, whose key cannot be empty.
var lowestKey = []byte{0}

// reserveSpans reports whether the request may continue. Otherwise it blocks or pauses it.
func (l *Leaseholder) reserveSpans(r *request, spans []kv.Span) bool {
	if r.participant == nil || l.isClosed(r.participant, r.evaluatedAt) {
		return true
	}
	if reserver := l.locks.FindSpanReserver(r.Owner, spans); reserver != nil {
		key := spans[0].Start
		if len(key) == 0 {
			key = lowestKey
		}
		r.followsReservation = true
		l.block(r, reserver, key, noClaim)
		return false
	}
	if r.followsReservation {
		// The writers that waited for the previous reservation go first, so a queue of scans cannot stop a hot key.
		r.followsReservation = false
		l.pauseRequest(r, nil)
		return false
	}
	if blocker, key := l.findSpanLockBlocker(r, spans); blocker != nil {
		l.blockSpanLock(r, blocker, key)
		return false
	}
	l.locks.ReserveSpans(r.Owner, kv.CloneSpans(spans), r.evaluatedAt)
	return true
}
