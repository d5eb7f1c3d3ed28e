package transport

import (
	"context"
	"errors"
	"fmt"
	"net"
	"sync"
	"time"
)

const (
	connectTimeout = time.Second
	// stallTimeout ends a connection whose peer has accepted no bytes for that
	// long. TCP's own backoff would outlast a healed partition by minutes.
	stallTimeout     = 2 * time.Second
	minRedialBackoff = 5 * time.Millisecond
	maxRedialBackoff = 100 * time.Millisecond
)

// link is a succession of outbound connections to one peer, each dialed when a
// frame needs it. Frames wait through the backoff and the dial.
type link struct {
	peer *peer
	lane Lane

	mutex        sync.Mutex
	queue        *sendQueue // of the current connection or dial; nil without one
	nextDialTime time.Time
	backoff      time.Duration
}

// sendFrame returns false if it dropped frame.
func (l *link) sendFrame(frame []byte) bool {
	l.mutex.Lock()
	if l.queue == nil {
		t := l.peer.transport
		_, zone, _ := t.config.LookupNode(l.peer.id)
		queue, dialTime := &sendQueue{transport: t, crossesZones: zone != t.config.Zone}, l.nextDialTime
		if t.startTask(func() { l.runConnection(queue, dialTime) }) {
			l.queue = queue
		}
	}
	queue := l.queue
	l.mutex.Unlock()
	return queue != nil && queue.sendFrame(frame)
}

// runConnection serves queue with one connection and then discards the queue.
func (l *link) runConnection(queue *sendQueue, dialTime time.Time) {
	t := l.peer.transport
	var connected bool
	var err error
	if t.sleepUntil(dialTime) {
		connected, err = l.connectAndWait(queue)
	}

	l.mutex.Lock()
	if connected {
		l.backoff = 0
	}
	isFirstFailure := l.backoff == 0
	l.backoff = min(max(2*l.backoff, minRedialBackoff), maxRedialBackoff)
	l.queue, l.nextDialTime = nil, time.Now().Add(l.backoff)
	l.mutex.Unlock()

	queue.close()
	if isFirstFailure && t.lifetime.Err() == nil {
		t.config.Logger.Warn("no connection to peer", "peer", l.peer.id, "lane", l.lane, "error", err)
	}
	l.peer.reportLoss()
}

// connectAndWait dials, attaches queue to the connection and returns when the connection ends.
func (l *link) connectAndWait(queue *sendQueue) (connected bool, err error) {
	t := l.peer.transport
	address, _, found := t.config.LookupNode(l.peer.id)
	if !found {
		return false, fmt.Errorf("node_id=%d has no known address", l.peer.id)
	}
	dialer := net.Dialer{Timeout: connectTimeout}
	conn, err := dialer.DialContext(t.lifetime, "tcp", address)
	if err != nil {
		return false, err
	}
	defer t.closeOnShutdown(conn)()
	if conn, err = t.openProtocol(conn, address); err != nil {
		return false, err
	}
	process, err := t.initiateHandshake(conn, l.peer.id, l.lane)
	if err != nil {
		return false, err
	}
	writer, err := newSocketWriter(conn)
	if err != nil {
		return false, err
	}
	defer context.AfterFunc(process.lifetime, func() { writer.conn.Close() })()
	queue.attachWriter(writer)
	defer writer.abort()
	err = queue.readAcknowledgements()
	return true, errors.Join(queue.getWriteError(), err)
}

// closeOnShutdown closes conn when Close or the returned function is called.
func (t *Transport) closeOnShutdown(conn net.Conn) (closeNow func()) {
	stop := context.AfterFunc(t.lifetime, func() { conn.Close() })
	return func() {
		stop()
		conn.Close()
	}
}
