package server_test

import (
	"context"
	"slices"
	"strings"
	"testing"
	"time"

	healthv1 "google.golang.org/grpc/health/grpc_health_v1"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/admin/adminclient"
	"github.com/lemonfield-pay/parakv/internal/base/testcheck"
	"github.com/lemonfield-pay/parakv/internal/server/servertest"
)

func TestIsolatedNodeReportsNoRestoreStateAndNoLayout(t *testing.T) {
	cluster := servertest.StartCluster(t, servertest.Options{})
	var pool adminclient.Pool
	defer pool.Close()
	connection, err := pool.GetConnection(cluster.Endpoints[0])
	testcheck.RequireNoError(t, err)
	testcheck.RequireNoError(t, cluster.StopNode(1))
	testcheck.RequireNoError(t, cluster.StopNode(2))
	_, restoreErr := parakvv1.NewBulkClient(connection).GetRestore(t.Context(), &parakvv1.GetRestoreRequest{})
	_, layoutErr := parakvv1.NewPlacementClient(connection).GetLayout(t.Context(), &parakvv1.GetLayoutRequest{})
	for _, err := range []error{restoreErr, layoutErr} {
		if err == nil || !strings.Contains(err.Error(), "the system group did not respond") {
			t.Errorf("error=%v, expected an unavailable system group", err)
		}
	}
}

func TestIsolatedNodeIsUnhealthyForALoadBalancer(t *testing.T) {
	cluster := servertest.StartCluster(t, servertest.Options{})
	var pool adminclient.Pool
	defer pool.Close()
	connection, err := pool.GetConnection(cluster.Endpoints[0])
	testcheck.RequireNoError(t, err)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	updates, err := healthv1.NewHealthClient(connection).Watch(ctx, &healthv1.HealthCheckRequest{Service: parakvv1.KeyValue_ServiceDesc.ServiceName})
	testcheck.RequireNoError(t, err)
	waitForStatus := func(expected healthv1.HealthCheckResponse_ServingStatus) {
		for update := (*healthv1.HealthCheckResponse)(nil); update.GetStatus() != expected; {
			update, err = updates.Recv()
			testcheck.RequireNoError(t, err)
		}
	}
	waitForStatus(healthv1.HealthCheckResponse_SERVING)
	testcheck.RequireNoError(t, cluster.StopNode(1))
	testcheck.RequireNoError(t, cluster.StopNode(2))
	waitForStatus(healthv1.HealthCheckResponse_NOT_SERVING)
}

func TestPlacementCommandPassesOverAnEndpointWithoutACluster(t *testing.T) {
	waiting := servertest.StartCluster(t, servertest.Options{NodeCount: 1, Uninitialized: true})
	var pool adminclient.Pool
	defer pool.Close()
	_, err := pool.NewPlacement(slices.Concat(waiting.Endpoints, servertest.StartCluster(t, servertest.Options{}).Endpoints)).GetLayout(t.Context())
	testcheck.RequireNoError(t, err)
}
