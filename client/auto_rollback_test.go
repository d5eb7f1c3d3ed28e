package client

import (
	"context"
	"errors"
	"testing"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/base/testcheck"
)

// A node fails the queued steps of a transaction that is rolled back with INVALID_ARGUMENT.
func TestStepThatTheAutomaticRollbackFailsReportsTheContextError(t *testing.T) {
	cluster := startFakeCluster(t, "a")
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	txn, err := cluster.connect(t, Config{}).BeginTransaction(ctx)
	testcheck.RequireNoError(t, err)
	cluster.scriptHandlers(func(node *fakeNode, request *parakvv1.Request) *parakvv1.Response {
		cancel()
		return respondWithError(parakvv1.ErrorReason_ERROR_REASON_INVALID_ARGUMENT)(node, request)
	})
	if _, err := txn.Get(t.Context(), keyA); !errors.Is(err, context.Canceled) || !errors.Is(err, ErrUnavailable) || errors.Is(err, ErrInvalidArgument) {
		t.Fatalf("error=%v, expected ErrUnavailable with the error of the transaction's context", err)
	}
}
