package coordinator

import (
	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/base/kv"
)

const (
	reasonConflict    = parakvv1.ErrorReason_ERROR_REASON_CONFLICT
	reasonUnavailable = parakvv1.ErrorReason_ERROR_REASON_UNAVAILABLE
	reasonInvalid     = parakvv1.ErrorReason_ERROR_REASON_INVALID_ARGUMENT
	reasonAmbiguous   = parakvv1.ErrorReason_ERROR_REASON_AMBIGUOUS
)

func newUnavailableError(group kv.GroupID) *parakvv1.Error {
	return parakvv1.NewError(reasonUnavailable, "group %d did not answer in time: it has no reachable majority, or a key stayed locked", group)
}

func newConflictError(key []byte, cause string) *parakvv1.Error {
	failure := parakvv1.NewError(reasonConflict, "conflict: %s key %.200q", cause, key)
	failure.Key = key
	return failure
}

func newChangedKeyError(key []byte) *parakvv1.Error {
	return newConflictError(key, "another transaction changed")
}
