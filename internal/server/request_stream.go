package server

import (
	"context"
	"sync"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/network/certs"
)

// The limits of one stream of requests.
const (
	// maxFrameBytes keeps a frame of several responses far below gRPC's default
	// limit of 4 MiB.
	maxFrameBytes = 1 << 20
	// The stream is not read while any of these three is exceeded.
	maxActiveRequestCount = 1 << 16
	maxActiveRequestBytes = 64 << 20
	pauseUnsentBytes      = 16 << 20
	// Requests in progress can still add responses. Above shedUnsentBytes a read
	// is answered with OVERLOADED, and above maxUnsentBytes the stream fails.
	shedUnsentBytes = 128 << 20
	maxUnsentBytes  = 256 << 20
	// responseOverheadBytes covers the tag and length of a response in its frame,
	// and the memory of a response that encodes to a few bytes.
	responseOverheadBytes = 128
)

var (
	errShuttingDown = status.Error(codes.Unavailable, "the node is shutting down")
	// errIsolated ends a stream. A node that still answered pings would keep its
	// clients, although it can serve none of their requests.
	errIsolated = status.Error(codes.Unavailable, "the node reaches no node in another zone")
)

// requestStream is the part of a multiplexed stream that gRPC and direct streams
// share. One goroutine at a time submits frames, and one at a time sends them.
type requestStream struct {
	driver *driver
	role   certs.Role
	// wakeSender asks for a call of sendQueued. It is called with mutex held.
	wakeSender func()
	// taken and frame belong to the sender.
	taken []queuedResponse
	frame parakvv1.ResponseFrame

	mutex sync.Mutex
	// capacityFreed wakes the receiver.
	capacityFreed                          sync.Cond
	activeRequestCount, activeRequestBytes int
	queue                                  []queuedResponse
	// unsentBytes counts queue and the responses that the sender has taken from it.
	unsentBytes  int
	pingPending  bool
	transactions openTransactions
	// closeCause ends the stream once every request has its response. It is
	// io.EOF after the client's last frame.
	closeCause error
	// protocolError is written only by the receiver.
	protocolError string
	// failure ends the stream at once.
	failure error
}

type queuedResponse struct {
	response  *parakvv1.Response
	byteCount int
}

// open ties the stream to the node and the server. The caller must call release.
func (r *requestStream) open(s *Server, d *driver, role certs.Role, wakeSender func()) (release func(), err error) {
	if !d.node.IsReady() {
		// The cluster time in a frame would be wrong.
		return nil, convertError(parakvv1.NewError(parakvv1.ErrorReason_ERROR_REASON_UNAVAILABLE, "node_id=%d has not set its clock from a peer yet", d.node.GetID()))
	}
	if d.node.IsIsolated() {
		return nil, errIsolated
	}
	r.driver, r.role, r.wakeSender, r.transactions, r.capacityFreed.L = d, role, wakeSender, openTransactions{}, &r.mutex
	stopFailing := context.AfterFunc(d.ctx, func() { r.fail(errNodeStopped) })
	stopClosing := context.AfterFunc(s.draining, func() { r.closeAfterResponses(errShuttingDown) })
	return func() {
		stopFailing()
		stopClosing()
	}, nil
}

func (r *requestStream) fail(err error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.failLocked(err)
}

func (r *requestStream) failLocked(err error) {
	if r.failure == nil {
		r.failure, r.queue = err, nil
	}
	r.capacityFreed.Signal()
	r.wakeSender()
}

func (r *requestStream) closeAfterResponses(cause error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.closeCause = cause
	r.wakeSender()
}

// reportProtocolError sends err in a frame and ends the stream after its responses.
func (r *requestStream) reportProtocolError(err error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.protocolError, r.pingPending, r.closeCause = err.Error(), true, err
	r.wakeSender()
}

// rollBackOpenTransactions must follow the last submitFrame.
func (r *requestStream) rollBackOpenTransactions() {
	r.mutex.Lock()
	abandoned := r.transactions
	r.transactions = nil
	r.mutex.Unlock()
	for id := range abandoned {
		r.driver.rollBackTransaction([]byte(id))
	}
}

// isAtLimit requires mutex. The stream is not read while it holds.
func (r *requestStream) isAtLimit() bool {
	return r.failure == nil && (r.activeRequestCount >= maxActiveRequestCount || r.activeRequestBytes > maxActiveRequestBytes || r.unsentBytes > pauseUnsentBytes)
}

// submitFrame submits the requests, or answers a ping. If mayWait is set, it
// waits before each request while the stream is at a limit.
func (r *requestStream) submitFrame(frame *parakvv1.RequestFrame, mayWait bool) {
	if r.driver.node.IsIsolated() {
		r.fail(errIsolated)
	}
	if len(frame.Requests) == 0 {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		r.pingPending = true
		r.wakeSender()
	}
	for _, request := range frame.Requests {
		r.submitRequest(request, mayWait)
	}
	clear(frame.Requests)
	*frame = parakvv1.RequestFrame{Requests: frame.Requests[:0]}
}

func (r *requestStream) submitRequest(request *parakvv1.Request, mayWait bool) {
	requestBytes, step := request.SizeVT(), request.GetStep()
	r.mutex.Lock()
	for mayWait && r.isAtLimit() {
		r.capacityFreed.Wait()
	}
	if r.failure != nil {
		r.mutex.Unlock()
		return
	}
	r.activeRequestCount++
	r.activeRequestBytes += requestBytes
	denial := authorizeRequest(r.role, request)
	var rejection *parakvv1.Error
	if r.closeCause != nil {
		rejection = parakvv1.NewError(parakvv1.ErrorReason_ERROR_REASON_UNAVAILABLE, "the node is shutting down")
	} else if denial == nil && step.GetBegin() != nil {
		rejection = r.transactions.addTransaction(step.TransactionId, r.driver.node.ReadClusterTime)
	}
	r.mutex.Unlock()
	if denial != nil {
		// A role that may not write may not abort a transaction either.
		r.queueResponse(makeErrorResponse(request.RequestId, denial), requestBytes, nil)
		return
	}
	transactionID, isFinal := step.GetTransactionId(), isFinalStep(step)
	r.driver.node.SubmitOrReject(request, rejection, func(response *parakvv1.Response) {
		var endedID []byte
		if isFinal || response.GetError() != nil {
			endedID = transactionID
		}
		r.queueResponse(response, requestBytes, endedID)
	})
}

// queueResponse runs on an event loop. endedID names the transaction that the
// response ends, if any.
func (r *requestStream) queueResponse(response *parakvv1.Response, requestBytes int, endedID []byte) {
	byteCount := response.SizeVT() + responseOverheadBytes
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.activeRequestCount--
	r.activeRequestBytes -= requestBytes
	delete(r.transactions, string(endedID))
	if r.failure != nil {
		return
	}
	if r.unsentBytes > shedUnsentBytes && (response.GetGet() != nil || response.GetScan() != nil) {
		response = makeErrorResponse(response.RequestId, parakvv1.NewError(parakvv1.ErrorReason_ERROR_REASON_OVERLOADED,
			"the stream's unsent_bytes=%d exceeds %d", r.unsentBytes, shedUnsentBytes))
		byteCount = response.SizeVT() + responseOverheadBytes
	}
	if r.unsentBytes > maxUnsentBytes {
		r.failLocked(status.Errorf(codes.ResourceExhausted, "the stream's unsent_bytes=%d exceeds max_unsent_bytes=%d", r.unsentBytes, maxUnsentBytes))
		return
	}
	r.queue = append(r.queue, queuedResponse{response, byteCount})
	r.unsentBytes += byteCount
	r.wakeSender()
}

func makeErrorResponse(requestID uint64, failure *parakvv1.Error) *parakvv1.Response {
	return &parakvv1.Response{RequestId: requestID, Body: &parakvv1.Response_Error{Error: failure}}
}

// sendQueued passes the queued responses to send, in frames. A frame holds
// whatever was queued since the previous call, so batching adds no delay. It
// returns a non-nil cause once the stream has ended.
func (r *requestStream) sendQueued(send func(*parakvv1.ResponseFrame) error) (cause error) {
	r.mutex.Lock()
	r.taken, r.queue = r.queue, r.taken[:0]
	pingPending, failure, closeCause, isIdle := r.pingPending, r.failure, r.closeCause, r.activeRequestCount == 0
	r.pingPending, r.frame.ProtocolError = false, r.protocolError
	r.mutex.Unlock()
	if failure != nil {
		return failure
	}
	for remaining := r.taken; len(remaining) > 0 || pingPending; pingPending = false {
		sentCount, err := r.sendFrame(send, remaining)
		if err != nil {
			return err
		}
		remaining = remaining[sentCount:]
	}
	if isIdle {
		return closeCause
	}
	return nil
}

// sendFrame sends the first responses that fit in one frame and returns their count.
func (r *requestStream) sendFrame(send func(*parakvv1.ResponseFrame) error, responses []queuedResponse) (int, error) {
	frame := &r.frame
	frame.Responses = frame.Responses[:0]
	frameBytes := 0
	for _, queued := range responses {
		if frameBytes > 0 && frameBytes+queued.byteCount > maxFrameBytes {
			break
		}
		frame.Responses = append(frame.Responses, queued.response)
		frameBytes += queued.byteCount
	}
	frame.ClusterTime, frame.NodeIsSlow = uint64(r.driver.node.ReadClusterTime()), r.driver.node.IsSlow()
	err := send(frame)
	clear(responses[:len(frame.Responses)])
	clear(frame.Responses)

	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.unsentBytes -= frameBytes
	r.capacityFreed.Signal()
	return len(frame.Responses), err
}
