package bulk

import (
	"context"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/base/testcheck"
	"github.com/lemonfield-pay/parakv/internal/server/servertest"
)

// holdRecorder forwards GetRestore to node, and only records HoldHistory.
type holdRecorder struct {
	parakvv1.UnimplementedBulkServer
	node    parakvv1.BulkClient
	request atomic.Pointer[parakvv1.HoldHistoryRequest]
}

func (r *holdRecorder) GetRestore(ctx context.Context, request *parakvv1.GetRestoreRequest) (*parakvv1.GetRestoreResponse, error) {
	return r.node.GetRestore(ctx, request)
}

func (r *holdRecorder) HoldHistory(_ context.Context, request *parakvv1.HoldHistoryRequest) (*parakvv1.HoldHistoryResponse, error) {
	r.request.Store(request)
	return &parakvv1.HoldHistoryResponse{}, nil
}

func TestDelayedRenewalUndoesNoLaterChangeOfItsHold(t *testing.T) {
	cluster, ctx := connectToCluster(t, servertest.Options{}, Config{}), t.Context()
	connection, err := cluster.Pool.GetConnection(cluster.Client.Endpoints[0])
	testcheck.RequireNoError(t, err)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	testcheck.RequireNoError(t, err)
	proxy, recorder := grpc.NewServer(), &holdRecorder{node: parakvv1.NewBulkClient(connection)}
	parakvv1.RegisterBulkServer(proxy, recorder)
	go func() { _ = proxy.Serve(listener) }()
	defer proxy.Stop()
	proxied := &Cluster{Config: cluster.Config, addresses: []string{listener.Addr().String()}}
	snapshot, err := cluster.DB.OpenSnapshot(ctx, nil)
	testcheck.RequireNoError(t, err)
	setDuration := func(cluster *Cluster, duration time.Duration) {
		hold := Hold{cluster: cluster, id: 1, timestamp: snapshot.GetTimestamp()}
		err := hold.setDuration(ctx, duration)
		for deadline := time.Now().Add(cluster.Client.RequestTimeout); err != nil && time.Now().Before(deadline); {
			err = hold.setDuration(ctx, duration)
		}
		testcheck.RequireNoError(t, err)
	}
	for _, laterDuration := range []time.Duration{0, time.Hour} {
		setDuration(proxied, time.Minute)
		setDuration(cluster, laterDuration)
		if _, err := recorder.node.HoldHistory(ctx, recorder.request.Load()); status.Code(err) != codes.Aborted {
			t.Errorf("later_duration=%v: error=%v, expected ABORTED", laterDuration, err)
		}
	}
}
