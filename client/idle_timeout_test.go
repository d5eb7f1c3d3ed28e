package client

import (
	"testing"
	"time"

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

func TestNodeGetsTheConfiguredIdleTimeout(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		const idleTimeout = 3 * time.Second
		cluster := startFakeCluster(t, "a")
		txn := beginTransaction(t, cluster.connect(t, Config{IdleTimeout: idleTimeout}))
		testcheck.RequireNoError(t, txn.Put(t.Context(), keyA, make([]byte, largeRequestBytes)))
		testcheck.RequireNoError(t, dropValue(txn.Commit(t.Context())))
		begin := cluster.listRequests(isAnyRequest)[0].GetStep().GetBegin()
		requireEqual(t, "idle_timeout_microseconds", begin.GetIdleTimeoutMicroseconds(), uint64(idleTimeout.Microseconds()))
		requireEqual(t, "sends_heartbeats", begin.GetSendsHeartbeats(), true)
	})
}
