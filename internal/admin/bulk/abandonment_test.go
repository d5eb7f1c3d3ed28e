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
	"github.com/lemonfield-pay/parakv/internal/base/testcheck"
)

type fixedStateNode struct {
	parakvv1.UnimplementedBulkServer
	state *parakvv1.GetRestoreResponse
}

func (n fixedStateNode) GetRestore(context.Context, *parakvv1.GetRestoreRequest) (*parakvv1.GetRestoreResponse, error) {
	if n.state == nil {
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
		server := grpc.NewServer()
		parakvv1.RegisterBulkServer(server, fixedStateNode{state: state})
		go func() { _ = server.Serve(listener) }()
		t.Cleanup(server.Stop)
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
