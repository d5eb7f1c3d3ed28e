package bulk

import (
	"testing"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/client"
	"github.com/lemonfield-pay/parakv/internal/admin/adminclient"
	"github.com/lemonfield-pay/parakv/internal/base/testcheck"
	"github.com/lemonfield-pay/parakv/internal/server"
	"github.com/lemonfield-pay/parakv/internal/server/servertest"
)

func TestCommandsIgnoreAnotherClusterThatTakesOverAnAddress(t *testing.T) {
	const restoreID = 7
	ctx, nodes := t.Context(), servertest.StartCluster(t, servertest.Options{RangeCount: 16})
	var bulkPool, placementPool adminclient.Pool
	defer bulkPool.Close()
	defer placementPool.Close()
	cluster, err := Connect(ctx, Config{Pool: &bulkPool, Client: client.Config{Endpoints: nodes.Endpoints, RequestTimeout: parakvv1.MaxTimeout}})
	testcheck.RequireNoError(t, err)
	defer cluster.Close()
	testcheck.RequireNoError(t, cluster.SetRestore(ctx, restoreID, true, 0))
	placement := placementPool.NewPlacement(nodes.Endpoints)
	_, err = placement.GetLayout(ctx)
	testcheck.RequireNoError(t, err)

	// Discovery would move the stopped node behind the others.
	cluster.stopDiscovery()
	cluster.discovery.Wait()
	cluster.demoteAddress(nodes.Endpoints[1])
	cluster.demoteAddress(nodes.Endpoints[2])
	testcheck.RequireNoError(t, nodes.StopNode(0))
	other := servertest.StartCluster(t, servertest.Options{RangeCount: 4, Configure: func(index int, config *server.Config) {
		if index == 0 {
			config.ListenAddress = nodes.Endpoints[0]
		}
	}})

	if state, err := cluster.GetRestoreState(ctx); state.GetRestoreId() != restoreID {
		t.Errorf("restore_id=%d error=%v, expected restore_id=%d", state.GetRestoreId(), err, restoreID)
	}
	if rangeCount, err := placement.SplitRanges(ctx, [][]byte{[]byte("split")}); rangeCount != 17 {
		t.Errorf("range_count=%d error=%v after a split, expected 17", rangeCount, err)
	}
	// A restore connects again once it has closed the cluster.
	config := cluster.Config
	config.Client.Endpoints = other.Endpoints[:1]
	if second, err := Connect(ctx, config); err == nil {
		second.Close()
		t.Errorf("the job's second connection has cluster_id=%016x, expected an error", second.ID)
	}
}
