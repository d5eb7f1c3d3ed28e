package transport

import (
	"io"
	"log/slog"
	"net"
	"sync"
	"testing"
	"time"

	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/network/poller"
)

const (
	testClusterID        = 7
	testLoopCount        = 2
	urgentLane, bulkLane = 0, 1
	// testTimeout turns a hang into a failure; no passing test depends on it.
	testTimeout = 60 * time.Second
)

type receivedFrame struct {
	from  kv.NodeID
	frame []byte
}

// testNetwork is the directory of a set of nodes on loopback.
type testNetwork struct {
	t       testing.TB
	entries sync.Map // kv.NodeID to directoryEntry
}

type directoryEntry struct{ address, zone string }

type testNode struct {
	*Transport
	frames chan receivedFrame
	losses chan kv.NodeID
}

func (n *testNetwork) lookupNode(id kv.NodeID) (address, zone string, found bool) {
	value, found := n.entries.Load(id)
	entry, _ := value.(directoryEntry)
	return entry.address, entry.zone, found
}

// listen registers a new listener as the node id and passes each connection,
// after its Magic, to serve.
func (n *testNetwork) listen(id kv.NodeID, zone string, serve func(net.Conn)) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	requireNoError(n.t, err)
	n.t.Cleanup(func() { listener.Close() })
	n.entries.Store(id, directoryEntry{address: listener.Addr().String(), zone: zone})
	go func() {
		for {
			conn, err := listener.Accept()
			if err != nil {
				return
			}
			go func() {
				defer conn.Close()
				magic := make([]byte, len(Magic))
				if _, err := io.ReadFull(conn, magic); err == nil && string(magic) == Magic {
					serve(conn)
				}
			}()
		}
	}()
}

// createNode returns a node that does not listen. Unset fields of config get test defaults.
func (n *testNetwork) createNode(config Config) *testNode {
	node := &testNode{frames: make(chan receivedFrame, 1<<16), losses: make(chan kv.NodeID, 1<<12)}
	if config.ClusterID == 0 {
		config.ClusterID = testClusterID
	}
	if config.LookupNode == nil {
		config.LookupNode = n.lookupNode
	}
	if config.Receive == nil {
		config.Receive = func(from kv.NodeID, frame []byte, _ time.Duration) error {
			node.frames <- receivedFrame{from: from, frame: copyWithCapacity(frame, cap(frame))}
			return nil
		}
	}
	config.Logger = slog.New(slog.NewTextHandler(n.t.Output(), nil))
	config.OnConnectionLost = func(peer kv.NodeID) { node.losses <- peer }
	config.FindReceivingLoop = func(lane Lane) int { return int(lane) % testLoopCount }
	for range testLoopCount {
		p, err := poller.New(poller.Options{InputDelay: time.Millisecond})
		requireNoError(n.t, err)
		n.t.Cleanup(p.Close)
		config.Pollers = append(config.Pollers, p)
	}
	node.Transport = New(config)
	var running sync.WaitGroup
	n.t.Cleanup(running.Wait)
	for _, p := range config.Pollers {
		running.Go(func() { p.Run(func() time.Duration { return time.Hour }) })
		n.t.Cleanup(p.Stop)
	}
	n.t.Cleanup(node.Close)
	return node
}

func (n *testNetwork) startNode(config Config) *testNode {
	node := n.createNode(config)
	n.listen(config.NodeID, config.Zone, node.ServeConnection)
	return node
}

// dialNode returns a raw connection to node and a channel that is closed when
// its ServeConnection has returned.
func (n *testNetwork) dialNode(node *testNode) (conn net.Conn, served chan struct{}) {
	served = make(chan struct{})
	n.listen(node.config.NodeID, node.config.Zone, func(accepted net.Conn) {
		node.ServeConnection(accepted)
		close(served)
	})
	address, _, _ := n.lookupNode(node.config.NodeID)
	conn, err := net.Dial("tcp", address)
	requireNoError(n.t, err)
	n.t.Cleanup(func() { conn.Close() })
	_, err = io.WriteString(conn, Magic)
	requireNoError(n.t, err)
	return conn, served
}

// performHandshake makes conn a connection from a new process with node ID 1 to node 2.
func performHandshake(conn net.Conn, lane Lane) error {
	dialer := New(Config{ClusterID: testClusterID, NodeID: 1})
	if err := dialer.exchangeHellos(conn, 2, lane); err != nil {
		return err
	}
	_, err := dialer.exchangeProcessIDs(conn)
	return err
}

func waitUntil(t testing.TB, condition func() bool) {
	t.Helper()
	for deadline := time.Now().Add(testTimeout); !condition(); time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("condition is false after timeout=%v", testTimeout)
		}
	}
}

func waitForValue[T any](t testing.TB, channel <-chan T) T {
	t.Helper()
	select {
	case value := <-channel:
		return value
	case <-time.After(testTimeout):
		t.Fatalf("no value within timeout=%v", testTimeout)
		panic("unreachable")
	}
}

func (n *testNode) requireFrame(t testing.TB, from kv.NodeID, expected string) {
	t.Helper()
	if actual := waitForValue(t, n.frames); actual.from != from || string(actual.frame) != expected {
		t.Fatalf("received frame=%.32q from=%d, expected frame=%.32q from=%d", actual.frame, actual.from, expected, from)
	}
}

func (n *testNode) requireLoss(t testing.TB, expected kv.NodeID) {
	t.Helper()
	if actual := waitForValue(t, n.losses); actual != expected {
		t.Fatalf("loss reported for peer=%d, expected %d", actual, expected)
	}
}

func requireNoError(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatalf("unexpected error: %v", err)
	}
}
