package server_test

import (
	"context"
	"net"
	"testing"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/admin/adminclient"
	"github.com/lemonfield-pay/parakv/internal/server/servertest"
)

// delayingProxy forwards reads. It acknowledges each change, and sends its delivery to deliveries instead.
type delayingProxy struct {
	parakvv1.UnimplementedPlacementServer
	target     parakvv1.PlacementClient
	deliveries chan func(context.Context) error
}

func (p delayingProxy) GetLayout(ctx context.Context, request *parakvv1.GetLayoutRequest) (*parakvv1.Layout, error) {
	return p.target.GetLayout(ctx, request)
}

func (p delayingProxy) SetNodeState(_ context.Context, request *parakvv1.SetNodeStateRequest) (*parakvv1.SetNodeStateResponse, error) {
	p.deliveries <- func(ctx context.Context) error { return getError(p.target.SetNodeState(ctx, request)) }
	return &parakvv1.SetNodeStateResponse{}, nil
}

func (p delayingProxy) UpdateSettings(_ context.Context, request *parakvv1.PlacementSettings) (*parakvv1.PlacementSettings, error) {
	p.deliveries <- func(ctx context.Context) error { return getError(p.target.UpdateSettings(ctx, request)) }
	return &parakvv1.PlacementSettings{}, nil
}

func TestDelayedPlacementRequestUndoesNoLaterCommand(t *testing.T) {
	cluster := servertest.StartCluster(t, servertest.Options{})
	var pool adminclient.Pool
	defer pool.Close()
	connection, err := pool.GetConnection(cluster.Endpoints[0])
	requireNoError(t, err)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	requireNoError(t, err)
	proxy, server := delayingProxy{target: parakvv1.NewPlacementClient(connection), deliveries: make(chan func(context.Context) error, 2)}, grpc.NewServer()
	parakvv1.RegisterPlacementServer(server, proxy)
	go func() { _ = server.Serve(listener) }()
	defer server.Stop()
	direct, delayed := pool.NewPlacement(cluster.Endpoints), pool.NewPlacement([]string{listener.Addr().String()})
	requireNoError(t, getError(direct.GetLayout(t.Context())))

	requireNoError(t, delayed.SetNodeState(t.Context(), 1, parakvv1.NodeState_NODE_STATE_ACTIVE))
	requireNoError(t, getError(delayed.UpdateSettings(t.Context(), &parakvv1.PlacementSettings{Paused: new(false)})))
	waitUntil(t, func() error { return direct.SetNodeState(t.Context(), 1, parakvv1.NodeState_NODE_STATE_DRAINING) })
	requireNoError(t, getError(direct.UpdateSettings(t.Context(), &parakvv1.PlacementSettings{Paused: new(true)})))
	for range cap(proxy.deliveries) {
		deliverRequest := <-proxy.deliveries
		requireCode(t, deliverRequest(t.Context()), codes.Aborted)
	}
	layout, err := direct.GetLayout(t.Context())
	if err != nil || !layout.Settings.GetPaused() || layout.Nodes[0].State != parakvv1.NodeState_NODE_STATE_DRAINING {
		t.Fatalf("layout=%v error=%v, expected paused placement and a draining node 1", layout, err)
	}
}

func TestDelayedAbandonmentSparesANodeThatHasReturned(t *testing.T) {
	cluster := servertest.StartCluster(t, servertest.Options{})
	var pool adminclient.Pool
	defer pool.Close()
	connection, err := pool.GetConnection(cluster.Endpoints[0])
	requireNoError(t, err)
	admin, runningID := parakvv1.NewAdminClient(connection), pool.GetStatuses(t.Context(), cluster.Endpoints[1:2])[0].GetNodeId()
	requireCode(t, getError(admin.AbandonNode(t.Context(), &parakvv1.AbandonNodeRequest{NodeId: runningID})), codes.FailedPrecondition)
}
