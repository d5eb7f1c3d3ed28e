package transport

import (
	"encoding/binary"
	"errors"
	"fmt"
	"sync"
	"time"
)

// Silence on one connection may be a blocked loop or a slow link, so deliveryMonitor waits for seconds.
// The receiver can tell sooner, because notices on the heartbeat lane say how many bytes were written
// to each other lane. If none of those arrives while the notices do, it replaces that connection.

const (
	// noticeBytes is the size of a notice's payload: the lane (1) and its written bytes (8), in little-endian order.
	noticeBytes    = 9
	noticeInterval = 75 * time.Millisecond
	// laneStallTimeout exceeds two retransmissions by TCP.
	laneStallTimeout = 450 * time.Millisecond
	// maxNoticeGap limits what the time between two notices counts, because this process may have been paused.
	maxNoticeGap = laneStallTimeout / 2
	// maxNoticedBacklogBytes exempts a large transfer, which may itself congest the link and is costly to repeat.
	maxNoticedBacklogBytes = 1 << 20
)

var errLaneStalled = errors.New("the peer's bytes do not arrive, although its heartbeats do")

// findConnection returns nil if lane is not connected.
func (p *peer) findConnection(lane Lane) *connection {
	l := p.links[lane].Load()
	if l == nil {
		return nil
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.connection
}

// queueNoticesIfDue adds a notice for each lane with unreported frames to the next write of the heartbeat lane.
func (p *peer) queueNoticesIfDue() {
	heartbeats := p.findConnection(heartbeatLane)
	if heartbeats == nil || !heartbeats.queue.startNoticeInterval() {
		return
	}
	for lane := heartbeatLane + 1; lane != heartbeatLane; lane++ {
		c := p.findConnection(lane)
		if c == nil || c.queue.sentCount.Load() == c.monitor.deliveredCount.Load() {
			continue
		}
		if writtenBytes, backlogBytes := c.queue.countBytes(); backlogBytes <= maxNoticedBacklogBytes {
			heartbeats.queue.queueNotice(lane, writtenBytes)
		}
	}
}

func (q *sendQueue) startNoticeInterval() (isDue bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if isDue = time.Since(q.noticedAt) >= noticeInterval; isDue {
		q.noticedAt = time.Now()
	}
	return isDue
}

func (q *sendQueue) countBytes() (writtenBytes uint64, backlogBytes int) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return q.writtenBytes, q.ready.Len() + q.writing.Len()
}

func (q *sendQueue) queueNotice(lane Lane, writtenBytes uint64) {
	notice := [noticeBytes]byte{byte(lane)}
	binary.LittleEndian.PutUint64(notice[1:], writtenBytes)
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.appendToReady(notice[:], nil)
}

func (p *peer) handleNotice(notice []byte) {
	c := p.findConnection(Lane(notice[0]))
	if c == nil {
		return
	}
	writtenBytes, receivedBytes := binary.LittleEndian.Uint64(notice[1:]), c.receivedBytes.Load()
	// Unread input shows that this node's loop is blocked, and not the connection.
	if receivedBytes < writtenBytes && c.socket.CountUnreadBytes() == 0 && c.progress.observeMissingBytes(receivedBytes, time.Now()) {
		c.socket.End(fmt.Errorf("%w: missing_bytes=%d after timeout=%v", errLaneStalled, writtenBytes-receivedBytes, laneStallTimeout))
	}
}

// laneProgress measures for how long a connection has lacked written bytes without receiving any.
type laneProgress struct {
	mutex         sync.Mutex
	receivedBytes uint64
	observedAt    time.Time
	stallTime     time.Duration
}

func (p *laneProgress) observeMissingBytes(receivedBytes uint64, now time.Time) (isExpired bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.stallTime += min(now.Sub(p.observedAt), maxNoticeGap); receivedBytes != p.receivedBytes || p.observedAt.IsZero() {
		p.stallTime = 0
	}
	p.receivedBytes, p.observedAt = receivedBytes, now
	return p.stallTime >= laneStallTimeout
}
