package tlsconn

import (
	"context"
	"crypto/tls"
	"net"
)

// Conn is a TLS connection whose handshake is complete.
type Conn struct {
	*tls.Conn
	socket *socket
	// CheckPeer, if it is set, is called for each read and write, also after
	// Detach. Its error ends the connection.
	CheckPeer func() error
}

// Accept performs the server's handshake. prefix holds the bytes that were
// already read from connection. The caller closes connection after an error.
func Accept(ctx context.Context, connection *net.TCPConn, prefix []byte, config *tls.Config) (*Conn, error) {
	s := newSocket(connection, prefix)
	return performHandshake(ctx, tls.Server(s, config), s)
}

// Connect performs the client's handshake. The caller closes connection after an error.
func Connect(ctx context.Context, connection *net.TCPConn, config *tls.Config) (*Conn, error) {
	s := newSocket(connection, nil)
	return performHandshake(ctx, tls.Client(s, config), s)
}

func performHandshake(ctx context.Context, connection *tls.Conn, s *socket) (*Conn, error) {
	if err := connection.HandshakeContext(ctx); err != nil {
		return nil, err
	}
	s.mode = modeBlocking
	return &Conn{Conn: connection, socket: s}, nil
}

// Read calls CheckPeer after the wait, so it returns nothing that arrived after
// the check began to fail.
func (c *Conn) Read(buffer []byte) (int, error) {
	byteCount, err := c.Conn.Read(buffer)
	if checkErr := c.checkPeer(); checkErr != nil {
		return 0, checkErr
	}
	return byteCount, err
}

// Write closes the connection if CheckPeer fails, because gRPC ends a connection only after a failed read.
func (c *Conn) Write(data []byte) (int, error) {
	if err := c.checkPeer(); err != nil {
		c.Close()
		return 0, err
	}
	return c.Conn.Write(data)
}

func (c *Conn) checkPeer() error {
	if c.CheckPeer == nil {
		return nil
	}
	return c.CheckPeer()
}

// Close sends no close_notify alert, which could block. Every protocol on a Conn
// delimits its own messages, so a truncation cannot go unnoticed.
func (c *Conn) Close() error { return c.socket.Close() }

// DisableReadAhead must precede the first Read. Later reads then take whole records only, so the
// peer may send further records before Detach. It costs a system call per record.
func (c *Conn) DisableReadAhead() { c.socket.mode = modeHandshake }

// GetTCPConn returns the connection below a *Conn, or connection itself.
func GetTCPConn(connection net.Conn) *net.TCPConn {
	if c, isTLS := connection.(*Conn); isTLS {
		connection = c.socket.Conn
	}
	return connection.(*net.TCPConn)
}

// Detach splits a *Conn, or returns a *net.TCPConn with a nil Session. Without
// DisableReadAhead, the peer must not have sent anything beyond what was read from connection
// after the handshake; the Session delivers such bytes only with the next ones.
func Detach(connection net.Conn) (*net.TCPConn, *Session) {
	c, isTLS := connection.(*Conn)
	if !isTLS {
		return connection.(*net.TCPConn), nil
	}
	c.socket.mode = modeDetached
	return GetTCPConn(c), &Session{conn: c}
}
