package coordinator

import (
	"slices"

	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/network/wire"
	"github.com/lemonfield-pay/parakv/internal/transaction/router"
)

// checkWriteAvailability aborts and returns false if the group of a key or of the record has had no leaseholder for long.
func (t *transaction) checkWriteAvailability(keyIndexes []int) bool {
	for _, index := range keyIndexes {
		if t.abortIfUnavailable(t.getGroup(&t.keys[index])) {
			return false
		}
	}
	return len(keyIndexes) == 0 || !t.abortIfUnavailable(t.recordGroup)
}

func (t *transaction) abortIfUnavailable(group kv.GroupID) (isUnavailable bool) {
	if isUnavailable = t.router.IsUnavailable(group); isUnavailable {
		t.abort(newUnavailableError(t.router, group))
	}
	return isUnavailable
}

// checkCommitAvailability reports whether all groups of the commit have a leaseholder. Otherwise it aborts, or
// waits and calls retry, because an undecidable commit would block keys in healthy groups.
func (t *transaction) checkCommitAvailability(retry func()) bool {
	var unconfirmed []kv.GroupID
	for group := range t.iterateCommitGroups {
		if !t.router.IsRouted(group) {
			if !t.abortIfUnavailable(group) {
				t.waitForRoute(group, retry)
			}
			return false
		}
		if !t.areRoutesConfirmed && !t.router.IsRouteConfirmed(group) {
			unconfirmed = append(unconfirmed, group)
		}
	}
	if len(unconfirmed) > 0 {
		slices.Sort(unconfirmed)
		t.confirmRoutes(slices.Compact(unconfirmed), retry)
	}
	return len(unconfirmed) == 0
}

// iterateCommitGroups yields the groups on which the outcome of the commit will depend, with duplicates.
func (t *transaction) iterateCommitGroups(yield func(kv.GroupID) bool) {
	for _, index := range t.written {
		if !yield(t.getGroup(&t.keys[index])) {
			return
		}
	}
	for _, span := range t.readSpans {
		for group := range t.context.Directory.IterateSpanGroups(span) {
			if !yield(group) {
				return
			}
		}
	}
	for call := range t.calls.IterateOutstanding() {
		if !yield(call.Group) {
			return
		}
	}
	yield(t.recordGroup)
}

// confirmRoutes runs once per commit, so that two slow groups cannot outdate each other's confirmation.
func (t *transaction) confirmRoutes(groups []kv.GroupID, retry func()) {
	t.areRoutesConfirmed = true
	pendingCount := len(groups)
	for _, group := range groups {
		t.calls.Start(t.router, &router.Call{Group: group, NeedsConfirmation: true, Deadline: noDeadline, Handle: func(response wire.Message) {
			if pendingCount--; response == nil {
				t.abort(newUnavailableError(t.router, group))
			} else if pendingCount == 0 {
				retry()
			}
		}})
	}
}

// waitForRoute also waits behind older transactions, unless this one may hold locks.
func (t *transaction) waitForRoute(group kv.GroupID, retry func()) {
	call := &router.Call{Group: group, Deadline: noDeadline, Handle: func(wire.Message) { retry() }}
	if len(t.lockedGroups) == 0 {
		call.Priority = t.meta.Priority
	}
	t.calls.Start(t.router, call)
}
