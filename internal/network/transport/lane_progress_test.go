package transport

import (
	"errors"
	"net"
	"sync/atomic"
	"testing"
	"time"
)

func TestStalledLaneEndsBeforeItsDeliveryMonitorIfHeartbeatsPass(t *testing.T) {
	t.Parallel()
	var hasFault atomic.Bool
	pair := startProxiedPair(t, func(target net.Conn, _ bool, data []byte) {
		if !hasFault.Load() {
			_, _ = target.Write(data)
		}
	})
	pair.network.listen(1, "", pair.source.ServeConnection)
	sending, receiving := pair.source.getOrCreatePeer(2).findConnection(bulkLane), pair.destination.getOrCreatePeer(1).findConnection(bulkLane)
	sending.monitor.mutex.Lock() // It suspends the monitor's checks.
	defer sending.monitor.mutex.Unlock()
	hasFault.Store(true)
	pair.source.Send(2, bulkLane, []byte("lost"))
	waitUntil(t, func() bool {
		pair.exchangeHeartbeats()
		return len(pair.source.losses) > 0
	})
	if cause := receiving.socket.WaitUntilEnded(); !errors.Is(cause, errLaneStalled) {
		t.Fatalf("cause=%v, expected %v", cause, errLaneStalled)
	}
}

func (p *proxiedPair) exchangeHeartbeats() {
	p.destination.Send(1, urgentLane, []byte("heartbeat"))
	for p.sendHeartbeat(); len(p.source.frames) > 0; {
		<-p.source.frames
	}
}

func TestLaneOfABlockedLoopIsKeptWhileHeartbeatsPass(t *testing.T) {
	t.Parallel()
	network := &testNetwork{t: t}
	pair := &proxiedPair{source: network.startNode(Config{NodeID: 1}), destination: network.startNode(Config{NodeID: 2})}
	pair.requireDelivery(t, "first")
	sending := pair.source.getOrCreatePeer(2).findConnection(bulkLane)
	sending.monitor.mutex.Lock() // It suspends the monitor's checks.
	defer sending.monitor.mutex.Unlock()
	isBlocked, blocked := make(chan struct{}), pair.destination.config.Pollers[bulkLane]
	blocked.SetAlarmHandler(func() {
		close(isBlocked)
		<-t.Context().Done()
	})
	blocked.SetAlarm(0)
	waitForValue(t, isBlocked)
	pair.source.Send(2, bulkLane, []byte("unread"))
	for start := time.Now(); time.Since(start) < 3*laneStallTimeout; {
		pair.exchangeHeartbeats()
	}
	if pair.source.getOrCreatePeer(2).findConnection(bulkLane) != sending {
		t.Fatal("the connection of the blocked loop has ended")
	}
}

func TestLaneProgressCountsOnlyObservedTimeWithoutInput(t *testing.T) {
	for name, test := range map[string]struct {
		interval           time.Duration
		noticeCount        int
		bytesPerNotice     uint64
		isExpectedToExpire bool
	}{
		"no input":        {100 * time.Millisecond, 6, 0, true},
		"short gap":       {100 * time.Millisecond, 5, 0, false},
		"slow input":      {100 * time.Millisecond, 100, 1, false},
		"delayed notices": {time.Millisecond, 100, 0, false},
		"pause":           {time.Minute, 2, 0, false},
	} {
		var progress laneProgress
		isExpired, start := false, time.Now()
		for index := range test.noticeCount {
			isExpired = progress.observeMissingBytes(uint64(index)*test.bytesPerNotice, start.Add(time.Duration(index)*test.interval))
		}
		if isExpired != test.isExpectedToExpire {
			t.Errorf("%s: is_expired=%t, expected %t", name, isExpired, test.isExpectedToExpire)
		}
	}
}
