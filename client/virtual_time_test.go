package client

import (
	"net"
	"testing"

	"github.com/lemonfield-pay/parakv/internal/network/nettest"
)

var (
	runInVirtualTime = nettest.RunInVirtualTime
	hasVirtualTime   = nettest.HasVirtualTime
	dialTestListener = nettest.DialAddress
)

func runSubtestInVirtualTime(t *testing.T, name string, test func(*testing.T)) {
	t.Run(name, func(t *testing.T) { runInVirtualTime(t, test) })
}

func openTestListener(t testing.TB) (_ net.Listener, address string) {
	listener := nettest.OpenListener(t, "127.0.0.1:0")
	return listener, listener.Addr().String()
}

// channelMutex has a capacity of 1. Unlike with sync.Mutex, virtual time advances while a goroutine waits for it.
type channelMutex chan struct{}

func (m channelMutex) Lock()   { m <- struct{}{} }
func (m channelMutex) Unlock() { <-m }
