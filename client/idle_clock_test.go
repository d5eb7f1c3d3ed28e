package client

import (
	"context"
	"testing"
	"time"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/base/testcheck"
)

// The lag of a connection's clock is subtracted from the timeout of its next commit.
func TestShortCommitOnAnIdleConnectionHasTheMinimumTimeout(t *testing.T) {
	const timeout, interval = 35 * time.Millisecond, 5 * time.Millisecond
	runInVirtualTime(t, func(t *testing.T) {
		cluster := startFakeCluster(t, "a")
		db := cluster.connect(t, Config{SilenceTimeout: defaultSilenceTimeout})
		for intervalCount := range 120 {
			for range intervalCount {
				cluster.clusterMicroseconds.Add(uint64(interval.Microseconds()))
				time.Sleep(interval)
			}
			ctx, cancel := context.WithTimeout(t.Context(), timeout)
			testcheck.RequireNoError(t, dropValue(db.Put(ctx, keyA, someValue)))
			cancel()
			requests := cluster.listRequests(isAnyRequest)
			id := decodeID(t, requests[len(requests)-1].GetCommitBatch().TransactionId)
			if remaining := time.Duration(id.DeadlineMicroseconds-cluster.clusterMicroseconds.Load()) * time.Microsecond; remaining < parakvv1.MinCommitTimeout {
				t.Fatalf("remaining_time=%v of timeout=%v after idle_time=%v is below min_commit_timeout=%v", remaining, timeout, time.Duration(intervalCount)*interval, parakvv1.MinCommitTimeout)
			}
		}
	})
}

// A ping just before the commit would cost more than it gains on a slow link, so the bound must already be recent.
func TestClockOfAnIdleConnectionLagsByAtMost10Milliseconds(t *testing.T) {
	const interval, maxLag = 5 * time.Millisecond, 10 * time.Millisecond
	runInVirtualTime(t, func(t *testing.T) {
		cluster := startFakeCluster(t, "a")
		db := cluster.connect(t, Config{SilenceTimeout: defaultSilenceTimeout})
		connection := findConnection(db, cluster.nodes[0].address.Address)
		for range 400 {
			cluster.clusterMicroseconds.Add(uint64(interval.Microseconds()))
			time.Sleep(interval)
			if lag := time.Duration(cluster.clusterMicroseconds.Load()-connection.clock.readMicroseconds()) * time.Microsecond; lag > maxLag {
				t.Fatalf("lag=%v, expected at most %v", lag, maxLag)
			}
		}
	})
}

func TestCommitAfterAPauseOfTheProcessWaitsBrieflyForASilentNode(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		cluster := startFakeCluster(t, "a")
		db := cluster.connect(t, Config{SilenceTimeout: defaultSilenceTimeout})
		connection := findConnection(db, cluster.nodes[0].address.Address)
		cluster.nodes[0].delayNanoseconds.Store(int64(time.Second))
		connection.clock.observedMicroseconds.Add(-time.Minute.Microseconds())
		start := time.Now()
		connection.refreshClock(t.Context(), start.Add(parakvv1.DefaultRequestTimeout))
		if elapsed := time.Since(start); elapsed == 0 || elapsed > 50*time.Millisecond {
			t.Errorf("the wait for a ping took %v, expected above 0 and at most 50ms", elapsed)
		}
		time.Sleep(2 * time.Second) // The node's handler must end.
	})
}
