package client

import (
	"slices"
	"testing"
	"time"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
)

func TestBacklogLimitFollowsServedResponsesAndTheTimeout(t *testing.T) {
	var limit backlogLimit
	requireLimit := func(timeout time.Duration, expected int64) {
		t.Helper()
		if limit.isReached(expected, timeout) || !limit.isReached(expected+1, timeout) {
			t.Fatalf("timeout=%v at response_rate=%d: the limit is not %d", timeout, limit.responseRate.Load(), expected)
		}
	}
	requireLimit(time.Second, 1250)
	requireLimit(4*time.Second, 20_000)
	requireLimit(time.Millisecond, maxUnbatchedCallCount)

	rejection := &parakvv1.Response{Body: &parakvv1.Response_Error{Error: &parakvv1.Error{Reason: parakvv1.ErrorReason_ERROR_REASON_OVERLOADED}}}
	limit.observeResponses(time.Second, slices.Repeat([]*parakvv1.Response{{}, rejection}, 32_000))
	requireLimit(4*time.Second, 64_000)

	const stall = 3 * time.Second
	limit.observeResponses(time.Second+stall, nil)
	requireLimit(time.Second, 15_000)
}
