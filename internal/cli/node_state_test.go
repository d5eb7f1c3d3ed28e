package cli

import (
	"context"
	"net"
	"strings"
	"testing"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/admin/adminclient"
	"github.com/lemonfield-pay/parakv/internal/base/testcheck"
)

// fixedLayoutNode responds to GetLayout with layout or err.
type fixedLayoutNode struct {
	parakvv1.UnimplementedPlacementServer
	layout *parakvv1.Layout
	err    error
}

func (n fixedLayoutNode) GetLayout(context.Context, *parakvv1.GetLayoutRequest) (*parakvv1.Layout, error) {
	return n.layout, n.err
}

func connectToFixedLayouts(t *testing.T, nodes ...fixedLayoutNode) *adminclient.Placement {
	var addresses []string
	for _, node := range nodes {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		testcheck.RequireNoError(t, err)
		server := grpc.NewServer()
		parakvv1.RegisterPlacementServer(server, node)
		go func() { _ = server.Serve(listener) }()
		t.Cleanup(server.Stop)
		addresses = append(addresses, listener.Addr().String())
	}
	pool := &adminclient.Pool{}
	t.Cleanup(pool.Close)
	testcheck.RequireNoError(t, pool.BindCluster(1))
	return pool.NewPlacement(addresses)
}

func TestAddressSelectsOnlyItsOneMember(t *testing.T) {
	const active, departed = parakvv1.NodeState_NODE_STATE_ACTIVE, parakvv1.NodeState_NODE_STATE_DECOMMISSIONED
	placement := connectToFixedLayouts(t, fixedLayoutNode{layout: &parakvv1.Layout{Nodes: []*parakvv1.NodeLayout{
		{NodeId: 1, Address: "reused:1", State: active}, {NodeId: 2, Address: "reused:1", State: departed},
		{NodeId: 3, Address: "shared:1", State: active}, {NodeId: 4, Address: "shared:1", State: active},
		{NodeId: 5, Address: "free:1", State: departed}, {NodeId: 6, Address: "free:1", State: departed},
	}}})
	for name, expected := range map[string]uint32{"reused:1": 1, "free:1": 6, "2": 2, "3": 3, "shared:1": 0, "7": 0} {
		if node, err := findNode(t.Context(), placement, name); node.GetNodeId() != expected || (err == nil) != (expected != 0) {
			t.Errorf("NODE=%s: node_id=%d error=%v, expected node_id=%d", name, node.GetNodeId(), err, expected)
		}
	}
}

func TestPlacementCommandPassesOverOneUntrustedNode(t *testing.T) {
	untrusted := fixedLayoutNode{err: status.Error(codes.Unauthenticated, "certificate has expired")}
	_, err := connectToFixedLayouts(t, untrusted, fixedLayoutNode{layout: &parakvv1.Layout{}}).GetLayout(t.Context())
	testcheck.RequireNoError(t, err)
	if _, err = connectToFixedLayouts(t, untrusted, untrusted).GetLayout(t.Context()); err == nil || !strings.HasPrefix(err.Error(), "certificate has expired") {
		t.Fatalf("error=%v, expected the rejection", err)
	}
}
