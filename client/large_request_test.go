package client

import (
	"context"
	"slices"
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
	c.failSmallCalls()
	requireEqual(t, "state of the small step", calls[0].state, callDropped)
	requireEqual(t, "request count", len(takeRequests(t, c)), len(calls)-1)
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
