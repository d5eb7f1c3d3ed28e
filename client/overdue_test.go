package client

import (
	"context"
	"testing"
	"time"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/base/testcheck"
)

const shortCommitTimeout = 500 * time.Millisecond

func countOverdueCommits(c *connection) int {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return len(c.overdueCommits)
}

func TestCommitTakesTheResponseThatItsNodeSendsAfterTheDeadline(t *testing.T) {
	for name, commit := range commitAPIs {
		t.Run(name, func(t *testing.T) {
			cluster := startFakeCluster(t, "a")
			db := cluster.connect(t, Config{})
			ctx, cancel := context.WithTimeout(t.Context(), shortCommitTimeout)
			defer cancel()
			cluster.scriptCommit(func(node *fakeNode, request *parakvv1.Request) *parakvv1.Response {
				<-ctx.Done()
				time.Sleep(200 * time.Millisecond)
				return respondWithSuccess(node, request)
			})
			result, err := commit(ctx, db)
			testcheck.RequireNoError(t, err)
			requireEqual(t, "commit timestamp", result.CommitTimestamp, fakeCommitTimestamp)
		})
	}
}

func TestOverdueCommitIsAmbiguousAfterLostContactOrTheOverrunLimit(t *testing.T) {
	for name, endWait := range map[string]func(*fakeCluster){
		"stopped node":   func(c *fakeCluster) { c.nodes[0].stop() },
		"silent node":    func(c *fakeCluster) { c.nodes[0].silent.Store(true) },
		"silent cluster": func(c *fakeCluster) { c.setSilent(true) },
		"overrun limit":  func(c *fakeCluster) { c.clusterMicroseconds.Add(uint64(testTimeout.Microseconds())) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster := startFakeCluster(t, "a", "b")
			db := cluster.connect(t, Config{Zone: "a", SilenceTimeout: defaultSilenceTimeout})
			connection := findConnection(db, cluster.nodes[0].address.Address)
			cluster.scriptCommit(runAndIgnore(func() {}))
			ctx, cancel := context.WithTimeout(t.Context(), shortCommitTimeout)
			defer cancel()
			results := make(chan error, 1)
			go func() { results <- dropValue(db.Put(ctx, keyA, someValue)) }()
			waitUntil(t, "an overdue commit", func() bool { return countOverdueCommits(connection) == 1 })
			endWait(cluster)
			requireErrorIs(t, requireErrorAs[*AmbiguousCommitError](t, <-results), context.DeadlineExceeded)
			if name == "silent cluster" || name == "overrun limit" {
				testcheck.RequireNoError(t, connection.ctx.Err())
			}
		})
	}
}

func TestClientIsLateUntilItSendsItsPingAndReadsTheResponse(t *testing.T) {
	c, peer := connectToManualPeer(t)
	isClientLate := func() bool { return c.sampleTraffic(true).isClientLate }

	c.requestPing()
	requireEqual(t, "late with an unsent ping", isClientLate(), true)
	testcheck.RequireNoError(t, c.sendQueued())
	requireEqual(t, "late with a sent ping", isClientLate(), false)
	testcheck.RequireNoError(t, dropValue(peer.Write(encodeFrame(nil, 0).bytes)))
	waitUntil(t, "an unread response", isClientLate)
	testcheck.RequireNoError(t, c.stream.receiveFrame(&parakvv1.ResponseFrame{}))
	requireEqual(t, "late after the read", isClientLate(), false)
}

func TestLargeRequestDoesNotExtendTheWaitOfAnOverdueCommit(t *testing.T) {
	t.Parallel()
	cluster := startFakeCluster(t, "a")
	db := cluster.connect(t, Config{SilenceTimeout: defaultSilenceTimeout})
	connection := findConnection(db, cluster.nodes[0].address.Address)
	connection.mutex.Lock()
	connection.largeSentBytes = 16 << 20
	connection.mutex.Unlock()
	cluster.scriptCommit(silenceNode)
	ctx, cancel := context.WithTimeout(t.Context(), shortCommitTimeout)
	defer cancel()
	requireErrorIs(t, requireErrorAs[*AmbiguousCommitError](t, dropValue(db.Put(ctx, keyA, someValue))), context.DeadlineExceeded)
	requireEqual(t, "the connection still waits for the large request", connection.ctx.Err() == nil, true)
}
