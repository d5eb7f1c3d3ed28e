package workload

import (
	"context"
	"fmt"
	"time"

	"github.com/lemonfield-pay/parakv/client"
	"github.com/lemonfield-pay/parakv/internal/base/timers"
)

const (
	// outageTimeout is how long the stages before and after the load wait for a
	// cluster that does not respond.
	outageTimeout = 2 * time.Minute
	retryBackoff  = 20 * time.Millisecond
)

// RetryThroughOutage repeats call while it fails with a transient error.
func RetryThroughOutage[T any](ctx context.Context, call func() (T, error)) (T, error) {
	deadline := time.Now().Add(outageTimeout)
	for {
		result, err := call()
		if err == nil || !IsTransient(err) {
			return result, err
		}
		if time.Now().After(deadline) {
			return result, fmt.Errorf("no success within timeout=%s: %w", outageTimeout, err)
		}
		if err := timers.SleepFor(ctx, retryBackoff); err != nil {
			return result, err
		}
	}
}

// settleCommit returns the outcome of an ambiguous commit.
func settleCommit(ctx context.Context, db *client.DB, id client.TransactionID) (client.OutcomeResult, error) {
	result, err := RetryThroughOutage(ctx, func() (client.OutcomeResult, error) { return db.GetOutcome(ctx, id) })
	if err == nil && result.Outcome != client.OutcomeCommitted && result.Outcome != client.OutcomeAborted {
		err = fmt.Errorf("outcome=%s, expected committed or aborted", result.Outcome)
	}
	if err != nil {
		return result, fmt.Errorf("settle transaction_id=%s: %w", id, err)
	}
	return result, nil
}
