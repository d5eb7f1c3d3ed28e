package locktable

import (
	"slices"

	"github.com/lemonfield-pay/parakv/internal/base/kv"
)

// ReleaseSpans drops the owner's locks within spans, which the group has stopped
// serving. The caller does so for every owner, and wakes all waiters.
func (t *Table) ReleaseSpans(owner *Owner, spans kv.SpanSet) {
	if owner.CountLocks() == 0 {
		return
	}
	owner.locks = slices.DeleteFunc(owner.locks, func(l *lock) bool {
		if !spans.Contains(l.state.key) {
			return false
		}
		t.dropLock(l)
		return true
	})
	if len(owner.spanLocks) > 0 {
		var prepared, reserved []kv.Span
		for _, l := range owner.spanLocks {
			if l.isReservation {
				reserved = append(reserved, l.Span)
			} else {
				prepared = append(prepared, l.Span)
			}
		}
		lockedAt := owner.spanLocks[0].lockedAt
		t.releaseSpanLocks(owner)
		t.addSpanLocks(owner, kv.MakeSpanSet(prepared).RemoveSpans(spans).ListSpans(), lockedAt, false)
		t.addSpanLocks(owner, kv.MakeSpanSet(reserved).RemoveSpans(spans).ListSpans(), lockedAt, true)
	}
	if owner.CountLocks() == 0 {
		t.Release(owner, false)
	}
}
