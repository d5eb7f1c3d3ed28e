package transport

import (
	"net"
	"sync/atomic"
	"testing"
	"time"
)

// sendHeartbeat reports whether any heartbeat has arrived since the previous call.
func (p *proxiedPair) sendHeartbeat() (hasArrived bool) {
	p.source.Send(2, urgentLane, []byte("heartbeat"))
	time.Sleep(20 * time.Millisecond)
	for len(p.destination.frames) > 0 {
		<-p.destination.frames
		hasArrived = true
	}
	return hasArrived
}

func TestHeartbeatLaneFailsOnAPathThatDropsFullSizePackets(t *testing.T) {
	t.Parallel()
	const maxPacketBytes = 1500
	var hasFault, isStalled atomic.Bool
	pair := startProxy(t, func(_ int32, target net.Conn, _ bool, data []byte) {
		if hasFault.Load() && len(data) > maxPacketBytes {
			isStalled.Store(true)
		}
		if !isStalled.Load() {
			_, _ = target.Write(data)
		}
	})
	waitUntil(t, pair.sendHeartbeat)
	hasFault.Store(true)
	waitUntil(t, func() bool { return !pair.sendHeartbeat() && len(pair.source.losses) > 0 })
}

func TestHeartbeatsStopWhileAnotherLaneKeepsFailing(t *testing.T) {
	t.Parallel()
	var isHealed atomic.Bool
	pair := startProxy(t, func(connectionNumber int32, target net.Conn, _ bool, data []byte) {
		if connectionNumber == 1 || isHealed.Load() {
			_, _ = target.Write(data)
		}
	})
	waitUntil(t, pair.sendHeartbeat)
	pair.source.Send(2, bulkLane, []byte("lost"))
	sentCount := &pair.source.getOrCreatePeer(2).getOrCreateLink(urgentLane).getOrCreateQueue().sentCount
	waitUntil(t, func() bool {
		previousCount := sentCount.Load()
		return !pair.sendHeartbeat() && sentCount.Load() == previousCount
	})

	// Only the transport's own probes use the other lane from here on.
	isHealed.Store(true)
	waitUntil(t, pair.sendHeartbeat)
}
