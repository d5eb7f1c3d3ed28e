package coordinator

import (
	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/network/wire"
	"github.com/lemonfield-pay/parakv/internal/transaction/router"
)

const (
	reasonConflict    = parakvv1.ErrorReason_ERROR_REASON_CONFLICT
	reasonUnavailable = parakvv1.ErrorReason_ERROR_REASON_UNAVAILABLE
	reasonInvalid     = parakvv1.ErrorReason_ERROR_REASON_INVALID_ARGUMENT
	reasonAmbiguous   = parakvv1.ErrorReason_ERROR_REASON_AMBIGUOUS
)

func newUnavailableError(routes *router.Router, group kv.GroupID) *parakvv1.Error {
	if awaited := routes.GetAwaitedNode(group); awaited != 0 {
		return parakvv1.NewError(reasonUnavailable, "group %d has no majority, because a restarted replica waits for the unreachable node %d; see `parakv status`", group, awaited)
	}
	return parakvv1.NewError(reasonUnavailable, "group %d did not respond in time: it has no reachable majority, or a key stayed locked", group)
}

func (t *transaction) newPrepareTimeoutError() *parakvv1.Error {
	for _, group := range t.lockedGroups {
		if t.router.GetAwaitedNode(group) != 0 {
			return newUnavailableError(t.router, group)
		}
	}
	return parakvv1.NewError(reasonUnavailable, "transaction %v writes to a group without a reachable majority", t.meta.ID)
}

func newDisputedRowError(group kv.GroupID, disputed *wire.RowDisputed) *parakvv1.Error {
	failure := parakvv1.NewError(reasonUnavailable, "%s", disputed.DescribeCause(group))
	failure.Key = disputed.Key
	return failure
}

func newConflictError(key []byte, cause string) *parakvv1.Error {
	failure := parakvv1.NewError(reasonConflict, "conflict: %s key %.200q", cause, key)
	failure.Key = key
	return failure
}

func newChangedKeyError(key []byte) *parakvv1.Error {
	return newConflictError(key, "another transaction changed")
}

func newQueueFullError(key []byte) *parakvv1.Error {
	failure := parakvv1.NewError(parakvv1.ErrorReason_ERROR_REASON_OVERLOADED,
		"too many transactions wait for the lock on key %.200q to serve this one before its deadline; use Add, or spread the writes over more keys", key)
	failure.Key = key
	return failure
}
