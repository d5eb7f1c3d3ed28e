package server

import (
	"context"
	"errors"
	"io"
	"sync"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
)

// The limits of one Multiplex stream.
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

// multiplexStream serves one Multiplex call with two goroutines: one submits
// requests, and the handler's own sends the responses that the loops queue.
type multiplexStream struct {
	stream       parakvv1.KeyValue_MultiplexServer
	driver       *driver
	senderWakeup wakeup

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
	// failure ends the stream at once.
	failure error
}

type queuedResponse struct {
	response  *parakvv1.Response
	byteCount int
}

func (s *keyValueService) Multiplex(stream parakvv1.KeyValue_MultiplexServer) error {
	d, err := s.server.getDriver()
	if err != nil {
		return err
	}
	if !d.node.IsReady() {
		// The cluster time in a frame would be wrong.
		return convertError(parakvv1.NewError(parakvv1.ErrorReason_ERROR_REASON_UNAVAILABLE, "node_id=%d has not set its clock from a peer yet", d.node.GetID()))
	}
	if d.node.IsIsolated() {
		return errIsolated
	}
	m := &multiplexStream{stream: stream, driver: d, senderWakeup: newWakeup(), transactions: openTransactions{}}
	m.capacityFreed.L = &m.mutex
	defer context.AfterFunc(stream.Context(), func() { m.fail(status.FromContextError(stream.Context().Err()).Err()) })()
	defer context.AfterFunc(d.ctx, func() { m.fail(errNodeStopped) })()
	defer context.AfterFunc(s.server.draining, func() { m.closeAfterResponses(errShuttingDown) })()
	// Returning cancels the stream, which ends the receiver.
	go m.receiveFrames()
	err = m.sendFrames()
	m.fail(err)
	return ignoreEOF(err)
}

func (m *multiplexStream) fail(err error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.failLocked(err)
}

func (m *multiplexStream) failLocked(err error) {
	if m.failure == nil {
		m.failure, m.queue = err, nil
	}
	m.capacityFreed.Signal()
	m.senderWakeup.notify()
}

func (m *multiplexStream) closeAfterResponses(cause error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.closeCause = cause
	m.senderWakeup.notify()
}

// receiveFrames is the only goroutine that submits the stream's requests, so
// its rollbacks follow every step that it accepted.
func (m *multiplexStream) receiveFrames() {
	var frame parakvv1.RequestFrame
	for {
		clear(frame.Requests)
		frame = parakvv1.RequestFrame{Requests: frame.Requests[:0]}
		if err := m.stream.RecvMsg(&frame); errors.Is(err, io.EOF) {
			m.closeAfterResponses(io.EOF)
			break
		} else if err != nil {
			m.fail(err)
			break
		}
		if m.driver.node.IsIsolated() {
			m.fail(errIsolated)
			break
		}
		if len(frame.Requests) == 0 {
			m.answerPing()
		}
		for _, request := range frame.Requests {
			m.submitRequest(request)
		}
	}
	m.mutex.Lock()
	abandoned := m.transactions
	m.transactions = nil
	m.mutex.Unlock()
	for id := range abandoned {
		m.driver.rollBackTransaction([]byte(id))
	}
}

func (m *multiplexStream) answerPing() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.pingPending = true
	m.senderWakeup.notify()
}

// submitRequest blocks while the stream is at a limit, so gRPC's flow control
// stops the client.
func (m *multiplexStream) submitRequest(request *parakvv1.Request) {
	requestBytes, step := request.SizeVT(), request.GetStep()
	m.mutex.Lock()
	for m.failure == nil && (m.activeRequestCount >= maxActiveRequestCount || m.activeRequestBytes > maxActiveRequestBytes || m.unsentBytes > pauseUnsentBytes) {
		m.capacityFreed.Wait()
	}
	if m.failure != nil {
		m.mutex.Unlock()
		return
	}
	m.activeRequestCount++
	m.activeRequestBytes += requestBytes
	var refusal *parakvv1.Error
	if m.closeCause != nil {
		// Every later request is refused too, so no transaction commits without one of its steps.
		refusal = parakvv1.NewError(parakvv1.ErrorReason_ERROR_REASON_UNAVAILABLE, "the node is shutting down")
	} else if step.GetBegin() != nil {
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
func (m *multiplexStream) queueResponse(response *parakvv1.Response, requestBytes int, endedID []byte) {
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
	m.senderWakeup.notify()
}

func makeErrorResponse(requestID uint64, failure *parakvv1.Error) *parakvv1.Response {
	return &parakvv1.Response{RequestId: requestID, Body: &parakvv1.Response_Error{Error: failure}}
}

// sendFrames returns why the stream ended. A frame holds whatever was queued
// while the previous one was being sent, so batching adds no delay.
func (m *multiplexStream) sendFrames() error {
	var taken []queuedResponse
	var frame parakvv1.ResponseFrame
	for {
		<-m.senderWakeup
		m.mutex.Lock()
		taken, m.queue = m.queue, taken[:0]
		pingPending, failure, closeCause, isIdle := m.pingPending, m.failure, m.closeCause, m.activeRequestCount == 0
		m.pingPending = false
		m.mutex.Unlock()
		if failure != nil {
			return failure
		}
		for remaining := taken; len(remaining) > 0 || pingPending; pingPending = false {
			sentCount, err := m.sendFrame(&frame, remaining)
			if err != nil {
				return err
			}
			remaining = remaining[sentCount:]
		}
		if closeCause != nil && isIdle {
			return closeCause
		}
	}
}

// sendFrame sends the first responses that fit in one frame and returns their count.
func (m *multiplexStream) sendFrame(frame *parakvv1.ResponseFrame, responses []queuedResponse) (int, error) {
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
	err := m.stream.Send(frame)
	clear(responses[:len(frame.Responses)])
	clear(frame.Responses)

	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.unsentBytes -= frameBytes
	m.capacityFreed.Signal()
	return len(frame.Responses), err
}
