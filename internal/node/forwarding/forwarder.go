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

// Forwarder tracks the requests that one event loop has sent to their coordinators.
type Forwarder struct {
	context          *eventloop.Context
	localCoordinator *coordinator.Coordinator
	// callsByID has the calls without a response.
	callsByID map[uint64]*call
	// watchedCalls has those that wait for their coordinator, in the order of sending. Tick removes the others.
	watchedCalls []*call
}

type call struct {
	// id is random, so that a response to an earlier run of this node matches no call.
	id            uint64
	transactionID []byte
	node          kv.NodeID
	incarnation   uint32
	deadline      time.Duration
	caller        coordinator.Caller
}

// New returns a Forwarder that rejects requests through localCoordinator if their own does not respond.
func New(context *eventloop.Context, localCoordinator *coordinator.Coordinator) *Forwarder {
	return &Forwarder{context: context, localCoordinator: localCoordinator, callsByID: map[uint64]*call{}}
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
		id: f.context.Random.Uint64(), transactionID: encodedID, node: node, incarnation: coordinator.ConvertFromClientID(id).Incarnation,
		deadline: f.localCoordinator.LimitDeadline(encodedID, deadline), caller: caller,
	}
	f.callsByID[c.id] = c
	if !f.rejectIfUnreachable(c) {
		f.sendRequest(c, id.Nonce, request)
	}
	return true
}

func (f *Forwarder) sendRequest(c *call, nonce uint64, request *parakvv1.Request) {
	forwarded := parakvv1.Request{
		RequestId: c.id, RestoreId: request.RestoreId, Body: request.Body,
		TimeoutMicroseconds: uint64(max((c.deadline - f.context.Now).Microseconds(), 1)),
	}
	f.watchedCalls = append(f.watchedCalls, c)
	f.context.Metrics.Count(metrics.RequestForwarded)
	client, _ := coordinator.GetOrigin(c.caller)
	body := &wire.ForwardedRequest{Encoded: encodeMessage(&forwarded), ClientName: client.Name, ClientAddress: client.Address}
	f.context.Send(c.node, wire.Envelope{CallID: wire.CallID(nonce), Body: body})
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

// Tick rejects the calls whose coordinator has failed or is late.
func (f *Forwarder) Tick() {
	f.watchedCalls = slices.DeleteFunc(f.watchedCalls, func(c *call) bool {
		return f.callsByID[c.id] == nil || f.rejectIfUnreachable(c)
	})
}

// IsIdle reports whether Tick has nothing to do.
func (f *Forwarder) IsIdle() bool { return len(f.watchedCalls) == 0 }

// rejectIfUnreachable reports whether it started the rejection of c. That takes a round of
// consensus, during which the coordinator's response can still finish the call.
func (f *Forwarder) rejectIfUnreachable(c *call) bool {
	var cause string
	switch {
	case f.context.Liveness.HasRestarted(c.node, c.incarnation):
		cause = "has restarted since"
	case f.context.Liveness.Watch(c.node, f.context.Now):
		cause = fmt.Sprintf("is unreachable from node %d", f.context.NodeID)
	case f.context.Now >= c.deadline:
		cause = "has not responded by the deadline of the request or of that ID"
	default:
		return false
	}
	failure := parakvv1.NewError(parakvv1.ErrorReason_ERROR_REASON_UNAVAILABLE, "transaction_id is from node %d, which %s", c.node, cause)
	f.localCoordinator.Reject(c.transactionID, failure, c.deadline, func(response *parakvv1.Response) { f.finishCall(c.id, response) })
	return true
}

// AcceptRequest decodes a request that another node has forwarded, and returns it with the
// Caller that responds to that node. It returns nil for an invalid message.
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
	sender := envelope.From
	return request, coordinator.Respond(func(response *parakvv1.Response) {
		f.context.Send(sender, wire.Envelope{CallID: wire.CallID(nonce), Body: &wire.ForwardedResponse{Encoded: encodeMessage(response)}})
	})
}

func encodeMessage(message interface{ MarshalVT() ([]byte, error) }) []byte {
	encoded, err := message.MarshalVT()
	if err != nil {
		panic(err) // The generated encoders have no failing path.
	}
	return encoded
}
