package clusterstatus

import (
	"context"
	"fmt"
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

func TestInspectionThroughAnEndpointThatIsTheOnlyRoute(t *testing.T) {
	nettest.RunInVirtualTime(t, func(t *testing.T) {
		registered, endpoint := nettest.OpenListener(t, "127.0.0.1:0"), nettest.OpenListener(t, "127.0.0.1:0")
		failingServer, server := grpc.NewServer(), grpc.NewServer()
		parakvv1.RegisterKeyValueServer(server, fakeNode{nodeID: 1, nodes: []*parakvv1.NodeAddress{{NodeId: 1, Address: registered.Addr().String()}}})
		parakvv1.RegisterMonitoringServer(server, fakeMonitoring{})
		go func() { _ = failingServer.Serve(registered) }()
		defer failingServer.Stop()
		go func() { _ = server.Serve(endpoint) }()
		defer server.Stop()

		transaction, err := inspectThroughEndpoint(t, endpoint.Addr().String())
		testcheck.RequireNoError(t, err)
		if transaction.State != "pending" {
			t.Errorf("state=%s error=%q, expected pending", transaction.State, transaction.Error)
		}
		var violation error
		if len(transaction.Holders) == 0 && len(transaction.UnreachableNodeIDs) == 1 {
			violation = fmt.Errorf("no lock is listed, with unreachable_node_ids=%v", transaction.UnreachableNodeIDs)
		}
		testcheck.ExpectFailure(t, "A load balancer alone hides the nodes' locks and ranges", violation)
	})
}

func TestInspectionLeavesAnIsolatedBackend(t *testing.T) {
	nettest.RunInVirtualTime(t, func(t *testing.T) {
		var addresses []string
		for _, isServing := range []bool{false, true} {
			listener, server := nettest.OpenListener(t, "127.0.0.1:0"), grpc.NewServer()
			addresses = append(addresses, listener.Addr().String())
			parakvv1.RegisterKeyValueServer(server, fakeNode{nodeID: 1}) // It names no registered address.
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
		if transaction.State != "pending" {
			t.Errorf("state=%s error=%q, expected pending", transaction.State, transaction.Error)
		}
	})
}
