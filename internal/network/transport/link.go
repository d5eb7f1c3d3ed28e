package transport

import (
	"context"
	"errors"
	"fmt"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lemonfield-pay/parakv/internal/network/tcpdial"
)

const (
	connectTimeout   = time.Second
	minRedialBackoff = 5 * time.Millisecond
	maxRedialBackoff = 100 * time.Millisecond
)

// link is a succession of connections to one peer on one lane. It dials when a frame
// needs a connection, unless the peer dials first. Frames wait through the backoff and the dial.
type link struct {
	peer *peer
	lane Lane

	// handshakeMutex is held from before the exchange of process IDs until the link has
	// that connection. See acceptHandshake for its role in simultaneous dials.
	handshakeMutex sync.Mutex

	mutex sync.Mutex
	// queue belongs to connection or, while that is nil, to a dial. It is nil without either.
	queue        *sendQueue
	connection   *connection
	nextDialTime time.Time
	backoff      time.Duration
	connectedAt  time.Time

	// hasFailed is set while the link is in peer.laneFailures.
	hasFailed atomic.Bool
}

// sendFrame returns false if it dropped frame.
func (l *link) sendFrame(frame []byte) bool {
	queue := l.getOrCreateQueue()
	return queue != nil && queue.sendFrame(frame)
}

// getOrCreateQueue dials if necessary. It returns nil after Close.
func (l *link) getOrCreateQueue() *sendQueue {
	t := l.peer.transport
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.queue == nil {
		queue, dialTime := &sendQueue{transport: t}, l.nextDialTime
		if !t.startTask(func() { l.runDial(queue, dialTime) }) {
			return nil
		}
		l.queue = queue
	}
	queue := l.queue
	if !queue.isUsed {
		_, zone, _ := t.config.LookupNode(l.peer.id)
		queue.isUsed, queue.crossesZones = true, zone != t.config.Zone
	}
	return queue
}

// needsDial reports whether queue still waits for a connection.
func (l *link) needsDial(queue *sendQueue) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.queue == queue && l.connection == nil
}

// runDial serves queue with a new connection, unless one from the peer takes it first.
// A failed dial discards queue.
func (l *link) runDial(queue *sendQueue, dialTime time.Time) {
	t := l.peer.transport
	err := errSimultaneousDial
	for ; errors.Is(err, errSimultaneousDial) && t.sleepUntil(dialTime) && l.needsDial(queue); dialTime = time.Now().Add(minRedialBackoff) {
		err = l.dialAndServe(queue)
	}
	l.mutex.Lock()
	if l.queue != queue || l.connection != nil {
		l.mutex.Unlock()
		return
	}
	isFirstFailure := l.backoff == 0
	l.resetForRedial()
	l.mutex.Unlock()

	queue.close()
	l.recordFailure()
	if isFirstFailure && t.lifetime.Err() == nil {
		t.config.Logger.Warn("no connection to peer", "peer", l.peer.id, "lane", l.lane, "error", err)
	}
	l.peer.reportLoss()
	l.reportRefusal(err)
}

// resetForRedial requires l.mutex.
func (l *link) resetForRedial() {
	l.backoff = min(max(2*l.backoff, minRedialBackoff), maxRedialBackoff)
	l.queue, l.connection, l.nextDialTime = nil, nil, time.Now().Add(l.backoff)
}

// dialAndServe returns nil after a connection has ended, and otherwise the error of the dial.
func (l *link) dialAndServe(queue *sendQueue) error {
	t := l.peer.transport
	address, _, found := t.config.LookupNode(l.peer.id)
	if !found {
		return fmt.Errorf("node_id=%d has no known address", l.peer.id)
	}
	dialer := net.Dialer{Timeout: connectTimeout}
	conn, err := tcpdial.DialAnyAddress(t.lifetime, &dialer, address)
	if err != nil {
		return err
	}
	defer t.closeOnShutdown(conn)()
	if conn, err = t.openProtocol(conn, address); err != nil {
		return err
	}
	c, err := l.initiateHandshake(conn, queue)
	if err == nil {
		c.serve()
	}
	return err
}

// ServeConnection exchanges frames on an accepted connection whose Magic was
// consumed. It closes conn and returns when the connection ends.
func (t *Transport) ServeConnection(conn net.Conn) {
	defer t.closeOnShutdown(conn)()
	if !t.registerTask() {
		return
	}
	defer t.tasks.Done()
	c, err := t.acceptHandshake(conn)
	if err != nil {
		// The dialer logs its first rejection as a warning; it retries too often to do so here.
		t.config.Logger.Debug("refused a peer connection", "error", err)
		return
	}
	c.serve()
}

// attachConnection makes c the link's connection. A previous one has been closed by the
// peer, but a stalled proxy never reports that.
func (l *link) attachConnection(c *connection) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.connection != nil {
		l.connection.socket.End(errReplaced)
	}
	if l.connection != nil || l.queue == nil {
		l.queue = &sendQueue{transport: l.peer.transport}
	}
	l.connection, c.queue, l.backoff, l.connectedAt = c, l.queue, 0, time.Now()
}

// detachConnection follows the end of c. It reports whether frames were sent on c.
func (l *link) detachConnection(c *connection) (wasUsed bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.connection == c {
		if l.resetForRedial(); l.lane == heartbeatLane {
			c.process.markInactive()
		}
	}
	return c.queue.isUsed
}

// closeOnShutdown closes conn when Close or the returned function is called.
func (t *Transport) closeOnShutdown(conn net.Conn) (closeNow func()) {
	stop := context.AfterFunc(t.lifetime, func() { conn.Close() })
	return func() {
		stop()
		conn.Close()
	}
}
