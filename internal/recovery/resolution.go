package recovery

import (
	"slices"

	"github.com/lemonfield-pay/parakv/internal/eventloop"
	"github.com/lemonfield-pay/parakv/internal/hlc"
	"github.com/lemonfield-pay/parakv/internal/kv"
	"github.com/lemonfield-pay/parakv/internal/router"
	"github.com/lemonfield-pay/parakv/internal/wire"
)

// Resolution applies a final outcome to a transaction's locks. Coordinators and
// recoveries both end with it.
type Resolution struct {
	ID kv.TransactionID
	// CommitTimestamp is zero for an abort.
	CommitTimestamp hlc.Timestamp
	// Groups may hold locks of the transaction. It may have duplicates.
	Groups []kv.GroupID
	// DecidedGroup is the record's group if a Decide has resolved its locks, and
	// otherwise kv.SystemGroupID.
	DecidedGroup kv.GroupID
}

// Start sends one request to each group and returns their number. A COMMITTED
// record is deleted only if every group confirms through consensus; otherwise it
// stays, and its leaseholder starts another recovery. done may run within Start.
func (r Resolution) Start(context *eventloop.Context, callRouter *router.Router, done func()) int {
	slices.Sort(r.Groups)
	groups := slices.DeleteFunc(slices.Compact(r.Groups), func(group kv.GroupID) bool { return group == r.DecidedGroup })
	pendingCount, isConfirmed := len(groups)+1, true
	handle := func(response wire.Message) {
		isConfirmed = isConfirmed && response != nil
		if pendingCount--; pendingCount > 0 {
			return
		}
		if isConfirmed && r.CommitTimestamp != 0 && r.DecidedGroup != kv.SystemGroupID {
			callRouter.Notify(r.DecidedGroup, &wire.Cleanup{ID: r.ID})
		}
		done()
	}
	request := &wire.Resolve{ID: r.ID, CommitTimestamp: r.CommitTimestamp}
	calls := make([]router.Call, len(groups))
	for index, group := range groups {
		calls[index] = router.Call{Group: group, Request: request, Deadline: context.Now + callTimeout, Handle: handle, IsDeferred: true}
		callRouter.Start(&calls[index])
	}
	handle(&wire.Done{})
	return len(groups)
}
