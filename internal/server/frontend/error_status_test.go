package frontend

import (
	"testing"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
)

func TestOnlyDefiniteReasonsHaveDefiniteCodes(t *testing.T) {
	for reason, expected := range map[parakvv1.ErrorReason]codes.Code{
		parakvv1.ErrorReason_ERROR_REASON_CONFLICT:         codes.Aborted,
		parakvv1.ErrorReason_ERROR_REASON_UNAVAILABLE:      codes.Aborted,
		parakvv1.ErrorReason_ERROR_REASON_OVERLOADED:       codes.Aborted,
		parakvv1.ErrorReason_ERROR_REASON_CONDITION_FAILED: codes.FailedPrecondition,
		parakvv1.ErrorReason_ERROR_REASON_INVALID_ARGUMENT: codes.InvalidArgument,
		parakvv1.ErrorReason_ERROR_REASON_LIMIT_EXCEEDED:   codes.OutOfRange,
		parakvv1.ErrorReason_ERROR_REASON_HISTORY_EXPIRED:  codes.OutOfRange,
		parakvv1.ErrorReason_ERROR_REASON_AMBIGUOUS:        codes.Unknown,
		parakvv1.ErrorReason_ERROR_REASON_UNSPECIFIED:      codes.Unknown,
	} {
		converted := status.Convert(ConvertError(parakvv1.NewError(reason, "message")))
		if converted.Code() != expected || converted.Details()[0].(*parakvv1.Error).Reason != reason {
			t.Errorf("reason=%v has status=%v, expected code=%v and the Error as a detail", reason, converted, expected)
		}
	}
}
