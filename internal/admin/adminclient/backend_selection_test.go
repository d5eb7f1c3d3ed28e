package adminclient

import (
	"context"
	"sync/atomic"
	"testing"

	"google.golang.org/grpc"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/base/testcheck"
	"github.com/lemonfield-pay/parakv/internal/network/nettest"
)

type fakeBackend struct {
	parakvv1.UnimplementedKeyValueServer
	parakvv1.UnimplementedPlacementServer
}

func (fakeBackend) GetCluster(context.Context, *parakvv1.GetClusterRequest) (*parakvv1.GetClusterResponse, error) {
	return &parakvv1.GetClusterResponse{ClusterId: 1}, nil
}

func (fakeBackend) GetLayout(context.Context, *parakvv1.GetLayoutRequest) (*parakvv1.Layout, error) {
	return &parakvv1.Layout{}, nil
}

// startFakeBackend returns its address and the generation of its stallingListener.
func startFakeBackend(t *testing.T) (string, *atomic.Int32) {
	listener, server := &stallingListener{Listener: nettest.OpenListener(t, "127.0.0.1:0")}, grpc.NewServer()
	parakvv1.RegisterKeyValueServer(server, fakeBackend{})
	parakvv1.RegisterPlacementServer(server, fakeBackend{})
	go func() { _ = server.Serve(listener) }()
	t.Cleanup(server.Stop)
	return listener.Addr().String(), &listener.generation
}

func TestSelectBackendPassesAPausedAddressOfAHostName(t *testing.T) {
	address, _ := startFakeBackend(t)
	endpoints := []string{nettest.StartHostWithPausedAddress(t, address)}
	pool := Pool{resolver: nettest.NewResolver()}
	defer pool.Close()
	pool.SelectBackend(t.Context(), endpoints)
	_, err := pool.DescribeCluster(t.Context(), endpoints)
	testcheck.RequireNoError(t, err)
}

func TestPlacementLeavesABackendThatPausesAfterItsSelection(t *testing.T) {
	nettest.RunInVirtualTime(t, func(t *testing.T) {
		address, generation := startFakeBackend(t)
		endpoints := []string{nettest.StartBalancer(t, address, nettest.OpenListener(t, "127.0.0.1:0").Addr().String())}
		pool := Pool{Dial: nettest.DialAddress}
		defer pool.Close()
		pool.SelectBackend(t.Context(), endpoints)
		generation.Add(1)
		_, err := pool.NewPlacement(endpoints).GetLayout(t.Context())
		testcheck.RequireNoError(t, err)
	})
}
