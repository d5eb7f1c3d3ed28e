package server

import (
	"context"
	"encoding/hex"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/base/tracing"
	"github.com/lemonfield-pay/parakv/internal/server/frontend"
)

// transactionsService implements the Transactions service.
type transactionsService struct {
	parakvv1.UnimplementedTransactionsServer
	server *Server
}

func (s *transactionsService) ListTransactions(ctx context.Context, request *parakvv1.ListTransactionsRequest) (*parakvv1.ListTransactionsResponse, error) {
	if request.Limit > tracing.MaxListedCount {
		return nil, status.Errorf(codes.InvalidArgument, "limit=%d exceeds %d", request.Limit, tracing.MaxListedCount)
	}
	d, err := s.server.getDriver()
	if err != nil {
		return nil, err
	}
	return d.listTransactions(ctx, int(request.Limit))
}

func (d *driver) listTransactions(ctx context.Context, limit int) (*parakvv1.ListTransactionsResponse, error) {
	return frontend.WaitForCallback(ctx, d.backend, func(done func(*parakvv1.ListTransactionsResponse)) { d.node.ListTransactions(limit, done) })
}

func (s *transactionsService) CancelTransaction(ctx context.Context, request *parakvv1.CancelTransactionRequest) (*parakvv1.CancelTransactionResponse, error) {
	id, err := parakvv1.DecodeTransactionID(request.TransactionId)
	if err != nil {
		return nil, status.Error(codes.InvalidArgument, err.Error())
	}
	d, err := s.server.getDriver()
	if err != nil {
		return nil, err
	}
	s.server.config.Logger.Info("canceling a transaction at an operator's request", "transaction_id", hex.EncodeToString(request.TransactionId))
	return frontend.WaitForCallback(ctx, d.backend, func(done func(*parakvv1.CancelTransactionResponse)) { d.node.CancelTransaction(id, done) })
}
