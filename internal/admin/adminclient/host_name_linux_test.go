package adminclient

import (
	"net"
	"syscall"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/health"
	healthv1 "google.golang.org/grpc/health/grpc_health_v1"

	"github.com/lemonfield-pay/parakv/internal/base/testcheck"
	"github.com/lemonfield-pay/parakv/internal/network/nettest"
)

// fillBacklog makes the kernel drop further SYN packets for listener.
func fillBacklog(t *testing.T, listener net.Listener) {
	socket, err := listener.(*net.TCPListener).SyscallConn()
	testcheck.RequireNoError(t, err)
	testcheck.RequireNoError(t, socket.Control(func(descriptor uintptr) { err = syscall.Listen(int(descriptor), 0) }))
	testcheck.RequireNoError(t, err)
	for connectionCount := 0; connectionCount < 100; connectionCount++ {
		timeout := time.Second
		if connectionCount == 0 {
			timeout = time.Minute
		}
		connection, err := net.DialTimeout("tcp", listener.Addr().String(), timeout)
		if err != nil {
			return
		}
		t.Cleanup(func() { connection.Close() })
	}
	t.Skip("the kernel ignores backlog=0")
}

func TestCallReachesANodeWhoseFirstAddressDropsPackets(t *testing.T) {
	const host = "nodes.test."
	pool := Pool{resolver: nettest.NewResolver()}
	ips, err := pool.resolver.LookupHost(t.Context(), host)
	testcheck.RequireNoError(t, err)
	listeners := map[string]net.Listener{"127.0.0.1": nettest.OpenListener(t, "127.0.0.1:0")}
	_, port, _ := net.SplitHostPort(listeners["127.0.0.1"].Addr().String())
	listeners["127.0.0.2"] = nettest.OpenListener(t, "127.0.0.2:"+port)
	fillBacklog(t, listeners[ips[0]])
	server := grpc.NewServer()
	healthv1.RegisterHealthServer(server, health.NewServer())
	go func() { _ = server.Serve(listeners[ips[1]]) }()
	defer server.Stop()
	defer pool.Close()
	testcheck.RequireNoError(t, pool.CheckHealth(t.Context(), []string{net.JoinHostPort(host, port)}))
}
