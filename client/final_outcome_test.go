package client

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/base/testcheck"
)

// unresolvedCommitTimeout is the timeout of a commit that a test lets reach its deadline.
const unresolvedCommitTimeout = 5 * time.Second

func TestCancelledCommitReturnsItsOutcome(t *testing.T) {
	for name, commit := range commitAPIs {
		for _, outcome := range []parakvv1.Outcome{parakvv1.Outcome_OUTCOME_COMMITTED, parakvv1.Outcome_OUTCOME_ABORTED} {
			t.Run(name+"/"+outcome.String(), func(t *testing.T) {
				cluster := startFakeCluster(t, "a")
				ctx, cancel := context.WithCancel(t.Context())
				defer cancel()
				cluster.scriptCommit(runAndIgnore(cancel), respondWithOutcome(outcome))
				if _, err := commit(ctx, cluster.connect(t, Config{})); outcome == parakvv1.Outcome_OUTCOME_COMMITTED {
					testcheck.RequireNoError(t, err)
				} else {
					requireErrorIs(t, err, ErrUnavailable)
					requireErrorIs(t, err, context.Canceled)
				}
				requireEqual(t, "commit count", len(cluster.listRequests(isCommit)), 1)
			})
		}
	}
}

func TestCommitIsAmbiguousOnlyPastTheDeadlineOfItsID(t *testing.T) {
	checkAmbiguityFollowsDeadline(t, func(_ *DB, cancel context.CancelFunc) { cancel() })
}

func TestCloseMakesACommitAmbiguousOnlyPastTheDeadlineOfItsID(t *testing.T) {
	checkAmbiguityFollowsDeadline(t, func(db *DB, _ context.CancelFunc) { go db.Close() })
}

// checkAmbiguityFollowsDeadline calls interrupt once the only node has received a commit and stopped.
func checkAmbiguityFollowsDeadline(t *testing.T, interrupt func(*DB, context.CancelFunc)) {
	for name, commit := range commitAPIs {
		runSubtestInVirtualTime(t, name, func(t *testing.T) {
			startedAt := time.Now()
			cluster := startFakeCluster(t, "a")
			db := cluster.connect(t, Config{RequestTimeout: unresolvedCommitTimeout, TransactionTimeout: unresolvedCommitTimeout})
			ctx, cancel := context.WithCancel(t.Context())
			defer cancel()
			cluster.scriptCommit(runAndIgnore(func() { cluster.nodes[0].stop(); interrupt(db, cancel) }))
			id := decodeID(t, requireErrorAs[*AmbiguousCommitError](t, dropValue(commit(ctx, db))).ID)
			timeout := time.Duration(id.DeadlineMicroseconds-fakeClusterMicroseconds) * time.Microsecond
			if elapsed := time.Since(startedAt); elapsed < timeout {
				t.Errorf("the commit was ambiguous after elapsed=%v, but can commit for timeout=%v", elapsed, timeout)
			}
		})
	}
}

func TestCloseWaitsForTheResponseToASentCommit(t *testing.T) {
	for name, commit := range commitAPIs {
		t.Run(name, func(t *testing.T) {
			cluster := startFakeCluster(t, "a")
			db := cluster.connect(t, Config{})
			cluster.scriptCommit(func(node *fakeNode, request *parakvv1.Request) *parakvv1.Response {
				go db.Close()
				for !errors.Is(dropValue(db.BeginTransaction(t.Context())), ErrClosed) {
					time.Sleep(time.Millisecond)
				}
				return respondWithSuccess(node, request)
			})
			testcheck.RequireNoError(t, dropValue(commit(t.Context(), db)))
			requireErrorIs(t, dropValue(commit(t.Context(), db)), ErrClosed)
		})
	}
}

func TestCloseResolvesACommitThatHasNoResponse(t *testing.T) {
	for name, commit := range commitAPIs {
		for outcome, expected := range map[parakvv1.Outcome]error{parakvv1.Outcome_OUTCOME_COMMITTED: nil, parakvv1.Outcome_OUTCOME_ABORTED: ErrClosed} {
			runSubtestInVirtualTime(t, name+"/"+outcome.String(), func(t *testing.T) {
				cluster := startFakeCluster(t, "a")
				db := cluster.connect(t, Config{TransactionTimeout: parakvv1.DefaultRequestTimeout})
				cluster.scriptCommit(runAndIgnore(func() { go db.Close() }), respondWithOutcome(outcome))
				requireErrorIs(t, dropValue(commit(t.Context(), db)), expected)
			})
		}
	}
}

func TestCloseNeedsNoNewConnectionForAnOutcome(t *testing.T) {
	for name, commit := range commitAPIs {
		runSubtestInVirtualTime(t, name, func(t *testing.T) {
			cluster, other := startFakeCluster(t, "a"), startFakeCluster(t, "a")
			other.id++
			db := cluster.connect(t, Config{TransactionTimeout: parakvv1.DefaultRequestTimeout})
			cluster.nodes[0].describedNode.Store(other.nodes[0]) // Every further handshake fails.
			cluster.scriptCommit(runAndIgnore(func() { go db.Close() }))
			testcheck.RequireNoError(t, dropValue(commit(t.Context(), db)))
		})
	}
}

func TestIDExpiresByItsDeadlineUnderSlowClusterTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := &connection{identity: &parakvv1.GetClusterResponse{ClusterId: 1, NodeId: 1}}
		c.clock.observe(fakeClusterMicroseconds << parakvv1.TimestampNodeBits)
		id := decodeID(t, c.createTransactionID(keyA, time.Now().Add(parakvv1.MaxTimeout)))
		if timeout, limit := time.Duration(id.DeadlineMicroseconds-fakeClusterMicroseconds)*time.Microsecond, parakvv1.MaxTimeout*99/100; timeout > limit {
			t.Errorf("the ID is valid for timeout=%v of cluster time, of which only %v may pass", timeout, limit)
		}
	})
}
