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

// ReserveSpans is AcquireSpans for spans that FindSpanReserver then finds.
func (t *Table) ReserveSpans(owner *Owner, spans []kv.Span, now hlc.Timestamp) {
	if t.AcquireSpans(owner, spans, now); len(owner.spanLocks) > 0 {
		t.spanReservations = append(t.spanReservations, spanReservation{owner: owner, spans: kv.MakeSpanSet(spans)})
	}
}
