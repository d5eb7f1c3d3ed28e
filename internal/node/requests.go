package node

import (
	"math/rand/v2"
	"time"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/base/hlc"
	"github.com/lemonfield-pay/parakv/internal/cluster/directory"
	"github.com/lemonfield-pay/parakv/internal/transaction/coordinator"
)

// IsReady reports whether the node serves requests: it has set its clock from a
// peer, which also found no rollback of its disk.
func (n *Node) IsReady() bool { return n.liveness.IsReady() && !n.isSilenced.Load() }

// IsIsolated reports whether the node reaches neither of the other zones.
func (n *Node) IsIsolated() bool { return n.liveness.IsIsolated() }

// ReadClusterTime returns the node's clock.
func (n *Node) ReadClusterTime() hlc.Timestamp { return n.clock.Peek() }

// DescribeCluster returns what a client needs to pick nodes and build transaction IDs.
func (n *Node) DescribeCluster() *parakvv1.GetClusterResponse {
	d := n.GetDirectory()
	response := &parakvv1.GetClusterResponse{
		ClusterId: d.ClusterID, NodeId: uint32(n.id), Incarnation: n.run.Incarnation, ClusterTime: uint64(n.clock.Peek()),
		RangeCount: uint32(len(d.Ranges)), GroupCount: uint32(d.CountDataGroups()),
	}
	for _, node := range d.Nodes {
		if node.HasAddress() {
			response.Nodes = append(response.Nodes, &parakvv1.NodeAddress{
				NodeId: uint32(node.ID), Address: node.Address, Zone: node.Zone, Draining: node.State != directory.NodeActive,
			})
		}
	}
	return response
}

func (n *Node) newNotReadyError() *parakvv1.Error {
	return parakvv1.NewError(parakvv1.ErrorReason_ERROR_REASON_UNAVAILABLE, "node %d is starting or has not reached a node in another zone", n.id)
}

// CreateTransactionID returns an ID for one transaction on this run of the node.
func (n *Node) CreateTransactionID(request *parakvv1.CreateTransactionIdRequest) ([]byte, *parakvv1.Error) {
	if failure := parakvv1.CheckLimit("key_bytes", len(request.GetRecordKey()), parakvv1.MaxKeyBytes); failure != nil {
		return nil, failure
	}
	if !n.IsReady() {
		return nil, n.newNotReadyError()
	}
	return n.makeTransactionID(request.GetRecordKey(), coordinator.GetTimeout(request.GetTimeoutMicroseconds(), parakvv1.DefaultTransactionTimeout)), nil
}

func (n *Node) makeTransactionID(recordKey []byte, timeout time.Duration) []byte {
	var source rand.PCG
	source.Seed(n.run.ID, n.requestSerial.Add(1))
	return parakvv1.TransactionID{
		ClusterID: n.GetDirectory().ClusterID, NodeID: uint32(n.id), Incarnation: n.run.Incarnation,
		DeadlineMicroseconds: n.clock.Peek().Add(timeout).Microseconds(), Nonce: source.Uint64(), RecordKey: recordKey,
	}.Encode()
}

// Submit starts a client's request and keeps it. respond is called exactly once,
// possibly within Submit, and must not block. The steps of one transaction run
// and are answered in the order of submission.
func (n *Node) Submit(request *parakvv1.Request, respond func(*parakvv1.Response)) {
	n.SubmitOrReject(request, nil, respond)
}

// SubmitOrReject is Submit if rejection is nil. Otherwise the request fails with it and
// aborts its transaction, or is ambiguous if that transaction may have committed.
func (n *Node) SubmitOrReject(request *parakvv1.Request, rejection *parakvv1.Error, respond func(*parakvv1.Response)) {
	load := estimateLoad(request)
	active := n.admission.addLoad(load)
	submittedAt := n.environment.ReadMonotonic()
	reply := func(response *parakvv1.Response) {
		n.admission.observeResponse(response, load, active.requestCount, submittedAt, n.environment.ReadMonotonic)
		response.RequestId = request.RequestId
		respond(response)
	}
	if rejection == nil {
		rejection = n.admit(request, active, submittedAt)
	}
	transactionID := request.GetTransactionID()
	if rejection != nil && (len(transactionID) == 0 || !n.IsReady()) {
		reply(&parakvv1.Response{Body: &parakvv1.Response_Error{Error: coordinator.MakeAmbiguous(rejection, transactionID)}})
		return
	}
	timeout := coordinator.GetTimeout(request.TimeoutMicroseconds, parakvv1.DefaultRequestTimeout)
	if operations := request.GetCommitBatch().GetOperations(); len(transactionID) == 0 && len(operations) > 0 {
		recordKey := operations[0].GetKey()
		transactionID = n.makeTransactionID(recordKey[:min(len(recordKey), parakvv1.MaxKeyBytes)], timeout)
	}
	// The coordinator reports a malformed ID; any shard serves for that.
	id, err := parakvv1.DecodeTransactionID(transactionID)
	if err != nil {
		id.Nonce = n.requestSerial.Add(1)
	}
	s, deadline := n.getCoordinatorShard(id.Nonce), submittedAt+timeout
	if rejection != nil {
		s.post(func() { s.coordinator.Reject(transactionID, rejection, deadline, reply) })
		return
	}
	s.post(func() { s.coordinator.Submit(request, transactionID, deadline, coordinator.Respond(reply)) })
}
