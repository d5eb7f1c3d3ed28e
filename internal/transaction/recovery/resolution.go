package recovery

import (
	"slices"

	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/network/wire"
	"github.com/lemonfield-pay/parakv/internal/storage/command"
	"github.com/lemonfield-pay/parakv/internal/transaction/eventloop"
	"github.com/lemonfield-pay/parakv/internal/transaction/router"
)

// LockHolder locates the locks of a transaction.
type LockHolder interface {
	// ListLockGroups returns the groups to which the loop's directory assigns a
	// key that may be locked. The caller may reorder them and remove duplicates.
	ListLockGroups() []kv.GroupID
}

// Resolution applies a final outcome to a transaction's locks. Coordinators and
// recoveries both end with it.
type Resolution struct {
	ID        kv.TransactionID
	RecordKey []byte
	// Outcome is the record's response. It is the zero value for an abort without a record.
	Outcome    wire.Outcome
	Locks      LockHolder
	IsRecovery bool
	// MayWait is set if a request is unlikely to wait for the locks, so that their
	// release is worth less than a frame.
	MayWait bool
	// Buffer may offer capacity for the calls. It is in use until done is called.
	Buffer []ResolveCall
}

// ResolveCall is a Resolve and the call that carries it.
type ResolveCall struct {
	call    router.Call
	request wire.Resolve
}

// Start sends one request to each group and returns their number. A COMMITTED
// record is deleted only if every group confirms through consensus; otherwise it
// stays, and its leaseholder starts another recovery. done may run within Start.
func (r Resolution) Start(context *eventloop.Context, callRouter *router.Router, done func()) int {
	d, groups := context.Directory, r.Locks.ListLockGroups()
	slices.Sort(groups)
	groups = slices.Compact(groups)
	recordGroup := d.FindGroup(r.RecordKey)
	if r.Outcome.IsResolved && r.Outcome.Generation == d.Groups[recordGroup].Generation {
		groups = slices.DeleteFunc(groups, func(group kv.GroupID) bool { return group == recordGroup })
	}
	calls := slices.Grow(r.Buffer, len(groups))[:len(groups)]
	pendingCount, isConfirmed := len(groups)+1, true
	handle := func(response wire.Message) {
		if _, isMoved := response.(*router.Moved); isMoved {
			for index := range calls {
				callRouter.Cancel(&calls[index].call)
			}
			r.Start(context, callRouter, done)
			return
		}
		isConfirmed = isConfirmed && response != nil
		if pendingCount--; pendingCount > 0 {
			return
		}
		if isConfirmed && r.Outcome.Timestamp != 0 {
			callRouter.Notify(context.Directory.FindGroup(r.RecordKey), &wire.Cleanup{Cleanup: command.Cleanup{ID: r.ID}})
		}
		done()
	}
	for index, group := range groups {
		c := &calls[index]
		c.request = wire.Resolve{Resolve: command.Resolve{ID: r.ID, Decision: r.Outcome.GetDecision(), Generation: d.Groups[group].Generation, IsRecovery: r.IsRecovery}}
		c.call = router.Call{Group: group, Request: &c.request, Deadline: context.Now + callTimeout, Handle: handle, IsDeferred: true, MayWait: r.MayWait}
		callRouter.Start(&c.call)
	}
	handle(&wire.Done{})
	return len(groups)
}
