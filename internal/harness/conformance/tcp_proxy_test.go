package conformance

import (
	"cmp"
	"context"
	"crypto/tls"
	"net"
	"sync/atomic"
	"testing"
	"time"
)

// tcpProxy is a TCP load balancer. Its exported fields do not change after start.
type tcpProxy struct {
	// BytesPerSecond, if not zero, limits each direction of each connection.
	BytesPerSecond int
	// ListenAddress is 127.0.0.1:0 if it is empty.
	ListenAddress string
	// TLS, if not nil, makes the proxy terminate TLS.
	TLS    *tls.Config
	target atomic.Pointer[string]
	// connectionContext ends the connections that were accepted while it was current.
	connectionContext atomic.Pointer[context.Context]
	// hasForwarded is set by the first byte, and hasEndedConnection by the end of the first connection.
	hasForwarded, hasEndedConnection atomic.Bool
}

// start returns the proxy's address.
func (p *tcpProxy) start(t testing.TB, target string) string {
	p.setTarget(t.Context(), target)
	listener, err := net.Listen("tcp", cmp.Or(p.ListenAddress, "127.0.0.1:0"))
	checkNoError(t, err)
	t.Cleanup(func() { listener.Close() })
	go func() {
		for accepted, err := listener.Accept(); err == nil; accepted, err = listener.Accept() {
			go p.forwardConnection(accepted)
		}
	}()
	return listener.Addr().String()
}

// setTarget applies to new connections, which last until ctx ends.
func (p *tcpProxy) setTarget(ctx context.Context, target string) {
	p.connectionContext.Store(&ctx)
	p.target.Store(&target)
}

func (p *tcpProxy) forwardConnection(downstream net.Conn) {
	defer downstream.Close()
	target, ctx := *p.target.Load(), *p.connectionContext.Load()
	upstream, err := net.Dial("tcp", target)
	if err != nil {
		return
	}
	defer upstream.Close()
	if p.TLS != nil {
		downstream = tls.Server(downstream, p.TLS)
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go func() { p.copyBytes(upstream, downstream); cancel() }()
	go func() { p.copyBytes(downstream, upstream); cancel() }()
	<-ctx.Done()
	p.hasEndedConnection.Store(true)
}

func (p *tcpProxy) copyBytes(destination, source net.Conn) {
	buffer := make([]byte, 16<<10)
	for {
		byteCount, err := source.Read(buffer)
		if err == nil {
			p.hasForwarded.Store(true)
			_, err = destination.Write(buffer[:byteCount])
		}
		if err != nil {
			return
		}
		if p.BytesPerSecond > 0 {
			time.Sleep(time.Duration(byteCount) * time.Second / time.Duration(p.BytesPerSecond))
		}
	}
}
