package frontend

import (
	"cmp"
	"errors"
	"slices"
	"strings"
	"sync"

	"google.golang.org/protobuf/encoding/protowire"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/base/budget"
	"github.com/lemonfield-pay/parakv/internal/base/invariants"
	"github.com/lemonfield-pay/parakv/internal/node"
)

// A batch above either limit is not pooled, so a small request never holds much memory.
const (
	maxPooledRequestBytes   = 8 << 10
	maxPooledOperationCount = 32
)

// The one-byte protobuf tags of the fields that a batch usually has.
const (
	varintTag, bytesTag = byte(protowire.VarintType), byte(protowire.BytesType)

	frameItemTag     = 1<<3 | bytesTag // RequestFrame.requests and ResponseFrame.responses
	requestIDTag     = 1<<3 | varintTag
	timeoutTag       = 2<<3 | varintTag
	commitBatchTag   = 3<<3 | bytesTag
	operationTag     = 1<<3 | bytesTag
	transactionIDTag = 2<<3 | bytesTag
	optionsTag       = 3<<3 | bytesTag
)

// streamRequest is one request of a stream, and its coordinator.Caller.
type streamRequest struct {
	submission node.Submission
	stream     *requestStream
	message    parakvv1.Request

	// The remaining fields are the memory of message if the request is pooled.
	isPooled   bool
	encoded    []byte
	body       parakvv1.Request_CommitBatch
	batch      parakvv1.CommitBatchRequest
	options    parakvv1.TransactionOptions
	operations []parakvv1.Operation
}

var batchRequestPool = sync.Pool{New: func() any { return &streamRequest{isPooled: true} }}

// Respond implements coordinator.Caller.
func (r *streamRequest) Respond(response *parakvv1.Response) {
	var endedID []byte
	if step := r.message.GetStep(); step != nil && (isFinalStep(step) || response.GetError() != nil) {
		endedID = step.TransactionId
	}
	if failure := response.GetError(); failure != nil {
		if redacted := r.stream.caller.RedactError(failure); redacted != failure {
			response = makeErrorResponse(response.RequestId, redacted)
		}
	}
	r.stream.queueResponse(response, r.submission.RequestBytes, endedID)
}

// AdmitRows implements coordinator.RowLimiter.
func (r *streamRequest) AdmitRows(responseBytes int) *parakvv1.Error {
	if budget.IsSmall(responseBytes) {
		return nil
	}
	r.stream.mutex.Lock()
	defer r.stream.mutex.Unlock()
	return r.stream.admitRows(responseBytes)
}

// Release implements coordinator.Caller.
func (r *streamRequest) Release() {
	if !r.isPooled {
		return
	}
	if invariants.Enabled {
		invariants.PoisonBytes(r.encoded)
		clear(r.batch.Operations)
	}
	r.submission, r.stream = node.Submission{}, nil
	batchRequestPool.Put(r)
}

// decodeRequest returns a request that aliases encoded only if mayAlias is set.
func decodeRequest(encoded []byte, mayAlias bool) (*streamRequest, error) {
	r := batchRequestPool.Get().(*streamRequest)
	if !r.decodeBatch(encoded) {
		r.Release()
		// The message aliases the copy, which saves an allocation per key and value.
		if r = (&streamRequest{}); !mayAlias {
			encoded = slices.Clone(encoded)
		}
		if err := r.message.UnmarshalVTUnsafe(encoded); err != nil {
			return nil, err
		}
	}
	r.submission = node.Submission{Request: &r.message, RequestBytes: len(encoded), Caller: r}
	return r, nil
}

// decodeBatch decodes a small batch without allocating. It returns false for any
// other request, and for a malformed one.
func (r *streamRequest) decodeBatch(encoded []byte) bool {
	var body []byte
	r.message.RequestId, r.message.TimeoutMicroseconds = 0, 0
	for len(encoded) > 0 {
		switch tag, integer, content := takeField(&encoded); {
		case tag == requestIDTag:
			r.message.RequestId = integer
		case tag == timeoutTag:
			r.message.TimeoutMicroseconds = integer
		case tag == commitBatchTag && body == nil && len(content) <= maxPooledRequestBytes:
			body = content
		default:
			return false
		}
	}
	r.message.Body, r.body.CommitBatch = &r.body, &r.batch
	r.encoded = append(r.encoded[:0], body...)
	return body != nil && r.decodeBatchBody()
}

func (r *streamRequest) decodeBatchBody() bool {
	encodedOperations := make([][]byte, 0, maxPooledOperationCount)
	r.batch.Operations, r.batch.TransactionId, r.batch.Options = r.batch.Operations[:0], nil, nil
	r.options = parakvv1.TransactionOptions{}
	for remaining := r.encoded; len(remaining) > 0; {
		switch tag, _, content := takeField(&remaining); {
		case tag == operationTag && len(encodedOperations) < maxPooledOperationCount:
			encodedOperations = append(encodedOperations, content)
		case tag == transactionIDTag:
			r.batch.TransactionId = content
		case tag == optionsTag:
			r.batch.Options = &r.options
			if r.options.UnmarshalVTUnsafe(content) != nil {
				return false
			}
		default:
			return false
		}
	}
	r.operations = slices.Grow(r.operations[:0], len(encodedOperations))[:len(encodedOperations)]
	r.batch.Operations = slices.Grow(r.batch.Operations, len(encodedOperations))
	clear(r.operations)
	for index, encoded := range encodedOperations {
		if r.operations[index].UnmarshalVTUnsafe(encoded) != nil {
			return false
		}
		r.batch.Operations = append(r.batch.Operations, &r.operations[index])
	}
	return true
}

// takeField removes the first field of the non-empty *encoded, if it is a varint or
// bytes with a one-byte tag. For any other field it returns tag 0.
func takeField(encoded *[]byte) (tag byte, integer uint64, content []byte) {
	tag, value, valueBytes := (*encoded)[0], (*encoded)[1:], -1
	const continuationAndTypeMask = 0x87
	switch tag & continuationAndTypeMask {
	case varintTag:
		integer, valueBytes = protowire.ConsumeVarint(value)
	case bytesTag:
		content, valueBytes = protowire.ConsumeBytes(value)
	}
	if valueBytes < 0 {
		return 0, 0, nil
	}
	*encoded = value[valueBytes:]
	return tag, integer, content
}

// decodedFrame is a RequestFrame in the form that a stream submits.
type decodedFrame struct {
	requests              []*streamRequest
	acceptsProgressFrames bool
	clientName            string
	acceptsChunks         bool
	receivedChunkBytes    uint64
	// chunk aliases the input if mayAliasChunk is set.
	mayAliasChunk bool
	chunk         *parakvv1.Chunk
	// A request of at least minAliasingBytes aliases the input, unless that is zero.
	minAliasingBytes int
}

// decodeValidated is UnmarshalVT for a frame whose limits were not checked.
func (f *decodedFrame) decodeValidated(encoded []byte) error {
	if failure := parakvv1.ValidateRequestFrame(encoded); failure != nil {
		return errors.New(failure.Message)
	}
	return f.UnmarshalVT(encoded)
}

// UnmarshalVT appends the requests of encoded.
func (f *decodedFrame) UnmarshalVT(encoded []byte) error {
	for len(encoded) > 0 {
		number, wireType, fieldBytes := protowire.ConsumeField(encoded)
		if fieldBytes < 0 {
			return protowire.ParseError(fieldBytes)
		}
		if protowire.EncodeTag(number, wireType) == uint64(frameItemTag) {
			content := getFieldContent(encoded)
			request, err := decodeRequest(content, f.minAliasingBytes > 0 && len(content) >= f.minAliasingBytes)
			if err != nil {
				return err
			}
			f.requests = append(f.requests, request)
		} else {
			var field parakvv1.RequestFrame
			if err := field.UnmarshalVTUnsafe(encoded[:fieldBytes]); err != nil {
				return err
			}
			f.acceptsProgressFrames = f.acceptsProgressFrames || field.AcceptsProgressFrames
			f.clientName = cmp.Or(strings.Clone(field.ClientName), f.clientName)
			f.acceptsChunks, f.receivedChunkBytes = f.acceptsChunks || field.AcceptsChunks, max(f.receivedChunkBytes, field.ReceivedChunkBytes)
			if field.Chunk != nil && !f.mayAliasChunk {
				field.Chunk.Data = slices.Clone(field.Chunk.Data)
			}
			f.chunk = cmp.Or(field.Chunk, f.chunk)
		}
		encoded = encoded[fieldBytes:]
	}
	return nil
}

// getFieldContent requires that encoded starts with a valid length-delimited field.
func getFieldContent(encoded []byte) []byte {
	_, _, tagBytes := protowire.ConsumeTag(encoded)
	content, _ := protowire.ConsumeBytes(encoded[tagBytes:])
	return content
}

func (f *decodedFrame) clearRequests() {
	clear(f.requests)
	f.requests, f.acceptsChunks, f.receivedChunkBytes, f.chunk = f.requests[:0], false, 0, nil
}
