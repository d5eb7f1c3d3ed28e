package client

import (
	"errors"
	"fmt"
	"strings"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
)

// Errors for errors.Is. A commit that fails with one of them did not commit.
var (
	// ErrConflict matches a *ConflictError. A retry may succeed.
	ErrConflict = errors.New("conflict")
	// ErrConditionFailed matches a *ConditionFailedError.
	ErrConditionFailed = errors.New("condition failed")
	// ErrUnavailable means that no node or range responded before the context
	// ended, or that a transaction timed out. A retry may succeed.
	ErrUnavailable = errors.New("unavailable")
	// ErrOverloaded means that the cluster or the client rejected the request. Retry later.
	ErrOverloaded = errors.New("overloaded")
	// ErrInvalidArgument means that the request is malformed.
	ErrInvalidArgument = errors.New("invalid argument")
	// ErrLimitExceeded matches a *LimitExceededError.
	ErrLimitExceeded = errors.New("limit exceeded")
	// ErrHistoryExpired means that the read timestamp is older than the history
	// retention period.
	ErrHistoryExpired = errors.New("history expired")
	// ErrDiskFull means that the majority of a written key needs a replica with a nearly full disk.
	// Reads work, and so do deletes unless they would reach a critical disk
	// (docs/design/storage.md#full-disks). It is not retried.
	ErrDiskFull = errors.New("disk full")
	// ErrPermissionDenied means that the role or the grants of the client's certificate do not
	// permit the call, or that the client and the nodes do not accept each other's
	// TLS settings. It is not retried.
	ErrPermissionDenied = errors.New("permission denied")
	// ErrCanceled means that an operator ran `parakv transaction cancel`. It is not retried.
	ErrCanceled = errors.New("canceled")
	// ErrClosed means that DB.Close was called.
	ErrClosed = errors.New("client is closed")
)

// ErrTransactionDone is returned by a call on a Transaction after its Commit or
// Rollback. It says nothing about the outcome.
var ErrTransactionDone = errors.New("Commit or Rollback was already called on the transaction")

// ConflictError reports that a transaction lost against a concurrent one.
type ConflictError struct {
	// Key is the contended key, if the node knows it.
	Key     []byte
	message string
}

func (e *ConflictError) Error() string {
	return fmt.Sprintf("%v: %s", ErrConflict, strings.TrimPrefix(e.message, "conflict: "))
}
func (e *ConflictError) Unwrap() error { return ErrConflict }

// ConditionFailure says why an operation failed.
type ConditionFailure int32

// The values of ConditionFailure.
const (
	FailureKeyExists     = ConditionFailure(parakvv1.ConditionFailure_CONDITION_FAILURE_KEY_EXISTS)
	FailureKeyAbsent     = ConditionFailure(parakvv1.ConditionFailure_CONDITION_FAILURE_KEY_ABSENT)
	FailureValueMismatch = ConditionFailure(parakvv1.ConditionFailure_CONDITION_FAILURE_VALUE_MISMATCH)
	FailureBelowMinimum  = ConditionFailure(parakvv1.ConditionFailure_CONDITION_FAILURE_BELOW_MINIMUM)
	FailureAboveMaximum  = ConditionFailure(parakvv1.ConditionFailure_CONDITION_FAILURE_ABOVE_MAXIMUM)
	FailureNotAnInteger  = ConditionFailure(parakvv1.ConditionFailure_CONDITION_FAILURE_NOT_AN_INTEGER)
	FailureOverflow      = ConditionFailure(parakvv1.ConditionFailure_CONDITION_FAILURE_OVERFLOW)
)

// String returns a name such as "key_exists".
func (f ConditionFailure) String() string {
	return strings.ToLower(strings.TrimPrefix(parakvv1.ConditionFailure(f).String(), "CONDITION_FAILURE_"))
}

// ConditionFailedError reports the first operation whose condition is false.
type ConditionFailedError struct {
	// OperationIndex counts from 0 over all operations of the transaction.
	OperationIndex int
	Key            []byte
	Failure        ConditionFailure
	// Exists and CurrentValue are what the operation saw at ReadTimestamp.
	// CurrentValue is cut to 2 KiB.
	Exists                bool
	CurrentValue          []byte
	CurrentValueTruncated bool
	ReadTimestamp         Timestamp
	// CommitTimestamp is that of the transaction that last wrote Key. It is zero unless Exists is set, and for the
	// transaction's own write. After FailureKeyExists on an idempotency key, it is that of the original request.
	CommitTimestamp Timestamp
}

func (e *ConditionFailedError) Error() string {
	return fmt.Sprintf("%v: operation_index=%d key=%.80q failure=%v", ErrConditionFailed, e.OperationIndex, e.Key, e.Failure)
}
func (e *ConditionFailedError) Unwrap() error { return ErrConditionFailed }

// LimitExceededError reports a request that is too large.
type LimitExceededError struct {
	// Name is the name of the limit, such as "max_key_bytes".
	Name          string
	Limit, Actual uint64
	message       string
}

func (e *LimitExceededError) Error() string {
	return fmt.Sprintf("%v: %s", ErrLimitExceeded, e.message)
}
func (e *LimitExceededError) Unwrap() error { return ErrLimitExceeded }

// AmbiguousCommitError reports that a commit was sent and its outcome could not
// be learned. It is returned only after the transaction's deadline, so any later read
// reveals the final outcome. It needs lost contact, with all nodes or with
// a majority of one of the transaction's groups. Pass ID to DB.GetOutcome.
// It matches the context's error, and none of this package's Err values.
type AmbiguousCommitError struct {
	ID TransactionID
	// cause is not unwrapped, because it would claim a definite failure.
	cause      error
	contextErr error
}

func (e *AmbiguousCommitError) Error() string {
	return fmt.Sprintf("ambiguous commit: the outcome of transaction_id=%v is unknown: %v", e.ID, e.cause)
}
func (e *AmbiguousCommitError) Unwrap() error { return e.contextErr }

// missingResponseError reports a request that a node may have executed. For a read it
// is the same as ErrUnavailable. A commit must resolve it and never return it.
type missingResponseError struct{ cause error }

func (e *missingResponseError) Error() string   { return fmt.Sprintf("%v: %v", ErrUnavailable, e.cause) }
func (e *missingResponseError) Unwrap() []error { return []error{ErrUnavailable, e.cause} }

func isResponseMissing(err error) bool {
	_, found := errors.AsType[*missingResponseError](err)
	return found
}

// errMalformedResponse reports a response whose body does not fit its request.
var errMalformedResponse = &missingResponseError{errors.New("the response does not match the request")}

// wrapUnavailable reports a request that was not sent.
func wrapUnavailable(cause error) error { return fmt.Errorf("%w: %w", ErrUnavailable, cause) }

// convertError returns nil for a nil failure.
func convertError(failure *parakvv1.Error) error {
	if failure == nil {
		return nil
	}
	var sentinel error
	switch failure.Reason {
	case parakvv1.ErrorReason_ERROR_REASON_CONFLICT:
		return &ConflictError{Key: failure.Key, message: failure.Message}
	case parakvv1.ErrorReason_ERROR_REASON_CONDITION_FAILED:
		condition := failure.Condition
		return &ConditionFailedError{
			OperationIndex:        int(condition.GetOperationIndex()),
			Key:                   failure.Key,
			Failure:               ConditionFailure(condition.GetFailure()),
			Exists:                condition.GetExists(),
			CurrentValue:          condition.GetCurrentValue(),
			CurrentValueTruncated: condition.GetCurrentValueTruncated(),
			ReadTimestamp:         Timestamp(condition.GetReadTimestamp()),
			CommitTimestamp:       Timestamp(condition.GetCommitTimestamp()),
		}
	case parakvv1.ErrorReason_ERROR_REASON_LIMIT_EXCEEDED:
		limit := failure.Limit
		return &LimitExceededError{Name: limit.GetName(), Limit: limit.GetLimit(), Actual: limit.GetActual(), message: failure.Message}
	case parakvv1.ErrorReason_ERROR_REASON_UNAVAILABLE:
		sentinel = ErrUnavailable
	case parakvv1.ErrorReason_ERROR_REASON_OVERLOADED:
		sentinel = ErrOverloaded
	case parakvv1.ErrorReason_ERROR_REASON_INVALID_ARGUMENT:
		sentinel = ErrInvalidArgument
	case parakvv1.ErrorReason_ERROR_REASON_HISTORY_EXPIRED:
		sentinel = ErrHistoryExpired
	case parakvv1.ErrorReason_ERROR_REASON_DISK_FULL:
		sentinel = ErrDiskFull
	case parakvv1.ErrorReason_ERROR_REASON_PERMISSION_DENIED:
		sentinel = ErrPermissionDenied
	case parakvv1.ErrorReason_ERROR_REASON_CANCELED:
		sentinel = ErrCanceled
	default:
		// AMBIGUOUS, or a reason of a newer node. Neither proves a failure.
		return &missingResponseError{fmt.Errorf("reason=%v: %s", failure.Reason, failure.Message)}
	}
	return fmt.Errorf("%w: %s", sentinel, failure.Message)
}
