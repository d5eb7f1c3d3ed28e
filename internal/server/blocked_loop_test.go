package server_test

import (
	"fmt"
	"net/http"
	"sync"
	"testing"

	healthv1 "google.golang.org/grpc/health/grpc_health_v1"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/admin/adminclient"
	"github.com/lemonfield-pay/parakv/internal/server/servertest"
)

func TestNodeWithABlockedLoopIsNeitherReadyNorServing(t *testing.T) {
	cluster := servertest.StartCluster(t, servertest.Options{})
	var pool adminclient.Pool
	defer pool.Close()
	connection, err := pool.GetConnection(cluster.Endpoints[0])
	requireNoError(t, err)
	waitForStatus := func(httpStatus int, expected healthv1.HealthCheckResponse_ServingStatus) {
		t.Helper()
		waitUntil(t, func() error {
			response, err := healthv1.NewHealthClient(connection).Check(t.Context(), &healthv1.HealthCheckRequest{Service: parakvv1.KeyValue_ServiceDesc.ServiceName})
			if response.GetStatus() != expected {
				return fmt.Errorf("health_status=%v error=%w, expected %v", response.GetStatus(), err, expected)
			}
			return checkHTTPStatus(cluster.GetHTTPAddress(0), "/readyz", httpStatus)
		})
	}
	waitForStatus(http.StatusOK, healthv1.HealthCheckResponse_SERVING)
	release := make(chan struct{})
	releaseLoop := sync.OnceFunc(func() { close(release) })
	defer releaseLoop()
	cluster.GetServer(0).BlockLoop(release)
	waitForStatus(http.StatusServiceUnavailable, healthv1.HealthCheckResponse_NOT_SERVING)
	releaseLoop()
	waitForStatus(http.StatusOK, healthv1.HealthCheckResponse_SERVING)
}
