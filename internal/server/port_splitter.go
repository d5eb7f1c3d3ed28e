package server

import (
	"errors"
	"io"
	"log/slog"
	"net"
	"sync"
	"time"

	"github.com/lemonfield-pay/parakv/internal/transport"
)

const (
	// prefaceTimeout closes a connection that does not identify its protocol.
	prefaceTimeout = 10 * time.Second
	// acceptRetryDelay follows a failed accept, such as one without a free descriptor.
	acceptRetryDelay = 100 * time.Millisecond
)

// portSplitter passes a connection with a known preface to its handler, and is
// the net.Listener of all others. Closing it leaves the socket open, so peers can still connect
// while gRPC drains.
type portSplitter struct {
	socket    net.Listener
	handlers  map[string]func(*net.TCPConn)
	logger    *slog.Logger
	accepted  chan net.Conn
	closed    chan struct{}
	closeOnce sync.Once
}

func newPortSplitter(socket net.Listener, handlers map[string]func(*net.TCPConn), logger *slog.Logger) *portSplitter {
	return &portSplitter{socket: socket, handlers: handlers, logger: logger, accepted: make(chan net.Conn), closed: make(chan struct{})}
}

// acceptConnections returns when the socket is closed.
func (p *portSplitter) acceptConnections() {
	for {
		connection, err := p.socket.Accept()
		if errors.Is(err, net.ErrClosed) {
			return
		}
		if err != nil {
			p.logger.Warn("accept failed", "error", err)
			time.Sleep(acceptRetryDelay)
			continue
		}
		go p.routeConnection(connection)
	}
}

func (p *portSplitter) routeConnection(connection net.Conn) {
	preface := make([]byte, len(transport.Magic))
	deadlineErr := connection.SetReadDeadline(time.Now().Add(prefaceTimeout))
	_, readErr := io.ReadFull(connection, preface)
	if errors.Join(deadlineErr, readErr, connection.SetReadDeadline(time.Time{})) != nil {
		connection.Close()
		return
	}
	if handle := p.handlers[string(preface)]; handle != nil {
		defer connection.Close()
		handle(connection.(*net.TCPConn))
		return
	}
	select {
	case p.accepted <- &prefacedConnection{Conn: connection, preface: preface}:
	case <-p.closed:
		connection.Close()
	}
}

// Accept implements net.Listener.
func (p *portSplitter) Accept() (net.Conn, error) {
	select {
	case connection := <-p.accepted:
		return connection, nil
	case <-p.closed:
		return nil, net.ErrClosed
	}
}

// Close implements net.Listener.
func (p *portSplitter) Close() error {
	p.closeOnce.Do(func() { close(p.closed) })
	return nil
}

// Addr implements net.Listener.
func (p *portSplitter) Addr() net.Addr { return p.socket.Addr() }

// prefacedConnection returns the bytes that routeConnection consumed, and then the rest.
type prefacedConnection struct {
	net.Conn
	preface []byte
}

func (c *prefacedConnection) Read(buffer []byte) (int, error) {
	if len(c.preface) == 0 {
		return c.Conn.Read(buffer)
	}
	byteCount := copy(buffer, c.preface)
	c.preface = c.preface[byteCount:]
	return byteCount, nil
}
