package adminclient

import (
	"context"
	"errors"
	"net"
	"testing"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/base/testcheck"
)

// cancelingNode responds to each cancellation with failure.
type cancelingNode struct {
	parakvv1.UnimplementedTransactionsServer
	failure error
}

func (n cancelingNode) CancelTransaction(context.Context, *parakvv1.CancelTransactionRequest) (*parakvv1.CancelTransactionResponse, error) {
	return &parakvv1.CancelTransactionResponse{}, n.failure
}

func TestCancellationContinuesOnlyIfANodeHasAcceptedIt(t *testing.T) {
	refusal, err := status.New(codes.Unavailable, "the audit log is full").WithDetails(&parakvv1.Error{})
	testcheck.RequireNoError(t, err)
	refused, unreachable := refusal.Err(), status.Error(codes.Unavailable, "connection lost")
	for name, test := range map[string]struct {
		failures     []error
		mayBeRetried bool
	}{
		"the coordinator refuses":                  {[]error{refused, nil, nil}, false},
		"it is unreachable, and the others refuse": {[]error{unreachable, refused, refused}, false},
		"it is unreachable, and another accepts":   {[]error{unreachable, refused, nil}, true},
	} {
		t.Run(name, func(t *testing.T) {
			var members []*parakvv1.NodeAddress
			for index, failure := range test.failures {
				listener, err := net.Listen("tcp", "127.0.0.1:0")
				testcheck.RequireNoError(t, err)
				server := grpc.NewServer()
				parakvv1.RegisterTransactionsServer(server, cancelingNode{failure: failure})
				go func() { _ = server.Serve(listener) }()
				defer server.Stop()
				members = append(members, &parakvv1.NodeAddress{NodeId: uint32(index + 1), Address: listener.Addr().String()})
			}
			pool := &Pool{}
			defer pool.Close()
			err := pool.CancelAtCoordinator(t.Context(), members, parakvv1.TransactionID{NodeID: 1}.Encode())
			if err == nil || errors.Is(err, ErrMayBeRetried) != test.mayBeRetried {
				t.Errorf("error=%v, expected one with may_be_retried=%v", err, test.mayBeRetried)
			}
		})
	}
}
