package server

import (
	"context"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
)

type tracingService struct {
	parakvv1.UnimplementedTracingServer
	server *Server
}

// ListSlowTransactions implements parakvv1.TracingServer.
func (s *tracingService) ListSlowTransactions(_ context.Context, request *parakvv1.ListSlowTransactionsRequest) (*parakvv1.ListSlowTransactionsResponse, error) {
	d, err := s.server.getDriver()
	if err != nil {
		return nil, err
	}
	return &parakvv1.ListSlowTransactionsResponse{Transactions: d.node.ListSlowTransactions(request)}, nil
}
