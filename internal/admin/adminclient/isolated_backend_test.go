package adminclient

import (
	"context"
	"testing"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/health"
	healthv1 "google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/status"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/base/testcheck"
	"github.com/lemonfield-pay/parakv/internal/network/nettest"
)

// partitionedBackend always describes its cluster, but has a layout only while it is serving.
type partitionedBackend struct {
	fakeBackend
	health  *health.Server
	address string
}

func startPartitionedBackend(t *testing.T, initial healthv1.HealthCheckResponse_ServingStatus) *partitionedBackend {
	listener, server := nettest.OpenListener(t, "127.0.0.1:0"), grpc.NewServer()
	backend := &partitionedBackend{health: health.NewServer(), address: listener.Addr().String()}
	backend.setStatus(initial)
	parakvv1.RegisterKeyValueServer(server, backend)
	parakvv1.RegisterPlacementServer(server, backend)
	healthv1.RegisterHealthServer(server, backend.health)
	go func() { _ = server.Serve(listener) }()
	t.Cleanup(server.Stop)
	return backend
}

func (b *partitionedBackend) setStatus(next healthv1.HealthCheckResponse_ServingStatus) {
	b.health.SetServingStatus(parakvv1.KeyValue_ServiceDesc.ServiceName, next)
}

func (b *partitionedBackend) GetLayout(ctx context.Context, _ *parakvv1.GetLayoutRequest) (*parakvv1.Layout, error) {
	response, err := b.health.Check(ctx, &healthv1.HealthCheckRequest{Service: parakvv1.KeyValue_ServiceDesc.ServiceName})
	if err != nil || response.Status != healthv1.HealthCheckResponse_SERVING {
		return nil, status.Error(codes.Unavailable, "the system group did not respond")
	}
	return &parakvv1.Layout{}, nil
}

func TestSelectBackendPassesAnIsolatedBackend(t *testing.T) {
	isolated, serving := startPartitionedBackend(t, healthv1.HealthCheckResponse_NOT_SERVING), startPartitionedBackend(t, healthv1.HealthCheckResponse_SERVING)
	endpoint := nettest.StartBalancer(t, isolated.address, serving.address)
	var pool Pool
	defer pool.Close()
	pool.SelectBackend(t.Context(), []string{endpoint})
	testcheck.RequireNoError(t, pool.CallNode(endpoint, func(connection *grpc.ClientConn) error {
		_, err := parakvv1.NewPlacementClient(connection).GetLayout(t.Context(), &parakvv1.GetLayoutRequest{})
		return err
	}))
}

func TestPlacementLeavesABackendThatIsIsolatedAfterItsSelection(t *testing.T) {
	first, second := startPartitionedBackend(t, healthv1.HealthCheckResponse_SERVING), startPartitionedBackend(t, healthv1.HealthCheckResponse_SERVING)
	endpoints := []string{nettest.StartBalancer(t, first.address, second.address)}
	var pool Pool
	defer pool.Close()
	pool.SelectBackend(t.Context(), endpoints)
	first.setStatus(healthv1.HealthCheckResponse_NOT_SERVING)
	_, err := pool.NewPlacement(endpoints).GetLayout(t.Context())
	testcheck.RequireNoError(t, err)
}

// A connection can be replaced whenever its probe takes longer than probeInterval.
func TestSelectionsDuringAnOutageReuseTheirConnection(t *testing.T) {
	const selectionCount = 20
	endpoints := []string{startPartitionedBackend(t, healthv1.HealthCheckResponse_NOT_SERVING).address}
	var pool Pool
	defer pool.Close()
	for range selectionCount {
		pool.SelectBackend(t.Context(), endpoints)
	}
	if count := len(pool.openConnections); count == 0 || count >= selectionCount {
		t.Errorf("open_connection_count=%d, expected 1 to %d", count, selectionCount-1)
	}
}
