package frontend

import (
	"encoding/base64"
	"net/url"
	"strings"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
)

// errNodeStopped has an indefinite code, because a submitted commit may succeed.
var errNodeStopped = status.Error(codes.Unavailable, "the node stopped before it responded")

// ConvertError returns the gRPC status that carries failure.
func ConvertError(failure *parakvv1.Error) error {
	return buildStatus(getStatusCode(failure.Reason), failure)
}

const (
	// maxStatusBytes keeps a status and the other trailers within 8 KiB, the default limit of several gRPC libraries.
	maxStatusBytes = 8<<10 - 512
	// A message of elidedMessageBytes fits beside the longest key or transaction ID.
	elidedMessageBytes = 256
)

// buildStatus shortens the message, and then the current value of a condition, if the status would exceed maxStatusBytes.
func buildStatus(code codes.Code, failure *parakvv1.Error) error {
	built := attachDetails(code, failure)
	if countStatusBytes(built) <= maxStatusBytes {
		return built.Err()
	}
	failure = proto.CloneOf(failure)
	if message := failure.Message; len(message) > elidedMessageBytes {
		failure.Message = strings.ToValidUTF8(message[:elidedMessageBytes/2]+"..."+message[len(message)-elidedMessageBytes/2:], "")
	}
	if excessBytes := countStatusBytes(attachDetails(code, failure)) - maxStatusBytes; excessBytes > 0 && len(failure.Condition.GetCurrentValue()) > 0 {
		value := failure.Condition.CurrentValue
		failure.Condition.CurrentValue, failure.Condition.CurrentValueTruncated = value[:max(len(value)-base64.RawStdEncoding.DecodedLen(excessBytes)-1, 0)], true
	}
	return attachDetails(code, failure).Err()
}

func attachDetails(code codes.Code, failure *parakvv1.Error) *status.Status {
	plain := status.New(code, failure.Message)
	if detailed, err := plain.WithDetails(failure); err == nil {
		return detailed
	}
	return plain
}

// countStatusBytes returns at least the size of the two trailers that carry built.
func countStatusBytes(built *status.Status) int {
	return len(url.PathEscape(built.Message())) + base64.RawStdEncoding.EncodedLen(proto.Size(built.Proto()))
}

// getStatusCode gives a definite failure a code that gRPC libraries never
// generate, so a client can treat every other code as ambiguous.
func getStatusCode(reason parakvv1.ErrorReason) codes.Code {
	switch reason {
	case parakvv1.ErrorReason_ERROR_REASON_CONFLICT, parakvv1.ErrorReason_ERROR_REASON_UNAVAILABLE, parakvv1.ErrorReason_ERROR_REASON_OVERLOADED:
		return codes.Aborted
	case parakvv1.ErrorReason_ERROR_REASON_CONDITION_FAILED, parakvv1.ErrorReason_ERROR_REASON_DISK_FULL:
		return codes.FailedPrecondition
	case parakvv1.ErrorReason_ERROR_REASON_INVALID_ARGUMENT, parakvv1.ErrorReason_ERROR_REASON_PERMISSION_DENIED, parakvv1.ErrorReason_ERROR_REASON_CANCELED:
		// gRPC makes PERMISSION_DENIED of a proxy's HTTP 403, and a client may take
		// FAILED_PRECONDITION for a duplicate of a transfer that has committed.
		return codes.InvalidArgument
	case parakvv1.ErrorReason_ERROR_REASON_LIMIT_EXCEEDED, parakvv1.ErrorReason_ERROR_REASON_HISTORY_EXPIRED:
		return codes.OutOfRange
	default:
		return codes.Unknown
	}
}
