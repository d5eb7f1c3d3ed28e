package parakvv1

import (
	"time"

	"google.golang.org/protobuf/encoding/protowire"
)

// Size limits. A request past one fails with ERROR_REASON_LIMIT_EXCEEDED.
const (
	MaxKeyBytes   = 4 << 10
	MaxValueBytes = 1 << 20
	// MaxWriteCount limits the operations of a transaction, conditions included.
	MaxWriteCount = 10_000
	// MaxTransactionBytes limits the keys and values in a transaction's operations.
	MaxTransactionBytes = 16 << 20
	// MaxReadKeyCount limits the keys of one Get, the spans of one snapshot, and
	// the keys and scan pages that one transaction reads.
	MaxReadKeyCount = 10_000
	// MaxReadBytes limits the keys and values that one Get returns.
	MaxReadBytes = 16 << 20
	// MaxLockBytes limits the locks and the record that a transaction replicates.
	// The limits above imply it, unless a transaction scans very many ranges or
	// is near all of them and also writes the keys of large conditions.
	MaxLockBytes = 192 << 20
	// MaxMessageBytes is the largest gRPC message that a node or client accepts.
	MaxMessageBytes = 32 << 20
	// MaxConditionValueBytes caps FailedCondition.CurrentValue.
	MaxConditionValueBytes = 2 << 10
)

// MaxFrameRequestCount limits the requests of one RequestFrame, which a node
// decodes and submits at once. A frame past it ends its stream.
const MaxFrameRequestCount = 4096

// Timeouts.
const (
	// DefaultRequestTimeout applies to a request without a deadline.
	DefaultRequestTimeout = 10 * time.Second
	// DefaultTransactionTimeout is the total time of an interactive transaction.
	DefaultTransactionTimeout = 30 * time.Second
	// DefaultIdleTimeout is the longest pause between the steps of a transaction.
	DefaultIdleTimeout = 5 * time.Second
	// MinCommitTimeout is the time that a commit needs beyond the cluster's round trips. A node
	// rejects a commit with less, because an abort could not respond before the deadline.
	MinCommitTimeout = 20 * time.Millisecond
	// MaxCommitOverrun is how long past a commit's deadline a node or the Go client waits for a
	// leaseholder that is in contact, to give a definite response instead of AMBIGUOUS.
	MaxCommitOverrun = time.Minute
	// MaxTimeout limits every request and transaction.
	MaxTimeout = 5 * time.Minute
	// MaxHistoryHold limits the time from a Bulk.HoldHistory call to the expiry of its hold.
	MaxHistoryHold = 24 * time.Hour
	// MaxRestorePartCount is the number of bits in RecordRestorePartsRequest.finished_part_mask.
	MaxRestorePartCount = 64
	// UnfinishedReplay is the AdvanceRestoreRequest.restored_through of a cluster that may have parts of transactions.
	UnfinishedReplay = 1
)

// minClusterClockPercent is the slowest that cluster time advances, relative to a monotonic clock.
// It runs 1% slow while it leads wall time, and a time daemon that corrects a clock changes its rate by up to 8.3%.
const minClusterClockPercent = 90

// GetMinClusterDuration returns the least cluster time that passes in duration. A deadline that far
// ahead in cluster time has passed once duration has passed for the caller.
func GetMinClusterDuration(duration time.Duration) time.Duration {
	return duration / 100 * minClusterClockPercent
}

// ValidateKey checks the size of a key. The empty key is invalid.
func ValidateKey(key []byte) *Error {
	if len(key) == 0 {
		return NewError(ErrorReason_ERROR_REASON_INVALID_ARGUMENT, "key is empty")
	}
	return CheckLimit("key_bytes", len(key), MaxKeyBytes)
}

// ValidateRequestFrame counts the top-level fields of an encoded RequestFrame,
// unknown ones included, and stops at the first past MaxFrameRequestCount. It
// refuses a field that it cannot skip, because a decoder might continue after it.
// It then applies MaxElementCount.
func ValidateRequestFrame(encoded []byte) *Error {
	fieldCount := 0
	for remaining := encoded; len(remaining) > 0 && fieldCount <= MaxFrameRequestCount; fieldCount++ {
		_, _, fieldBytes := protowire.ConsumeField(remaining)
		if fieldBytes < 0 {
			return NewError(ErrorReason_ERROR_REASON_INVALID_ARGUMENT, "field_index=%d of the frame is malformed: %v", fieldCount, protowire.ParseError(fieldBytes))
		}
		remaining = remaining[fieldBytes:]
	}
	if failure := CheckLimit("frame_request_count", fieldCount, MaxFrameRequestCount); failure != nil {
		return failure
	}
	return ValidateElementCount((*RequestFrame)(nil).ProtoReflect().Descriptor(), encoded, MaxElementCount)
}

// TransactionSize accumulates the size of a transaction's operations.
type TransactionSize struct {
	writeCount int
	byteCount  int
}

// CheckAddedCount checks the limit on operations before count more are added, so that its error has their total.
func (s *TransactionSize) CheckAddedCount(count int) *Error {
	return CheckLimit("write_count", s.writeCount+count, MaxWriteCount)
}

// AddOperation validates the operation and checks the transaction's limits.
func (s *TransactionSize) AddOperation(operation *Operation) *Error {
	index := s.writeCount
	s.writeCount++
	s.byteCount += len(operation.GetKey()) + len(operation.GetValue())
	if problem := describeInvalidOperation(operation); problem != "" {
		return NewError(ErrorReason_ERROR_REASON_INVALID_ARGUMENT, "operation %d: %s", index, problem)
	}
	for _, failure := range [...]*Error{
		ValidateKey(operation.Key),
		CheckLimit("value_bytes", len(operation.Value), MaxValueBytes),
		CheckLimit("write_count", s.writeCount, MaxWriteCount),
		CheckLimit("transaction_bytes", s.byteCount, MaxTransactionBytes),
	} {
		if failure != nil {
			return failure
		}
	}
	return nil
}

func describeInvalidOperation(operation *Operation) string {
	operationType := operation.GetType()
	takesValue := operationType == OperationType_OPERATION_TYPE_PUT ||
		operationType == OperationType_OPERATION_TYPE_PUT_IF_ABSENT ||
		operationType == OperationType_OPERATION_TYPE_CHECK_VALUE
	switch {
	case operationType < OperationType_OPERATION_TYPE_PUT || operationType > OperationType_OPERATION_TYPE_CHECK_ABSENT:
		return "type=" + operationType.String() + " is not an operation type"
	case operation.OriginalTimestamp != 0 && operationType != OperationType_OPERATION_TYPE_PUT && operationType != OperationType_OPERATION_TYPE_PUT_IF_ABSENT:
		return "original_timestamp is set, but type=" + operationType.String() + " takes none"
	case operationType == OperationType_OPERATION_TYPE_ADD:
		return describeInvalidAdd(operation)
	case !takesValue && len(operation.Value) > 0:
		return "value is set, but type=" + operationType.String() + " takes none"
	case operation.Delta != 0 || operation.Minimum != nil || operation.AllowNegative || operation.CreateIfAbsent:
		return "delta, minimum, allow_negative and create_if_absent apply only to OPERATION_TYPE_ADD"
	case operation.Maximum != nil || operation.WideBounds != nil || operation.WithResult:
		return "maximum, wide_bounds and with_result apply only to OPERATION_TYPE_ADD"
	}
	return ""
}
