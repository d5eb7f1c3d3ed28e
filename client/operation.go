package client

import parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"

// Operation is one write or condition. It refers to its key and value without
// copying them.
type Operation struct {
	key, value              []byte
	delta, minimum, maximum int64
	wideBounds              *parakvv1.WideBounds
	originalTimestamp       Timestamp
	operationType           parakvv1.OperationType
	hasMinimum, hasMaximum  bool
	allowNegative           bool
	createIfAbsent          bool
	withResult              bool
}

// Put sets key to value.
func Put(key, value []byte) Operation {
	return Operation{operationType: parakvv1.OperationType_OPERATION_TYPE_PUT, key: key, value: value}
}

// PutIfAbsent sets key to value, and fails the transaction if key exists.
func PutIfAbsent(key, value []byte) Operation {
	return Operation{operationType: parakvv1.OperationType_OPERATION_TYPE_PUT_IF_ABSENT, key: key, value: value}
}

// Delete removes key if it exists.
func Delete(key []byte) Operation {
	return Operation{operationType: parakvv1.OperationType_OPERATION_TYPE_DELETE, key: key}
}

// Add adds delta to the signed 64-bit decimal text in key. Concurrent adds to one
// key do not conflict. The transaction fails if key is absent, holds other
// content or overflows, or if a negative delta takes it below 0.
func Add(key []byte, delta int64) Operation {
	return Operation{operationType: parakvv1.OperationType_OPERATION_TYPE_ADD, key: key, delta: delta}
}

// CheckValue fails the transaction unless key exists and holds value.
func CheckValue(key, value []byte) Operation {
	return Operation{operationType: parakvv1.OperationType_OPERATION_TYPE_CHECK_VALUE, key: key, value: value}
}

// CheckExists fails the transaction unless key exists.
func CheckExists(key []byte) Operation {
	return Operation{operationType: parakvv1.OperationType_OPERATION_TYPE_CHECK_EXISTS, key: key}
}

// CheckAbsent fails the transaction if key exists.
func CheckAbsent(key []byte) Operation {
	return Operation{operationType: parakvv1.OperationType_OPERATION_TYPE_CHECK_ABSENT, key: key}
}

// WithMinimum returns an Add that fails if its result is below minimum.
func (o Operation) WithMinimum(minimum int64) Operation {
	o.minimum, o.hasMinimum = minimum, true
	return o
}

// WithMaximum returns an Add that fails if its result is above maximum.
func (o Operation) WithMaximum(maximum int64) Operation {
	o.maximum, o.hasMaximum = maximum, true
	return o
}

// AllowNegative returns an Add without a minimum.
func (o Operation) AllowNegative() Operation {
	o.allowNegative = true
	return o
}

// CreateIfAbsent returns an Add that treats an absent key as 0.
func (o Operation) CreateIfAbsent() Operation {
	o.createIfAbsent = true
	return o
}

// WithOriginalTimestamp is for `parakv restore`, and needs Config.RestoreID. It
// returns a Put or PutIfAbsent whose row has timestamp as its Row.CommitTimestamp.
func (o Operation) WithOriginalTimestamp(timestamp Timestamp) Operation {
	o.originalTimestamp = timestamp
	return o
}

func (o *Operation) isWrite() bool {
	return o.operationType < parakvv1.OperationType_OPERATION_TYPE_CHECK_VALUE
}

// appendWrittenKeys appends a copy of each key that operations write.
func appendWrittenKeys(keys []string, operations []Operation) []string {
	for index := range operations {
		if operations[index].isWrite() {
			keys = append(keys, string(operations[index].key))
		}
	}
	return keys
}

// listCheckedKeys returns the keys of the conditions in operations. It leaves out those of adds,
// which must continue beside a transaction whose outcome cannot be learned.
func listCheckedKeys(operations []Operation) (keys [][]byte) {
	for index := range operations {
		if !operations[index].isWrite() || operations[index].operationType == parakvv1.OperationType_OPERATION_TYPE_PUT_IF_ABSENT {
			keys = append(keys, operations[index].key)
		}
	}
	return keys
}
