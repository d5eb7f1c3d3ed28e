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
	db.activeCallCount.Add(10_000)
	// The times are in the future, so that nothing expires on a slow machine.
	future := time.Since(monotonicOrigin) + testTimeout
	db.congestion.ObserveCommit(future, time.Hour, 1000)
	startEpisode := func() { db.congestion.IsCongested(future, time.Second, 100) }
	for name, commit := range commitAPIs {
		startEpisode()
		_, err := commit(t.Context(), db)
		requireEqual(t, name+" is rejected", errors.Is(err, ErrOverloaded), true)
	}
	startEpisode()
	requireErrorIs(t, dropValue(db.Get(t.Context(), keyA)), ErrOverloaded)
	requireEqual(t, "request count", len(cluster.listRequests(isAnyRequest)), 0)
}

func TestOverloadEndsWritesBeforeTheRequestDeadline(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var db DB
		deadline := time.Now().Add(900 * time.Millisecond)
		requireEqual(t, "write timeout", time.Until(db.limitWriteDeadline(deadline)), 900*time.Millisecond)
		db.recordOverload()
		requireEqual(t, "write timeout under overload", time.Until(db.limitWriteDeadline(deadline)), 600*time.Millisecond)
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
