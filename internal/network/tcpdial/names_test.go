package tcpdial

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/url"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/grpc/resolver"

	"github.com/lemonfield-pay/parakv/internal/base/testcheck"
	"github.com/lemonfield-pay/parakv/internal/network/nettest"
)

// startNamedHost returns the address of a listener, and a dialer whose name server calls beforeQuery and fails with its error.
func startNamedHost(t *testing.T, beforeQuery func() error) (address string, dialer *net.Dialer) {
	stub := nettest.NewResolver()
	dialer = &net.Dialer{Resolver: &net.Resolver{PreferGo: true, Dial: func(ctx context.Context, network, server string) (net.Conn, error) {
		if err := beforeQuery(); err != nil {
			return nil, err
		}
		return stub.Dial(ctx, network, server)
	}}}
	return fmt.Sprintf("nodes.test.:%d", nettest.OpenListener(t, "127.0.0.1:0").Addr().(*net.TCPAddr).Port), dialer
}

func tryDial(ctx context.Context, dialer *net.Dialer, address string) error {
	socket, err := DialAnyAddress(ctx, dialer, address)
	if err == nil {
		socket.Close()
	}
	return err
}

func TestDialTimeoutExcludesTheLookup(t *testing.T) {
	const dialTimeout = 2 * time.Second
	address, dialer := startNamedHost(t, func() error {
		time.Sleep(dialTimeout)
		return nil
	})
	dialer.Timeout = dialTimeout
	testcheck.RequireNoError(t, tryDial(t.Context(), dialer, address))
}

func TestDialUsesTheLastGoodAnswerDuringAnOutageOfTheNameServer(t *testing.T) {
	for _, isSilent := range []bool{false, true} {
		t.Run(fmt.Sprint("is_silent=", isSilent), func(t *testing.T) {
			var isDown atomic.Bool
			address, dialer := startNamedHost(t, func() error {
				if !isDown.Load() {
					return nil
				}
				if isSilent {
					<-t.Context().Done()
				}
				return net.ErrClosed
			})
			WaitForNames(t.Context(), dialer.Resolver, address)
			isDown.Store(true)
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			testcheck.RequireNoError(t, tryDial(ctx, dialer, address))
		})
	}
}

func TestFailedLookupIsReportedAndRepeated(t *testing.T) {
	var isUp atomic.Bool
	address, dialer := startNamedHost(t, func() error {
		if isUp.Load() {
			return nil
		}
		return net.ErrClosed
	})
	err := tryDial(t.Context(), dialer, address)
	if _, isLookupError := errors.AsType[*net.DNSError](err); !isLookupError {
		t.Fatalf("error=%v, expected a DNSError", err)
	}
	isUp.Store(true)
	testcheck.RequireNoError(t, tryDial(t.Context(), dialer, address))
}

func TestGRPCTargetKeepsTheAddress(t *testing.T) {
	for _, address := range []string{"127.0.0.1:1", "[::1]:1", "[fe80::1%eth0]:1", "[fe80::1%25]:1", "a?b:1", "a#b:1", "a b:1"} {
		parsed, err := url.Parse(FormatGRPCTarget(address))
		testcheck.RequireNoError(t, err)
		if endpoint := (resolver.Target{URL: *parsed}).Endpoint(); endpoint != address {
			t.Errorf("endpoint=%q, expected %q", endpoint, address)
		}
	}
}
