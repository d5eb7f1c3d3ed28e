package parakvv1

import "fmt"

// NewError returns an Error with a formatted message.
func NewError(reason ErrorReason, format string, arguments ...any) *Error {
	return &Error{Reason: reason, Message: fmt.Sprintf(format, arguments...)}
}

// CheckLimit returns an Error that names the limit if actual exceeds it.
func CheckLimit(name string, actual, limit int) *Error {
	if actual <= limit {
		return nil
	}
	failure := NewError(ErrorReason_ERROR_REASON_LIMIT_EXCEEDED, "%s=%d exceeds max_%s=%d", name, actual, name, limit)
	failure.Limit = &ExceededLimit{Name: "max_" + name, Limit: uint64(limit), Actual: uint64(actual)}
	return failure
}
