// Package tcpdial connects to a host name whose name server may be slow or down, and
// of which some addresses may drop packets. Any goroutine may call its functions.
package tcpdial

import (
	"cmp"
	"context"
	"net"
	"slices"
	"time"
)

// fallbackDelay equals net.Dialer's delay between IPv6 and IPv4.
const fallbackDelay = 300 * time.Millisecond

// DialAnyAddress dials the first address of a name. If that fails or takes fallbackDelay, it dials
// all others at once, and returns the first connection. dialer.Timeout does not include the lookup.
func DialAnyAddress(ctx context.Context, dialer *net.Dialer, address string) (net.Conn, error) {
	return DialFromIndex(ctx, dialer, address, 0)
}

// DialFromIndex is DialAnyAddress, but starts with the name's address at addressIndex, modulo their count.
// A paused node accepts connections, so only the caller can notice it, and then passes the next index.
func DialFromIndex(ctx context.Context, dialer *net.Dialer, address string, addressIndex int) (net.Conn, error) {
	host, port, err := net.SplitHostPort(address)
	if err != nil {
		return nil, err
	}
	ips, err := lookUpHost(ctx, dialer.Resolver, host)
	if err != nil {
		return nil, err
	}
	if addressIndex > 0 {
		slices.Sort(ips) // A DNS server that rotates its answers could cancel out addressIndex.
		first := addressIndex % len(ips)
		ips[0], ips[first] = ips[first], ips[0]
	}
	return dialWithFallback(ctx, dialer, ips, port)
}

func dialWithFallback(ctx context.Context, dialer *net.Dialer, ips []string, port string) (net.Conn, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	sockets, failures := make(chan net.Conn), make(chan error, len(ips))
	offerSocket := func(ip string) {
		socket, err := dialer.DialContext(ctx, "tcp", net.JoinHostPort(ip, port))
		if err != nil {
			failures <- err
			return
		}
		select {
		case sockets <- socket:
		case <-ctx.Done():
			socket.Close()
			failures <- ctx.Err()
		}
	}
	go offerSocket(ips[0])
	fallbackIPs, fallbackDue := ips[1:], time.After(fallbackDelay)
	var firstFailure error
	for failureCount := 0; failureCount < len(ips); {
		select {
		case socket := <-sockets:
			return socket, nil
		case err := <-failures:
			firstFailure = cmp.Or(firstFailure, err)
			failureCount++
		case <-fallbackDue:
		}
		for _, ip := range fallbackIPs {
			go offerSocket(ip)
		}
		fallbackIPs = nil
	}
	return nil, firstFailure
}
