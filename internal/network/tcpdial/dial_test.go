package tcpdial

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"net"
	"syscall"
	"testing"
	"time"

	"github.com/lemonfield-pay/parakv/internal/base/testcheck"
)

// respondToDNSQuery gives every name the IPv4 addresses 127.0.0.2 and 127.0.0.1.
func respondToDNSQuery(stream net.Conn) {
	const lengthBytes, headerBytes, typeAndClassBytes, typeA = 2, 12, 4, 1
	defer stream.Close()
	query := make([]byte, 512)
	if _, err := stream.Read(query); err != nil {
		return
	}
	query = query[lengthBytes:]
	nameEnd := headerBytes + bytes.IndexByte(query[headerBytes:], 0) + 1
	response := append([]byte{query[0], query[1], 0x81, 0x80, 0, 1, 0, 0, 0, 0, 0, 0}, query[headerBytes:nameEnd+typeAndClassBytes]...)
	if binary.BigEndian.Uint16(query[nameEnd:]) == typeA {
		for _, lastOctet := range []byte{2, 1} {
			response[7]++ // The answer count.
			response = append(response, 0xc0, headerBytes, 0, typeA, 0, 1, 0, 0, 0, 0, 0, 4, 127, 0, 0, lastOctet)
		}
	}
	_, _ = stream.Write(append([]byte{0, byte(len(response))}, response...))
}

func TestDialPassesAnAddressThatDropsPackets(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	testcheck.RequireNoError(t, err)
	defer listener.Close()
	dialer := &net.Dialer{
		Resolver: &net.Resolver{PreferGo: true, Dial: func(context.Context, string, string) (net.Conn, error) {
			client, server := net.Pipe()
			go respondToDNSQuery(server)
			return client, nil
		}},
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
