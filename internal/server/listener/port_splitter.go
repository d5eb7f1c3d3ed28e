package listener

import (
	"context"
	"errors"
	"io"
	"maps"
	"net"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/lemonfield-pay/parakv/internal/network/certs"
	"github.com/lemonfield-pay/parakv/internal/network/transport"
	"github.com/lemonfield-pay/parakv/internal/server/access"
)

const (
	// PrefaceTimeout closes a connection that does not identify its protocol.
	PrefaceTimeout = 10 * time.Second
	// acceptRetryDelay follows a failed accept, such as one without a free descriptor.
	acceptRetryDelay = 100 * time.Millisecond
	// rejectionLogInterval keeps a client that redials from filling the log.
	rejectionLogInterval = 5 * time.Second
	// A rejected client has lingerTimeout to read its alert and close.
	lingerTimeout  = time.Second
	maxLingerBytes = 1 << 20

	grpcProtocol = "h2"
	// tlsHandshakeRecord is the first byte of a TLS connection.
	tlsHandshakeRecord = 0x16
)

// Route serves the connections of one protocol.
type Route struct {
	RequiredRole certs.Role
	// IsClient is false for a peer. Its poller adopts a duplicate of the descriptor
	// after the handshake, so an eviction then only frees the slot in the ConnectionTable.
	IsClient bool
	Serve    func(net.Conn, *access.Caller)
}

// PortSplitter authenticates each connection and passes one with a known protocol
// to its route. It is the net.Listener of all others. Closing it leaves the socket
// open, so peers can still connect while gRPC drains.
type PortSplitter struct {
	socket trackedListener
	// routes is keyed by preface. Under TLS, ALPN carries the preface instead.
	routes map[string]Route
	// credentials is nil without TLS.
	credentials *certs.Credentials
	policy      *access.Policy
	refusals    *RefusalLog
	accepted    chan net.Conn
	closed      chan struct{}
	closeOnce   sync.Once
}

// NewPortSplitter returns the listener of the connections of socket that match none of routes.
func NewPortSplitter(socket *net.TCPListener, table *ConnectionTable, routes map[string]Route, credentials *certs.Credentials, policy *access.Policy, refusals *RefusalLog) *PortSplitter {
	return &PortSplitter{
		socket: trackedListener{socket, table}, routes: routes, credentials: credentials, policy: policy, refusals: refusals,
		accepted: make(chan net.Conn), closed: make(chan struct{}),
	}
}

// AcceptConnections returns when the socket is closed.
func (p *PortSplitter) AcceptConnections() {
	for {
		connection, err := p.socket.Accept()
		if errors.Is(err, net.ErrClosed) {
			return
		}
		if err != nil {
			p.refusals.Logger.Warn("accept failed", "error", err)
			time.Sleep(acceptRetryDelay)
			continue
		}
		go p.routeConnection(connection.(*trackedConnection))
	}
}

func (p *PortSplitter) routeConnection(socket *trackedConnection) {
	preface := make([]byte, len(transport.Magic))
	deadlineErr := socket.SetDeadline(time.Now().Add(PrefaceTimeout))
	if _, err := io.ReadFull(socket, preface); err != nil || deadlineErr != nil {
		socket.Close()
		return
	}
	connection, protocol, err := p.authenticate(socket, preface)
	if err := errors.Join(err, socket.SetDeadline(time.Time{})); err != nil {
		if !isDisconnection(err) {
			p.policy.RecordRefusedConnection(socket.RemoteAddr().String(), err)
		}
		p.rejectConnection(socket, err)
		return
	}
	if route, found := p.routes[protocol]; found {
		if failure := connection.caller.CheckRole(route.RequiredRole, "protocol="+protocol); failure != nil {
			p.rejectConnection(socket, errors.New(failure.Message))
			return
		}
		defer socket.Close()
		if !route.IsClient || socket.admitClient() == nil {
			route.Serve(connection.Conn, &connection.caller)
		}
		return
	}
	select {
	case p.accepted <- connection:
	case <-p.closed:
		socket.Close()
	}
}

func (p *PortSplitter) authenticate(socket *trackedConnection, preface []byte) (connection *acceptedConnection, protocol string, err error) {
	address := socket.RemoteAddr().String()
	if p.credentials == nil {
		return &acceptedConnection{Conn: socket.TCPConn, socket: socket, caller: p.policy.IdentifyCaller(nil, address), unread: preface}, string(preface), nil
	}
	if preface[0] != tlsHandshakeRecord {
		_, err := io.WriteString(socket, certs.PlaintextRejection)
		return nil, "", errors.Join(errors.New("the client does not use TLS"), err)
	}
	secured, err := p.credentials.Accept(context.Background(), socket.TCPConn, preface, slices.AppendSeq([]string{grpcProtocol}, maps.Keys(p.routes)))
	if err != nil {
		return nil, "", err
	}
	state, checkPeer := secured.ConnectionState(), secured.CheckPeer
	accepted := &acceptedConnection{Conn: secured, socket: socket, caller: p.policy.IdentifyCaller(state.PeerCertificates[0], address)}
	secured.CheckPeer = func() error {
		err := checkPeer()
		if err != nil {
			accepted.caller.RecordDenial("an open connection", err.Error())
		}
		return err
	}
	return accepted, state.NegotiatedProtocol, nil
}

// isDisconnection reports whether the client left, as a command does that got its response from
// another node, or whether the ConnectionTable has evicted the connection and logged that.
func isDisconnection(cause error) bool {
	return errors.Is(cause, net.ErrClosed) || errors.Is(cause, io.EOF) || errors.Is(cause, syscall.ECONNRESET) || errors.Is(cause, syscall.EPIPE)
}

// rejectConnection discards what the client still sends. A close with unread
// bytes would reset the connection, and the client could miss the alert.
func (p *PortSplitter) rejectConnection(socket *trackedConnection, cause error) {
	defer socket.Close()
	if isDisconnection(cause) {
		return
	}
	p.refusals.logRefusal(socket.RemoteAddr().String(), cause)
	if socket.CloseWrite() == nil && socket.SetReadDeadline(time.Now().Add(lingerTimeout)) == nil {
		_, _ = io.CopyN(io.Discard, socket, maxLingerBytes)
	}
}

// Accept implements net.Listener.
func (p *PortSplitter) Accept() (net.Conn, error) {
	select {
	case connection := <-p.accepted:
		return connection, nil
	case <-p.closed:
		return nil, net.ErrClosed
	}
}

// Close implements net.Listener.
func (p *PortSplitter) Close() error {
	p.closeOnce.Do(func() { close(p.closed) })
	return nil
}

// Addr implements net.Listener.
func (p *PortSplitter) Addr() net.Addr { return p.socket.Addr() }

// acceptedConnection is an authenticated connection.
type acceptedConnection struct {
	net.Conn
	socket *trackedConnection
	caller access.Caller
	// unread holds the bytes that routeConnection consumed. Read returns them first.
	unread []byte
}

func (c *acceptedConnection) Close() error { return c.socket.Close() }

func (c *acceptedConnection) Read(buffer []byte) (int, error) {
	if len(c.unread) == 0 {
		return c.Conn.Read(buffer)
	}
	byteCount := copy(buffer, c.unread)
	c.unread = c.unread[byteCount:]
	return byteCount, nil
}
