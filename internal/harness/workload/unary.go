package workload

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/client"
	"github.com/lemonfield-pay/parakv/internal/admin/adminclient"
	"github.com/lemonfield-pay/parakv/internal/base/timers"
)

// unaryClient sends each unary gRPC call to the next node, as a load balancer without health
// checks does. It knows no node's identity, so its commits have no transaction ID.
type unaryClient struct {
	nodes     []parakvv1.KeyValueClient
	protocol  parakvv1.CommitProtocol
	callCount atomic.Uint64
}

func connectUnaryClient(config *Config, pool *adminclient.Pool, addresses []string) (*unaryClient, error) {
	c := &unaryClient{}
	if config.CommitProtocol == CommitProtocolTwoRound {
		c.protocol = parakvv1.CommitProtocol_COMMIT_PROTOCOL_TWO_ROUND
	}
	for _, address := range addresses {
		connection, err := pool.GetConnection(address)
		if err != nil {
			return nil, err
		}
		connection.Connect()
		c.nodes = append(c.nodes, parakvv1.NewKeyValueClient(connection))
	}
	return c, nil
}

// unaryFailure is the error of a unary call.
type unaryFailure struct {
	// detail is nil if the error did not come from a node.
	detail *parakvv1.Error
	// isDefinite is set if the status code proves that nothing committed.
	isDefinite bool
}

func classifyUnaryError(err error) (failure unaryFailure) {
	callStatus := status.Convert(err)
	for _, detail := range callStatus.Details() {
		failure.detail, _ = detail.(*parakvv1.Error)
	}
	failure.isDefinite = slices.Contains([]codes.Code{codes.Aborted, codes.FailedPrecondition, codes.InvalidArgument, codes.OutOfRange}, callStatus.Code())
	return failure
}

func (f unaryFailure) isRetryable() bool {
	switch f.detail.GetReason() {
	case parakvv1.ErrorReason_ERROR_REASON_CONFLICT, parakvv1.ErrorReason_ERROR_REASON_UNAVAILABLE, parakvv1.ErrorReason_ERROR_REASON_OVERLOADED,
		parakvv1.ErrorReason_ERROR_REASON_AMBIGUOUS:
		return true
	default:
		return f.detail == nil && !f.isDefinite
	}
}

// callWithRetries repeats call on the next node until it succeeds, fails permanently or ctx
// ends. The first retry is immediate. A timeout matches client.ErrUnavailable.
func (c *unaryClient) callWithRetries(ctx context.Context, call func(parakvv1.KeyValueClient) error) error {
	const maxBackoffShift = 3
	for retryCount := 0; ctx.Err() == nil; retryCount++ {
		if err := call(c.nodes[c.callCount.Add(1)%uint64(len(c.nodes))]); err == nil || !classifyUnaryError(err).isRetryable() {
			return err
		}
		if retryCount > 0 {
			_ = timers.SleepFor(ctx, retryBackoff<<min(retryCount-1, maxBackoffShift)) // The loop tests ctx.
		}
	}
	return fmt.Errorf("%w: %w", client.ErrUnavailable, ctx.Err())
}

func (c *unaryClient) getRow(ctx context.Context, key []byte) (row client.Row, err error) {
	err = c.callWithRetries(ctx, func(node parakvv1.KeyValueClient) error {
		response, err := node.Get(ctx, &parakvv1.GetRequest{Keys: [][]byte{key}})
		for _, found := range response.GetRows() {
			row = client.Row{Key: found.Key, Value: found.Value, Exists: found.Exists, CommitTimestamp: client.Timestamp(found.CommitTimestamp)}
		}
		return err
	})
	return row, err
}

// commitUnary relies on the idempotency key to retry after an ambiguous attempt. If that key
// then exists, its row has the commit timestamp. isAmbiguous says that an earlier call may have
// committed. The result is ambiguous, without an ID, if such an attempt remains unresolved.
func (s *submission) commitUnary(ctx context.Context, c *unaryClient, isAmbiguous bool) (result client.CommitResult, err error) {
	request := &parakvv1.CommitBatchRequest{Operations: s.listMessages(), Options: &parakvv1.TransactionOptions{CommitProtocol: c.protocol}}
	s.commitStart = time.Now()
	var failure unaryFailure
	err = c.callWithRetries(ctx, func(node parakvv1.KeyValueClient) error {
		response, err := node.CommitBatch(ctx, request)
		result.CommitTimestamp = client.Timestamp(response.GetCommitTimestamp())
		if result.AttemptCount++; err != nil {
			failure = classifyUnaryError(err)
			isAmbiguous = isAmbiguous || !failure.isDefinite
			request.Options.Priority = cmp.Or(request.Options.Priority, failure.detail.GetPriority())
		}
		return err
	})
	if condition := failure.detail.GetCondition(); condition != nil {
		err = convertFailedCondition(&client.ConditionFailedError{
			OperationIndex: int(condition.OperationIndex), Failure: client.ConditionFailure(condition.Failure), ReadTimestamp: client.Timestamp(condition.ReadTimestamp),
		})
		if isAmbiguous && condition.OperationIndex == idempotencyOperationIndex {
			var row client.Row
			row, err = c.getRow(ctx, request.Operations[idempotencyOperationIndex].Key)
			result.CommitTimestamp, s.isInferred = row.CommitTimestamp, true
		}
	}
	if isAmbiguous && IsTransient(err) {
		return result, &client.AmbiguousCommitError{}
	}
	return result, err
}

func (s *submission) listMessages() []*parakvv1.Operation {
	s.resetBuffers()
	insert := func(key, value []byte) *parakvv1.Operation {
		return &parakvv1.Operation{Type: parakvv1.OperationType_OPERATION_TYPE_PUT_IF_ABSENT, Key: key, Value: value}
	}
	add := func(key []byte, delta int64) *parakvv1.Operation {
		return &parakvv1.Operation{Type: parakvv1.OperationType_OPERATION_TYPE_ADD, Key: key, Delta: delta}
	}
	return appendOperations(nil, s, insert, add,
		add(s.makeBalanceKey(s.transfer.source), -s.transfer.getDebit()), add(s.makeBalanceKey(s.transfer.target), s.transfer.amount))
}
