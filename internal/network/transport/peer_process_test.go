package transport

import (
	"net"
	"strings"
	"testing"
)

// connectProcess connects a new process with node ID 1 to receiver and delivers one heartbeat.
func (n *testNetwork) connectProcess(receiver *testNode) (conn net.Conn, served chan struct{}, err error) {
	conn, served = n.dialNode(receiver)
	if err := performHandshake(conn, heartbeatLane); err != nil {
		conn.Close()
		return nil, nil, err
	}
	_, err = conn.Write(appendPayload(nil, []byte("heartbeat"), make([]byte, timingBytes)))
	requireNoError(n.t, err)
	receiver.requireFrame(n.t, 1, "heartbeat")
	return conn, served, nil
}

func TestOnlyOneProcessPerNodeIDIsConnected(t *testing.T) {
	network := &testNetwork{t: t}
	receiver := network.createNode(Config{NodeID: 2})
	_, firstServed, err := network.connectProcess(receiver)
	requireNoError(t, err)
	first := receiver.getOrCreatePeer(1).process
	if first.activeUntil.Load() == 0 {
		t.Fatal("the heartbeat did not mark its process as active")
	}

	first.activeUntil.Add(int64(testTimeout))
	if _, _, err := network.connectProcess(receiver); err == nil || !strings.Contains(err.Error(), "another process with node_id=1") {
		t.Fatalf("error=%v, expected the rejection of a second process", err)
	}

	first.activeUntil.Add(-int64(testTimeout + processTimeout))
	second, secondServed, err := network.connectProcess(receiver)
	requireNoError(t, err)
	waitForValue(t, firstServed) // A silent process loses its connections to its successor.

	requireNoError(t, second.Close())
	waitForValue(t, secondServed)
	_, _, err = network.connectProcess(receiver) // A restart does not wait for processTimeout.
	requireNoError(t, err)
}
