package clusterstatus

import (
	"context"
	"testing"

	"google.golang.org/grpc"
	"google.golang.org/grpc/health"
	healthv1 "google.golang.org/grpc/health/grpc_health_v1"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/admin/adminclient"
	"github.com/lemonfield-pay/parakv/internal/base/testcheck"
	"github.com/lemonfield-pay/parakv/internal/network/nettest"
)

var inspectedID = parakvv1.TransactionID{NodeID: 1, Incarnation: 1, DeadlineMicroseconds: 1, RecordKey: []byte("a")}.Encode()

func (fakeMonitoring) InspectTransaction(context.Context, *parakvv1.InspectTransactionRequest) (*parakvv1.InspectTransactionResponse, error) {
	return &parakvv1.InspectTransactionResponse{State: parakvv1.TransactionState_TRANSACTION_STATE_PENDING}, nil
}

func (fakeMonitoring) ListLocks(context.Context, *parakvv1.ListLocksRequest) (*parakvv1.ListLocksResponse, error) {
	return &parakvv1.ListLocksResponse{Holders: []*parakvv1.LockHolder{{LockCount: 1, Locks: []*parakvv1.Lock{{Key: []byte("a")}}}}}, nil
}

func inspectThroughEndpoint(t *testing.T, endpoint string) (*Transaction, error) {
	pool := adminclient.Pool{Dial: nettest.DialAddress}
	defer pool.Close()
	return InspectTransaction(t.Context(), &pool, []string{endpoint}, inspectedID)
}

func TestInspectionLeavesAnIsolatedBackend(t *testing.T) {
	nettest.RunInVirtualTime(t, func(t *testing.T) {
		// The registered address of the only member serves no method, so the load balancer is the only route.
		registered, failingServer := nettest.OpenListener(t, "127.0.0.1:0"), grpc.NewServer()
		go func() { _ = failingServer.Serve(registered) }()
		t.Cleanup(failingServer.Stop)
		members := []*parakvv1.NodeAddress{{NodeId: 1, Address: registered.Addr().String()}}
		var addresses []string
		for _, isServing := range []bool{false, true} {
			listener, server := nettest.OpenListener(t, "127.0.0.1:0"), grpc.NewServer()
			addresses = append(addresses, listener.Addr().String())
			parakvv1.RegisterKeyValueServer(server, fakeNode{nodeID: 1, nodes: members})
			if isServing {
				parakvv1.RegisterMonitoringServer(server, fakeMonitoring{})
				healthServer := health.NewServer()
				healthServer.SetServingStatus(parakvv1.KeyValue_ServiceDesc.ServiceName, healthv1.HealthCheckResponse_SERVING)
				healthv1.RegisterHealthServer(server, healthServer)
			}
			go func() { _ = server.Serve(listener) }()
			t.Cleanup(server.Stop)
		}
		transaction, err := inspectThroughEndpoint(t, nettest.StartBalancer(t, addresses...))
		testcheck.RequireNoError(t, err)
		if transaction.State != "pending" || len(transaction.Holders) != 1 {
			t.Errorf("state=%s error=%q holders=%v, expected pending with one holder", transaction.State, transaction.Error, transaction.Holders)
		}
	})
}
