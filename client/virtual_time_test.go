package client

import (
	"context"
	"fmt"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/grpc/test/bufconn"

	"github.com/lemonfield-pay/parakv/internal/network/nettest"
)

const memorySocketBytes = 64 << 10

var (
	virtualTests      sync.Map // testing.TB to nothing
	memoryListeners   sync.Map // address to *bufconn.Listener
	lastListenerIndex atomic.Int64
)

// runInVirtualTime runs test with a clock that advances only while all of its goroutines are blocked, so no stall
// of the process reaches a timeout. Its fake nodes and load balancers use sockets in memory.
func runInVirtualTime(t *testing.T, test func(*testing.T)) {
	synctest.Test(t, func(t *testing.T) {
		virtualTests.Store(t, nil)
		t.Cleanup(func() {
			virtualTests.Delete(t)
			time.Sleep(testTimeout) // The clock stops after the cleanup, so sleeping handlers must end first.
		})
		test(t)
	})
}

func runSubtestInVirtualTime(t *testing.T, name string, test func(*testing.T)) {
	t.Run(name, func(t *testing.T) { runInVirtualTime(t, test) })
}

func hasVirtualTime(t testing.TB) bool {
	_, found := virtualTests.Load(t)
	return found
}

// openTestListener uses TCP only in real time, because a goroutine that waits for a TCP socket stops virtual time.
func openTestListener(t testing.TB) (_ net.Listener, address string) {
	if !hasVirtualTime(t) {
		listener := nettest.OpenListener(t, "127.0.0.1:0")
		return listener, listener.Addr().String()
	}
	listener, address := bufconn.Listen(memorySocketBytes), fmt.Sprintf("memory-%d.invalid:1", lastListenerIndex.Add(1))
	memoryListeners.Store(address, listener)
	t.Cleanup(func() { listener.Close() })
	return listener, address
}

func dialTestListener(ctx context.Context, address string) (net.Conn, error) {
	if listener, found := memoryListeners.Load(address); found {
		return listener.(*bufconn.Listener).DialContext(ctx)
	}
	return new(net.Dialer).DialContext(ctx, "tcp", address)
}

// channelMutex has a capacity of 1. Unlike with sync.Mutex, virtual time advances while a goroutine waits for it.
type channelMutex chan struct{}

func (m channelMutex) Lock()   { m <- struct{}{} }
func (m channelMutex) Unlock() { <-m }
