package server

import (
	"context"
	"sync"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/certs"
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
func (m *requestStream) open(s *Server, d *driver, role certs.Role, wakeSender func()) (release func(), err error) {
	if !d.node.IsReady() {
		// The cluster time in a frame would be wrong.
		return nil, convertError(parakvv1.NewError(parakvv1.ErrorReason_ERROR_REASON_UNAVAILABLE, "node_id=%d has not set its clock from a peer yet", d.node.GetID()))
	}
	if d.node.IsIsolated() {
		return nil, errIsolated
	}
	m.driver, m.role, m.wakeSender, m.transactions, m.capacityFreed.L = d, role, wakeSender, openTransactions{}, &m.mutex
	stopFailing := context.AfterFunc(d.ctx, func() { m.fail(errNodeStopped) })
	stopClosing := context.AfterFunc(s.draining, func() { m.closeAfterResponses(errShuttingDown) })
	return func() {
		stopFailing()
		stopClosing()
	}, nil
}

func (m *requestStream) fail(err error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.failLocked(err)
}

func (m *requestStream) failLocked(err error) {
	if m.failure == nil {
		m.failure, m.queue = err, nil
	}
	m.capacityFreed.Signal()
	m.wakeSender()
}

func (m *requestStream) closeAfterResponses(cause error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.closeCause = cause
	m.wakeSender()
}

// reportProtocolError sends err in a frame and ends the stream after its responses.
func (m *requestStream) reportProtocolError(err error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.protocolError, m.pingPending, m.closeCause = err.Error(), true, err
	m.wakeSender()
}

// rollBackOpenTransactions must follow the last submitFrame.
func (m *requestStream) rollBackOpenTransactions() {
	m.mutex.Lock()
	abandoned := m.transactions
	m.transactions = nil
	m.mutex.Unlock()
	for id := range abandoned {
		m.driver.rollBackTransaction([]byte(id))
	}
}

// isAtLimit requires mutex. The stream is not read while it holds.
func (m *requestStream) isAtLimit() bool {
	return m.failure == nil && (m.activeRequestCount >= maxActiveRequestCount || m.activeRequestBytes > maxActiveRequestBytes || m.unsentBytes > pauseUnsentBytes)
}

// submitFrame submits the requests, or answers a ping. If mayWait is set, it
// waits before each request while the stream is at a limit.
func (m *requestStream) submitFrame(frame *parakvv1.RequestFrame, mayWait bool) {
	if m.driver.node.IsIsolated() {
		m.fail(errIsolated)
	}
	if len(frame.Requests) == 0 {
		m.mutex.Lock()
		defer m.mutex.Unlock()
		m.pingPending = true
		m.wakeSender()
	}
	for _, request := range frame.Requests {
		m.submitRequest(request, mayWait)
	}
	clear(frame.Requests)
	*frame = parakvv1.RequestFrame{Requests: frame.Requests[:0]}
}

func (m *requestStream) submitRequest(request *parakvv1.Request, mayWait bool) {
	requestBytes, step := request.SizeVT(), request.GetStep()
	m.mutex.Lock()
	for mayWait && m.isAtLimit() {
		m.capacityFreed.Wait()
	}
	if m.failure != nil {
		m.mutex.Unlock()
		return
	}
	m.activeRequestCount++
	m.activeRequestBytes += requestBytes
	refusal := authorizeRequest(m.role, request)
	if refusal == nil && m.closeCause != nil {
		// Every later request is refused too, so no transaction commits without one of its steps.
		refusal = parakvv1.NewError(parakvv1.ErrorReason_ERROR_REASON_UNAVAILABLE, "the node is shutting down")
	} else if refusal == nil && step.GetBegin() != nil {
		refusal = m.transactions.addTransaction(step.TransactionId, m.driver.node.ReadClusterTime)
	}
	m.mutex.Unlock()

	if refusal != nil {
		m.queueResponse(makeErrorResponse(request.RequestId, refusal), requestBytes, nil)
		return
	}
	transactionID, isFinal := step.GetTransactionId(), isFinalStep(step)
	m.driver.node.Submit(request, func(response *parakvv1.Response) {
		var endedID []byte
		if isFinal || response.GetError() != nil {
			endedID = transactionID
		}
		m.queueResponse(response, requestBytes, endedID)
	})
}

// queueResponse runs on an event loop. endedID names the transaction that the
// response ends, if any.
func (m *requestStream) queueResponse(response *parakvv1.Response, requestBytes int, endedID []byte) {
	byteCount := response.SizeVT() + responseOverheadBytes
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.activeRequestCount--
	m.activeRequestBytes -= requestBytes
	delete(m.transactions, string(endedID))
	if m.failure != nil {
		return
	}
	if m.unsentBytes > shedUnsentBytes && (response.GetGet() != nil || response.GetScan() != nil) {
		response = makeErrorResponse(response.RequestId, parakvv1.NewError(parakvv1.ErrorReason_ERROR_REASON_OVERLOADED,
			"the stream's unsent_bytes=%d exceeds %d", m.unsentBytes, shedUnsentBytes))
		byteCount = response.SizeVT() + responseOverheadBytes
	}
	if m.unsentBytes > maxUnsentBytes {
		m.failLocked(status.Errorf(codes.ResourceExhausted, "the stream's unsent_bytes=%d exceeds max_unsent_bytes=%d", m.unsentBytes, maxUnsentBytes))
		return
	}
	m.queue = append(m.queue, queuedResponse{response, byteCount})
	m.unsentBytes += byteCount
	m.wakeSender()
}

func makeErrorResponse(requestID uint64, failure *parakvv1.Error) *parakvv1.Response {
	return &parakvv1.Response{RequestId: requestID, Body: &parakvv1.Response_Error{Error: failure}}
}

// sendQueued passes the queued responses to send, in frames. A frame holds
// whatever was queued since the previous call, so batching adds no delay. It
// returns a non-nil cause once the stream has ended.
func (m *requestStream) sendQueued(send func(*parakvv1.ResponseFrame) error) (cause error) {
	m.mutex.Lock()
	m.taken, m.queue = m.queue, m.taken[:0]
	pingPending, failure, closeCause, isIdle := m.pingPending, m.failure, m.closeCause, m.activeRequestCount == 0
	m.pingPending, m.frame.ProtocolError = false, m.protocolError
	m.mutex.Unlock()
	if failure != nil {
		return failure
	}
	for remaining := m.taken; len(remaining) > 0 || pingPending; pingPending = false {
		sentCount, err := m.sendFrame(send, remaining)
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
func (m *requestStream) sendFrame(send func(*parakvv1.ResponseFrame) error, responses []queuedResponse) (int, error) {
	frame := &m.frame
	frame.Responses = frame.Responses[:0]
	frameBytes := 0
	for _, queued := range responses {
		if frameBytes > 0 && frameBytes+queued.byteCount > maxFrameBytes {
			break
		}
		frame.Responses = append(frame.Responses, queued.response)
		frameBytes += queued.byteCount
	}
	frame.ClusterTime = uint64(m.driver.node.ReadClusterTime())
	err := send(frame)
	clear(responses[:len(frame.Responses)])
	clear(frame.Responses)

	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.unsentBytes -= frameBytes
	m.capacityFreed.Signal()
	return len(frame.Responses), err
}
