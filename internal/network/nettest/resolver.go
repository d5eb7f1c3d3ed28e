package nettest

import (
	"bytes"
	"context"
	"encoding/binary"
	"net"
	"runtime"
	"testing"

	"github.com/lemonfield-pay/parakv/internal/base/testcheck"
)

// NewResolver returns a resolver that gives every name the addresses 127.0.0.2 and 127.0.0.1.
func NewResolver() *net.Resolver {
	return &net.Resolver{PreferGo: true, Dial: func(context.Context, string, string) (net.Conn, error) {
		client, server := net.Pipe()
		go respondToDNSQuery(server)
		return client, nil
	}}
}

// StartHostWithPausedAddress returns an endpoint for NewResolver. Its first address
// accepts connections and never responds, and its second forwards to backend.
func StartHostWithPausedAddress(t testing.TB, backend string) string {
	const host = "nodes.test."
	if runtime.GOOS != "linux" {
		t.Skip("address=127.0.0.2 is local only on Linux")
	}
	ips, err := NewResolver().LookupHost(t.Context(), host)
	testcheck.RequireNoError(t, err)
	// The port is allocated on 127.0.0.1, where other tests compete for it.
	listeners := map[string]net.Listener{"127.0.0.1": OpenListener(t, "127.0.0.1:0")}
	_, port, _ := net.SplitHostPort(listeners["127.0.0.1"].Addr().String())
	listeners["127.0.0.2"] = OpenListener(t, "127.0.0.2:"+port)
	go balanceConnections(t.Context(), listeners[ips[1]], backend)
	return net.JoinHostPort(host, port)
}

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
