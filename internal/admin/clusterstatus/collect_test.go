package clusterstatus

import (
	"context"
	"fmt"
	"net"
	"testing"

	"google.golang.org/grpc"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/admin/adminclient"
	"github.com/lemonfield-pay/parakv/internal/base/testcheck"
)

// fakeNode knows only the nodes up to its successor.
type fakeNode struct {
	parakvv1.UnimplementedKeyValueServer
	nodeID uint32
	nodes  []*parakvv1.NodeAddress
}

func (n fakeNode) GetCluster(context.Context, *parakvv1.GetClusterRequest) (*parakvv1.GetClusterResponse, error) {
	return &parakvv1.GetClusterResponse{NodeId: n.nodeID, Nodes: n.nodes}, nil
}

// fakeMonitoring has its node's ID as its directory version, and lists one group on that node.
type fakeMonitoring struct {
	parakvv1.UnimplementedMonitoringServer
	nodeID uint32
}

func (m fakeMonitoring) SampleNode(context.Context, *parakvv1.SampleNodeRequest) (*parakvv1.SampleNodeResponse, error) {
	return &parakvv1.SampleNodeResponse{Status: &parakvv1.GetNodeStatusResponse{Initialized: true, NodeId: m.nodeID}, DirectoryVersion: uint64(m.nodeID)}, nil
}

func (m fakeMonitoring) ListGroups(context.Context, *parakvv1.ListGroupsRequest) (*parakvv1.ListGroupsResponse, error) {
	return &parakvv1.ListGroupsResponse{Groups: []*parakvv1.GroupDescription{{GroupId: 1, ReplicaNodeIds: []uint32{m.nodeID}}}}, nil
}

func TestReportFollowsTheLatestDirectoryFromAnOutdatedEndpoint(t *testing.T) {
	var nodes []*parakvv1.NodeAddress
	for nodeID := uint32(1); nodeID <= 3; nodeID++ {
		nodes = append(nodes, &parakvv1.NodeAddress{NodeId: nodeID})
	}
	var listeners []net.Listener
	for _, node := range nodes {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		testcheck.RequireNoError(t, err)
		listeners, node.Address = append(listeners, listener), listener.Addr().String()
	}
	for index, node := range nodes {
		server := grpc.NewServer()
		parakvv1.RegisterKeyValueServer(server, fakeNode{nodeID: node.NodeId, nodes: nodes[:min(index+2, len(nodes))]})
		parakvv1.RegisterMonitoringServer(server, fakeMonitoring{nodeID: node.NodeId})
		go func() { _ = server.Serve(listeners[index]) }()
		t.Cleanup(server.Stop)
	}
	var pool adminclient.Pool
	defer pool.Close()
	report, err := Collect(t.Context(), &pool, []string{nodes[0].Address}, 0)
	testcheck.RequireNoError(t, err)
	if actual, expected := fmt.Sprint(report.NodeCount, report.UnavailableGroups[0].ReplicaNodeIDs), "3 [3]"; actual != expected {
		t.Fatalf("node_count and replica_node_ids are %q, expected %q", actual, expected)
	}
}

func TestEndpointThatIsTheOnlyRouteGetsAReportWithoutGroups(t *testing.T) {
	var addresses []string
	for _, isEndpoint := range []bool{false, true} {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		testcheck.RequireNoError(t, err)
		addresses = append(addresses, listener.Addr().String())
		server := grpc.NewServer() // At the registered address, it fails every call.
		if isEndpoint {
			parakvv1.RegisterKeyValueServer(server, fakeNode{nodeID: 1, nodes: []*parakvv1.NodeAddress{{NodeId: 1, Address: addresses[0]}}})
		}
		go func() { _ = server.Serve(listener) }()
		t.Cleanup(server.Stop)
	}
	var pool adminclient.Pool
	defer pool.Close()
	report, err := CollectForDisplay(t.Context(), &pool, addresses[1:], 0)
	testcheck.RequireNoError(t, err)
	if len(report.Problems) != 1 || report.Nodes[0].State != NodeStateUnreachable || len(report.UnavailableGroups) > 0 {
		t.Errorf("report=%+v, expected one problem, an unreachable node and no group", report)
	}
	if report, err := Collect(t.Context(), &pool, addresses[1:], 0); err == nil {
		t.Errorf("report=%+v, expected an error, because an abandonment must know the groups", report)
	}
}
