package frontend

import (
	"slices"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/encoding/protowire"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/base/budget"
	"github.com/lemonfield-pay/parakv/internal/base/invariants"
	"github.com/lemonfield-pay/parakv/internal/base/metrics"
	"github.com/lemonfield-pay/parakv/internal/node"
	"github.com/lemonfield-pay/parakv/internal/transaction/coordinator"
)

// encodedFrame is an encoded ResponseFrame.
type encodedFrame []byte

// queuedFrame has encoded responses, or else one large response that the sender encodes.
type queuedFrame struct {
	encoded       encodedFrame
	large         *parakvv1.Response
	responseBytes int
	hasChunk      bool
}

// isLargeRead reports whether response stays valid after its callback, and takes too long to encode on a loop.
func isLargeRead(response *parakvv1.Response, responseBytes int) bool {
	return responseBytes > largeFrameBytes && coordinator.HasRows(response)
}

func appendResponse(frame encodedFrame, response *parakvv1.Response, responseBytes int) encodedFrame {
	return appendMessage(protowire.AppendVarint(append(frame, frameItemTag), uint64(responseBytes)), response, responseBytes)
}

// SizeVT implements encodableMessage.
func (f encodedFrame) SizeVT() int { return len(f) }

// MarshalToSizedBufferVT implements encodableMessage.
func (f encodedFrame) MarshalToSizedBufferVT(buffer []byte) (int, error) { return copy(buffer, f), nil }

// frameSpareBytes is the capacity for the fields that follow the responses of a frame.
const frameSpareBytes = 64

func measureFramedBytes(responseBytes int) int { return 1 + protowire.SizeBytes(responseBytes) }

// appendMessage requires that messageBytes is the encoded size of message.
func appendMessage(buffer []byte, message encodableMessage, messageBytes int) []byte {
	buffer = slices.Grow(buffer, messageBytes+frameSpareBytes)[:len(buffer)+messageBytes]
	if _, err := message.MarshalToSizedBufferVT(buffer[len(buffer)-messageBytes:]); err != nil {
		panic("encode a response: " + err.Error())
	}
	return buffer
}

// queueResponse runs on an event loop. endedID names the transaction
// that the response ends, if any.
func (r *requestStream) queueResponse(response *parakvv1.Response, requestBytes int, endedID []byte) {
	responseBytes := response.SizeVT()
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.activeRequestCount--
	r.activeRequestBytes -= requestBytes
	if endedID != nil {
		delete(r.transactions, string(endedID))
	}
	if r.failure != nil {
		return
	}
	if failure := r.admitResponse(response, responseBytes); failure != nil {
		r.metrics.Count(metrics.RequestShed)
		response = makeErrorResponse(response.RequestId, failure)
		responseBytes = response.SizeVT()
	}
	if r.unsentBytes > maxUnsentBytes {
		r.failLocked(status.Errorf(codes.ResourceExhausted, "the stream's unsent_bytes=%d exceeds max_unsent_bytes=%d", r.unsentBytes, maxUnsentBytes))
		return
	}
	framedBytes := measureFramedBytes(responseBytes)
	r.addUnsentBytes(framedBytes)
	if r.download.isAccepted && !budget.IsSmall(responseBytes) && coordinator.HasRows(response) {
		r.queueChunkedResponse(queuedFrame{large: response, responseBytes: responseBytes}, framedBytes)
		return
	}
	if isLargeRead(response, responseBytes) {
		r.queue = append(r.queue, queuedFrame{large: response, responseBytes: responseBytes})
	} else {
		if last := len(r.queue) - 1; last < 0 || r.queue[last].large != nil || len(r.queue[last].encoded)+framedBytes > maxFrameBytes {
			r.startFrame()
		}
		frame := &r.queue[len(r.queue)-1]
		frame.encoded = appendResponse(frame.encoded, response, responseBytes)
	}
	r.wakeSender()
}

// admitResponse requires mutex. It rejects only reads outside transactions. The error
// of a step implies an abort, so the coordinator asks for those through streamRequest.AdmitRows.
func (r *requestStream) admitResponse(response *parakvv1.Response, responseBytes int) *parakvv1.Error {
	if response.GetGet() == nil && response.GetScan() == nil {
		return nil
	}
	return r.admitRows(responseBytes)
}

// admitRows requires mutex.
func (r *requestStream) admitRows(responseBytes int) *parakvv1.Error {
	if r.unsentBytes > shedUnsentBytes {
		return parakvv1.NewError(parakvv1.ErrorReason_ERROR_REASON_OVERLOADED, "the stream's unsent_bytes=%d exceeds %d", r.unsentBytes, shedUnsentBytes)
	}
	return r.account.budget.admitRows(responseBytes)
}

// addUnsentBytes requires mutex.
func (r *requestStream) addUnsentBytes(byteCount int) {
	if r.unsentBytes += byteCount; r.failure == nil {
		r.account.addBytes(byteCount)
	}
}

// startFrame requires mutex.
func (r *requestStream) startFrame() {
	var frame encodedFrame
	if last := len(r.spareFrames) - 1; last >= 0 {
		frame, r.spareFrames = r.spareFrames[last], r.spareFrames[:last]
	}
	r.queue = append(r.queue, queuedFrame{encoded: frame})
}

// queuePing makes the sender send a frame even without a response. It requires mutex.
func (r *requestStream) queuePing() {
	if len(r.queue) == 0 {
		r.startFrame()
	}
	r.pinged.notify()
	r.wakeSender()
}

// progressInterval is below the time after which the Go client pings.
const progressInterval = 50 * time.Millisecond

// reportProgress follows each arrival of input. A slow upload delays the client's
// pings, so the node and the client would otherwise take each other for silent.
func (r *requestStream) reportProgress(undecodedBytes int) {
	r.backend.node.RecordActivity(&r.activity)
	if budget.IsSmall(undecodedBytes) || !r.acceptsProgressFrames.Load() || time.Since(r.progressSentAt) < progressInterval {
		return
	}
	r.progressSentAt = time.Now()
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.queuePing()
}

func makeErrorResponse(requestID uint64, failure *parakvv1.Error) *parakvv1.Response {
	return &parakvv1.Response{RequestId: requestID, Body: &parakvv1.Response_Error{Error: failure}}
}

// takeQueued must precede each sendTaken. A frame holds whatever was queued since
// the previous call, so batching adds no delay.
func (r *requestStream) takeQueued() (hasLargeResponse bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.taken, r.queue, r.endCause = r.queue, r.taken[:0], r.failure
	if r.failure == nil && r.activeRequestCount == 0 && r.download.unsentBytes == 0 {
		r.endCause = r.closeCause
	}
	r.trailer.ProtocolError, r.trailer.NonceModulus, r.trailer.NonceRemainder = r.protocolError, 0, 0
	r.trailer.AcceptsChunks, r.trailer.ReceivedChunkBytes = r.download.isAccepted, r.receivedChunkBytes.Load()
	if loop := r.choosePreferredLoop(); loop != node.AnyLoop {
		r.trailer.NonceModulus, r.trailer.NonceRemainder = uint32(len(r.backend.pollers)), uint32(loop)
	}
	if r.failure != nil {
		r.taken = nil
	}
	return slices.ContainsFunc(r.taken, func(frame queuedFrame) bool { return frame.large != nil })
}

// sendTaken passes the taken frames to send, which must not keep them. It returns a
// non-nil cause once the stream has ended.
func (r *requestStream) sendTaken(send func(encodedFrame) error) (cause error) {
	defer clear(r.taken)
	for _, frame := range r.taken {
		if frame.large != nil {
			if frame.encoded, cause = encodeLargeResponse(frame, r.pinged, func() error { return r.sendFrame(send, queuedFrame{}) }); cause != nil {
				return cause
			}
		}
		if err := r.sendFrame(send, frame); err != nil {
			return err
		}
	}
	return r.endCause
}

// encodeLargeResponse responds to pings meanwhile, because the client would otherwise take the node for silent.
func encodeLargeResponse(frame queuedFrame, pinged wakeup, respondToPing func() error) (encodedFrame, error) {
	result := make(chan encodedFrame, 1)
	go func() { result <- appendResponse(nil, frame.large, frame.responseBytes) }()
	for {
		select {
		case encoded := <-result:
			return encoded, nil
		case <-pinged:
			if err := respondToPing(); err != nil {
				return nil, err
			}
		}
	}
}

func (r *requestStream) sendFrame(send func(encodedFrame) error, queued queuedFrame) error {
	select {
	case <-r.pinged:
	default:
	}
	r.backend.node.DescribeInFrame(&r.trailer)
	frame := appendMessage(queued.encoded, &r.trailer, r.trailer.SizeVT())
	err := send(frame)
	invariants.PoisonBytes(frame)

	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.addUnsentBytes(-len(queued.encoded))
	if queued.hasChunk {
		r.download.hasQueuedChunk = false
		r.download.senderWakeup.notify()
	}
	// One frame is filled while another is sent.
	if len(r.spareFrames) < 2 {
		r.spareFrames = append(r.spareFrames, shrinkBuffer(frame))
	}
	r.capacityFreed.Signal()
	return err
}
