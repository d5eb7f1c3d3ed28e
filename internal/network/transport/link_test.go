package transport

import (
	"fmt"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lemonfield-pay/parakv/internal/base/kv"
)

// startCountingNode adds the node's accepted connections to openCount while it serves them.
func (n *testNetwork) startCountingNode(id kv.NodeID, openCount *atomic.Int32) *testNode {
	node := n.createNode(Config{NodeID: id})
	n.listen(id, "", func(conn net.Conn) {
		openCount.Add(1)
		defer openCount.Add(-1)
		node.ServeConnection(conn)
	})
	return node
}

func TestResponseUsesTheAcceptedConnection(t *testing.T) {
	network := &testNetwork{t: t}
	// Node 1 does not listen, so only its own connection can reach it.
	dialer, acceptor := network.createNode(Config{NodeID: 1}), network.startNode(Config{NodeID: 2})
	for _, lane := range []Lane{urgentLane, bulkLane, testLoopCount + 5} {
		dialer.Send(2, lane, []byte("request"))
		acceptor.requireFrame(t, 1, "request")
		acceptor.Send(1, lane, []byte("response"))
		dialer.requireFrame(t, 2, "response")
	}
}

func TestSimultaneousDialsLeaveOneConnectionAndLoseNoFrame(t *testing.T) {
	const frameCount = 20
	for round := range 100 {
		t.Run(fmt.Sprint(round), func(t *testing.T) {
			var openCount atomic.Int32
			network := &testNetwork{t: t}
			nodes := []*testNode{network.startCountingNode(1, &openCount), network.startCountingNode(2, &openCount)}
			var senders sync.WaitGroup
			for index, node := range nodes {
				senders.Go(func() {
					for frameIndex := range frameCount {
						node.Send(kv.NodeID(2-index), bulkLane, fmt.Append(nil, frameIndex))
						time.Sleep(20 * time.Microsecond)
					}
				})
			}
			senders.Wait()
			for index, node := range nodes {
				for frameIndex := range frameCount {
					node.requireFrame(t, kv.NodeID(2-index), fmt.Sprint(frameIndex))
				}
			}
			waitUntil(t, func() bool { return openCount.Load() == 1 })
			if lossCount := len(nodes[0].losses) + len(nodes[1].losses); lossCount != 0 {
				t.Fatalf("loss_count=%d, expected 0", lossCount)
			}
		})
	}
}

func TestAcceptedConnectionTakesTheFramesOfADialToAnOldAddress(t *testing.T) {
	for _, ids := range [][2]kv.NodeID{{1, 2}, {2, 1}} {
		network := &testNetwork{t: t}
		node, moved := network.startNode(Config{NodeID: ids[0]}), network.createNode(Config{NodeID: ids[1]})
		isDialed := make(chan struct{})
		network.listen(ids[1], "", func(net.Conn) {
			close(isDialed)
			<-t.Context().Done()
		})
		node.Send(ids[1], bulkLane, []byte("queued"))
		waitForValue(t, isDialed)
		moved.Send(ids[0], bulkLane, []byte("new address"))
		node.requireFrame(t, ids[1], "new address")
		moved.requireFrame(t, ids[0], "queued")
	}
}
