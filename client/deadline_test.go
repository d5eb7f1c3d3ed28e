package client

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/base/testcheck"
)

func TestCommitWithoutTimeForItsResponseIsNotSent(t *testing.T) {
	for name, test := range map[string]struct{ roundTrip, timeout time.Duration }{
		"short timeout": {0, parakvv1.MinCommitTimeout},
		"distant node":  {time.Second, 300 * time.Millisecond},
	} {
		t.Run(name, func(t *testing.T) {
			cluster := startFakeCluster(t, "a")
			db := cluster.connect(t, Config{})
			findConnection(db, cluster.nodes[0].address.Address).roundTripMeter.estimate.Store(int64(test.roundTrip))
			cluster.setHandler(func(node *fakeNode, request *parakvv1.Request) *parakvv1.Response {
				time.Sleep(test.roundTrip)
				return respondWithSuccess(node, request)
			})
			commitOpenTransaction := func(ctx context.Context, db *DB) (CommitResult, error) {
				txn := beginTransaction(t, db)
				testcheck.RequireNoError(t, txn.Put(t.Context(), keyA, someValue))
				return txn.Commit(ctx)
			}
			for _, commit := range []func(context.Context, *DB) (CommitResult, error){commitAPIs["batch"], commitAPIs["interactive"], commitOpenTransaction} {
				ctx, cancel := context.WithTimeout(t.Context(), test.timeout)
				_, err := commit(ctx, db)
				cancel()
				requireErrorIs(t, err, ErrUnavailable)
				requireErrorIs(t, err, context.DeadlineExceeded)
			}
			requireEqual(t, "commit count", len(cluster.listRequests(isCommit)), 0)
		})
	}
}

func TestQueuedCommitFailsDefinitelyAtItsSendDeadline(t *testing.T) {
	c := newManualConnection()
	lateCall, err := c.queueCallUntil(&parakvv1.Request{}, time.Now().Add(-time.Millisecond))
	testcheck.RequireNoError(t, err)
	testcheck.RequireNoError(t, dropValue(c.queueCallUntil(&parakvv1.Request{}, time.Now().Add(testTimeout))))
	requireEqual(t, "sent request count", len(takeRequests(t, c)), 1)
	requireErrorIs(t, dropValue(c.waitForCall(t.Context(), lateCall)), errCommitTooLate)
	requireEqual(t, "active call count", c.activeCallCount.Load(), 1)
}

func TestCommitStepCarriesItsDeadlineInClusterTime(t *testing.T) {
	cluster := startFakeCluster(t, "a")
	testcheck.RequireNoError(t, dropValue(commitAPIs["interactive"](t.Context(), cluster.connect(t, Config{}))))
	deadline := cluster.listRequests(isCommitStep)[0].GetStep().GetCommit().DeadlineMicroseconds
	timeout := time.Duration(deadline-fakeClusterMicroseconds) * time.Microsecond
	requireEqual(t, "the deadline is within the context's", timeout > testTimeout/2 && timeout < testTimeout, true)
}

func TestRoundTripEstimateIgnoresOneSlowPing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var meter roundTripMeter
		measurePing := func(delay time.Duration) time.Duration {
			meter.pingSentAt = time.Now()
			time.Sleep(delay)
			meter.observeFrame(true)
			return meter.getEstimate()
		}
		measurePing(time.Millisecond)
		requireEqual(t, "estimate after one slow ping", measurePing(time.Second), time.Millisecond)
		requireEqual(t, "estimate after two slow pings", measurePing(time.Second), time.Second)
		meter.observeLatency(5 * time.Millisecond)
		requireEqual(t, "estimate after a fast commit", meter.getEstimate(), 5*time.Millisecond)
	})
}

func TestLongBackoffRetriesUntilTheDeadline(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		state := attemptState{deadline: time.Now().Add(100 * time.Millisecond)}
		retryCount := 0
		for state.waitForRetry(context.Background(), time.Hour) == nil {
			retryCount++
		}
		requireEqual(t, "retry count", retryCount, 5)
		requireEqual(t, "remaining time", time.Until(state.deadline), 0)
	})
}

func TestAnyResponseLowersTheRoundTripEstimateOfEarlierStalls(t *testing.T) {
	cluster := startFakeCluster(t, "a")
	db := cluster.connect(t, Config{})
	findConnection(db, cluster.nodes[0].address.Address).roundTripMeter.estimate.Store(int64(testTimeout))
	testcheck.RequireNoError(t, dropValue(db.Get(t.Context(), keyA)))
	txn := beginTransaction(t, db)
	testcheck.RequireNoError(t, txn.Put(t.Context(), keyA, someValue))
	testcheck.RequireNoError(t, dropValue(txn.Commit(t.Context())))
}
