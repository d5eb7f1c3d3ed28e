package client

import (
	"context"
	"time"
)

// The last 1/outcomeReserveDivisor of a context's time, up to maxOutcomeReserve,
// is kept for learning the outcome of a commit. Otherwise every commit that
// times out would be ambiguous, because the node's response would arrive too late.
const (
	outcomeReserveDivisor = 5
	maxOutcomeReserve     = time.Second
)

// ensureDeadline applies defaultTimeout if ctx has no deadline.
func ensureDeadline(ctx context.Context, defaultTimeout time.Duration) (context.Context, context.CancelFunc) {
	if _, found := ctx.Deadline(); found {
		return ctx, func() {}
	}
	return context.WithTimeout(ctx, defaultTimeout)
}

// computeCommitDeadline returns the time until which a node may work on a commit.
// ctx must have a deadline.
func computeCommitDeadline(ctx context.Context) time.Time {
	deadline, _ := ctx.Deadline()
	return deadline.Add(-min(time.Until(deadline)/outcomeReserveDivisor, maxOutcomeReserve))
}

func pickEarlier(first, second time.Time) time.Time {
	if second.Before(first) {
		return second
	}
	return first
}

// countMicrosecondsUntil is at least 1, because 0 selects the node's default.
func countMicrosecondsUntil(deadline time.Time) uint64 {
	return uint64(max(time.Until(deadline).Microseconds(), 1))
}
