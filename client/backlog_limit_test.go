package client

import (
	"bytes"
	"context"
	"slices"
	"testing"
	"time"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/base/testcheck"
	"github.com/lemonfield-pay/parakv/internal/server/servertest"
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

func TestCallsThatWaitForALockAreNoBacklog(t *testing.T) {
	const waitingCallCount, timeout = 2000, time.Second
	cluster := startFakeCluster(t, "a")
	cluster.setHandler(func(node *fakeNode, request *parakvv1.Request) *parakvv1.Response {
		if keys := request.GetGet().GetKeys(); len(keys) > 0 && bytes.Equal(keys[0], keyA) {
			return nil
		}
		return respondWithSuccess(node, request)
	})
	db := cluster.connect(t, Config{})
	for range waitingCallCount {
		go func() { _, _ = db.Get(t.Context(), keyA) }()
	}
	waitUntil(t, "the waiting calls", func() bool { return len(cluster.listRequests(isAnyRequest)) == waitingCallCount })
	var err error
	for range 10 {
		ctx, cancel := context.WithTimeout(t.Context(), timeout)
		_, err = db.Get(ctx, keyB)
		if cancel(); err == nil {
			break
		}
	}
	testcheck.RequireNoError(t, err)
}

func TestNodeServesABacklogProbe(t *testing.T) {
	db := connectToCluster(t, servertest.StartCluster(t, servertest.Options{ToleratesStalls: true}), Config{})
	waitUntil(t, "a served probe", func() bool {
		connection, err := db.pool.pickConnection(t.Context(), nil)
		testcheck.RequireNoError(t, err)
		connection.probeBacklog()
		return connection.backlogLimit.servedRequestID.Load() > 0
	})
}
