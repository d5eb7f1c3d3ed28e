package client

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/base/testcheck"
)

func makeResponses(count int, failure *parakvv1.Error) []*parakvv1.Response {
	return slices.Repeat([]*parakvv1.Response{{Body: &parakvv1.Response_Error{Error: failure}}}, count)
}

func TestCallLimitFollowsOnlyFullQueues(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var limit callLimit
		limit.observeResponses(makeResponses(10, &parakvv1.Error{Reason: parakvv1.ErrorReason_ERROR_REASON_OVERLOADED}), 1000)
		requireEqual(t, "limited after a budget's rejection", limit.isReached(5000), false)

		limit.observeResponses(makeResponses(10, &parakvv1.Error{IsQueueFull: true}), 1000)
		requireEqual(t, "limited at 989 and 990 calls", [2]bool{limit.isReached(989), limit.isReached(990)}, [2]bool{false, true})
		limit.observeResponses(makeResponses(5*probeInterval, nil), 100)
		requireEqual(t, "limit after successes", limit.limit.Load(), 995)

		time.Sleep(callLimitLifetime)
		requireEqual(t, "limited after its lifetime", limit.isReached(5000), false)
	})
}

func TestLimitedClientSendsOnlyOutcomeQueries(t *testing.T) {
	cluster := startFakeCluster(t, "a")
	db := cluster.connect(t, Config{})
	result, err := db.Put(t.Context(), keyA, someValue)
	testcheck.RequireNoError(t, err)
	findConnection(db, cluster.nodes[0].address.Address).callLimit.expiresAt.Store(int64(time.Since(monotonicOrigin) + testTimeout))
	for _, commit := range commitAPIs {
		requireErrorIs(t, dropValue(commit(t.Context(), db)), ErrOverloaded)
	}
	requireErrorIs(t, dropValue(db.Get(t.Context(), keyA)), ErrOverloaded)
	requireEqual(t, "request count", len(cluster.listRequests(isAnyRequest)), 1)
	testcheck.RequireNoError(t, dropValue(db.GetOutcome(t.Context(), result.TransactionID)))
}

func TestCallLimitEndsSoonAfterTheLastRejectionAlthoughItIsReached(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var limit callLimit
		limit.observeResponses(makeResponses(1000, &parakvv1.Error{IsQueueFull: true}), 1000)
		for range 3 {
			time.Sleep(100 * time.Millisecond)
			limit.observeResponses(makeResponses(minCallLimit, nil), limit.limit.Load())
		}
		requireEqual(t, "limited after 300ms", limit.isReached(5000), false)
	})
}
