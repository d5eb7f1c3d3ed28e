package bulk

import (
	"context"
	"net"
	"testing"
	"time"

	"google.golang.org/grpc"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/client"
	"github.com/lemonfield-pay/parakv/internal/admin/adminclient"
	"github.com/lemonfield-pay/parakv/internal/base/testcheck"
)

// oldBulkService responds like a node of v0.1.1 that is closed for restore 7.
type oldBulkService struct {
	parakvv1.UnimplementedBulkServer
}

func (oldBulkService) GetRestore(context.Context, *parakvv1.GetRestoreRequest) (*parakvv1.GetRestoreResponse, error) {
	return &parakvv1.GetRestoreResponse{RestoreId: 7, DirectoryVersion: 3}, nil
}

func TestRulesAreNotRestoredToANodeThatIgnoresTheRestoredAges(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	testcheck.RequireNoError(t, err)
	node := grpc.NewServer()
	parakvv1.RegisterBulkServer(node, oldBulkService{})
	go node.Serve(listener) //nolint:errcheck // A failure shows in the call below.
	defer node.Stop()
	var pool adminclient.Pool
	defer pool.Close()
	cluster := &Cluster{Config: Config{Pool: &pool, Client: client.Config{RequestTimeout: time.Minute}}, addresses: []string{listener.Addr().String()}}
	rules := []*parakvv1.ExpiryRule{{Prefix: []byte("idempotency/"), AgeMicroseconds: 1e9}}
	testcheck.CheckErrorText(t, cluster.ReplaceConfiguration(t.Context(), 7, Configuration{Rules: rules}, nil), "need cluster version 2")
}
