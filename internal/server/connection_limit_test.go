package server_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/grpc/codes"
	healthv1 "google.golang.org/grpc/health/grpc_health_v1"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/client"
	"github.com/lemonfield-pay/parakv/internal/network/transport"
	"github.com/lemonfield-pay/parakv/internal/server"
	"github.com/lemonfield-pay/parakv/internal/server/servertest"
)

const testConnectionLimit = 32

func startConnectionLimitedCluster(t *testing.T) *servertest.Cluster {
	return servertest.StartCluster(t, servertest.Options{Configure: func(_ int, config *server.Config) { config.MaxConnectionCount = testConnectionLimit }})
}

func TestLeakedConnectionsOfEveryProtocolAreBounded(t *testing.T) {
	cluster, key := startConnectionLimitedCluster(t), []byte("key")
	established := connectNode(t, cluster.Endpoints[0])
	established.commitPuts(makePut(key, "1"))
	stream, err := established.Multiplex(t.Context())
	requireNoError(t, err)
	for name, leak := range map[string]struct{ address, prefix string }{
		"silent":          {cluster.Endpoints[0], ""},
		"gRPC":            {cluster.Endpoints[0], "PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n\x00\x00\x00\x04\x00\x00\x00\x00\x00"},
		"direct stream":   {cluster.Endpoints[0], parakvv1.DirectStreamPreface},
		"peer handshake":  {cluster.Endpoints[0], transport.Magic},
		"silent HTTP":     {cluster.GetHTTPAddress(0), ""},
		"HTTP keep-alive": {cluster.GetHTTPAddress(0), "GET /absent HTTP/1.1\r\nHost: localhost\r\n\r\n"},
	} {
		t.Run(name, func(t *testing.T) {
			var openCount atomic.Int64
			for range 3 * testConnectionLimit {
				socket, err := net.Dial("tcp", leak.address)
				requireNoError(t, err)
				t.Cleanup(func() { socket.Close() })
				requireNoError(t, getError(io.WriteString(socket, leak.prefix)))
				openCount.Add(1)
				go func() {
					_, _ = io.Copy(io.Discard, socket)
					openCount.Add(-1)
				}()
			}
			waitUntil(t, func() error {
				if count := openCount.Load(); count > testConnectionLimit {
					return fmt.Errorf("open_count=%d exceeds %d", count, testConnectionLimit)
				}
				return nil
			})
			requireNoError(t, errors.Join(stream.Send(&parakvv1.RequestFrame{}), getError(stream.Recv())))
		})
	}
}

// leakUntilRejected starts a call on new connections until the node reports its limit.
func leakUntilRejected(ctx context.Context, t *testing.T, address string, startCall func(context.Context, testNode) error) {
	t.Helper()
	for range 2 * testConnectionLimit {
		node := connectNode(t, address)
		context.AfterFunc(ctx, func() { node.connection.Close() })
		if err := startCall(ctx, node); err != nil && strings.Contains(err.Error(), "max_active_connection_count") {
			requireCode(t, err, codes.Unavailable)
			return
		}
	}
	t.Fatalf("the node admitted more than max_connection_count=%d", testConnectionLimit)
}

func TestPeersReconnectToANodeAtItsConnectionLimit(t *testing.T) {
	cluster, key := startConnectionLimitedCluster(t), []byte("key")
	established := connectNode(t, cluster.Endpoints[0])
	established.commitPuts(makePut(key, "1"))
	leaks, closeLeaks := context.WithCancel(t.Context())
	defer closeLeaks()

	leakUntilRejected(leaks, t, cluster.Endpoints[0], func(ctx context.Context, node testNode) error {
		return getError(node.Get(ctx, &parakvv1.GetRequest{Keys: [][]byte{key}}))
	})
	waitUntil(t, func() error {
		db, err := client.Connect(t.Context(), client.Config{Endpoints: cluster.Endpoints[:1], RequestTimeout: 500 * time.Millisecond})
		if err == nil {
			t.Cleanup(func() { db.Close() })
			return errors.New("the node admitted a Go client")
		} else if strings.Contains(err.Error(), "max_active_connection_count") {
			return nil
		}
		return err
	})
	connectNode(t, cluster.Endpoints[0]).waitForStatus((*parakvv1.GetNodeStatusResponse).GetInitialized)
	waitUntil(t, func() error { return checkHTTPStatus(cluster.GetHTTPAddress(0), "/metrics", http.StatusOK) })

	leakUntilRejected(leaks, t, cluster.Endpoints[0], func(ctx context.Context, node testNode) error {
		stream, err := healthv1.NewHealthClient(node.connection).Watch(ctx, &healthv1.HealthCheckRequest{})
		if err != nil {
			return err
		}
		return getError(stream.Recv())
	})
	member := parakvv1.NewMembershipClient(connectNode(t, cluster.Endpoints[0]).connection)
	waitUntil(t, func() error { return getError(member.Probe(t.Context(), &parakvv1.ProbeRequest{})) })
	requireNoError(t, errors.Join(cluster.StopNode(1), cluster.RestartNode(1)))
	connectNode(t, cluster.Endpoints[1]).commitPuts(makePut(key, "2"))
	// Every majority now needs the new connections between nodes 0 and 1.
	requireNoError(t, cluster.StopNode(2))
	established.commitPuts(makePut(key, "3"))

	closeLeaks()
	connectNode(t, cluster.Endpoints[0]).requireValue(key, "3")
}
