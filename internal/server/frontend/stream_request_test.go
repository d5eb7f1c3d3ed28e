package frontend

import (
	"bytes"
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
)

func encodeBatchRequest(operationCount int, operation *parakvv1.Operation, options *parakvv1.TransactionOptions) []byte {
	request := &parakvv1.Request{RequestId: 7, TimeoutMicroseconds: 1e6, Body: &parakvv1.Request_CommitBatch{CommitBatch: &parakvv1.CommitBatchRequest{
		Operations: slices.Repeat([]*parakvv1.Operation{operation}, operationCount), TransactionId: []byte("id"), Options: options,
	}}}
	return appendMessage(nil, request, request.SizeVT())
}

var transferOperation = &parakvv1.Operation{
	Type: parakvv1.OperationType_OPERATION_TYPE_PUT, Key: bytes.Repeat([]byte("k"), 24), Value: bytes.Repeat([]byte("v"), 100),
}

// The pooled request has held a batch with every field, so a stale field fails.
func FuzzDecodePooledRequest(f *testing.F) {
	previous := encodeBatchRequest(3, &parakvv1.Operation{
		Type: 1, Key: []byte("k"), Value: []byte("v"), Delta: 1, Minimum: new(int64(1)), AllowNegative: true, CreateIfAbsent: true, OriginalTimestamp: 1,
	}, &parakvv1.TransactionOptions{Priority: 2, CommitProtocol: 1, AfterTimestamp: 3})
	f.Add(previous)
	f.Add(slices.Concat(previous, previous))
	f.Add([]byte{commitBatchTag, 0})
	f.Add(encodeBatchRequest(2, &parakvv1.Operation{}, nil))
	f.Add(encodeBatchRequest(maxPooledOperationCount+1, &parakvv1.Operation{}, nil))
	f.Add(encodeBatchRequest(1, transferOperation, &parakvv1.TransactionOptions{Priority: 1}))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		request, _ := decodeRequest(previous, false)
		request.Release()
		input, expected := slices.Clone(encoded), &parakvv1.Request{}
		request, err := decodeRequest(input, false)
		clear(input)
		if expectedErr := expected.UnmarshalVT(encoded); (err == nil) != (expectedErr == nil) {
			t.Fatalf("error=%v, expected %v", err, expectedErr)
		}
		if err == nil && !proto.Equal(&request.message, expected) {
			t.Fatalf("request=%v, expected %v", &request.message, expected)
		}
	})
}

// A field that decodeBatch does not know makes every batch of a client that sets it allocate.
func TestPooledRequestKnowsEveryFieldOfABatch(t *testing.T) {
	fields := new(parakvv1.CommitBatchRequest).ProtoReflect().Descriptor().Fields()
	for index := range fields.Len() {
		field := fields.Get(index)
		request := &streamRequest{encoded: []byte{byte(field.Number())<<3 | bytesTag, 0}}
		if field.Kind() != protoreflect.BytesKind && field.Kind() != protoreflect.StringKind && field.Kind() != protoreflect.MessageKind {
			request.encoded[0] = byte(field.Number())<<3 | varintTag
		}
		if !request.decodeBatchBody() {
			t.Errorf("decodeBatchBody rejected field=%s", field.Name())
		}
	}
}

func TestReusedRequestDecodesAndRespondsWithoutAllocation(t *testing.T) {
	encoded := encodeBatchRequest(12, transferOperation, &parakvv1.TransactionOptions{AfterTimestamp: 1})
	response := &parakvv1.Response{Body: &parakvv1.Response_CommitBatch{CommitBatch: &parakvv1.CommitResponse{CommitTimestamp: 1}}}
	request := &streamRequest{stream: &requestStream{wakeSender: func() {}, account: new(bufferBudget).openAccount(nil)}}
	allocationCount := testing.AllocsPerRun(100, func() {
		if !request.decodeBatch(encoded) {
			t.Fatal("decodeBatch rejected a transfer")
		}
		request.Respond(response)
		request.stream.queue[0].encoded = request.stream.queue[0].encoded[:0]
	})
	if allocationCount != 0 {
		t.Fatalf("allocation_count=%v, expected 0", allocationCount)
	}
}

func BenchmarkDecodeTransfer(b *testing.B) {
	encoded := encodeBatchRequest(8, transferOperation, nil)
	b.Run("pooled", func(b *testing.B) {
		for b.Loop() {
			request, _ := decodeRequest(encoded, false)
			request.Release()
		}
	})
	b.Run("generated", func(b *testing.B) {
		for b.Loop() {
			_ = new(parakvv1.Request).UnmarshalVTUnsafe(slices.Clone(encoded))
		}
	})
}
