package frontend

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/base/metrics"
	"github.com/lemonfield-pay/parakv/internal/network/certs"
	"github.com/lemonfield-pay/parakv/internal/node"
	"github.com/lemonfield-pay/parakv/internal/server/access"
	"github.com/lemonfield-pay/parakv/internal/transaction/coordinator"
)

// The limits of one stream of requests.
const (
	// maxFrameBytes keeps a frame of several responses far below gRPC's default
	// limit of 4 MiB.
	maxFrameBytes = 1 << 20
	// The stream is not read while any of these three is exceeded. Its requests may wait for the commit of an open
	// transaction behind them, so it then rejects new ones instead, and is read up to twice the first two limits.
	maxActiveRequestCount = 1 << 16
	maxActiveRequestBytes = 64 << 20
	pauseUnsentBytes      = 16 << 20
	// Requests in progress can still add responses. Above shedUnsentBytes a read
	// is rejected with OVERLOADED, and above maxUnsentBytes the stream fails.
	shedUnsentBytes = 128 << 20
	maxUnsentBytes  = 256 << 20
	// The loop that reads a stream also coordinates its requests while these are not
	// exceeded. A busier stream needs all loops, and its requests share hand-offs.
	maxLocalRequestCount = 64
	maxLocalRequestBytes = 128 << 10
)

var (
	errShuttingDown = status.Error(codes.Unavailable, "the node is shutting down")
	// errIsolated ends a stream. A node that still responded to pings would keep its
	// clients, although it can serve none of their requests.
	errIsolated = status.Error(codes.Unavailable, "the node reaches no node in another zone")
)

// requestStream is the part of a multiplexed stream that gRPC and direct streams
// share. One goroutine at a time submits frames, and one at a time sends them.
type requestStream struct {
	backend *Backend
	metrics *metrics.Set
	caller  access.Caller
	// account counts unsentBytes until the stream fails.
	account *bufferAccount
	id      coordinator.StreamID
	// wakeSender asks for a call of takeQueued. It is called with mutex held.
	wakeSender func()
	// pinged has a signal from a ping until the next frame is sent.
	pinged wakeup
	// readingLoop reads the stream. It is node.AnyLoop if a goroutine does.
	readingLoop int
	// acceptsProgressFrames stays set after a frame with that field. progressSentAt belongs to the reader of the socket.
	acceptsProgressFrames atomic.Bool
	progressSentAt        time.Time
	activity              coordinator.Connection
	// client and submissions belong to the receiver.
	client      *coordinator.Client
	submissions []*node.Submission
	// upload is the frame whose chunks are arriving, or nil. It belongs to the receiver too.
	upload             *largeFrame
	receivedChunkBytes atomic.Uint64
	// These three belong to the sender. trailer has the fields that follow the responses,
	// and endCause is set if the stream ends after taken.
	taken    []queuedFrame
	trailer  parakvv1.ResponseFrame
	endCause error

	mutex sync.Mutex
	// capacityFreed wakes the receiver.
	capacityFreed                          sync.Cond
	activeRequestCount, activeRequestBytes int
	queue                                  []queuedFrame
	spareFrames                            []encodedFrame
	// unsentBytes counts queue and the responses that the sender has taken from it.
	unsentBytes  int
	download     chunkedResponses
	transactions openTransactions
	// closeCause ends the stream once every request has its response. It is
	// io.EOF after the client's last frame.
	closeCause error
	// protocolError is written only by the receiver.
	protocolError string
	// failure ends the stream at once.
	failure error
}

// open ties the stream to the node and the Frontend. The caller must call release.
func (r *requestStream) open(f *Frontend, b *Backend, caller *access.Caller, wakeSender func()) (release func(), err error) {
	if !b.node.IsReady() {
		// The cluster time in a frame would be wrong.
		return nil, ConvertError(parakvv1.NewError(parakvv1.ErrorReason_ERROR_REASON_UNAVAILABLE, "node_id=%d has not set its clock from a peer yet", b.node.GetID()))
	}
	if b.node.IsIsolated() {
		return nil, errIsolated
	}
	r.backend, r.caller, r.wakeSender, r.transactions, r.capacityFreed.L = b, *caller, wakeSender, openTransactions{}, &r.mutex
	r.id, r.metrics, r.pinged = coordinator.StreamID(lastStreamID.Add(1)), f.Metrics, newWakeup()
	r.download.senderWakeup = newWakeup()
	b.node.RecordActivity(&r.activity)
	stopFailing := context.AfterFunc(b.ctx, func() { r.fail(errNodeStopped) })
	stopClosing := context.AfterFunc(f.Draining, func() { r.closeAfterResponses(errShuttingDown) })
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
		r.failure, r.queue, r.download.queue = err, nil, nil
		r.account.addBytes(-r.unsentBytes)
	}
	r.capacityFreed.Signal()
	r.download.senderWakeup.notify()
	r.wakeSender()
}

func (r *requestStream) closeAfterResponses(cause error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.closeCause = cause
	r.download.senderWakeup.notify()
	r.wakeSender()
}

// reportProtocolError sends err in a frame and ends the stream after its responses.
func (r *requestStream) reportProtocolError(err error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.protocolError, r.closeCause = err.Error(), err
	r.download.senderWakeup.notify()
	r.queuePing()
}

// rollBackOpenTransactions must follow the last submitFrame.
func (r *requestStream) rollBackOpenTransactions() {
	r.mutex.Lock()
	abandoned := r.transactions
	r.transactions = nil
	r.mutex.Unlock()
	for id := range abandoned {
		r.backend.rollBackTransaction([]byte(id))
	}
}

// isAtLimit requires mutex. The stream is not read while it holds.
func (r *requestStream) isAtLimit() bool {
	factor := 1
	if len(r.transactions) > 0 {
		factor = 2
	}
	// Chunked responses do not count, because they wait for acknowledgements in the input.
	return r.failure == nil && (r.exceedsActiveLimits(factor) || r.unsentBytes-r.download.unsentBytes > pauseUnsentBytes)
}

// setInputPaused keeps the heartbeats that the node leaves unread from counting as missing.
func (r *requestStream) setInputPaused(isPaused bool) {
	r.backend.node.RecordActivity(&r.activity)
	r.activity.SetInputPaused(isPaused)
}

// exceedsActiveLimits requires mutex. It multiplies the limits by factor.
func (r *requestStream) exceedsActiveLimits(factor int) bool {
	return r.activeRequestCount >= factor*maxActiveRequestCount || r.activeRequestBytes > factor*maxActiveRequestBytes
}

// choosePreferredLoop requires mutex.
func (r *requestStream) choosePreferredLoop() int {
	if r.activeRequestCount > maxLocalRequestCount || r.activeRequestBytes > maxLocalRequestBytes {
		return node.AnyLoop
	}
	return r.readingLoop
}

// submitFrame submits the requests and clears frame, or responds to a ping. If mayWait
// is set, it waits before each request while the stream is at a limit.
func (r *requestStream) submitFrame(frame *decodedFrame, mayWait bool) {
	if r.backend.node.IsIsolated() {
		r.fail(errIsolated)
	}
	if frame.acceptsProgressFrames {
		r.acceptsProgressFrames.Store(true)
	}
	if frame.clientName != "" {
		r.client, frame.clientName = coordinator.NewClient(frame.clientName, r.client.Address), ""
	}
	if frame.acceptsChunks || frame.receivedChunkBytes > 0 {
		r.handleChunkFields(frame)
	}
	if len(frame.requests) == 0 && (frame.receivedChunkBytes == 0 || frame.chunk != nil) {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		r.queuePing()
	}
	for remaining := frame.requests; len(remaining) > 0; {
		acceptedCount, preferredLoop := r.acceptRequests(remaining, mayWait)
		if acceptedCount == 0 {
			break
		}
		r.submitRequests(remaining[:acceptedCount], preferredLoop)
		remaining = remaining[acceptedCount:]
	}
	frame.clearRequests()
}

// acceptRequests counts a prefix of requests as active. It is empty if the stream has failed.
func (r *requestStream) acceptRequests(requests []*streamRequest, mayWait bool) (acceptedCount, preferredLoop int) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for mayWait && r.isAtLimit() {
		r.setInputPaused(true)
		r.capacityFreed.Wait()
		r.setInputPaused(false)
	}
	for _, request := range requests {
		if r.failure != nil || (mayWait && r.isAtLimit()) {
			break
		}
		acceptedCount++
		request.stream, request.submission.Stream = r, r.id
		request.submission.Rejection = r.admitRequest(&request.message)
		request.submission.IsFromWriter = r.caller.Role >= certs.RoleWriter
		request.submission.Client, request.submission.Connection = r.client, &r.activity
		r.activeRequestCount++
		r.activeRequestBytes += request.submission.RequestBytes
	}
	return acceptedCount, r.choosePreferredLoop()
}

// admitRequest requires mutex. It returns the rejection of request, or nil.
func (r *requestStream) admitRequest(request *parakvv1.Request) *parakvv1.Error {
	grant := r.caller.GetGrant()
	switch step, denial := request.GetStep(), r.caller.AuthorizeRequest(request); {
	case denial != nil:
		return denial
	case r.closeCause != nil:
		return parakvv1.NewError(parakvv1.ErrorReason_ERROR_REASON_UNAVAILABLE, "the node is shutting down")
	case len(r.transactions) > 0 && r.exceedsActiveLimits(1) && !node.ReleasesLocks(request):
		return parakvv1.NewError(parakvv1.ErrorReason_ERROR_REASON_OVERLOADED, "the stream has too many unanswered requests: request_count=%d request_bytes=%d", r.activeRequestCount, r.activeRequestBytes)
	case step.GetBegin() != nil:
		return r.transactions.addTransaction(step.TransactionId, grant, r.backend.node.ReadClusterTime)
	default:
		if open, found := r.transactions[string(step.GetTransactionId())]; found {
			return r.caller.AuthorizeCommit(step, open.initialGrant)
		}
		return nil
	}
}

func (r *requestStream) submitRequests(requests []*streamRequest, preferredLoop int) {
	for _, request := range requests {
		r.submissions = append(r.submissions, &request.submission)
	}
	r.backend.node.SubmitAll(r.submissions, preferredLoop)
	clear(r.submissions)
	r.submissions = r.submissions[:0]
}
