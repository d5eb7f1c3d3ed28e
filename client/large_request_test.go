package client

import (
	"context"
	"slices"
	"strings"
	"testing"
	"time"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/base/testcheck"
)

func TestLargeRequestKeepsNoTransactionOnASilentNode(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		cluster := startFakeCluster(t, "a", "b")
		db := cluster.connect(t, Config{Zone: "a", SilenceTimeout: 2 * time.Second})
		connection := findConnection(db, cluster.nodes[0].address.Address)
		connection.mutex.Lock()
		connection.largeSentBytes = 8 << 20
		connection.mutex.Unlock()
		cluster.nodes[0].silent.Store(true)
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		// The timeout is twice SilenceTimeout. As in monitorSilence, a stall of this process counts as one tick.
		go func() {
			defer cancel()
			for range 2 * silenceTickCount {
				_ = waitForTick(ctx, db.config.SilenceTimeout/silenceTickCount)
			}
		}()
		_, err := db.RunTransaction(ctx, func(txn *Transaction) error { return dropValue(txn.Get(ctx, keyA)) })
		testcheck.RequireNoError(t, err)
	})
}

func TestFailureOfSmallStepsKeepsRollbacksAndUploadingTransactions(t *testing.T) {
	c := newManualConnection()
	uploadingID, otherID := []byte("uploading"), []byte("other")
	var calls []*call
	for _, step := range []*parakvv1.TransactionStep{
		{TransactionId: otherID},
		{TransactionId: otherID, Action: &parakvv1.TransactionStep_Rollback{Rollback: &parakvv1.RollbackTransaction{}}},
		{TransactionId: uploadingID, Operations: []*parakvv1.Operation{{Value: make([]byte, largeRequestBytes)}}},
		{TransactionId: uploadingID},
	} {
		call, err := c.startCall(&parakvv1.Request{Body: &parakvv1.Request_Step{Step: step}})
		testcheck.RequireNoError(t, err)
		calls = append(calls, call)
	}
	c.failSmallSteps()
	requireEqual(t, "state of the small step", calls[0].state, callDropped)
	requireEqual(t, "request count", len(takeRequests(t, c)), len(calls)-1)
}

func TestReadFailsOverBehindAnUploadWithProgressFrames(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		cluster := startFakeCluster(t, "a", "b")
		db := cluster.connect(t, Config{Zone: "a", SilenceTimeout: 2 * time.Second})
		connection := findConnection(db, cluster.nodes[0].address.Address)
		connection.mutex.Lock()
		connection.largeSentBytes = 8 << 20
		connection.mutex.Unlock()
		cluster.nodes[0].silent.Store(true)
		ctx, cancel := context.WithTimeout(t.Context(), 10*db.config.SilenceTimeout)
		defer cancel()
		go simulateProgressFrames(ctx, connection)
		_, err := connection.roundTrip(ctx, &parakvv1.Request{Body: &parakvv1.Request_Get{Get: &parakvv1.GetRequest{Keys: [][]byte{keyA}}}})
		if err == nil || !strings.Contains(err.Error(), "behind a large request") {
			t.Fatalf("err=%v, expected a failover", err)
		}
		testcheck.RequireNoError(t, connection.ctx.Err())
	})
}

func simulateProgressFrames(ctx context.Context, connection *connection) {
	for sleepFor(ctx, 50*time.Millisecond) == nil {
		connection.receivedFrameCount.Add(1)
		connection.mutex.Lock()
		connection.countFrame(&parakvv1.ResponseFrame{})
		connection.mutex.Unlock()
	}
}

func TestUploadWithProgressFramesCountsAsContact(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		cluster := startFakeCluster(t, "a")
		db := cluster.connect(t, Config{SilenceTimeout: 8 * time.Second})
		connection := findConnection(db, cluster.nodes[0].address.Address)
		connection.mutex.Lock()
		connection.largeSentBytes = 8 << 20
		connection.mutex.Unlock()
		ctx, cancel := context.WithTimeout(t.Context(), 10*db.config.SilenceTimeout)
		defer cancel()
		go simulateProgressFrames(ctx, connection)
		for !connection.suspected.Load() {
			testcheck.RequireNoError(t, sleepFor(ctx, 10*time.Millisecond))
		}
		requireEqual(t, "hasResponsiveNode", db.pool.hasResponsiveNode(), true)
	})
}

func TestOnlyLargeBatchesQueueBehindTheUploadToADiscoveredNode(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		cluster := startFakeCluster(t, "a", "b")
		address := cluster.nodes[1].address.Address
		db := cluster.connect(t, Config{Endpoints: []string{cluster.nodes[0].address.Address}})
		cluster.nodes[0].stop()
		testcheck.RequireNoError(t, dropValue(db.Get(t.Context(), keyA)))
		uploading := findConnection(db, address)
		setLargeSentBytes := func(byteCount int) {
			uploading.mutex.Lock()
			defer uploading.mutex.Unlock()
			uploading.largeSentBytes = byteCount
		}
		setLargeSentBytes(8 << 20)
		waitUntil(t, "a second connection", func() bool {
			uploading.isBlockedByUpload.Store(true)
			return !uploading.isCurrent()
		})
		isQueuedBehindUpload := func(valueBytes int) bool {
			previousID := uploading.lastRequestID.Load()
			testcheck.RequireNoError(t, dropValue(db.Put(t.Context(), keyA, make([]byte, valueBytes))))
			return uploading.lastRequestID.Load() != previousID
		}
		requireEqual(t, "small batch is queued", isQueuedBehindUpload(1), false)
		requireEqual(t, "large batch is queued", isQueuedBehindUpload(largeRequestBytes), true)
		txn := beginTransaction(t, db)
		testcheck.RequireNoError(t, txn.Put(t.Context(), keyA, make([]byte, largeRequestBytes)))
		testcheck.RequireNoError(t, dropValue(txn.Commit(t.Context())))
		requireEqual(t, "large first step is queued", txn.steps.connection == uploading, true)
		setLargeSentBytes(0)
		requireEqual(t, "large batch is queued after the upload", isQueuedBehindUpload(largeRequestBytes), false)
	})
}

func TestAttemptTimeoutOfALargeBatchCoversItsUpload(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		cluster := startFakeCluster(t, "a")
		db := cluster.connect(t, Config{RequestTimeout: parakvv1.MaxTimeout})
		getTimeout := func(request *parakvv1.Request) time.Duration {
			return time.Duration(request.TimeoutMicroseconds) * time.Microsecond
		}
		cluster.scriptHandlers(func(node *fakeNode, request *parakvv1.Request) *parakvv1.Response {
			time.Sleep(getTimeout(request))
			return responseUnavailable(node, request)
		})
		testcheck.RequireNoError(t, dropValue(db.Put(t.Context(), keyA, make([]byte, largeRequestBytes))))
		testcheck.RequireNoError(t, dropValue(db.CommitBatch(t.Context(), slices.Repeat([]Operation{Put(keyA, make([]byte, 1<<20))}, 11)...)))
		for index, isLong := range []bool{false, true, true} {
			if timeout := getTimeout(cluster.listRequests(isBatch)[index].Request); (timeout > time.Minute) != isLong {
				t.Errorf("request %d has timeout=%v, expected is_long=%v", index, timeout, isLong)
			}
		}
	})
}

func TestAttemptTimeoutCoversEncodingOverheadAndEarlierRequests(t *testing.T) {
	t.Parallel()
	cluster := startFakeCluster(t, "a")
	db := cluster.connect(t, Config{RequestTimeout: parakvv1.MaxTimeout})
	connection := findConnection(db, cluster.nodes[0].address.Address)
	connection.mutex.Lock()
	connection.sent[connection.lastRequestID.Add(1)] = &call{requestBytes: 11 << 20, done: make(chan struct{}, 1)}
	connection.mutex.Unlock()
	testcheck.RequireNoError(t, dropValue(db.CommitBatch(t.Context(), slices.Repeat([]Operation{Add([]byte("a"), 1<<30)}, 10_000)...)))
	if timeout := time.Duration(cluster.listRequests(isBatch)[0].TimeoutMicroseconds) * time.Microsecond; timeout < time.Minute {
		t.Errorf("timeout=%v, expected over a minute", timeout)
	}
}

func TestConnectionWithAnOverlappingUploadIsNotReplacedUntilThatEnds(t *testing.T) {
	first := &connection{ctx: t.Context(), largeSentBytes: 1 << 20}
	second := &connection{node: &node{}, identity: &parakvv1.GetClusterResponse{}}
	second.node.uploadConnection.Store(first)
	second.isBlockedByUpload.Store(true)
	isReplaceable := func(largeSentBytes int) bool {
		second.largeSentBytes = largeSentBytes
		second.updateUploadOverlap()
		return second.checkReplacement(&parakvv1.ResponseFrame{}) == nil
	}
	requireEqual(t, "replaceable beside the first upload", isReplaceable(1<<20), false)
	first.largeSentBytes = 0
	requireEqual(t, "replaceable after the first upload", isReplaceable(1<<20), false)
	isReplaceable(0)
	requireEqual(t, "replaceable during a later upload", isReplaceable(1<<20), true)
}

func TestOverlappingUploadsGetNoThirdConnection(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		db, balancer := connectThroughLoadBalancer(t, startFakeCluster(t, "a"))
		for range 2 {
			connection := findConnection(db, balancer.address)
			connection.activeCallCount.Add(1)
			connection.mutex.Lock()
			connection.largeSentBytes = 8 << 20
			connection.mutex.Unlock()
			go simulateProgressFrames(t.Context(), connection)
			time.Sleep(3 * db.config.SilenceTimeout)
			requireEqual(t, "connection count", balancer.connectionCount.Load(), 2)
		}
	})
}
