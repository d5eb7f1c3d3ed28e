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
func (n *Node) IsReady() bool { return n.liveness.IsReady() && !n.isProcessingDisabled.Load() }

// IsIsolated reports whether the node reaches neither of the other zones.
func (n *Node) IsIsolated() bool { return n.liveness.IsIsolated() }

// ReadClusterTime returns the node's clock.
func (n *Node) ReadClusterTime() hlc.Timestamp { return n.clock.Peek() }

// DescribeCluster returns what a client needs to pick nodes and build transaction IDs.
func (n *Node) DescribeCluster() *parakvv1.GetClusterResponse {
	d := n.GetDirectory()
	response := &parakvv1.GetClusterResponse{
		ClusterId: d.ClusterID, NodeId: uint32(n.id), Incarnation: coordinator.GetClientIncarnation(n.run.Incarnation), ClusterTime: uint64(n.clock.Peek()),
		RangeCount: uint32(len(d.Ranges)), GroupCount: uint32(d.CountDataGroups()),
	}
	ranks := d.RankCoordinators()
	for _, node := range d.Nodes {
		if node.HasAddress() {
			response.Nodes = append(response.Nodes, &parakvv1.NodeAddress{
				NodeId: uint32(node.ID), Address: node.Address, Zone: node.Zone, Draining: node.State != directory.NodeActive,
				CoordinatorRank: ranks[node.ID],
			})
		}
	}
	return response
}

// DescribeInFrame sets the fields of frame that describe this node.
func (n *Node) DescribeInFrame(frame *parakvv1.ResponseFrame) {
	frame.ClusterId, frame.NodeId, frame.Incarnation = n.GetDirectory().ClusterID, uint32(n.id), coordinator.GetClientIncarnation(n.run.Incarnation)
	frame.ClusterTime, frame.CoordinatorLoadPercent = uint64(n.clock.Peek()), n.GetCoordinatorLoadPercent()
	frame.NodeIsSlow, frame.NodeIsDraining = n.IsSlowForClients(), n.IsDraining() || n.isShuttingDown()
	frame.FailedNodeIds = n.liveness.ListFailedNodeIDs()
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
	source.Seed(n.randomSeed, n.requestSerial.Add(1))
	return parakvv1.TransactionID{
		ClusterID: n.GetDirectory().ClusterID, NodeID: uint32(n.id), Incarnation: coordinator.GetClientIncarnation(n.run.Incarnation),
		DeadlineMicroseconds: n.clock.Peek().Add(parakvv1.GetMinClusterDuration(timeout)).Microseconds(), Nonce: source.Uint64(), RecordKey: recordKey,
	}.Encode()
}
