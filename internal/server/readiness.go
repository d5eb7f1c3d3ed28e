package server

import (
	"fmt"
	"net/http"
	"time"

	healthv1 "google.golang.org/grpc/health/grpc_health_v1"

	"github.com/lemonfield-pay/parakv/internal/node"
)

const (
	// readinessServiceName is the name under which the health service reports parakv_ready.
	readinessServiceName = "readiness"
	// An unready node is checked at a tenth of the time since it became so, up to readyCheckInterval.
	readyCheckInterval     = time.Second
	unreadyIntervalDivisor = 10
	// obstacleReportDelay is longer than a failover or an ordinary start, which are not logged.
	obstacleReportDelay = 1500 * time.Millisecond
	// An event loop is blocked if it has not responded for loopResponseTimeout, as when its file system accepts no write.
	loopResponseTimeout = 2 * time.Second
	blockedLoopObstacle = "an event loop does not respond; check the file systems of the node"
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
		readiness, isRunning := d.waitForReadiness(func() {
			reportedObstacle = blockedLoopObstacle
			s.health.SetServingStatus(readinessServiceName, healthv1.HealthCheckResponse_NOT_SERVING)
			s.config.Logger.Warn("not ready", "cause", blockedLoopObstacle)
		})
		if !isRunning {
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

// waitForReadiness calls onBlocked after loopResponseTimeout. It then keeps waiting, so no further probes queue on the blocked loop.
func (d *driver) waitForReadiness(onBlocked func()) (readiness node.Readiness, isRunning bool) {
	results := make(chan node.Readiness, 1)
	d.node.ProbeReadiness(func(result node.Readiness) { results <- result })
	timeout := time.After(loopResponseTimeout + d.config.ToleratedStall)
	for {
		select {
		case readiness = <-results:
			d.hasBlockedLoop.Store(false)
			return readiness, true
		case <-timeout:
			d.hasBlockedLoop.Store(true)
			onBlocked()
		case <-d.ctx.Done():
			return readiness, false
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
