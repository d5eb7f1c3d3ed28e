package transport

import (
	"io"
	"net"
	"sync/atomic"
	"testing"
	"time"
)

const silenceTimeout = maxSilentCheckCount * checkPeriod

// proxiedPair is two nodes with a proxy before the destination.
type proxiedPair struct {
	network             *testNetwork
	source, destination *testNode
	// endedCount counts the connections that the destination has closed.
	connectionCount, endedCount atomic.Int32
}

// writerFunc adapts a function to io.Writer.
type writerFunc func([]byte) (int, error)

func (f writerFunc) Write(data []byte) (int, error) { return f(data) }

// startProxiedPair opens a connection on bulkLane, and passes only its bytes through forward.
func startProxiedPair(t *testing.T, forward func(target net.Conn, isToDestination bool, data []byte)) *proxiedPair {
	p := startProxy(t, func(connectionNumber int32, target net.Conn, isToDestination bool, data []byte) {
		if connectionNumber == 1 {
			forward(target, isToDestination, data)
		} else {
			_, _ = target.Write(data)
		}
	})
	p.requireDelivery(t, "first")
	return p
}

// startProxy passes all bytes through forward. The proxy never closes a connection, so only the nodes can detect a fault.
func startProxy(t *testing.T, forward func(connectionNumber int32, target net.Conn, isToDestination bool, data []byte)) *proxiedPair {
	network := &testNetwork{t: t}
	p := &proxiedPair{network: network, source: network.createNode(Config{NodeID: 1}), destination: network.createNode(Config{NodeID: 2})}
	network.listen(2, "", func(conn net.Conn) {
		p.destination.ServeConnection(conn)
		p.endedCount.Add(1)
	})
	address, _, _ := network.lookupNode(2)
	network.listen(2, "", func(dialer net.Conn) {
		acceptor, err := net.Dial("tcp", address)
		if err != nil {
			// The source may dial again while the cleanup closes the destination's listener.
			if t.Context().Err() == nil {
				t.Error(err)
			}
			return
		}
		defer acceptor.Close()
		_, _ = io.WriteString(acceptor, Magic)
		connectionNumber := p.connectionCount.Add(1)
		copyBytes := func(target, source net.Conn) {
			_, _ = io.Copy(writerFunc(func(data []byte) (int, error) {
				forward(connectionNumber, target, target == acceptor, data)
				return len(data), nil
			}), source)
		}
		go copyBytes(acceptor, dialer)
		go copyBytes(dialer, acceptor)
		<-t.Context().Done()
	})
	return p
}

func (p *proxiedPair) requireDelivery(t *testing.T, frame string) {
	t.Helper()
	p.source.Send(2, bulkLane, []byte(frame))
	p.destination.requireFrame(t, 1, frame)
}

func TestConnectionThatAProxyStopsForwardingIsReplaced(t *testing.T) {
	t.Parallel()
	for name, isStalled := range map[string]func(isToDestination bool) bool{
		"both directions": func(bool) bool { return true },
		"frames only":     func(isToDestination bool) bool { return isToDestination },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var hasFault atomic.Bool
			pair := startProxiedPair(t, func(target net.Conn, isToDestination bool, data []byte) {
				if !hasFault.Load() || !isStalled(isToDestination) {
					_, _ = target.Write(data)
				}
			})
			hasFault.Store(true)
			pair.source.Send(2, bulkLane, []byte("lost"))
			pair.source.requireLoss(t, 2)
			pair.requireDelivery(t, "redialed")
			waitUntil(t, func() bool { return pair.endedCount.Load() == 1 })
		})
	}
}

func TestIdleAndSlowConnectionIsKept(t *testing.T) {
	t.Parallel()
	const slowFrameBytes = 50
	var isSlow atomic.Bool
	pair := startProxiedPair(t, func(target net.Conn, isToDestination bool, data []byte) {
		for index := range data {
			if isToDestination && isSlow.Load() {
				time.Sleep(silenceTimeout / slowFrameBytes)
			}
			_, _ = target.Write(data[index:][:1])
		}
	})
	time.Sleep(silenceTimeout + 2*checkPeriod)
	isSlow.Store(true)
	pair.requireDelivery(t, string(make([]byte, slowFrameBytes)))
	if connectionCount, lossCount := pair.connectionCount.Load(), len(pair.source.losses); connectionCount != 1 || lossCount != 0 {
		t.Fatalf("connection_count=%d and loss_count=%d, expected 1 and 0", connectionCount, lossCount)
	}
}

func TestStallInOneDirectionEndsAConnectionThatIsBusyInTheOther(t *testing.T) {
	t.Parallel()
	var hasFault atomic.Bool
	pair := startProxiedPair(t, func(target net.Conn, isToDestination bool, data []byte) {
		if !hasFault.Load() || !isToDestination {
			_, _ = target.Write(data)
		}
	})
	hasFault.Store(true)
	pair.source.Send(2, bulkLane, []byte("lost"))
	waitUntil(t, func() bool {
		pair.destination.Send(1, bulkLane, []byte("reverse"))
		return len(pair.source.losses) > 0
	})
	pair.requireDelivery(t, "redialed")
}

func TestReportBehindASlowFrameKeepsTheConnection(t *testing.T) {
	t.Parallel()
	const slowFrameBytes = 50
	var isSlow atomic.Bool
	pair := startProxiedPair(t, func(target net.Conn, isToDestination bool, data []byte) {
		for index := range data {
			if !isToDestination && isSlow.Load() {
				time.Sleep(silenceTimeout / slowFrameBytes)
			}
			_, _ = target.Write(data[index:][:1])
		}
	})
	isSlow.Store(true)
	slowFrame := make([]byte, slowFrameBytes)
	pair.destination.Send(1, bulkLane, slowFrame)
	pair.requireDelivery(t, "unreported")
	pair.source.requireFrame(t, 2, string(slowFrame))
	if lossCount := len(pair.source.losses) + len(pair.destination.losses); lossCount != 0 {
		t.Fatalf("loss_count=%d, expected 0", lossCount)
	}
}

func TestBlockedLoopKeepsTheConnectionOfItsOwnFrames(t *testing.T) {
	t.Parallel()
	network := &testNetwork{t: t}
	source, destination := network.createNode(Config{NodeID: 1}), network.startNode(Config{NodeID: 2})
	isResumed := make(chan struct{})
	blocked := source.config.Pollers[bulkLane]
	blocked.SetAlarmHandler(func() {
		time.Sleep(silenceTimeout + 2*checkPeriod)
		close(isResumed)
	})
	blocked.SetAlarm(0)
	source.Send(2, bulkLane, []byte("frame"))
	destination.requireFrame(t, 1, "frame")
	waitForValue(t, isResumed)
	if lossCount := len(source.losses); lossCount != 0 {
		t.Fatalf("loss_count=%d, expected 0", lossCount)
	}
}
