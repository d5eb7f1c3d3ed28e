package client

import (
	"io"
	"testing"
	"time"

	"github.com/lemonfield-pay/parakv/internal/base/testcheck"
	"github.com/lemonfield-pay/parakv/internal/network/nettest"
)

func TestDialOfAnEndpointDoesNotWaitForTheTimeoutOfAPausedBackend(t *testing.T) {
	t.Parallel()
	cluster, paused := startFakeCluster(t, "a"), nettest.OpenListener(t, "127.0.0.1:0")
	endpoint := nettest.StartBalancer(t, paused.Addr().String(), cluster.nodes[0].address.Address)
	db := cluster.connect(t, Config{Endpoints: []string{endpoint}, DisableDiscovery: true, SilenceTimeout: 2 * time.Second})
	db.pool.mutex.Lock()
	dialFailure := db.pool.lastFailure
	db.pool.mutex.Unlock()
	testcheck.RequireNoError(t, dialFailure)
	testcheck.RequireNoError(t, dropValue(db.Put(t.Context(), keyA, someValue)))

	// The client closes the socket of the abandoned dial.
	socket, err := paused.Accept()
	testcheck.RequireNoError(t, err)
	defer socket.Close()
	testcheck.RequireNoError(t, socket.SetReadDeadline(time.Now().Add(testTimeout)))
	testcheck.RequireNoError(t, dropValue(io.Copy(io.Discard, socket)))
}

func TestConnectPassesAPausedAddressOfAHostName(t *testing.T) {
	t.Parallel()
	cluster := startFakeCluster(t, "a")
	endpoint := nettest.StartHostWithPausedAddress(t, cluster.nodes[0].address.Address)
	db := cluster.connect(t, Config{Endpoints: []string{endpoint}, DisableDiscovery: true, SilenceTimeout: 2 * time.Second, resolver: nettest.NewResolver()})
	testcheck.RequireNoError(t, dropValue(db.Get(t.Context(), keyA)))
}
