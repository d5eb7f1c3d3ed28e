package bulk

import (
	"context"
	"slices"
	"testing"
	"time"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/client"
	"github.com/lemonfield-pay/parakv/internal/admin/adminclient"
	"github.com/lemonfield-pay/parakv/internal/base/testcheck"
	"github.com/lemonfield-pay/parakv/internal/network/nettest"
	"github.com/lemonfield-pay/parakv/internal/server"
	"github.com/lemonfield-pay/parakv/internal/server/servertest"
)

func TestCallLeavesAnIsolatedBackendOfALoadBalancer(t *testing.T) {
	nodes := servertest.StartCluster(t, servertest.Options{Configure: func(_ int, config *server.Config) { config.EnableFaultInjection = true }})
	var pool adminclient.Pool
	defer pool.Close()
	balancer := nettest.StartBalancer(t, nodes.Endpoints...)
	connection, err := pool.GetConnection(balancer)
	testcheck.RequireNoError(t, err)
	backend := parakvv1.NewAdminClient(connection)
	backendStatus, err := backend.GetNodeStatus(t.Context(), &parakvv1.GetNodeStatusRequest{})
	testcheck.RequireNoError(t, err)
	peerIDs := slices.DeleteFunc([]uint32{1, 2, 3}, func(id uint32) bool { return id == backendStatus.NodeId })
	_, err = backend.SetFaults(t.Context(), &parakvv1.SetFaultsRequest{BlockedNodeIds: peerIDs})
	testcheck.RequireNoError(t, err)

	// Connect would also discover the nodes' own addresses, which are unreachable from outside a load balancer.
	config := Config{Pool: &pool, Client: client.Config{Endpoints: []string{balancer}, RequestTimeout: time.Minute}}
	cluster := &Cluster{Config: config, addresses: []string{balancer}}
	testcheck.RequireNoError(t, cluster.callAnyNode(t.Context(), func(ctx context.Context, node parakvv1.BulkClient) error {
		_, err := node.GetRestore(ctx, &parakvv1.GetRestoreRequest{})
		return err
	}))
}
