package locktable

import (
	"slices"

	"github.com/lemonfield-pay/parakv/internal/base/hlc"
	"github.com/lemonfield-pay/parakv/internal/base/kv"
)

// spanReservation is a shared lock that excludes other reservations. Otherwise all transactions
// that scan a span and write in it would lock it together, and the oldest would abort the others.
type spanReservation struct {
	owner *Owner
	spans kv.SpanSet
}

// FindSpanReserver returns a transaction besides owner that has reserved any part of spans, or nil.
func (t *Table) FindSpanReserver(owner *Owner, spans []kv.Span) *Owner {
	for _, reservation := range t.spanReservations {
		if reservation.owner != owner && slices.ContainsFunc(spans, reservation.spans.Overlaps) {
			return reservation.owner
		}
	}
	return nil
}

// ProtectSpans is AcquireSpans for locks that are not replicated, which ReleaseReservations drops.
func (t *Table) ProtectSpans(owner *Owner, spans []kv.Span, now hlc.Timestamp) {
	owner.mayHaveReservations = true
	t.addSpanLocks(owner, spans, now, true)
}

// ReserveSpans is ProtectSpans for spans that FindSpanReserver then finds.
func (t *Table) ReserveSpans(owner *Owner, spans []kv.Span, now hlc.Timestamp) {
	if t.ProtectSpans(owner, spans, now); len(owner.spanLocks) > 0 {
		t.spanReservations = append(t.spanReservations, spanReservation{owner: owner, spans: kv.MakeSpanSet(spans)})
	}
}

func (t *Table) releaseSpanReservations(owner *Owner) {
	t.spanReservations = slices.DeleteFunc(t.spanReservations, func(r spanReservation) bool { return r.owner == owner })
	owner.spanLocks = slices.DeleteFunc(owner.spanLocks, func(l *spanLock) bool {
		if l.isReservation {
			t.spans.deleteLock(l)
		}
		return l.isReservation
	})
}
