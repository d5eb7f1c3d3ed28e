package server_test

import (
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"strconv"
	"testing"
	"time"

	"google.golang.org/grpc/codes"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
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

func TestUnaryUploadsAreBoundedAcrossConnections(t *testing.T) {
	const maxUploadBytes, connectionCount = 128 << 20, maxBufferedBytes/parakvv1.MaxMessageBytes + 2
	results := make(chan error, connectionCount)
	for range connectionCount {
		transport := &http.Transport{Protocols: new(http.Protocols)}
		transport.Protocols.SetUnencryptedHTTP2(true)
		t.Cleanup(transport.CloseIdleConnections)
		request := makeIncompleteCall(t, parakvv1.KeyValue_CommitBatch_FullMethodName)
		go func() { results <- checkUploadRefusal(transport, request) }()
	}
	for range connectionCount - maxUploadBytes/parakvv1.MaxMessageBytes {
		select {
		case err := <-results:
			requireNoError(t, err)
		case <-time.After(conditionTimeout):
			t.Fatalf("the incomplete calls that remain exceed max_upload_bytes=%d", maxUploadBytes)
		}
	}
	connectSharedNode(t).commitPuts(makePut(newKeyFactory()("a"), "v"))
}

func checkUploadRefusal(transport *http.Transport, request *http.Request) error {
	response, err := transport.RoundTrip(request)
	if err == nil {
		if response.Body.Close(); response.Header.Get("Grpc-Status") != strconv.Itoa(int(codes.ResourceExhausted)) {
			err = fmt.Errorf("header=%v, expected RESOURCE_EXHAUSTED", response.Header)
		}
	}
	return err
}
