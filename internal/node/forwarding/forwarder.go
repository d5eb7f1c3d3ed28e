package forwarding

import (
	"fmt"
	"slices"
	"time"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/base/metrics"
	"github.com/lemonfield-pay/parakv/internal/network/wire"
	"github.com/lemonfield-pay/parakv/internal/transaction/coordinator"
	"github.com/lemonfield-pay/parakv/internal/transaction/eventloop"
)

// resendInterval separates the requests that ask a coordinator whether its response was lost.
const resendInterval = 250 * time.Millisecond

// Forwarder tracks the requests that one event loop has sent to their coordinators.
type Forwarder struct {
	context          *eventloop.Context
	localCoordinator *coordinator.Coordinator
	// callsByID has the calls without a response.
	callsByID map[uint64]*call
	// watchedCalls has them in the order of sending. Tick removes those that have finished.
	watchedCalls []*call
	// acceptedCalls has the calls of other nodes to which this loop has not responded.
	acceptedCalls map[acceptedCall]struct{}
}

type acceptedCall struct {
	sender kv.NodeID
	id     uint64
}

type callState uint8

const (
	// callSent waits for the coordinator.
	callSent callState = iota
	// callRejecting also waits for the outcome of its ID.
	callRejecting
	// callUnsettled has an ambiguous rejection, which it uses only if it loses contact with the coordinator.
	callUnsettled
)

type call struct {
	// id is random, so that a response to an earlier run of this node matches no call.
	id          uint64
	state       callState
	request     *parakvv1.Request
	nonce       uint64
	node        kv.NodeID
	incarnation uint32
	deadline    time.Duration
	caller      coordinator.Caller
	// ambiguousResponse and resendAt are set in callUnsettled.
	ambiguousResponse *parakvv1.Response
	resendAt          time.Duration
}

// New returns a Forwarder that rejects requests through localCoordinator if their own does not respond.
func New(context *eventloop.Context, localCoordinator *coordinator.Coordinator) *Forwarder {
	return &Forwarder{context: context, localCoordinator: localCoordinator, callsByID: map[uint64]*call{}, acceptedCalls: map[acceptedCall]struct{}{}}
}

// ForwardIfForeign reports whether the transaction ID of request names another node of
// this cluster. In that case, caller gets its response from the Forwarder.
func (f *Forwarder) ForwardIfForeign(request *parakvv1.Request, deadline time.Duration, caller coordinator.Caller) bool {
	encodedID := request.GetTransactionID()
	node := kv.NodeID(parakvv1.ReadNodeID(encodedID))
	if node == 0 || node == f.context.NodeID {
		return false
	}
	id, err := parakvv1.DecodeTransactionID(encodedID)
	member := f.context.Directory.FindNode(node)
	if err != nil || id.ClusterID != f.context.Directory.ClusterID || member == nil || !member.HasAddress() {
		return false
	}
	c := &call{
		id: f.context.Random.Uint64(), request: request, nonce: id.Nonce, node: node, incarnation: coordinator.ConvertFromClientID(id).Incarnation,
		deadline: f.localCoordinator.LimitDeadline(encodedID, deadline), caller: caller,
	}
	f.callsByID[c.id] = c
	f.watchedCalls = append(f.watchedCalls, c)
	f.checkCall(c)
	if c.state == callSent {
		f.context.Metrics.Count(metrics.RequestForwarded)
		f.sendRequest(c)
	}
	return true
}

func (f *Forwarder) sendRequest(c *call) {
	forwarded := parakvv1.Request{
		RequestId: c.id, RestoreId: c.request.RestoreId, Body: c.request.Body,
		TimeoutMicroseconds: uint64(max((c.deadline - f.context.Now).Microseconds(), 1)),
	}
	client, _ := coordinator.GetOrigin(c.caller)
	body := &wire.ForwardedRequest{Encoded: encodeMessage(&forwarded), ClientName: client.Name, ClientAddress: client.Address}
	f.context.Send(c.node, wire.Envelope{CallID: wire.CallID(c.nonce), Body: body})
}

// HandleResponse passes the coordinator's response to the client. It ignores a late or repeated one.
func (f *Forwarder) HandleResponse(envelope *wire.Envelope) {
	response := &parakvv1.Response{}
	if err := response.UnmarshalVT(envelope.Body.(*wire.ForwardedResponse).Encoded); err != nil {
		f.context.DropMessage(envelope, err)
		return
	}
	f.finishCall(response.RequestId, response)
}

func (f *Forwarder) finishCall(callID uint64, response *parakvv1.Response) {
	if c := f.callsByID[callID]; c != nil {
		delete(f.callsByID, callID)
		c.caller.Respond(response)
	}
}

// Tick checks the calls whose coordinator may have failed or be late.
func (f *Forwarder) Tick() {
	f.watchedCalls = slices.DeleteFunc(f.watchedCalls, func(c *call) bool { return f.callsByID[c.id] == nil })
	for _, c := range f.watchedCalls {
		if f.callsByID[c.id] != nil {
			f.checkCall(c)
		}
	}
}

// IsIdle reports whether Tick has nothing to do.
func (f *Forwarder) IsIdle() bool { return len(f.watchedCalls) == 0 }

// checkCall advances the state of c. In each state, the coordinator's response can still finish the call.
func (f *Forwarder) checkCall(c *call) {
	now, contactLoss := f.context.Now, f.describeContactLoss(c)
	switch {
	case c.state == callSent && contactLoss != "":
		f.rejectCall(c, contactLoss)
	case c.state == callSent && now >= c.deadline:
		f.rejectCall(c, "has not responded by the deadline of the request or of that ID")
	case c.state == callUnsettled && (contactLoss != "" || now >= c.deadline+parakvv1.MaxCommitOverrun):
		f.finishCall(c.id, c.ambiguousResponse)
	case c.state == callUnsettled && now >= c.resendAt:
		// The coordinator ignores this delivery while it owes a response to the first. Otherwise that response was lost, and it sends another.
		c.resendAt = now + resendInterval
		f.sendRequest(c)
	}
}

// describeContactLoss returns an empty string if the coordinator of c is reachable.
func (f *Forwarder) describeContactLoss(c *call) string {
	switch {
	case f.context.Liveness.HasRestarted(c.node, c.incarnation):
		return "has restarted since"
	case f.context.Liveness.Watch(c.node, f.context.Now):
		return fmt.Sprintf("is unreachable from node %d", f.context.NodeID)
	default:
		return ""
	}
}

// rejectCall asks for the outcome of the call's ID, which takes a round of consensus.
func (f *Forwarder) rejectCall(c *call, cause string) {
	c.state = callRejecting
	failure := parakvv1.NewError(parakvv1.ErrorReason_ERROR_REASON_UNAVAILABLE, "transaction_id is from node %d, which %s", c.node, cause)
	f.localCoordinator.Reject(c.request.GetTransactionID(), failure, c.deadline, func(response *parakvv1.Response) {
		if response.GetError().GetReason() == parakvv1.ErrorReason_ERROR_REASON_AMBIGUOUS && f.describeContactLoss(c) == "" {
			c.state, c.ambiguousResponse = callUnsettled, response
		} else {
			f.finishCall(c.id, response)
		}
	})
}

// AcceptRequest decodes a request that another node has forwarded, and returns it with the
// Caller that responds to that node. It returns nil for an invalid message, and for one whose earlier delivery has no response yet.
func (f *Forwarder) AcceptRequest(envelope *wire.Envelope) (*parakvv1.Request, coordinator.Caller) {
	request := &parakvv1.Request{}
	if err := request.UnmarshalVT(envelope.Body.(*wire.ForwardedRequest).Encoded); err != nil {
		f.context.DropMessage(envelope, err)
		return nil, nil
	}
	// The nonce selects the loop that calls the Caller, which must be this one.
	nonce, found := parakvv1.ReadNonce(request.GetTransactionID())
	if !found || nonce != uint64(envelope.CallID) {
		f.context.DropMessage(envelope, fmt.Errorf("transaction_id has nonce=%d, expected %d", nonce, envelope.CallID))
		return nil, nil
	}
	accepted := acceptedCall{sender: envelope.From, id: request.RequestId}
	if _, isRunning := f.acceptedCalls[accepted]; isRunning {
		return nil, nil
	}
	f.acceptedCalls[accepted] = struct{}{}
	return request, coordinator.Respond(func(response *parakvv1.Response) {
		delete(f.acceptedCalls, accepted)
		f.context.Send(accepted.sender, wire.Envelope{CallID: wire.CallID(nonce), Body: &wire.ForwardedResponse{Encoded: encodeMessage(response)}})
	})
}

func encodeMessage(message interface{ MarshalVT() ([]byte, error) }) []byte {
	encoded, err := message.MarshalVT()
	if err != nil {
		panic(err) // The generated encoders have no failing path.
	}
	return encoded
}
