package simulation

import (
	"cmp"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/node"
	"github.com/lemonfield-pay/parakv/internal/transaction/coordinator"
)

// responseGracePeriod is how long after a request's timeout a running node may respond.
const responseGracePeriod = 2 * time.Second

// Call is one client request to one node.
type Call struct {
	// precedesContact is set if the request reached a node that had not heard another zone since its start.
	precedesContact bool

	// Response is nil until it arrives, and permanently if Disconnected is set.
	Response *parakvv1.Response
	// Disconnected reports that the node was down or stopped before it responded.
	Disconnected bool
	// Submitted and Completed are the times at which the call began and ended.
	Submitted, Completed time.Duration

	host      *Host
	timeout   time.Duration
	responded bool
	// maxLatency is the time within which a running node must respond.
	maxLatency time.Duration
	// isDelivered is set if the request reached a node that had not begun to exit.
	isDelivered bool
	// onCompletion may be nil.
	onCompletion func()
}

// IsDone reports whether the call has ended.
func (call *Call) IsDone() bool { return call.Response != nil || call.Disconnected }

// followsExit reports whether the node of a transaction that began at invoked was gone when the request
// arrived. An exit does not excuse a request that the node had already received.
func (call *Call) followsExit(invoked time.Duration) bool {
	return !call.isDelivered || (invoked <= call.host.exitedAt && call.host.exitedAt <= call.Submitted)
}

// Submit sends a request from a client in the host's zone. The requests to one
// host arrive in order. The cluster fails if a running node responds to a request
// twice or long after its timeout.
func (h *Host) Submit(request *parakvv1.Request) *Call { return h.submitOnConnection(request, nil) }

// submitOnConnection accepts a nil connection.
func (h *Host) submitOnConnection(request *parakvv1.Request, connection *coordinator.Connection) *Call {
	c, p := h.cluster, h.process
	call := &Call{Submitted: c.now, host: h, timeout: cmp.Or(time.Duration(request.TimeoutMicroseconds)*time.Microsecond, parakvv1.DefaultRequestTimeout)}
	if call.maxLatency = call.timeout + responseGracePeriod; request.GetCommitBatch() != nil || request.GetStep() != nil {
		call.maxLatency += parakvv1.MaxCommitOverrun
	}
	// The node keeps the request, and the caller may reuse it.
	request = proto.CloneOf(request)
	request.RequestId = c.eventCount
	c.tracer.writeLine("%v request %v", h, request)
	if p == nil {
		c.completeCall(call, nil)
		return call
	}
	p.calls = append(p.calls, call)
	requestID := request.RequestId
	p.schedule(localDelay, func() {
		call.isDelivered = !p.isExiting
		p.requireResponse(call, requestID)
		call.precedesContact = !p.node.IsReady()
		p.assignMissingID(request, call.timeout)
		if connection != nil {
			p.node.RecordActivity(connection)
		}
		caller := coordinator.Respond(func(response *parakvv1.Response) { p.sendResponse(call, requestID, response) })
		p.node.SubmitAll([]*node.Submission{{Request: request, RequestBytes: request.SizeVT(), Connection: connection, Caller: caller}}, node.AnyLoop)
	})
	return call
}

// assignMissingID calls CreateTransactionId for a batch without an ID, so that a script needs one call per batch.
func (p *process) assignMissingID(request *parakvv1.Request, timeout time.Duration) {
	batch := request.GetCommitBatch()
	if len(batch.GetOperations()) == 0 || len(batch.TransactionId) > 0 {
		return
	}
	key := batch.Operations[0].GetKey()
	// A node that creates no ID is not ready, and rejects the batch for that reason.
	batch.TransactionId, _ = p.node.CreateTransactionID(&parakvv1.CreateTransactionIdRequest{
		RecordKey: key[:min(len(key), parakvv1.MaxKeyBytes)], TimeoutMicroseconds: uint64(timeout.Microseconds()),
	})
}

// AwaitResponse runs the cluster until the call has ended. The response is nil
// if the call was disconnected.
func (c *Cluster) AwaitResponse(call *Call) (*parakvv1.Response, error) {
	err := c.RunUntil(call.maxLatency, call.IsDone)
	return call.Response, err
}

func (p *process) requireResponse(call *Call, requestID uint64) {
	c := p.cluster
	submitted := c.now
	p.schedule(call.maxLatency, func() {
		switch {
		case call.responded:
		case p.delayedUntil >= submitted:
			p.requireResponse(call, requestID)
		default:
			c.recordFailure("%v did not respond to request_id=%d with timeout=%v within %v", p.host, requestID, call.timeout, c.now-submitted)
		}
	})
}

func (p *process) sendResponse(call *Call, requestID uint64, response *parakvv1.Response) {
	c := p.cluster
	if !p.allowOutput() {
		return
	}
	if call.responded || response.RequestId != requestID {
		c.recordFailure("%v responded to request_id=%d twice, or with another ID: %v", p.host, requestID, response)
		return
	}
	call.responded = true
	p.calls = slices.DeleteFunc(p.calls, func(other *Call) bool { return other == call })
	encoded, err := response.MarshalVT()
	if err != nil {
		c.recordFailure("encode the response of %v to request_id=%d: %w", p.host, requestID, err)
	}
	c.tracer.hashMessage(p.host, encoded)
	c.tracer.writeLine("%v response %v", p.host, response)
	c.completeCall(call, proto.CloneOf(response))
}

func (p *process) disconnectClients() {
	for _, call := range p.calls {
		p.cluster.completeCall(call, nil)
	}
	p.calls = nil
}

func (c *Cluster) completeCall(call *Call, response *parakvv1.Response) {
	c.Schedule(localDelay, func() {
		call.Response, call.Disconnected, call.Completed = response, response == nil, c.now
		if call.onCompletion != nil {
			call.onCompletion()
		}
	})
}
