package client

import (
	"context"
	"fmt"
	"time"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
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

// errCommitTooLate is definite, because the commit was not sent.
var errCommitTooLate = wrapUnavailable(fmt.Errorf("the commit was not sent, because its deadline leaves less than one round trip and min_commit_timeout=%v: %w",
	parakvv1.MinCommitTimeout, context.DeadlineExceeded))

// computeSendDeadline returns the time after which a commit with the given deadline stays
// unsent. The node would reject it, and even that response could arrive too late.
func (c *connection) computeSendDeadline(commitDeadline time.Time) (time.Time, error) {
	sendDeadline := commitDeadline.Add(-parakvv1.MinCommitTimeout - c.roundTripMeter.getEstimate())
	if time.Until(sendDeadline) < 0 {
		return time.Time{}, errCommitTooLate
	}
	return sendDeadline, nil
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
