package adminclient

import (
	"context"
	"io"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/health"
	healthv1 "google.golang.org/grpc/health/grpc_health_v1"

	"github.com/lemonfield-pay/parakv/internal/base/testcheck"
	"github.com/lemonfield-pay/parakv/internal/network/nettest"
)

// stallingListener discards what its earlier connections write once generation has changed.
type stallingListener struct {
	net.Listener
	generation atomic.Int32
}

type stallingConnection struct {
	net.Conn
	isStalled func() bool
}

func (l *stallingListener) Accept() (net.Conn, error) {
	connection, err := l.Listener.Accept()
	generation := l.generation.Load()
	return stallingConnection{connection, func() bool { return l.generation.Load() != generation }}, err
}

func (c stallingConnection) Write(data []byte) (int, error) {
	if c.isStalled() {
		return io.Discard.Write(data)
	}
	return c.Conn.Write(data)
}

func TestPoolReplacesAStalledConnection(t *testing.T) {
	nettest.RunInVirtualTime(t, func(t *testing.T) {
		socket := nettest.OpenListener(t, "127.0.0.1:0")
		listener, server := &stallingListener{Listener: socket}, grpc.NewServer()
		healthv1.RegisterHealthServer(server, health.NewServer())
		go func() { _ = server.Serve(listener) }()
		defer server.Stop()
		pool := Pool{Dial: nettest.DialAddress}
		defer pool.Close()
		checkHealth := func(connection *grpc.ClientConn) error {
			ctx, cancel := context.WithTimeout(t.Context(), callTimeout)
			defer cancel()
			_, err := healthv1.NewHealthClient(connection).Check(ctx, &healthv1.HealthCheckRequest{})
			return err
		}
		address := socket.Addr().String()
		testcheck.RequireNoError(t, pool.CallNode(address, checkHealth))
		listener.generation.Add(1)
		for deadline := time.Now().Add(time.Minute); pool.CallNode(address, checkHealth) != nil; {
			if time.Now().After(deadline) {
				t.Fatal("no call succeeded within timeout=1m of the stall")
			}
		}
	})
}
