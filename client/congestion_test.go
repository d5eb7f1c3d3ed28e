package client

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"
)

func TestCongestedClientSendsNoCommit(t *testing.T) {
	cluster := startFakeCluster(t, "a")
	db := cluster.connect(t, Config{})
	db.activeCallCount.Add(1000)
	db.congestion.ObserveCommit(time.Since(monotonicOrigin)+testTimeout, time.Hour, 1000)
	for name, commit := range commitAPIs {
		_, err := commit(t.Context(), db)
		requireEqual(t, name+" is rejected", errors.Is(err, ErrOverloaded), true)
	}
	requireEqual(t, "request count", len(cluster.listRequests(isAnyRequest)), 0)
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
