// Package nettest has a load balancer, a DNS resolver and a network in virtual time for tests.
package nettest

import (
	"context"
	"io"
	"net"
	"testing"

	"github.com/lemonfield-pay/parakv/internal/base/testcheck"
)

// OpenListener listens until the test ends. Without a call of Accept, it
// behaves like a paused node: connections succeed and get no response.
// In virtual time, it ignores address.
func OpenListener(t testing.TB, address string) (listener net.Listener) {
	if HasVirtualTime(t) {
		listener = openMemoryListener()
	} else {
		var err error
		listener, err = net.Listen("tcp", address)
		testcheck.RequireNoError(t, err)
	}
	t.Cleanup(func() { listener.Close() })
	return listener
}

// StartBalancer returns the address of a round-robin TCP load balancer without health checks.
func StartBalancer(t testing.TB, backends ...string) string {
	listener := OpenListener(t, "127.0.0.1:0")
	go balanceConnections(t.Context(), listener, backends...)
	return listener.Addr().String()
}

func balanceConnections(ctx context.Context, listener net.Listener, backends ...string) {
	for index := 0; ; index++ {
		socket, err := listener.Accept()
		if err != nil {
			return
		}
		context.AfterFunc(ctx, func() { socket.Close() })
		go ForwardConnection(socket, backends[index%len(backends)])
	}
}

// ForwardConnection copies between socket and a new connection to address until one ends, and closes both.
func ForwardConnection(socket net.Conn, address string) {
	defer socket.Close()
	backend, err := DialAddress(context.Background(), address)
	if err != nil {
		return
	}
	go func() {
		defer backend.Close()
		_, _ = io.Copy(backend, socket)
	}()
	_, _ = io.Copy(socket, backend)
}
