package server_test

import (
	"context"
	"io"
	"net"
	"testing"
	"time"

	"github.com/lemonfield-pay/parakv/client"
)

// startSlowUplink returns the address of a proxy that forwards at most 200 kB/s per connection to the shared node.
func startSlowUplink(t *testing.T) string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	requireNoError(t, err)
	t.Cleanup(func() { listener.Close() })
	forwardConnection := func(socket net.Conn) {
		defer socket.Close()
		backend, err := net.Dial("tcp", sharedCluster.Endpoints[0])
		if err != nil {
			return
		}
		go func() {
			defer backend.Close()
			buffer := make([]byte, 4000)
			for byteCount, err := socket.Read(buffer); err == nil; byteCount, err = socket.Read(buffer) {
				_, _ = backend.Write(buffer[:byteCount])
				time.Sleep(20 * time.Millisecond)
			}
		}()
		_, _ = io.Copy(socket, backend)
	}
	go func() {
		for socket, err := listener.Accept(); err == nil; socket, err = listener.Accept() {
			go forwardConnection(socket)
		}
	}()
	return listener.Addr().String()
}

func TestLargeCommitSucceedsOverASlowUplink(t *testing.T) {
	for name, usesGRPC := range map[string]bool{"direct": false, "gRPC": true} {
		t.Run(name, func(t *testing.T) {
			ctx, cancel := context.WithTimeout(t.Context(), conditionTimeout)
			defer cancel()
			db, err := client.Connect(ctx, client.Config{Endpoints: []string{startSlowUplink(t)}, DisableDiscovery: true, DisableDirectStream: usesGRPC})
			requireNoError(t, err)
			defer db.Close()
			requireNoError(t, getError(db.Put(ctx, newKeyFactory()("a"), make([]byte, 512<<10))))
		})
	}
}
