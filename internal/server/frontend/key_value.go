package frontend

import (
	"context"
	"sync/atomic"

	"google.golang.org/grpc/status"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/base/metrics"
	"github.com/lemonfield-pay/parakv/internal/node"
	"github.com/lemonfield-pay/parakv/internal/transaction/coordinator"
)

// keyValueService implements the KeyValue service. Its streams are in
// transact.go and multiplex.go.
type keyValueService struct {
	parakvv1.UnimplementedKeyValueServer
	frontend *Frontend
	// requestCount counts the unary requests that have no response.
	requestCount atomic.Int64
}

func (s *keyValueService) executeRequest(ctx context.Context, request *parakvv1.Request) (*parakvv1.Response, error) {
	return s.submitRequest(ctx, request, nil)
}

// submitRequest takes a rejection as in node.Submission.
func (s *keyValueService) submitRequest(ctx context.Context, request *parakvv1.Request, rejection *parakvv1.Error) (*parakvv1.Response, error) {
	b, err := s.frontend.GetBackend()
	if err != nil {
		return nil, makeAmbiguous(err, request.GetTransactionID())
	}
	defer s.requestCount.Add(-1)
	if s.requestCount.Add(1) > shedCallCount && rejection == nil && !node.ReleasesLocks(request) {
		s.frontend.Metrics.Count(metrics.RequestShed)
		rejection = parakvv1.NewError(parakvv1.ErrorReason_ERROR_REASON_OVERLOADED, "the node is overloaded: it has max_unary_request_count=%d requests in progress", shedCallCount)
	}
	return b.executeRequest(ctx, &node.Submission{Request: request, Rejection: rejection})
}

// makeAmbiguous converts the error of GetBackend for a request that may have a transactionID.
func makeAmbiguous(err error, transactionID []byte) error {
	failure := parakvv1.NewError(parakvv1.ErrorReason_ERROR_REASON_UNAVAILABLE, "%s", status.Convert(err).Message())
	return ConvertError(coordinator.MakeAmbiguous(failure, transactionID))
}

func (s *keyValueService) GetCluster(context.Context, *parakvv1.GetClusterRequest) (*parakvv1.GetClusterResponse, error) {
	b, err := s.frontend.GetBackend()
	if err != nil {
		return nil, err
	}
	response := b.node.DescribeCluster()
	response.AcceptsDirectStream = true
	return response, nil
}

func (s *keyValueService) CreateTransactionId(_ context.Context, request *parakvv1.CreateTransactionIdRequest) (*parakvv1.CreateTransactionIdResponse, error) {
	b, err := s.frontend.GetBackend()
	if err != nil {
		return nil, err
	}
	id, failure := b.node.CreateTransactionID(request)
	if failure != nil {
		return nil, ConvertError(failure)
	}
	return &parakvv1.CreateTransactionIdResponse{TransactionId: id}, nil
}

func (s *keyValueService) CommitBatch(ctx context.Context, request *parakvv1.CommitBatchRequest) (*parakvv1.CommitResponse, error) {
	response, err := s.executeRequest(ctx, &parakvv1.Request{Body: &parakvv1.Request_CommitBatch{CommitBatch: request}})
	return response.GetCommitBatch(), err
}

func (s *keyValueService) Get(ctx context.Context, request *parakvv1.GetRequest) (*parakvv1.GetResponse, error) {
	response, err := s.executeRequest(ctx, &parakvv1.Request{Body: &parakvv1.Request_Get{Get: request}})
	return response.GetGet(), err
}

func (s *keyValueService) Scan(ctx context.Context, request *parakvv1.ScanRequest) (*parakvv1.ScanResponse, error) {
	response, err := s.executeRequest(ctx, &parakvv1.Request{Body: &parakvv1.Request_Scan{Scan: request}})
	return response.GetScan(), err
}

func (s *keyValueService) OpenSnapshot(ctx context.Context, request *parakvv1.OpenSnapshotRequest) (*parakvv1.OpenSnapshotResponse, error) {
	response, err := s.executeRequest(ctx, &parakvv1.Request{Body: &parakvv1.Request_OpenSnapshot{OpenSnapshot: request}})
	return response.GetOpenSnapshot(), err
}

func (s *keyValueService) GetOutcome(ctx context.Context, request *parakvv1.GetOutcomeRequest) (*parakvv1.GetOutcomeResponse, error) {
	response, err := s.executeRequest(ctx, &parakvv1.Request{Body: &parakvv1.Request_GetOutcome{GetOutcome: request}})
	return response.GetGetOutcome(), err
}
