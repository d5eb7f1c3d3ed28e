package client

import (
	"math/big"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
)

// AddWide is Add for signed 128-bit integers, in the same decimal text and with the same defaults.
// It runs concurrently with all other adds. An Add fails with FailureNotAnInteger while the key is beyond 64 bits.
func AddWide(key []byte, delta *big.Int) Operation {
	return Operation{operationType: parakvv1.OperationType_OPERATION_TYPE_ADD, key: key, value: delta.Append(nil, 10)}
}

// WithWideMinimum is WithMinimum with 128 bits, for an AddWide.
func (o Operation) WithWideMinimum(minimum *big.Int) Operation {
	o.wideBounds = &parakvv1.WideBounds{Minimum: minimum.String(), Maximum: o.wideBounds.GetMaximum()}
	return o
}

// WithWideMaximum is WithMaximum with 128 bits, for an AddWide.
func (o Operation) WithWideMaximum(maximum *big.Int) Operation {
	o.wideBounds = &parakvv1.WideBounds{Minimum: o.wideBounds.GetMinimum(), Maximum: maximum.String()}
	return o
}
