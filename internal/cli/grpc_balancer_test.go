package cli

import (
	"context"
	"net"
	"strings"
	"testing"

	"google.golang.org/grpc"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/admin/adminclient"
	"github.com/lemonfield-pay/parakv/internal/base/testcheck"
	"github.com/lemonfield-pay/parakv/internal/server/servertest"
)

// grpcBalancer forwards only gRPC. It omits the nodes' addresses, as if they were unreachable.
type grpcBalancer struct {
	parakvv1.UnimplementedKeyValueServer
	backend parakvv1.KeyValueClient
}

func (b grpcBalancer) GetCluster(ctx context.Context, request *parakvv1.GetClusterRequest) (*parakvv1.GetClusterResponse, error) {
	response, err := b.backend.GetCluster(ctx, request)
	if err == nil {
		response.Nodes = nil
	}
	return response, err
}

func (b grpcBalancer) Multiplex(stream parakvv1.KeyValue_MultiplexServer) error {
	backend, err := b.backend.Multiplex(stream.Context())
	if err != nil {
		return err
	}
	go func() { _ = forwardMessages(stream.Recv, backend.Send) }()
	return forwardMessages(backend.Recv, stream.Send)
}

func forwardMessages[Message any](receive func() (Message, error), send func(Message) error) error {
	for {
		message, err := receive()
		if err == nil {
			err = send(message)
		}
		if err != nil {
			return err
		}
	}
}

func TestDataCommandsWorkThroughAGRPCLoadBalancer(t *testing.T) {
	var pool adminclient.Pool
	defer pool.Close()
	backend, err := pool.GetConnection(servertest.StartCluster(t, servertest.Options{ToleratesStalls: true}).Endpoints[0])
	testcheck.RequireNoError(t, err)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	testcheck.RequireNoError(t, err)
	server := grpc.NewServer()
	parakvv1.RegisterKeyValueServer(server, grpcBalancer{backend: parakvv1.NewKeyValueClient(backend)})
	go func() { _ = server.Serve(listener) }()
	defer server.Stop()

	for _, command := range []string{"put a 1", "get a", "scan", "delete a"} {
		var stdout, stderr strings.Builder
		if code := runCommand(t.Context(), append(strings.Fields(command), "--timeout=2m", "--endpoints", listener.Addr().String()), nil, &stdout, &stderr); code != 0 {
			t.Fatalf("command=%q has exit_code=%d stderr=%q", command, code, &stderr)
		}
	}
}
