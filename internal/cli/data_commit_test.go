package cli

import (
	"context"
	"fmt"
	"net"
	"strings"
	"testing"

	"google.golang.org/grpc"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
)

// commitDroppingNode responds to pings, and passes each commit to onCommit instead
// of responding to it.
type commitDroppingNode struct {
	parakvv1.UnimplementedKeyValueServer
	onCommit func(transactionID []byte)
}

func (commitDroppingNode) GetCluster(context.Context, *parakvv1.GetClusterRequest) (*parakvv1.GetClusterResponse, error) {
	return &parakvv1.GetClusterResponse{ClusterId: 1, NodeId: 1}, nil
}

func (n commitDroppingNode) Multiplex(stream parakvv1.KeyValue_MultiplexServer) error {
	for {
		frame, err := stream.Recv()
		if err != nil {
			return err
		}
		for _, request := range frame.Requests {
			if batch := request.GetCommitBatch(); batch != nil {
				n.onCommit(batch.TransactionId)
			}
		}
		if err := stream.Send(&parakvv1.ResponseFrame{}); err != nil {
			return err
		}
	}
}

func TestInterruptedWritePrintsItsIDAndExitsAsAmbiguous(t *testing.T) {
	for flag, format := range map[string]string{
		"--json=false": "ambiguous transaction_id=%x\n",
		"--json":       `{"outcome":"ambiguous","transaction_id":"%x"}` + "\n",
	} {
		t.Run(flag, func(t *testing.T) {
			t.Parallel() // Each case waits for the deadline of its commit.
			listener, err := net.Listen("tcp", "127.0.0.1:0")
			if err != nil {
				t.Fatal(err)
			}
			ctx, interrupt := context.WithCancel(t.Context())
			ids := make(chan []byte, 1)
			server := grpc.NewServer()
			parakvv1.RegisterKeyValueServer(server, commitDroppingNode{onCommit: func(id []byte) {
				ids <- id
				interrupt()
			}})
			go func() { _ = server.Serve(listener) }()
			t.Cleanup(server.Stop)

			var stdout, stderr strings.Builder
			code := runCommand(ctx, []string{"put", "k", "v", flag, "--timeout=2m", "--endpoints", listener.Addr().String()}, nil, &stdout, &stderr)
			if code != exitAmbiguous {
				t.Fatalf("exit code=%d stderr=%q, expected %d", code, &stderr, exitAmbiguous)
			}
			if expected := fmt.Sprintf(format, <-ids); stdout.String() != expected {
				t.Errorf("stdout=%q, expected %q", &stdout, expected)
			}
		})
	}
}
