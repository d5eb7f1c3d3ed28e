package client

import (
	"fmt"
	"testing"
	"time"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/base/testcheck"
)

func TestIdleTimeoutRollsBackWithoutAnotherCall(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		const idleTimeout = 100 * time.Millisecond
		cluster := startFakeCluster(t, "a")
		txn, startedAt := beginTransaction(t, cluster.connect(t, Config{IdleTimeout: idleTimeout})), time.Now()
		testcheck.RequireNoError(t, txn.Put(t.Context(), keyA, someValue))
		waitUntil(t, "the rollback", func() bool { return len(cluster.listRequests(isRollback)) == 1 })
		requireEqual(t, "IdleTimeout has passed", time.Since(startedAt) >= idleTimeout, true)
		err := dropValue(txn.Commit(t.Context()))
		requireErrorIs(t, err, ErrUnavailable)
		testcheck.CheckErrorText(t, err, "idle_timeout=100ms")
		requireEqual(t, "commit count", len(cluster.listRequests(isCommitStep)), 0)
	})
}

// fireIdleTimer runs the timer's function as if duration had passed.
func fireIdleTimer(txn *Transaction, duration time.Duration) {
	idle := &txn.steps.idle
	idle.mutex.Lock()
	if !idle.pausedAt.IsZero() {
		idle.pausedAt = idle.pausedAt.Add(-duration)
	}
	idle.mutex.Unlock()
	txn.steps.rollBackIfIdle()
}

func TestIdleTimeoutIgnoresEarlierPausesUnansweredStepsAndEndedTransactions(t *testing.T) {
	t.Parallel()
	cluster := startFakeCluster(t, "a")
	txn := beginTransaction(t, cluster.connect(t, Config{IdleTimeout: testTimeout}))
	for range 3 {
		testcheck.RequireNoError(t, dropValue(txn.Get(t.Context(), keyA)))
		fireIdleTimer(txn, testTimeout/2)
	}
	cluster.scriptHandlers(runAndIgnore(func() {}))
	testcheck.RequireNoError(t, txn.Put(t.Context(), keyA, someValue))
	waitUntil(t, "the write", func() bool { return len(cluster.listRequests(isAnyRequest)) == 4 })
	fireIdleTimer(txn, 2*testTimeout)
	testcheck.RequireNoError(t, dropValue(txn.Commit(t.Context())))
	requireEqual(t, "the timer runs after the commit", txn.steps.idle.timer.Stop(), false)
}

func TestNodeBehindALoadBalancerKeepsTheIdleTimeout(t *testing.T) {
	for name, test := range map[string]struct {
		usesBalancer bool
		valueBytes   int
		expected     time.Duration
	}{
		"load balancer":      {true, 1, testTimeout},
		"large first step":   {true, largeRequestBytes, parakvv1.MaxTimeout},
		"registered address": {false, 1, parakvv1.MaxTimeout},
	} {
		runSubtestInVirtualTime(t, name, func(t *testing.T) {
			cluster, config := startFakeCluster(t, "a"), Config{DisableDiscovery: true}
			if test.usesBalancer {
				config.Endpoints = []string{startLoadBalancer(t, cluster).address}
			}
			testcheck.RequireNoError(t, dropValue(cluster.connect(t, config).RunTransaction(t.Context(), func(txn *Transaction) error {
				return txn.Put(t.Context(), keyA, make([]byte, test.valueBytes))
			})))
			requireEqual(t, "idle timeout", getIdleTimeout(cluster.listRequests(isAnyRequest)[0].Request), test.expected)
		})
	}
}

func getIdleTimeout(request *parakvv1.Request) time.Duration {
	return time.Duration(request.GetStep().GetBegin().GetIdleTimeoutMicroseconds()) * time.Microsecond
}

func TestRetryBehindALoadBalancerOutlastsASlowStep(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		cluster := startFakeCluster(t, "a")
		db := connectThroughSlowDownlink(t, cluster)
		var idleAt time.Time
		cluster.setHandler(func(node *fakeNode, request *parakvv1.Request) *parakvv1.Response {
			if request.GetStep().GetBegin() != nil {
				idleAt = time.Now().Add(getIdleTimeout(request))
			} else if time.Now().After(idleAt) {
				return responseUnavailable(node, request)
			}
			return respondWithLargeValues(node, request)
		})
		result, err := db.RunTransaction(t.Context(), func(txn *Transaction) error { return dropValue(txn.Get(t.Context(), keyB)) })
		testcheck.RequireNoError(t, err)
		var violation error
		if result.AttemptCount > 1 {
			violation = fmt.Errorf("attempt_count=%d without a conflict or a fault", result.AttemptCount)
		}
		testcheck.ExpectFailure(t, "A slow response behind a proxy aborts a Go transaction", violation)
	})
}
