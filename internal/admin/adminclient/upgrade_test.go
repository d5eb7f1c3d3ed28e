package adminclient

import (
	"context"
	"net"
	"strings"
	"sync/atomic"
	"testing"

	"google.golang.org/grpc"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/base/testcheck"
)

// finalizingNode responds to each call with the next of statuses, and repeats the last.
type finalizingNode struct {
	parakvv1.UnimplementedClusterServer
	statuses  []*parakvv1.UpgradeStatus
	callCount atomic.Int64
}

func (n *finalizingNode) GetUpgradeStatus(context.Context, *parakvv1.GetUpgradeStatusRequest) (*parakvv1.UpgradeStatus, error) {
	return n.statuses[min(int(n.callCount.Add(1)), len(n.statuses))-1], nil
}

func (n *finalizingNode) FinalizeUpgrade(ctx context.Context, _ *parakvv1.FinalizeUpgradeRequest) (*parakvv1.UpgradeStatus, error) {
	return n.GetUpgradeStatus(ctx, nil)
}

func TestFinalizationWaitsWhileAllVotersOfAGroupMayBeUnreachable(t *testing.T) {
	const finalizing, finalized = parakvv1.UpgradeState_UPGRADE_STATE_FINALIZING, parakvv1.UpgradeState_UPGRADE_STATE_FINALIZED
	makeStatus := func(state parakvv1.UpgradeState, unreachableZones string) *parakvv1.UpgradeStatus {
		status := &parakvv1.UpgradeStatus{State: state}
		for _, zone := range strings.Fields("a b c") {
			status.Nodes = append(status.Nodes, &parakvv1.NodeVersions{Zone: zone, Reachable: true})
		}
		for _, zone := range strings.Fields(unreachableZones) {
			status.Nodes = append(status.Nodes, &parakvv1.NodeVersions{Zone: zone})
		}
		return status
	}
	node := &finalizingNode{statuses: []*parakvv1.UpgradeStatus{
		makeStatus(finalizing, ""), makeStatus(finalized, "a b c"), makeStatus(finalizing, ""), makeStatus(finalized, "a a b"), makeStatus(finalized, ""),
	}}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	testcheck.RequireNoError(t, err)
	server := grpc.NewServer()
	parakvv1.RegisterClusterServer(server, node)
	go func() { _ = server.Serve(listener) }()
	defer server.Stop()
	pool := &Pool{}
	defer pool.Close()
	pool.clusterID.Store(1)

	_, err = pool.NewPlacement([]string{listener.Addr().String()}).FinalizeUpgrade(t.Context())
	testcheck.RequireNoError(t, err)
	if callCount := node.callCount.Load(); callCount != 4 {
		t.Errorf("call_count=%d, expected 4", callCount)
	}
}
