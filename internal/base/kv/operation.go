package kv

import (
	"bytes"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/base/hlc"
	"github.com/lemonfield-pay/parakv/internal/base/int128"
)

// NoFailure is the result of an operation whose condition holds.
const NoFailure = parakvv1.ConditionFailure_CONDITION_FAILURE_UNSPECIFIED

// ReadInteger returns the version's integer value. An absent key counts as 0.
func (v Version) ReadInteger() (int128.Int, bool) {
	if !v.Exists {
		return int128.Int{}, true
	}
	return int128.ParseText(v.Value)
}

func isWithin(value, lowest, highest int128.Int) bool {
	return !value.IsLess(lowest) && !highest.IsLess(value)
}

// ApplyOperation defines the meaning of each operation. It returns the state of
// the key after the operation, or the reason that its condition fails.
func ApplyOperation(operation *parakvv1.Operation, current Version) (Version, parakvv1.ConditionFailure) {
	switch operation.Type {
	case parakvv1.OperationType_OPERATION_TYPE_PUT:
		return Version{Exists: true, Value: operation.Value, OriginalTimestamp: hlc.Timestamp(operation.OriginalTimestamp)}, NoFailure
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
	terms := makeAddTerms(operation)
	value, isInteger := current.ReadInteger()
	sum, fits := value.AddChecked(terms.delta)
	switch {
	case !isInteger || !isWithin(value, terms.lowest, terms.highest):
		return current, parakvv1.ConditionFailure_CONDITION_FAILURE_NOT_AN_INTEGER
	case !fits || !isWithin(sum, terms.lowest, terms.highest):
		return current, parakvv1.ConditionFailure_CONDITION_FAILURE_OVERFLOW
	case sum.IsLess(terms.minimum):
		return current, parakvv1.ConditionFailure_CONDITION_FAILURE_BELOW_MINIMUM
	case terms.maximum.IsLess(sum):
		return current, parakvv1.ConditionFailure_CONDITION_FAILURE_ABOVE_MAXIMUM
	}
	return Version{Exists: true, Value: sum.AppendDecimal(nil)}, NoFailure
}
