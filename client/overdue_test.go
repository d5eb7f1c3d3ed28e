package client

import (
	"context"
	"strings"
	"testing"
	"testing/synctest"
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
		runSubtestInVirtualTime(t, name, func(t *testing.T) {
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

func TestOverdueCommitIsAmbiguousOnlyWithoutContact(t *testing.T) {
	passResponseLimit := func(c *fakeCluster, _ *fakeNode) { c.clusterMicroseconds.Add(uint64(testTimeout.Microseconds())) }
	ignore := runAndIgnore(func() {})
	for name, test := range map[string]struct {
		injectFault func(c *fakeCluster, coordinator *fakeNode)
		onQueries   []fakeHandler
		isAmbiguous bool
	}{
		"stopped node":      {func(_ *fakeCluster, n *fakeNode) { n.stop() }, nil, false},
		"silent node":       {func(_ *fakeCluster, n *fakeNode) { n.silent.Store(true) }, nil, false},
		"stuck event loop":  {passResponseLimit, nil, false},
		"busy cluster":      {passResponseLimit, []fakeHandler{responseOverloaded, ignore, responseOverloaded, ignore, responseOverloaded}, false},
		"failover":          {passResponseLimit, []fakeHandler{responseUnavailable, ignore}, false},
		"unavailable group": {passResponseLimit, lastingOutage, true},
		"silent cluster":    {func(c *fakeCluster, _ *fakeNode) { c.setSilent(true) }, nil, true},
		"stopped cluster":   {func(c *fakeCluster, _ *fakeNode) { c.nodes[1].stop(); c.nodes[0].stop() }, nil, true},
	} {
		runSubtestInVirtualTime(t, name, func(t *testing.T) {
			cluster := startFakeCluster(t, "a", "b")
			db := cluster.connect(t, Config{Zone: "a", SilenceTimeout: 2 * time.Second})
			cluster.scriptCommit(ignore, test.onQueries...)
			ctx, cancel := context.WithTimeout(t.Context(), unresolvedCommitTimeout)
			defer cancel()
			results := make(chan error, 1)
			go func() { results <- dropValue(db.Put(ctx, keyA, someValue)) }()
			// The commit goes to zone b if the node in zone a is late with a ping response.
			waitUntil(t, "the commit", func() bool { return len(cluster.listRequests(isCommit)) > 0 })
			coordinator := cluster.listRequests(isCommit)[0].node
			connection := findConnection(db, coordinator.address.Address)
			waitUntil(t, "an overdue commit", func() bool { return countOverdueCommits(connection) == 1 })
			test.injectFault(cluster, coordinator)
			if err := <-results; !test.isAmbiguous {
				testcheck.RequireNoError(t, err)
			} else {
				requireErrorIs(t, requireErrorAs[*AmbiguousCommitError](t, err), context.DeadlineExceeded)
				requireEqual(t, "waited for MaxCommitOverrun", strings.Contains(err.Error(), "max_commit_overrun"), false)
			}
			if name == "silent cluster" || name == "stuck event loop" {
				testcheck.RequireNoError(t, connection.ctx.Err())
			}
		})
	}
}

func TestContactMonitorEndsOnlyTheWaitOfAnOverdueCommit(t *testing.T) {
	const timeout = 10 * time.Second
	for isSuspected, expected := range map[bool]time.Duration{true: timeout, false: timeout + parakvv1.MaxCommitOverrun} {
		synctest.Test(t, func(t *testing.T) {
			var p pool
			var n node
			n.connection.Store(&connection{})
			n.connection.Load().suspected.Store(isSuspected)
			p.routes.Store(&routeTable{fallback: []*node{&n}})
			startedAt := time.Now()
			err := p.monitorContact(t.Context(), func() bool { return time.Since(startedAt) >= timeout })
			requireEqual(t, "failed", err != nil, true)
			requireEqual(t, "wait", time.Since(startedAt).Round(time.Second), expected)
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
	runInVirtualTime(t, func(t *testing.T) {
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
	})
}

func TestLargeRequestKeepsNoSmallCallOnASilentNode(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		cluster := startFakeCluster(t, "a", "b")
		db := cluster.connect(t, Config{Zone: "a", SilenceTimeout: 2 * time.Second})
		connection := findConnection(db, cluster.nodes[0].address.Address)
		connection.mutex.Lock()
		connection.largeSentBytes = 8 << 20
		connection.mutex.Unlock()
		cluster.nodes[0].silent.Store(true)
		testcheck.RequireNoError(t, dropValue(db.Put(t.Context(), keyA, someValue)))
		requireEqual(t, "commit count", len(cluster.listRequests(isCommit)), 1)
		requireEqual(t, "the connection still waits for the large request", connection.ctx.Err() == nil, true)
	})
}

// The ticks of two connections have no fixed order, so one may have two ticks between two probes of the other.
func TestProbeLastsWhileAPingIsOutstanding(t *testing.T) {
	c, _ := connectToManualPeer(t)
	c.isProbed.Store(true)
	for range 2 {
		requireEqual(t, "probed with an outstanding ping", c.sampleTraffic(true).hasActiveCalls, true)
	}
	c.sampleTraffic(false)
	requireEqual(t, "probed after the response", c.sampleTraffic(false).hasActiveCalls, false)
}
