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
// checks does. Most commits thus reach another node than the one that created their ID.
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
// ends. The first retry is immediate. A timeout matches client.ErrUnavailable. A full queue matches client.ErrOverloaded,
// and is not retried, so that the load sends fewer requests at a time.
func (c *unaryClient) callWithRetries(ctx context.Context, call func(parakvv1.KeyValueClient) error) error {
	const maxBackoffShift = 3
	for retryCount := 0; ctx.Err() == nil; retryCount++ {
		err := call(c.getNextNode())
		if err == nil {
			return nil
		}
		switch failure := classifyUnaryError(err); {
		case failure.detail.GetIsQueueFull():
			return fmt.Errorf("%w: %w", client.ErrOverloaded, err)
		case !failure.isRetryable():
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

// commitUnary gives each attempt a new ID, and resolves an ambiguous attempt before it starts the next.
func (s *submission) commitUnary(ctx context.Context, c *unaryClient) (result client.CommitResult, err error) {
	request := &parakvv1.CommitBatchRequest{Operations: s.listMessages(), Options: &parakvv1.TransactionOptions{CommitProtocol: c.protocol}}
	idRequest := &parakvv1.CreateTransactionIdRequest{RecordKey: request.Operations[idempotencyOperationIndex].Key}
	s.commitStart = time.Now()
	var unresolvedID []byte
	err = c.callWithRetries(ctx, func(node parakvv1.KeyValueClient) error {
		created, err := node.CreateTransactionId(ctx, idRequest)
		if err != nil {
			return err
		}
		request.TransactionId = created.TransactionId
		result.AttemptCount++
		response, err := c.getNextNode().CommitBatch(ctx, request)
		if err == nil {
			result.CommitTimestamp = client.Timestamp(response.CommitTimestamp)
			result.Balances = convertBalances(response.Balances)
			return nil
		}
		failure := classifyUnaryError(err)
		request.Options.Priority = cmp.Or(failure.detail.GetPriority(), request.Options.Priority)
		if failure.isDefinite {
			return err
		}
		switch outcome := c.getOutcome(ctx, request.TransactionId); outcome.GetOutcome() {
		case parakvv1.Outcome_OUTCOME_ABORTED:
			return err
		case parakvv1.Outcome_OUTCOME_COMMITTED:
			result.CommitTimestamp = client.Timestamp(outcome.CommitTimestamp)
		default:
			unresolvedID = request.TransactionId
		}
		return nil
	})
	if unresolvedID != nil {
		return result, &client.AmbiguousCommitError{ID: unresolvedID}
	}
	if condition := classifyUnaryError(err).detail.GetCondition(); condition != nil {
		err = convertFailedCondition(&client.ConditionFailedError{
			OperationIndex: int(condition.OperationIndex), Failure: client.ConditionFailure(condition.Failure), ReadTimestamp: client.Timestamp(condition.ReadTimestamp),
		})
	}
	return result, err
}

// getOutcome returns nil if no node knows the outcome before ctx ends.
func (c *unaryClient) getOutcome(ctx context.Context, transactionID []byte) (outcome *parakvv1.GetOutcomeResponse) {
	_ = c.callWithRetries(ctx, func(node parakvv1.KeyValueClient) (err error) {
		outcome, err = node.GetOutcome(ctx, &parakvv1.GetOutcomeRequest{TransactionId: transactionID})
		return err
	})
	return outcome
}

func (c *unaryClient) getNextNode() parakvv1.KeyValueClient {
	return c.nodes[c.callCount.Add(1)%uint64(len(c.nodes))]
}

func (s *submission) listMessages() []*parakvv1.Operation {
	s.resetBuffers()
	insert := func(key, value []byte) *parakvv1.Operation {
		return &parakvv1.Operation{Type: parakvv1.OperationType_OPERATION_TYPE_PUT_IF_ABSENT, Key: key, Value: value}
	}
	add := func(key []byte, delta int64) *parakvv1.Operation {
		return &parakvv1.Operation{Type: parakvv1.OperationType_OPERATION_TYPE_ADD, Key: key, Delta: delta}
	}
	debit := add(s.makeBalanceKey(s.transfer.source), -s.transfer.getDebit())
	debit.WithResult = s.returnsBalance
	return appendOperations(nil, s, insert, add, debit, add(s.makeBalanceKey(s.transfer.target), s.transfer.amount))
}
