package transport

import (
	"bytes"
	"slices"
	"time"
)

// Leases and routes rest on heartbeats, so those must not pass where other frames cannot. The
// peer then counts as unreachable, and the remedies for a partition apply.

const (
	// paddingFrameCount empty payloads exceed a jumbo packet. A path that drops full-size packets
	// stalls at them, together with all later heartbeats of the connection.
	paddingFrameCount = 9216 / frameHeaderBytes
	paddingInterval   = time.Second
	// laneFailureTimeout is how long a lane may keep failing beside a connected heartbeat lane.
	laneFailureTimeout = 2 * time.Second
)

var padding = bytes.Repeat(appendPayload(nil), paddingFrameCount)

// laneFailure lasts from a failed dial or the end of a connection until the lane has input again.
type laneFailure struct {
	link  *link
	since time.Time
}

func (l *link) recordFailure() {
	p := l.peer
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if l.lane != heartbeatLane && !l.hasFailed.Swap(true) {
		p.laneFailures = append(p.laneFailures, laneFailure{link: l, since: time.Now()})
	}
}

func (l *link) recordInput() {
	if !l.hasFailed.Load() {
		return
	}
	p := l.peer
	p.mutex.Lock()
	defer p.mutex.Unlock()
	l.hasFailed.Store(false)
	p.laneFailures = slices.DeleteFunc(p.laneFailures, func(failure laneFailure) bool { return failure.link == l })
}

// probeFailedLanes precedes each frame on the heartbeat lane, and reports whether that must be dropped. A failure
// counts only from that lane's connection on, because all lanes fail while the peer is down.
func (p *peer) probeFailedLanes() (isBlocked bool) {
	p.mutex.Lock()
	failures := slices.Clone(p.laneFailures)
	p.mutex.Unlock()
	for _, failure := range failures {
		if age, isConnected := p.getOrCreateLink(heartbeatLane).getConnectionAge(); isConnected {
			failure.link.sendPadding()
			isBlocked = isBlocked || min(age, time.Since(failure.since)) >= laneFailureTimeout
		}
	}
	return isBlocked
}

func (l *link) getConnectionAge() (age time.Duration, isConnected bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return time.Since(l.connectedAt), l.connection != nil
}

// sendPadding sends the padding once per paddingInterval and connection. The peer reports it like frames.
func (l *link) sendPadding() {
	q := l.getOrCreateQueue()
	if q == nil {
		return
	}
	q.mutex.Lock()
	if q.closed || time.Since(q.paddedAt) < paddingInterval {
		q.mutex.Unlock()
		return
	}
	q.paddedAt = time.Now()
	q.ready.Write(padding)
	q.finishSendAndUnlock(paddingFrameCount)
}
