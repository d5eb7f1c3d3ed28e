package transport

import (
	"context"
	"errors"
	"io"
	"net"
	"sync/atomic"
	"time"

	"github.com/lemonfield-pay/parakv/internal/network/poller"
	"github.com/lemonfield-pay/parakv/internal/network/tlsconn"
)

const (
	// stallTimeout ends a connection whose peer has accepted no bytes for that
	// long. TCP's own backoff would outlast a healed partition by minutes.
	stallTimeout = 2 * time.Second
	// Linux delays its acknowledgements only on a connection that it has seen respond. After every
	// oneWayFrameCount frames without a response, the connection requests that mode itself.
	oneWayFrameCount = 8
)

var errReplaced = errors.New("the peer has opened another connection")

// connection carries the frames of a link in both directions, so that each side's
// frames carry its TCP acknowledgements. It is the poller.Stream of its socket.
type connection struct {
	*frameDecoder
	link     *link
	process  *peerProcess
	socket   *poller.Socket
	queue    *sendQueue
	receiver receiver
	monitor  deliveryMonitor
	progress laneProgress

	receivedBytes atomic.Uint64

	// receivedSinceSendCount counts the frames received since queue.sentCount became lastSentCount.
	receivedSinceSendCount int
	lastSentCount          uint64
}

// openConnection makes conn, whose handshake is complete, the link's connection. The caller must call serve.
func (l *link) openConnection(conn net.Conn, process *peerProcess) (*connection, error) {
	t, tcpConn := l.peer.transport, tlsconn.GetTCPConn(conn)
	// Without lingering, the close discards what the socket's buffer still holds.
	if err := errors.Join(tcpConn.SetLinger(0), setAcknowledgementTimeout(tcpConn, stallTimeout)); err != nil {
		return nil, err
	}
	line := t.delayLines[t.config.FindReceivingLoop(l.lane)]
	socket, err := line.poller.Adopt(conn)
	if err != nil {
		return nil, err
	}
	c := &connection{link: l, process: process, socket: socket}
	c.frameDecoder = newFrameDecoder(c.handlePayload)
	c.receiver = receiver{line: line, from: l.peer.id, receive: t.config.Receive, fail: socket.End, setDelayed: socket.SetDelayed}
	l.attachConnection(c)
	c.monitor.socket, c.monitor.queue = socket, c.queue
	return c, nil
}

// serve returns when the connection has ended.
func (c *connection) serve() {
	l, t := c.link, c.link.peer.transport
	defer context.AfterFunc(c.process.lifetime, func() { c.socket.End(io.EOF) })()
	c.socket.Start(c)
	c.queue.attachSocket(c.socket, c.monitor.scheduleCheck)
	cause := c.socket.WaitUntilEnded()

	wasUsed := l.detachConnection(c)
	c.queue.close()
	c.receiver.close()
	c.socket.Close()
	l.recordFailure()
	if t.lifetime.Err() == nil {
		t.config.Logger.Warn("a peer connection ended", "peer", l.peer.id, "lane", l.lane, "error", cause)
	}
	if wasUsed {
		l.peer.reportLoss()
		l.probeListener()
	}
}

// Consume implements poller.Stream.
func (c *connection) Consume(byteCount int) error {
	c.receivedBytes.Add(uint64(byteCount))
	err := c.frameDecoder.Consume(byteCount)
	c.link.recordInput()
	c.monitor.observeRead(c.hasPartialFrame())
	return err
}

func (c *connection) handlePayload(payload []byte) error {
	switch len(payload) {
	case reportBytes:
		c.monitor.handleReport(payload)
		return nil
	case noticeBytes:
		c.link.peer.handleNotice(payload)
		return nil
	}
	if c.monitor.countFrame(); len(payload) == 0 {
		return nil // It is padding.
	}
	if c.link.lane == heartbeatLane {
		c.process.markActive()
	}
	if sentCount := c.queue.sentCount.Load(); sentCount != c.lastSentCount {
		c.lastSentCount, c.receivedSinceSendCount = sentCount, 0
	}
	if c.receivedSinceSendCount++; c.receivedSinceSendCount%oneWayFrameCount == 0 {
		c.socket.DelayAcknowledgements()
	}
	return c.receiver.handlePayload(payload)
}
