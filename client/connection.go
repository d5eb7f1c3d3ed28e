package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
)

// connection is one stream of frames to one incarnation of a node. It is never
// reopened, so a request is delivered at most once.
type connection struct {
	// resolver and addressIndex choose among the addresses of a host name.
	resolver     *net.Resolver
	addressIndex int64
	dialOverride dialFunc

	node      *node
	identity  *parakvv1.GetClusterResponse
	channel   *grpc.ClientConn
	stream    frameStream
	restoreID uint64
	// acceptsChunks is from the handshake.
	acceptsChunks bool
	// ctx ends, with the cause, when the connection fails.
	ctx            context.Context
	cancel         context.CancelCauseFunc
	clock          clusterClock
	nonceHint      nonceHint
	roundTripMeter roundTripMeter
	callLimit      callLimit
	backlogLimit   backlogLimit
	// callPool is not global, because the channel of a call cannot pass between tests in virtual time.
	callPool sync.Pool

	receivedByteCount  atomic.Int64
	receivedFrameCount atomic.Int64
	// loadPercent is the latest frame's coordinator_load_percent.
	loadPercent atomic.Uint32
	// These are the latest frame's node_is_slow and node_is_draining.
	isSlow, isDraining atomic.Bool
	// hasRefused is set by each UNAVAILABLE response, and cleared by runWithReplacements.
	hasRefused atomic.Bool
	// suspected is set while a ping is overdue, and after a failure.
	suspected atomic.Bool
	// isProbed makes an idle connection ping as early as one with calls, and outlast a stall of
	// the cluster. It stays set while a ping is outstanding.
	isProbed atomic.Bool
	// isStalled is set while the node is silent for SilenceTimeout or more, with a large request outstanding.
	isStalled atomic.Bool
	// demotedTickCount is positive while the node gets requests only if no other
	// node of its tier is usable.
	demotedTickCount atomic.Int64
	lastRequestID    atomic.Uint64
	// activeCallCount counts the calls in queue, upload and sent.
	activeCallCount atomic.Int64
	// openTransactionCount counts the interactive transactions that have begun and not ended.
	openTransactionCount atomic.Int64
	senderWakeup         chan struct{}

	// sendMutex is held while a frame is taken and sent. It guards unsentFrame, which has
	// the bytes that a caller could not write.
	sendMutex   sync.Mutex
	unsentFrame *byteBuffer
	// isWriting is set while the sender is in sendFrame, which blocks if the node does not read.
	isWriting atomic.Bool

	download download

	mutex  sync.Mutex
	queue  []*call
	upload upload
	// sent keeps a call until its response, even if its caller has left.
	sent map[uint64]*call
	// largeSentBytes is the size of the calls in sent above largeRequestBytes.
	largeSentBytes int
	// respondedAt is when a call last got its response.
	respondedAt    time.Time
	overdueCommits []overdueCommit
	pingRequested  bool
	failure        error
	// needsAcknowledgement is set until a frame has reported receivedChunkBytes.
	receivedChunkBytes   uint64
	needsAcknowledgement bool
	// heartbeatDeadline is zero unless sendHeartbeats runs.
	heartbeatDeadline time.Time
}

// run blocks until the connection has failed and every call is complete.
func (c *connection) run(pool *pool) error {
	var group sync.WaitGroup
	group.Go(c.sendFrames)
	group.Go(func() { c.cancel(c.receiveFrames(pool)) })
	c.cancel(c.monitorSilence(pool))
	failure := fmt.Errorf("lost contact with address=%s: %w", c.node.address, context.Cause(c.ctx))
	c.failCalls(failure)
	c.channel.Close()
	group.Wait()
	return failure
}

// roundTrip sends request and waits for its response. It also returns the
// response that carried an error.
func (c *connection) roundTrip(ctx context.Context, request *parakvv1.Request) (*parakvv1.Response, error) {
	call, err := c.queueCall(request)
	if err != nil {
		return nil, err
	}
	c.sendFromCaller()
	return c.waitForCall(ctx, call)
}

// startCall leaves request to the sender, so that extendCall may still add to it.
func (c *connection) startCall(request *parakvv1.Request) (*call, error) {
	defer c.wakeSender()
	return c.queueCall(request)
}

// queueCall must be followed by sendFromCaller or wakeSender.
func (c *connection) queueCall(request *parakvv1.Request) (*call, error) {
	return c.queueCallUntil(request, time.Time{})
}

// queueCallUntil is queueCall with a call.sendDeadline.
func (c *connection) queueCallUntil(request *parakvv1.Request, sendDeadline time.Time) (*call, error) {
	request.RequestId, request.RestoreId = c.lastRequestID.Add(1), c.restoreID
	requestBytes := request.SizeVT()
	// An oversized message would end the stream and every other call on it.
	if failure := parakvv1.CheckLimit("message_bytes", measureFramedBytes(requestBytes), parakvv1.MaxMessageBytes); failure != nil {
		return nil, convertError(failure)
	}
	call := c.allocateCall()
	call.id, call.encoded, call.sendDeadline = request.RequestId, takeByteBuffer(), sendDeadline
	step := request.GetStep()
	call.isStep, call.isRollback, call.transactionID = step != nil, step.GetRollback() != nil, step.GetTransactionId()
	call.appendRequest(request, requestBytes)
	call.queuedAt = time.Since(monotonicOrigin)

	c.mutex.Lock()
	failure := c.failure
	if failure == nil {
		c.queue = append(c.queue, call)
		c.activeCallCount.Add(1)
	}
	c.mutex.Unlock()
	if failure != nil {
		return nil, wrapUnavailable(failure)
	}
	return call, nil
}

// extendCall merges request into call and reports true if call is still queued.
func (c *connection) extendCall(call *call, request *parakvv1.Request) bool {
	requestBytes := request.SizeVT()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if call.state != callQueued || call == c.upload.started || call.requestBytes+requestBytes > maxFrameBytes {
		return false
	}
	call.appendRequest(request, requestBytes)
	return true
}

// setSendDeadline has no effect on a call that was sent.
func (c *connection) setSendDeadline(call *call, sendDeadline time.Time) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	call.sendDeadline = sendDeadline
}

func (c *connection) waitForCall(ctx context.Context, call *call) (*parakvv1.Response, error) {
	select {
	case <-call.done:
		return call.takeResult()
	case <-ctx.Done():
	}
	deadline, _ := ctx.Deadline()
	if !call.sendDeadline.IsZero() && errors.Is(ctx.Err(), context.DeadlineExceeded) && c.waitForOverdueCommit(call, deadline) {
		return call.takeResult()
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if call.state != callSent {
		call.state = callDropped
		return nil, wrapUnavailable(ctx.Err())
	}
	select {
	case <-call.done:
		return call.takeResult()
	default:
		return nil, &missingResponseError{fmt.Errorf("no response from address=%s: %w", c.node.address, ctx.Err())}
	}
}

func (c *connection) receiveFrames(pool *pool) error {
	var frame parakvv1.ResponseFrame
	var calls []*call
	var protocolErr error
	var chunk parakvv1.Chunk
	var decoders sync.WaitGroup
	defer decoders.Wait()
	for {
		chunk.Data, chunk.MessageBytes = chunk.Data[:0], 0
		frame = parakvv1.ResponseFrame{Responses: frame.Responses[:0], Chunk: &chunk}
		if err := c.stream.receiveFrame(&frame); err != nil {
			return cmp.Or(protocolErr, err)
		}
		if frame.ProtocolError != "" {
			protocolErr = fmt.Errorf("the node rejected a frame: %s", frame.ProtocolError)
		}
		c.receivedFrameCount.Add(1)
		c.observeNodeState(&frame)
		pool.failedNodes.observeFrame(frame.FailedNodeIds)
		c.nonceHint.observeFrame(&frame)
		c.callLimit.observeResponses(frame.Responses, c.activeCallCount.Load())
		c.backlogLimit.observeResponses(time.Since(monotonicOrigin), frame.Responses)
		c.loadPercent.Store(frame.CoordinatorLoadPercent)

		c.mutex.Lock()
		c.roundTripMeter.observeFrame(c.lastRequestID.Load() > 0)
		if c.upload.window.CountUnacknowledgedBytes() > 0 && c.upload.window.RecordAcknowledgement(time.Now(), frame.ReceivedChunkBytes) {
			c.wakeSender()
		}
		hasOverdueCommits := len(c.overdueCommits) > 0
		c.mutex.Unlock()
		calls = c.completeCalls(frame.Responses, calls)
		if hasOverdueCommits {
			c.releaseOverdueCommits(frame.ClusterTime)
		}
		clear(frame.Responses)
		if len(chunk.Data) == 0 {
			continue
		}
		message, err := c.receiveChunk(&chunk)
		if err != nil {
			return err
		}
		if message != nil {
			decoders.Go(func() { c.decodeDownload(message) })
		}
	}
}

// completeCalls uses the capacity of calls, and returns it for the next frame.
func (c *connection) completeCalls(responses []*parakvv1.Response, calls []*call) []*call {
	c.mutex.Lock()
	now := time.Now()
	for _, response := range responses {
		if response.GetError().GetReason() == parakvv1.ErrorReason_ERROR_REASON_UNAVAILABLE {
			c.hasRefused.Store(true)
		}
		call := c.sent[response.RequestId]
		calls = append(calls, call)
		if call != nil {
			c.roundTripMeter.observeLatency(now.Sub(call.sentAt))
			call.traceResponse(response, now)
			c.respondedAt = now
			delete(c.sent, call.id)
			c.largeSentBytes -= call.countLargeBytes()
			c.activeCallCount.Add(-1)
		}
	}
	c.mutex.Unlock()
	for index, call := range calls {
		if call != nil {
			call.complete(responses[index], nil)
		}
	}
	clear(calls)
	return calls[:0]
}

func (c *connection) observeNodeState(frame *parakvv1.ResponseFrame) {
	c.clock.observe(frame.ClusterTime)
	if c.isSlow.Store(frame.NodeIsSlow); c.isCurrent() {
		c.node.setSlow(frame.NodeIsSlow)
	}
	c.isDraining.Store(frame.NodeIsDraining)
}

func (c *connection) failCalls(failure error) {
	c.suspected.Store(true)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.failure = failure
	notSent, missingResponse := wrapUnavailable(failure), &missingResponseError{failure}
	for _, call := range c.sent {
		call.complete(nil, missingResponse)
	}
	for _, call := range c.listUnsentCalls() {
		call.state = callDropped
		call.complete(nil, notSent)
	}
	c.queue, c.upload.calls, c.sent = nil, nil, nil
}

// failSmallCalls lets reads, batches and transactions fail over while a silent node may still be working on a large request that is not theirs. A
// dropped step leaves a gap in the step numbers, so its transaction cannot commit. Rollbacks stay queued, and release the locks if the node resumes.
func (c *connection) failSmallCalls() {
	hasLargeStep := map[string]bool{}
	c.mutex.Lock()
	for _, call := range slices.AppendSeq(c.listUnsentCalls(), maps.Values(c.sent)) {
		if call.countLargeBytes() > 0 {
			hasLargeStep[string(call.transactionID)] = true
		}
	}
	c.mutex.Unlock()
	failure := fmt.Errorf("no response from address=%s behind a large request", c.node.address)
	c.failMatchingCalls(failure, func(call *call) bool {
		return call.countLargeBytes() == 0 && !call.isRollback && (!call.isStep || !hasLargeStep[string(call.transactionID)])
	})
}

// interruptCommits also fails all sent steps, because a commit without writes has no sendDeadline.
// Other queued steps stay, so that no transaction continues with a step missing.
func (c *connection) interruptCommits(failure error) {
	c.failMatchingCalls(failure, func(call *call) bool { return !call.sendDeadline.IsZero() || call.isStep && call.state == callSent })
}

// failMatchingCalls keeps the connection open. It does not reduce largeSentBytes, because a failed request may still be in transit.
func (c *connection) failMatchingCalls(failure error, matches func(*call) bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	failIfMatching := func(call *call, state callState, err error) bool {
		if !matches(call) {
			return false
		}
		c.activeCallCount.Add(-1)
		call.state = state
		call.complete(nil, err)
		return true
	}
	notSent, missingResponse := wrapUnavailable(failure), &missingResponseError{failure}
	maps.DeleteFunc(c.sent, func(_ uint64, call *call) bool { return failIfMatching(call, callSent, missingResponse) })
	c.queue = slices.DeleteFunc(c.queue, func(call *call) bool { return failIfMatching(call, callDropped, notSent) })
	c.upload.calls = slices.DeleteFunc(c.upload.calls, func(call *call) bool { return failIfMatching(call, callDropped, notSent) })
	if !slices.Contains(c.upload.calls, c.upload.started) {
		c.upload.started, c.upload.sentBytes = nil, 0
	}
}
