package client

import (
	"context"
	"io"
	"net"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/base/testcheck"
	"github.com/lemonfield-pay/parakv/internal/network/certs"
)

// loadBalancer forwards each new TCP connection to its current backend.
type loadBalancer struct {
	address         string
	backend         atomic.Pointer[fakeNode]
	connectionCount atomic.Int64
	// rejectionCount further connections reach a backend that requires TLS.
	rejectionCount atomic.Int64
	// downlinkBytesPerSecond limits each new connection, unless it is zero.
	downlinkBytesPerSecond atomic.Int64
}

func startLoadBalancer(t *testing.T, cluster *fakeCluster) *loadBalancer {
	listener, address := openTestListener(t)
	balancer := &loadBalancer{address: address}
	balancer.backend.Store(cluster.nodes[0])
	go func() {
		for socket, err := listener.Accept(); err == nil; socket, err = listener.Accept() {
			go balancer.forwardConnection(socket)
		}
	}()
	return balancer
}

func connectThroughLoadBalancer(t *testing.T, cluster *fakeCluster) (*DB, *loadBalancer) {
	balancer := startLoadBalancer(t, cluster)
	return cluster.connect(t, Config{Endpoints: []string{balancer.address}, DisableDiscovery: true, SilenceTimeout: 2 * time.Second}), balancer
}

func (b *loadBalancer) forwardConnection(socket net.Conn) {
	defer socket.Close()
	b.connectionCount.Add(1)
	if b.rejectionCount.Add(-1) >= 0 {
		_, _ = io.WriteString(socket, certs.PlaintextRejection)
		_, _ = io.Copy(io.Discard, socket)
		return
	}
	backend, err := dialTestListener(context.Background(), b.backend.Load().address.Address)
	if err != nil {
		return
	}
	go func() {
		defer backend.Close()
		_, _ = io.Copy(backend, socket)
	}()
	_, _ = io.Copy(throttledWriter{socket, b.downlinkBytesPerSecond.Load()}, backend)
}

type throttledWriter struct {
	output         io.Writer
	bytesPerSecond int64
}

func (w throttledWriter) Write(data []byte) (int, error) {
	if w.bytesPerSecond == 0 {
		return w.output.Write(data)
	}
	const packetBytes = 1400
	for packet := range slices.Chunk(data, packetBytes) {
		time.Sleep(time.Duration(len(packet)) * time.Second / time.Duration(w.bytesPerSecond))
		if _, err := w.output.Write(packet); err != nil {
			return 0, err
		}
	}
	return len(data), nil
}

func TestClientBehindALoadBalancerLeavesASlowNodeOnlyForAFastOne(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		cluster := startFakeCluster(t, "a", "b")
		cluster.nodes[0].isSlow.Store(true)
		db, balancer := connectThroughLoadBalancer(t, cluster)
		connection := findConnection(db, balancer.address)
		waitUntil(t, "further dials", func() bool { return balancer.connectionCount.Load() > 3 })
		requireEqual(t, "connection without a fast backend", findConnection(db, balancer.address), connection)

		balancer.backend.Store(cluster.nodes[1])
		waitUntil(t, "a read on the fast node", func() bool { return readAndGetNode(t, cluster, db) == cluster.nodes[1] })
		waitUntil(t, "the end of the replaced connection", func() bool { return connection.ctx.Err() != nil })
	})
}

func TestClientBehindALoadBalancerLeavesADrainingNodeWithoutFailingItsTransaction(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		cluster := startFakeCluster(t, "a", "b")
		db, balancer := connectThroughLoadBalancer(t, cluster)
		connection, txn := findConnection(db, balancer.address), beginTransaction(t, db)
		testcheck.RequireNoError(t, dropValue(txn.Get(t.Context(), keyA)))
		cluster.nodes[0].isDraining.Store(true)
		balancer.backend.Store(cluster.nodes[1])
		waitUntil(t, "a read on the active node", func() bool { return readAndGetNode(t, cluster, db) == cluster.nodes[1] })
		time.Sleep(db.config.SilenceTimeout * 3 / 2)
		testcheck.RequireNoError(t, dropValue(txn.Commit(t.Context())))
		waitUntil(t, "the end of the replaced connection", func() bool { return connection.ctx.Err() != nil })
	})
}

func TestClientBehindALoadBalancerKeepsItsTransactionOnASlowNodeThatResponds(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		cluster := startFakeCluster(t, "a", "b")
		db, balancer := connectThroughLoadBalancer(t, cluster)
		connection, txn := findConnection(db, balancer.address), beginTransaction(t, db)
		stepTime := db.config.SilenceTimeout / 10
		cluster.setHandler(func(node *fakeNode, request *parakvv1.Request) *parakvv1.Response {
			time.Sleep(stepTime)
			return respondWithSuccess(node, request)
		})
		cluster.nodes[0].isSlow.Store(true)
		balancer.backend.Store(cluster.nodes[1])
		for range 40 {
			testcheck.RequireNoError(t, dropValue(txn.Get(t.Context(), keyA)))
		}
		requireEqual(t, "is_current", connection.isCurrent(), false)
		testcheck.RequireNoError(t, dropValue(txn.Commit(t.Context())))
		waitUntil(t, "the end of the replaced connection", func() bool { return connection.ctx.Err() != nil })
	})
}

func TestClientBehindALoadBalancerRetriesOnAnotherNode(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		cluster := startFakeCluster(t, "a", "b")
		cluster.setHandler(func(node *fakeNode, request *parakvv1.Request) *parakvv1.Response {
			if node == cluster.nodes[0] {
				return responseUnavailable(node, request)
			}
			return respondWithSuccess(node, request)
		})
		db, balancer := connectThroughLoadBalancer(t, cluster)
		balancer.backend.Store(cluster.nodes[1])
		testcheck.RequireNoError(t, dropValue(db.Put(t.Context(), keyA, someValue)))
	})
}

func TestTLSRejectionsOfOneBackendDoNotDenyTheClient(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		db, balancer := connectThroughLoadBalancer(t, startFakeCluster(t, "a"))
		balancer.rejectionCount.Store(3)
		findConnection(db, balancer.address).cancel(nil)
		testcheck.RequireNoError(t, dropValue(db.Get(t.Context(), keyA)))
	})
}

func TestLargeRequestKeepsNoSmallCallOnASilentNodeBehindALoadBalancer(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		cluster := startFakeCluster(t, "a", "b")
		db, balancer := connectThroughLoadBalancer(t, cluster)
		connection := findConnection(db, balancer.address)
		connection.mutex.Lock()
		connection.largeSentBytes = 4 << 20
		connection.mutex.Unlock()
		cluster.nodes[0].silent.Store(true)
		balancer.backend.Store(cluster.nodes[1])
		testcheck.RequireNoError(t, dropValue(db.Put(t.Context(), keyA, someValue)))
		requireEqual(t, "commit count", len(cluster.listRequests(isCommit)), 1)
		requireEqual(t, "the connection still waits for the large request", connection.ctx.Err() == nil, true)
	})
}

func TestIntermittentRefusalsDoNotResetTheBackoffOfDials(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		cluster := startFakeCluster(t, "a")
		cluster.setHandler(responseUnavailable)
		db, balancer := connectThroughLoadBalancer(t, cluster)
		initialCount, startedAt := balancer.connectionCount.Load(), time.Now()
		ctx, cancel := context.WithTimeout(t.Context(), 6*time.Second)
		defer cancel()
		requireErrorIs(t, dropValue(db.Get(ctx, keyA)), ErrUnavailable)
		dialCount := balancer.connectionCount.Load() - initialCount
		// The backoff reaches its maximum after growingDelayCount delays, and jitter halves a delay at most.
		const growingDelayCount = 5
		if maxDialCount := quickReplacementCount + growingDelayCount + int64(2*time.Since(startedAt)/replacementBackoff.maximum); dialCount > maxDialCount {
			t.Errorf("dial_count=%d, expected at most %d", dialCount, maxDialCount)
		}
	})
}

func TestPendingReplacementDoesNotDelayAReconnection(t *testing.T) {
	t.Parallel()
	cluster := startFakeCluster(t, "a", "b")
	balancer := startLoadBalancer(t, cluster)
	// A handshake with a silent node outlasts testTimeout.
	db := cluster.connect(t, Config{Endpoints: []string{balancer.address}, DisableDiscovery: true})
	connection := findConnection(db, balancer.address)
	cluster.nodes[1].silent.Store(true)
	balancer.backend.Store(cluster.nodes[1])
	connection.hasRefused.Store(true)
	waitUntil(t, "a handshake with the silent node", func() bool { return cluster.nodes[1].frameCount.Load() > 0 })
	balancer.backend.Store(cluster.nodes[0])
	connection.cancel(nil)
	testcheck.RequireNoError(t, dropValue(db.Get(t.Context(), keyA)))
}
