package tcpdial

import (
	"context"
	"fmt"
	"net"
	"syscall"
	"testing"
	"time"

	"github.com/lemonfield-pay/parakv/internal/base/testcheck"
	"github.com/lemonfield-pay/parakv/internal/network/nettest"
)

func TestDialPassesAnAddressThatDropsPackets(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	testcheck.RequireNoError(t, err)
	defer listener.Close()
	dialer := &net.Dialer{
		Resolver: nettest.NewResolver(),
		ControlContext: func(ctx context.Context, _, address string, _ syscall.RawConn) error {
			if address != listener.Addr().String() {
				<-ctx.Done()
			}
			return ctx.Err()
		},
	}
	// Like that of the client's handshake, the context has no deadline that the dialer could divide.
	ctx, cancel := context.WithCancel(t.Context())
	defer time.AfterFunc(20*time.Second, cancel).Stop()
	socket, err := DialAnyAddress(ctx, dialer, fmt.Sprintf("nodes.test.:%d", listener.Addr().(*net.TCPAddr).Port))
	testcheck.RequireNoError(t, err)
	socket.Close()
}
