package nettest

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
)

const (
	memorySocketBytes = 64 << 10
	// handlerExitDelay exceeds every sleep and timeout of a test's goroutines.
	handlerExitDelay = 10 * time.Minute
)

var (
	virtualTests      sync.Map // testing.TB to nothing
	memoryListeners   sync.Map // address to *bufconn.Listener
	lastListenerIndex atomic.Int64
)

// RunInVirtualTime runs test with a clock that advances only while all of its goroutines are blocked, so no stall
// of the process reaches a timeout. A goroutine that waits for a TCP socket would stop that clock. So
// OpenListener returns sockets in memory to test, and the code under test must connect with DialAddress.
func RunInVirtualTime(t *testing.T, test func(*testing.T)) {
	synctest.Test(t, func(t *testing.T) {
		virtualTests.Store(t, nil)
		t.Cleanup(func() {
			virtualTests.Delete(t)
			time.Sleep(handlerExitDelay) // The clock stops after the cleanup, so sleeping handlers must end first.
		})
		test(t)
	})
}

// HasVirtualTime reports whether RunInVirtualTime has passed t to a test.
func HasVirtualTime(t testing.TB) bool {
	_, found := virtualTests.Load(t)
	return found
}

// DialAddress connects to a result of OpenListener, in memory or over TCP.
func DialAddress(ctx context.Context, address string) (net.Conn, error) {
	if listener, found := memoryListeners.Load(address); found {
		return listener.(*bufconn.Listener).DialContext(ctx)
	}
	return new(net.Dialer).DialContext(ctx, "tcp", address)
}

type memoryAddress string

func (memoryAddress) Network() string  { return "memory" }
func (a memoryAddress) String() string { return string(a) }

// memoryListener adds a unique address to a bufconn.Listener.
type memoryListener struct {
	*bufconn.Listener
	address memoryAddress
}

func (l memoryListener) Addr() net.Addr { return l.address }

// openMemoryListener uses a loopback address, because a host name would start a real lookup. The
// resolver's global state then belongs to that test's virtual time, and any later lookup ends the process.
func openMemoryListener() net.Listener {
	index := lastListenerIndex.Add(1)
	listener, address := bufconn.Listen(memorySocketBytes), fmt.Sprintf("127.255.%d.%d:1", index>>8&0xff, index&0xff)
	memoryListeners.Store(address, listener)
	return memoryListener{Listener: listener, address: memoryAddress(address)}
}
