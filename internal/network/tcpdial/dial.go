// Package tcpdial connects to a host name of which some addresses may drop packets.
package tcpdial

import (
	"context"
	"net"
	"slices"
	"time"

	"github.com/lemonfield-pay/parakv/internal/base/timers"
)

// fallbackDelay equals net.Dialer's delay between IPv6 and IPv4.
const fallbackDelay = 300 * time.Millisecond

// DialAnyAddress is dialer.DialContext, which waits at least 2 s for each address of a name. After
// fallbackDelay, it also dials all of them at once, and returns the first connection.
func DialAnyAddress(ctx context.Context, dialer *net.Dialer, address string) (net.Conn, error) {
	return DialFromIndex(ctx, dialer, address, 0)
}

// DialFromIndex is DialAnyAddress, but starts with the name's address at addressIndex, modulo their count.
// A paused node accepts connections, so only the caller can notice it, and then passes the next index.
func DialFromIndex(ctx context.Context, dialer *net.Dialer, address string, addressIndex int) (net.Conn, error) {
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
	host, port, _ := net.SplitHostPort(address)
	go func() {
		if addressIndex > 0 {
			if ips, _ := dialer.Resolver.LookupHost(ctx, host); len(ips) > 1 {
				slices.Sort(ips) // A DNS server that rotates its answers could cancel out addressIndex.
				if offerSocket(net.JoinHostPort(ips[addressIndex%len(ips)], port)) == nil {
					return
				}
			}
		}
		failure <- offerSocket(address)
	}()
	go func() {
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
