// Package tcpdial connects to a host name of which some addresses may drop packets.
package tcpdial

import (
	"context"
	"net"
	"time"

	"github.com/lemonfield-pay/parakv/internal/base/timers"
)

// fallbackDelay equals net.Dialer's delay between IPv6 and IPv4.
const fallbackDelay = 300 * time.Millisecond

// DialAnyAddress is dialer.DialContext, which waits at least 2 s for each address of a name. After
// fallbackDelay, it also dials all of them at once, and returns the first connection.
func DialAnyAddress(ctx context.Context, dialer *net.Dialer, address string) (net.Conn, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	sockets, failure := make(chan net.Conn), make(chan error, 1)
	offerSocket := func(target string) error {
		socket, err := dialer.DialContext(ctx, "tcp", target)
		if err != nil {
			return err
		}
		select {
		case sockets <- socket:
		case <-ctx.Done():
			socket.Close()
		}
		return ctx.Err()
	}
	go func() { failure <- offerSocket(address) }()
	go func() {
		host, port, _ := net.SplitHostPort(address)
		if timers.SleepFor(ctx, fallbackDelay) != nil {
			return
		}
		if ips, _ := dialer.Resolver.LookupHost(ctx, host); len(ips) > 1 {
			for _, ip := range ips {
				go func() { _ = offerSocket(net.JoinHostPort(ip, port)) }()
			}
		}
	}()
	select {
	case socket := <-sockets:
		return socket, nil
	case err := <-failure:
		return nil, err
	}
}
