package transport

import (
	"net"
	"testing"

	"github.com/lemonfield-pay/parakv/internal/base/kv"
)

func TestExitOfAPeerIsReportedAsARefusalWithoutAnotherFrame(t *testing.T) {
	for name, replacePeer := range map[string]func(*testNetwork){
		"closed port": func(n *testNetwork) {
			listener, err := net.Listen("tcp", "127.0.0.1:0")
			requireNoError(n.t, err)
			n.entries.Store(kv.NodeID(2), directoryEntry{address: listener.Addr().String()})
			requireNoError(n.t, listener.Close())
		},
		"proxy without a backend": func(n *testNetwork) { n.listen(2, "", func(net.Conn) {}) },
	} {
		t.Run(name, func(t *testing.T) {
			network, refusals := &testNetwork{t: t}, make(chan kv.NodeID, 16)
			sender := network.startNode(Config{NodeID: 1, OnDialRefused: func(peer kv.NodeID) { refusals <- peer }})
			receiver := network.startNode(Config{NodeID: 2})
			sender.Send(2, heartbeatLane, []byte("frame"))
			receiver.requireFrame(t, 1, "frame")
			replacePeer(network)
			receiver.Close()
			if peer := waitForValue(t, refusals); peer != 2 {
				t.Fatalf("refusal reported for peer=%d, expected 2", peer)
			}
		})
	}
}

func TestResetOfALivePeerIsNoRefusal(t *testing.T) {
	network := &testNetwork{t: t}
	sender := network.startNode(Config{NodeID: 1, OnDialRefused: func(peer kv.NodeID) { t.Errorf("refusal reported for the live peer=%d", peer) }})
	receiver := network.startNode(Config{NodeID: 2})
	sender.Send(2, heartbeatLane, []byte("first"))
	receiver.requireFrame(t, 1, "first")
	accepted := receiver.getOrCreatePeer(1).getOrCreateLink(heartbeatLane)
	accepted.mutex.Lock()
	accepted.connection.socket.End(errReplaced)
	accepted.mutex.Unlock()
	sender.requireLoss(t, 2)
	sender.Send(2, heartbeatLane, []byte("second"))
	receiver.requireFrame(t, 1, "second")
	sender.Close()
}
