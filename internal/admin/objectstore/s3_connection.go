package objectstore

import (
	"context"
	"crypto/tls"
	"net"
	"net/http"
	"net/http/httptrace"
	"sync/atomic"
	"time"
)

const (
	maxIdleConnectionCount = 256
	// minBytesPerSecond is the slowest transfer that may finish. With 48 of them, the link has 1.6 Mbit/s.
	minBytesPerSecond = 4 << 10
)

func computeMaxTransferTime(byteCount int64) time.Duration {
	return time.Duration(byteCount) * (time.Second / minBytesPerSecond)
}

// newHTTPClient follows no redirect, so rows and credentials go only to the configured endpoint.
func newHTTPClient(idleTimeout time.Duration) *http.Client {
	dialer := &net.Dialer{Timeout: idleTimeout}
	return &http.Client{
		CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
		Transport: responseObserver{&http.Transport{
			Proxy:               http.ProxyFromEnvironment,
			MaxIdleConnsPerHost: maxIdleConnectionCount,
			IdleConnTimeout:     idleTimeout / 2,
			DialContext: func(ctx context.Context, network, address string) (net.Conn, error) {
				connection, err := dialer.DialContext(ctx, network, address)
				if err != nil {
					return nil, err
				}
				return &idleTimeoutConnection{Conn: connection, timeout: idleTimeout}, nil
			},
		}},
	}
}

// responseObserver tells an idleTimeoutConnection when its request is answered. Input alone does not show that, because TLS has messages of its own.
type responseObserver struct{ *http.Transport }

func (o responseObserver) RoundTrip(request *http.Request) (*http.Response, error) {
	var connection atomic.Pointer[idleTimeoutConnection]
	trace := &httptrace.ClientTrace{
		GotConn:              func(info httptrace.GotConnInfo) { connection.Store(unwrapConnection(info.Conn)) },
		GotFirstResponseByte: func() { connection.Load().unansweredBytes.Store(0) },
	}
	return o.Transport.RoundTrip(request.WithContext(httptrace.WithClientTrace(request.Context(), trace)))
}

// unwrapConnection removes the TLS layers of the server and of a proxy.
func unwrapConnection(connection net.Conn) *idleTimeoutConnection {
	if secured, isTLS := connection.(*tls.Conn); isTLS {
		return unwrapConnection(secured.NetConn())
	}
	return connection.(*idleTimeoutConnection)
}

// idleTimeoutConnection fails once no byte has moved in either direction for timeout. The buffers of
// the socket and of a proxy take megabytes at once, so it adds the time that unanswered bytes may need.
type idleTimeoutConnection struct {
	net.Conn
	timeout time.Duration
	// unansweredBytes were written since the latest response.
	unansweredBytes atomic.Int64
}

func (c *idleTimeoutConnection) extendDeadline() {
	// This fails only on a closed connection, which the read or write then reports.
	_ = c.SetDeadline(time.Now().Add(c.timeout + computeMaxTransferTime(c.unansweredBytes.Load())))
}

func (c *idleTimeoutConnection) Read(buffer []byte) (int, error) {
	c.extendDeadline()
	return c.Conn.Read(buffer)
}

func (c *idleTimeoutConnection) Write(buffer []byte) (int, error) {
	c.unansweredBytes.Add(int64(len(buffer)))
	c.extendDeadline()
	return c.Conn.Write(buffer)
}
