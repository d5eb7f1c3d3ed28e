package client

import (
	"slices"
	"sync"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
)

// maxPooledOperationCount keeps the buffers of large batches out of the pool.
const maxPooledOperationCount = 64

// operationBuffer holds the protobuf form of operations until they are encoded.
// It is pooled, because it would be most of the garbage of a commit.
type operationBuffer struct {
	messages []*parakvv1.Operation
	storage  []operationStorage
}

type operationStorage struct {
	message parakvv1.Operation
	minimum int64
}

var operationBufferPool = sync.Pool{New: func() any { return &operationBuffer{} }}

// convertOperations validates operations and adds them to size. The result
// aliases their keys and values until it is released.
func convertOperations(operations []Operation, size *parakvv1.TransactionSize) (*operationBuffer, error) {
	buffer := operationBufferPool.Get().(*operationBuffer)
	buffer.storage = slices.Grow(buffer.storage, len(operations))[:len(operations)]
	for index := range operations {
		operation, storage := &operations[index], &buffer.storage[index]
		message := &storage.message
		message.Type, message.Key, message.Value = operation.operationType, operation.key, operation.value
		message.Delta, message.AllowNegative, message.CreateIfAbsent = operation.delta, operation.allowNegative, operation.createIfAbsent
		message.OriginalTimestamp = uint64(operation.originalTimestamp)
		if operation.hasMinimum {
			storage.minimum = operation.minimum
			message.Minimum = &storage.minimum
		}
		if failure := size.AddOperation(message); failure != nil {
			return nil, convertError(failure)
		}
		buffer.messages = append(buffer.messages, message)
	}
	return buffer, nil
}

func (b *operationBuffer) release() {
	if len(b.storage) <= maxPooledOperationCount {
		clear(b.storage)
		clear(b.messages)
		b.storage, b.messages = b.storage[:0], b.messages[:0]
		operationBufferPool.Put(b)
	}
}
