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
	// The remaining fields are the memory of buildBatchRequest's result.
	request parakvv1.Request
	body    parakvv1.Request_CommitBatch
	batch   parakvv1.CommitBatchRequest
	options parakvv1.TransactionOptions
}

type operationStorage struct {
	message          parakvv1.Operation
	minimum, maximum int64
}

var operationBufferPool = sync.Pool{New: func() any { return &operationBuffer{} }}

// validateOperations also adds operations to size.
func validateOperations(operations []Operation, size *parakvv1.TransactionSize) error {
	if failure := size.CheckAddedCount(len(operations)); failure != nil {
		return convertError(failure)
	}
	var message parakvv1.Operation
	for index := range operations {
		operation := &operations[index]
		operation.fillMessage(&message)
		if operation.hasMinimum {
			message.Minimum = &operation.minimum
		}
		if operation.hasMaximum {
			message.Maximum = &operation.maximum
		}
		if failure := size.AddOperation(&message); failure != nil {
			return convertError(failure)
		}
	}
	return nil
}

// fillMessage leaves Minimum and Maximum nil, because they need storage.
func (o *Operation) fillMessage(message *parakvv1.Operation) {
	message.Type, message.Key, message.Value = o.operationType, o.key, o.value
	message.Delta, message.AllowNegative, message.CreateIfAbsent = o.delta, o.allowNegative, o.createIfAbsent
	message.OriginalTimestamp, message.WithResult, message.Minimum = uint64(o.originalTimestamp), o.withResult, nil
	message.WideBounds, message.Maximum = o.wideBounds, nil
}

// convertOperations returns a buffer that aliases the keys and values until it is released.
func convertOperations(operations []Operation) *operationBuffer {
	buffer := operationBufferPool.Get().(*operationBuffer)
	buffer.storage = slices.Grow(buffer.storage, len(operations))[:len(operations)]
	for index := range operations {
		operation, storage := &operations[index], &buffer.storage[index]
		operation.fillMessage(&storage.message)
		if operation.hasMinimum {
			storage.minimum, storage.message.Minimum = operation.minimum, &storage.minimum
		}
		if operation.hasMaximum {
			storage.maximum, storage.message.Maximum = operation.maximum, &storage.maximum
		}
		buffer.messages = append(buffer.messages, &storage.message)
	}
	return buffer
}

// buildBatchRequest returns a request that is valid until b is released.
func (b *operationBuffer) buildBatchRequest(id TransactionID, timeoutMicroseconds uint64) *parakvv1.Request {
	b.batch.Operations, b.batch.TransactionId, b.batch.Options = b.messages, id, &b.options
	b.request.TimeoutMicroseconds, b.request.Body, b.body.CommitBatch = timeoutMicroseconds, &b.body, &b.batch
	return &b.request
}

func (b *operationBuffer) release() {
	if len(b.storage) <= maxPooledOperationCount {
		clear(b.storage)
		clear(b.messages)
		b.storage, b.messages = b.storage[:0], b.messages[:0]
		operationBufferPool.Put(b)
	}
}
