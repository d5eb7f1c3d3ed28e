package server

import (
	"context"
	"time"

	"google.golang.org/grpc"

	"github.com/lemonfield-pay/parakv/internal/base/timers"
	"github.com/lemonfield-pay/parakv/internal/server/frontend"
)

const (
	// For the first minHandoffTime to maxHandoffTime of a shutdown, the node still accepts requests. The
	// minimum lets routers find the new leaseholders, and a heartbeat report that the node leads no group.
	minHandoffTime = 100 * time.Millisecond
	maxHandoffTime = time.Second
	// drainTimeout is how long requests in progress may then delay the exit.
	drainTimeout      = 2 * time.Second
	drainPollInterval = 5 * time.Millisecond
)

// shutDown returns once the node can exit without delaying a client, or after maxHandoffTime and drainTimeout.
// closeStreams makes the multiplexed streams reject new requests, and end after their last response.
func (s *Server) shutDown(grpcServer *grpc.Server, closeStreams func()) {
	s.health.Shutdown()
	// GracefulStop sends GOAWAY at once, so that gRPC clients start their next calls elsewhere.
	grpcStopped := make(chan struct{})
	go func() {
		grpcServer.GracefulStop()
		close(grpcStopped)
	}()
	d := s.driver.Load()
	if d != nil {
		handoffCtx, cancel := context.WithTimeout(d.ctx, maxHandoffTime)
		defer cancel()
		d.node.BeginShutdown()
		d.sleep(minHandoffTime)
		d.waitUntilIdle(handoffCtx)
	}

	closeStreams()
	drainCtx, cancel := context.WithTimeout(context.Background(), drainTimeout)
	defer cancel()
	defer context.AfterFunc(drainCtx, grpcServer.Stop)()
	<-grpcStopped
	for s.frontend.HasDirectStreams() && timers.SleepFor(drainCtx, drainPollInterval) == nil {
	}
	if d != nil && !d.waitUntilIdle(drainCtx) {
		s.config.Logger.Warn("exiting with leases or transactions, which other nodes will take over", "drain_timeout", drainTimeout)
	}
}

// waitUntilIdle returns false if ctx ended or the node stopped first.
func (d *driver) waitUntilIdle(ctx context.Context) bool {
	for {
		isIdle, err := frontend.WaitForCallback(ctx, d.backend, d.node.CheckIdleness)
		if err != nil || isIdle {
			return isIdle
		}
		time.Sleep(drainPollInterval)
	}
}
