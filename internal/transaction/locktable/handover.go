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
		kept, lockedAt := kv.MakeSpanSet(owner.ListSpans()).RemoveSpans(spans), owner.spanLocks[0].lockedAt
		isPrepared := slices.ContainsFunc(owner.spanLocks, func(l *spanLock) bool { return !l.isReservation })
		t.releaseSpanLocks(owner)
		t.addSpanLocks(owner, kept.ListSpans(), lockedAt, !isPrepared)
	}
	if owner.CountLocks() == 0 {
		t.Release(owner, false)
	}
}
