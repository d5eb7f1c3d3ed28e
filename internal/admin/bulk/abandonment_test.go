package bulk

import (
	"context"
	"errors"
	"net"
	"strings"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/client"
	"github.com/lemonfield-pay/parakv/internal/admin/adminclient"
	"github.com/lemonfield-pay/parakv/internal/base/clusterversion"
	"github.com/lemonfield-pay/parakv/internal/base/testcheck"
	"github.com/lemonfield-pay/parakv/internal/server"
	"github.com/lemonfield-pay/parakv/internal/server/servertest"
)

type fixedStateNode struct {
	parakvv1.UnimplementedBulkServer
	state *parakvv1.GetRestoreResponse
}

// GetRestore treats a state with a DirectoryVersion as cached.
func (n fixedStateNode) GetRestore(_ context.Context, request *parakvv1.GetRestoreRequest) (*parakvv1.GetRestoreResponse, error) {
	if n.state == nil || (n.state.DirectoryVersion != 0 && !request.AllowsCachedDirectory) {
		return nil, status.Error(codes.Unavailable, "the system group is unavailable")
	}
	return n.state, nil
}

// startFixedStateNodes starts one node for each of states. That of a nil state lacks the system group.
func startFixedStateNodes(t *testing.T, states ...*parakvv1.GetRestoreResponse) *Cluster {
	cluster := &Cluster{Config: Config{Pool: &adminclient.Pool{}, Client: client.Config{RequestTimeout: time.Minute}}}
	t.Cleanup(func() { cluster.Pool.Close() })
	for _, state := range states {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		testcheck.RequireNoError(t, err)
		grpcServer := grpc.NewServer()
		parakvv1.RegisterBulkServer(grpcServer, fixedStateNode{state: state})
		go func() { _ = grpcServer.Serve(listener) }()
		t.Cleanup(grpcServer.Stop)
		cluster.addresses = append(cluster.addresses, listener.Addr().String())
	}
	return cluster
}

func TestAbandonmentCheckFailsWithoutTheSystemGroup(t *testing.T) {
	cluster := startFixedStateNodes(t, nil, nil)
	cluster.Client.RequestTimeout = retryInterval
	if err := cluster.CheckNoAbandonment(t.Context(), 10); !errors.Is(err, client.ErrUnavailable) {
		t.Errorf("error=%v, expected ErrUnavailable", err)
	}
}

func TestAbandonmentIsFoundBehindANodeOfAnEarlierRelease(t *testing.T) {
	cluster := startFixedStateNodes(t, &parakvv1.GetRestoreResponse{}, &parakvv1.GetRestoreResponse{ClusterTime: 30, AbandonmentTimestamp: 20})
	if err := cluster.CheckNoAbandonment(t.Context(), 10); !errors.Is(err, client.ErrHistoryExpired) {
		t.Errorf("error=%v, expected ErrHistoryExpired", err)
	}
	testcheck.RequireNoError(t, cluster.CheckNoAbandonment(t.Context(), 25))
	if err := cluster.FinishRestore(t.Context(), 1, 0, 0); err == nil || !strings.Contains(err.Error(), "was abandoned") {
		t.Errorf("error=%v, expected a refusal to open the cluster", err)
	}
}

func TestCachedAbandonmentTimeNeitherPassesNorEndsAnEarlierSnapshot(t *testing.T) {
	cluster := startFixedStateNodes(t, &parakvv1.GetRestoreResponse{DirectoryVersion: 1, ClusterTime: 30, AbandonmentTimestamp: 20})
	cluster.Client.RequestTimeout = retryInterval
	if err := cluster.CheckNoAbandonment(t.Context(), 10); !errors.Is(err, client.ErrUnavailable) {
		t.Errorf("error=%v, expected ErrUnavailable", err)
	}
	testcheck.RequireNoError(t, cluster.CheckNoAbandonment(t.Context(), 25))
}

// checkAfterLossOfSystemGroup returns the result of CheckNoAbandonment in a cluster at version that has one node left.
func checkAfterLossOfSystemGroup(t *testing.T, version clusterversion.Version) error {
	t.Parallel()
	nodes := servertest.StartCluster(t, servertest.Options{Configure: func(_ int, config *server.Config) { config.InitialVersion = version }})
	cluster := &Cluster{Config: Config{Pool: &adminclient.Pool{}, Client: client.Config{RequestTimeout: time.Minute}}, addresses: nodes.Endpoints[:1]}
	defer cluster.Pool.Close()
	state, err := cluster.GetRestoreState(t.Context())
	testcheck.RequireNoError(t, err)
	testcheck.RequireNoError(t, errors.Join(nodes.StopNode(1), nodes.StopNode(2)))
	cluster.Client.RequestTimeout = time.Second
	for err == nil { // The remaining node may still hold the lease.
		_, err = cluster.GetRestoreState(t.Context())
	}
	return cluster.CheckNoAbandonment(t.Context(), client.Timestamp(state.ClusterTime))
}

func TestAbandonmentCheckNeedsNoSystemGroupAtTheLatestVersion(t *testing.T) {
	testcheck.RequireNoError(t, checkAfterLossOfSystemGroup(t, clusterversion.Latest))
}

// At this version, a leaseholder of v0.1.1 may have served reads across an abandonment that the cached directory lacks.
func TestAbandonmentCheckNeedsNoSystemGroupAtTheInitialVersion(t *testing.T) {
	err := checkAfterLossOfSystemGroup(t, clusterversion.Initial)
	if err != nil && !errors.Is(err, client.ErrUnavailable) {
		t.Fatalf("error=%v, expected ErrUnavailable", err)
	}
	testcheck.ExpectFailure(t, "Before an upgrade is complete, a backup needs the system group", err)
}
