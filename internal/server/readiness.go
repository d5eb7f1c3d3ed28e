package server

import (
	"fmt"
	"net/http"
	"time"

	healthv1 "google.golang.org/grpc/health/grpc_health_v1"

	"github.com/lemonfield-pay/parakv/internal/server/frontend"
)

const (
	// readinessServiceName is the name under which the health service reports parakv_ready.
	readinessServiceName = "readiness"
	// An unready node is checked at a tenth of the time since it became so, up to readyCheckInterval.
	readyCheckInterval     = time.Second
	unreadyIntervalDivisor = 10
	// obstacleReportDelay is longer than a failover or an ordinary start, which are not logged.
	obstacleReportDelay = 1500 * time.Millisecond
)

// reportAcceptance sets the health status once the node accepts requests, until it stops.
func (s *Server) reportAcceptance(d *driver) {
	for !d.node.IsReady() {
		if !d.sleep(readinessPollInterval) {
			return
		}
	}
	s.setHealth(healthv1.HealthCheckResponse_SERVING)
	s.reportDraining(d)
}

// reportReadiness logs when a peer of the node may be stopped, and otherwise why not, until it stops.
func (s *Server) reportReadiness(d *driver) {
	defer s.health.SetServingStatus(readinessServiceName, healthv1.HealthCheckResponse_NOT_SERVING)
	reportedObstacle, readyAt := "the node is starting", time.Now()
	for {
		readiness, err := frontend.WaitForCallback(d.ctx, d.backend, d.node.CollectReadiness)
		if err != nil {
			return
		}
		obstacle, unreadyTime := readiness.DescribeObstacle(), time.Since(readyAt)
		interval := min(max(unreadyTime/unreadyIntervalDivisor, readinessPollInterval), readyCheckInterval)
		if obstacle == "" {
			readyAt, interval = time.Now(), readyCheckInterval
		}
		switch {
		case obstacle == reportedObstacle:
		case obstacle == "":
			reportedObstacle = obstacle
			s.health.SetServingStatus(readinessServiceName, healthv1.HealthCheckResponse_SERVING)
			s.config.Logger.Info("serving")
		case unreadyTime >= obstacleReportDelay:
			reportedObstacle = obstacle
			s.health.SetServingStatus(readinessServiceName, healthv1.HealthCheckResponse_NOT_SERVING)
			s.config.Logger.Warn("not ready", "cause", obstacle, "unconfirmed_replica_count", readiness.UnconfirmedCount,
				"lagging_replica_count", readiness.LaggingCount, "leaderless_replica_count", readiness.LeaderlessCount)
		}
		if !d.sleep(interval) {
			return
		}
	}
}

// serveReadiness reports the health service readinessServiceName as an HTTP status.
func (s *Server) serveReadiness(writer http.ResponseWriter, request *http.Request) {
	response, err := s.health.Check(request.Context(), &healthv1.HealthCheckRequest{Service: readinessServiceName})
	if err != nil || response.Status != healthv1.HealthCheckResponse_SERVING {
		http.Error(writer, "not ready; the node's log has the cause", http.StatusServiceUnavailable)
		return
	}
	fmt.Fprintln(writer, "ready")
}
