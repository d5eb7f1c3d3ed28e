package frontend

import (
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
)

// errNodeStopped has an indefinite code, because a submitted commit may succeed.
var errNodeStopped = status.Error(codes.Unavailable, "the node stopped before it responded")

// ConvertError returns the gRPC status that carries failure.
func ConvertError(failure *parakvv1.Error) error {
	return buildStatus(getStatusCode(failure.Reason), failure)
}

func buildStatus(code codes.Code, failure *parakvv1.Error) error {
	plain := status.New(code, failure.Message)
	if detailed, err := plain.WithDetails(failure); err == nil {
		return detailed.Err()
	}
	return plain.Err()
}

// getStatusCode gives a definite failure a code that gRPC libraries never
// generate, so a client can treat every other code as ambiguous.
func getStatusCode(reason parakvv1.ErrorReason) codes.Code {
	switch reason {
	case parakvv1.ErrorReason_ERROR_REASON_CONFLICT, parakvv1.ErrorReason_ERROR_REASON_UNAVAILABLE, parakvv1.ErrorReason_ERROR_REASON_OVERLOADED:
		return codes.Aborted
	case parakvv1.ErrorReason_ERROR_REASON_CONDITION_FAILED, parakvv1.ErrorReason_ERROR_REASON_DISK_FULL:
		return codes.FailedPrecondition
	case parakvv1.ErrorReason_ERROR_REASON_INVALID_ARGUMENT, parakvv1.ErrorReason_ERROR_REASON_PERMISSION_DENIED:
		// gRPC makes PERMISSION_DENIED of a proxy's HTTP 403, and a client may take
		// FAILED_PRECONDITION for a duplicate of a transfer that has committed.
		return codes.InvalidArgument
	case parakvv1.ErrorReason_ERROR_REASON_LIMIT_EXCEEDED, parakvv1.ErrorReason_ERROR_REASON_HISTORY_EXPIRED:
		return codes.OutOfRange
	default:
		return codes.Unknown
	}
}
