package frontend

import (
	"cmp"
	"context"
	"slices"
	"time"

	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/network/certs"
	"github.com/lemonfield-pay/parakv/internal/node"
	"github.com/lemonfield-pay/parakv/internal/server/access"
	"github.com/lemonfield-pay/parakv/internal/transaction/coordinator"
)

// maxResponseMargin is the most that a request ends ahead of its gRPC deadline.
const maxResponseMargin = 250 * time.Millisecond

// GetTimeoutMicroseconds returns the node's timeout for a call, or zero for the
// default. It ends a little before the deadline, so that the caller receives the
// node's definite response instead of an ambiguous DEADLINE_EXCEEDED.
func GetTimeoutMicroseconds(ctx context.Context) uint64 {
	deadline, found := ctx.Deadline()
	if !found {
		return 0
	}
	remaining := time.Until(deadline)
	remaining -= min(remaining/10, maxResponseMargin)
	return uint64(max(min(remaining, parakvv1.MaxTimeout).Microseconds(), 1))
}

// WaitForCallback calls start and returns the argument of its callback. Without
// one, it returns a status with an indefinite code.
func WaitForCallback[Result any](ctx context.Context, b *Backend, start func(callback func(Result))) (result Result, err error) {
	results := make(chan Result, 1)
	start(func(result Result) { results <- result })
	select {
	case result = <-results:
	case <-ctx.Done():
		err = status.FromContextError(ctx.Err()).Err()
	case <-b.ctx.Done():
		err = errNodeStopped
	}
	return result, err
}

// executeRequest authorizes a request, submits it with the timeout of ctx, and waits for its response. The submission needs only Request.
func (b *Backend) executeRequest(ctx context.Context, submission *node.Submission) (*parakvv1.Response, error) {
	if err := ctx.Err(); err != nil {
		return nil, status.FromContextError(err).Err()
	}
	submission.Request.TimeoutMicroseconds = GetTimeoutMicroseconds(ctx)
	submission.Request.IsBackground = slices.Contains(metadata.ValueFromIncomingContext(ctx, parakvv1.BackgroundMetadataKey), "true")
	submission.RequestBytes, submission.Connection = submission.Request.SizeVT(), b.clientActivities.findActivity(ctx, &getConnection(ctx).activity)
	caller := access.GetCaller(ctx)
	submission.Client, submission.IsFromWriter = identifyClient(ctx), caller.Role >= certs.RoleWriter
	if submission.Rejection == nil {
		submission.Rejection = caller.AuthorizeRequest(submission.Request)
	}
	b.node.RecordActivity(submission.Connection)
	response, err := WaitForCallback(ctx, b, func(respond func(*parakvv1.Response)) {
		submission.Caller = coordinator.Respond(func(response *parakvv1.Response) {
			if !coordinator.HasRows(response) {
				response = proto.CloneOf(response) // It is valid only during the callback.
			}
			respond(response)
		})
		b.node.SubmitAll([]*node.Submission{submission}, node.AnyLoop)
	})
	if err != nil {
		return nil, err
	}
	if failure := response.GetError(); failure != nil {
		return nil, ConvertError(caller.RedactError(failure))
	}
	if coordinator.HasRows(response) {
		if failure := getConnection(ctx).account.budget.admitRows(response.SizeVT()); failure != nil {
			return nil, ConvertError(failure)
		}
	}
	return response, nil
}

// identifyClient takes the context of a gRPC call.
func identifyClient(ctx context.Context) *coordinator.Client {
	return coordinator.NewClient(cmp.Or(metadata.ValueFromIncomingContext(ctx, parakvv1.ClientNameMetadataKey)...), getConnection(ctx).remoteAddress)
}

// rollBackTransaction has no effect on a transaction that has ended or is committing.
func (b *Backend) rollBackTransaction(transactionID []byte) {
	step := &parakvv1.TransactionStep{
		TransactionId: transactionID,
		Action:        &parakvv1.TransactionStep_Rollback{Rollback: &parakvv1.RollbackTransaction{}},
	}
	b.node.Submit(&parakvv1.Request{Body: &parakvv1.Request_Step{Step: step}}, func(*parakvv1.Response) {})
}

// abortTransaction is rollBackTransaction with failure for the steps in progress.
func (b *Backend) abortTransaction(transactionID []byte, failure *parakvv1.Error) {
	b.node.SubmitAll([]*node.Submission{{
		Request:   &parakvv1.Request{Body: &parakvv1.Request_Step{Step: &parakvv1.TransactionStep{TransactionId: transactionID}}},
		Rejection: failure,
		Caller:    coordinator.Respond(func(*parakvv1.Response) {}),
	}}, node.AnyLoop)
	b.rollBackTransaction(transactionID)
}

// isFinalStep reports whether step ends its transaction.
func isFinalStep(step *parakvv1.TransactionStep) bool {
	return step.GetCommit() != nil || step.GetRollback() != nil
}
