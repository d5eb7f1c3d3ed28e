package kv

import (
	"bytes"
	"math"
	"strconv"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/base/hlc"
)

// NoFailure is the result of an operation whose condition holds.
const NoFailure = parakvv1.ConditionFailure_CONDITION_FAILURE_UNSPECIFIED

// maxIntegerBytes is the length of the decimal text of math.MinInt64.
const maxIntegerBytes = 20

// ParseInteger parses canonical decimal text: no plus sign, leading zero or space.
func ParseInteger(text []byte) (int64, bool) {
	if len(text) > maxIntegerBytes {
		return 0, false
	}
	value, err := strconv.ParseInt(string(text), 10, 64)
	var canonical [maxIntegerBytes]byte
	return value, err == nil && bytes.Equal(strconv.AppendInt(canonical[:0], value, 10), text)
}

// FormatInteger returns the text that ParseInteger accepts.
func FormatInteger(value int64) []byte { return AppendInteger(nil, value) }

// AppendInteger is FormatInteger into a buffer.
func AppendInteger(buffer []byte, value int64) []byte { return strconv.AppendInt(buffer, value, 10) }

// ReadInteger returns the version's integer value. An absent key counts as 0.
func (v Version) ReadInteger() (int64, bool) {
	if !v.Exists {
		return 0, true
	}
	return ParseInteger(v.Value)
}

func addChecked(left, right int64) (sum int64, ok bool) {
	sum = left + right
	return sum, (sum > left) == (right > 0)
}

func subtractChecked(left, right int64) (difference int64, ok bool) {
	difference = left - right
	return difference, (difference < left) == (right > 0)
}

// getMinimum returns the lowest result that an Add permits.
func getMinimum(operation *parakvv1.Operation) int64 {
	switch {
	case operation.Minimum != nil:
		return *operation.Minimum
	case operation.Delta < 0 && !operation.AllowNegative:
		return 0
	default:
		return math.MinInt64
	}
}

// ApplyOperation defines the meaning of each operation. It returns the state of
// the key after the operation, or the reason that its condition fails.
func ApplyOperation(operation *parakvv1.Operation, current Version) (Version, parakvv1.ConditionFailure) {
	switch operation.Type {
	case parakvv1.OperationType_OPERATION_TYPE_PUT:
		return Version{Exists: true, Value: operation.Value}, NoFailure
	case parakvv1.OperationType_OPERATION_TYPE_DELETE:
		return Version{}, NoFailure
	case parakvv1.OperationType_OPERATION_TYPE_PUT_IF_ABSENT:
		if current.Exists {
			return current, parakvv1.ConditionFailure_CONDITION_FAILURE_KEY_EXISTS
		}
		return Version{Exists: true, Value: operation.Value, OriginalTimestamp: hlc.Timestamp(operation.OriginalTimestamp)}, NoFailure
	case parakvv1.OperationType_OPERATION_TYPE_CHECK_ABSENT:
		if current.Exists {
			return current, parakvv1.ConditionFailure_CONDITION_FAILURE_KEY_EXISTS
		}
		return current, NoFailure
	case parakvv1.OperationType_OPERATION_TYPE_ADD:
		return applyAdd(operation, current)
	default:
		if !current.Exists {
			return current, parakvv1.ConditionFailure_CONDITION_FAILURE_KEY_ABSENT
		}
		if operation.Type == parakvv1.OperationType_OPERATION_TYPE_CHECK_VALUE && !bytes.Equal(current.Value, operation.Value) {
			return current, parakvv1.ConditionFailure_CONDITION_FAILURE_VALUE_MISMATCH
		}
		return current, NoFailure
	}
}

func applyAdd(operation *parakvv1.Operation, current Version) (Version, parakvv1.ConditionFailure) {
	if !current.Exists && !operation.CreateIfAbsent {
		return current, parakvv1.ConditionFailure_CONDITION_FAILURE_KEY_ABSENT
	}
	value, isInteger := current.ReadInteger()
	if !isInteger {
		return current, parakvv1.ConditionFailure_CONDITION_FAILURE_NOT_AN_INTEGER
	}
	sum, fits := addChecked(value, operation.Delta)
	if !fits {
		return current, parakvv1.ConditionFailure_CONDITION_FAILURE_OVERFLOW
	}
	if sum < getMinimum(operation) {
		return current, parakvv1.ConditionFailure_CONDITION_FAILURE_BELOW_MINIMUM
	}
	return Version{Exists: true, Value: FormatInteger(sum)}, NoFailure
}
