package client

import (
	"context"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/base/testcheck"
)

func TestCallThatASlowNodeLeavesOutstandingMovesToAnotherNode(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		cluster := startFakeCluster(t, "a", "b")
		db := cluster.connect(t, Config{Zone: "a", SilenceTimeout: 400 * time.Millisecond})
		cluster.setHandler(func(node *fakeNode, request *parakvv1.Request) *parakvv1.Response {
			if node != cluster.nodes[0] {
				return respondWithSuccess(node, request)
			}
			node.isSlow.Store(true) // It keeps responding to pings.
			return nil
		})
		requireEqual(t, "node", readAndGetNode(t, cluster, db), cluster.nodes[1])
	})
}

func TestTransactionStaysOnASlowNodeWhileThatResponds(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		const stepTime, answeredStepCount = 30 * time.Millisecond, 40
		cluster := startFakeCluster(t, "a", "b")
		txn := beginTransaction(t, cluster.connect(t, Config{Zone: "a", SilenceTimeout: 400 * time.Millisecond}))
		var stepCount atomic.Int32
		cluster.setHandler(func(node *fakeNode, request *parakvv1.Request) *parakvv1.Response {
			node.isSlow.Store(node == cluster.nodes[0])
			if stepCount.Add(1) > answeredStepCount {
				return nil
			}
			time.Sleep(stepTime)
			return respondWithSuccess(node, request)
		})
		for range answeredStepCount {
			testcheck.RequireNoError(t, dropValue(txn.Get(t.Context(), keyA)))
		}
		if err := dropValue(txn.Get(t.Context(), keyA)); err == nil || !strings.Contains(err.Error(), "the node is slow") {
			t.Errorf("error=%v of the step without a response, expected the node's slowness", err)
		}
	})
}

func TestCallLeavesASlowNodeThatPausesBeforeItsSilenceTimeout(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		cluster := startFakeCluster(t, "a", "b")
		db := cluster.connect(t, Config{Zone: "a", SilenceTimeout: time.Second})
		connection := findConnection(db, cluster.nodes[0].address.Address)
		cluster.setHandler(func(node *fakeNode, request *parakvv1.Request) *parakvv1.Response {
			if node == cluster.nodes[0] {
				node.silent.Store(true)
				connection.node.isSlow.Store(true) // This starts no timer.
			}
			return respondWithSuccess(node, request)
		})
		requireEqual(t, "node", readAndGetNode(t, cluster, db), cluster.nodes[1])
		if cause := context.Cause(connection.ctx); !strings.Contains(cause.Error(), "the node is slow") {
			t.Errorf("cause=%v, expected the node's slowness and not its silence", cause)
		}
	})
}

func TestSlowNodeGetsRequestsOnlyWithoutAnotherActiveNode(t *testing.T) {
	cluster := startFakeCluster(t, "a", "b", "c")
	slow, remote := cluster.nodes[0], cluster.nodes[1]
	cluster.nodes[2].address.Draining = true
	db := cluster.connect(t, Config{Zone: "a"})
	slow.isSlow.Store(true)
	requireEqual(t, "node before its first slow frame", readAndGetNode(t, cluster, db), slow)
	for range 20 {
		requireEqual(t, "node", readAndGetNode(t, cluster, db), remote)
	}

	remote.stop()
	requireEqual(t, "node without an alternative", readAndGetNode(t, cluster, db), slow)
	slow.isSlow.Store(false)
	readAndGetNode(t, cluster, db)
	remote.restart()
	waitUntil(t, "the reconnection", func() bool { return findConnection(db, remote.address.Address) != nil })
	requireEqual(t, "node after its recovery", readAndGetNode(t, cluster, db), slow)
}

func TestLockWaitOnASlowNodeThatRespondsEndsNoTransaction(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		const stepTime, stepCount = 30 * time.Millisecond, 60
		cluster := startFakeCluster(t, "a", "b")
		client := cluster.connect(t, Config{Zone: "a", SilenceTimeout: 400 * time.Millisecond})
		active, waiting := beginTransaction(t, client), beginTransaction(t, client)
		testcheck.RequireNoError(t, dropValue(active.Get(t.Context(), keyA))) // The first step selects the node.
		var requestCount atomic.Int32
		cluster.setHandler(func(node *fakeNode, request *parakvv1.Request) *parakvv1.Response {
			if node.isSlow.Store(node == cluster.nodes[0]); node == cluster.nodes[0] && requestCount.Add(1) <= 2 {
				return nil
			}
			return respondWithSuccess(node, request)
		})
		getResult, stepResult := make(chan error, 1), make(chan error, 1)
		go func() { getResult <- dropValue(client.Get(t.Context(), keyA)) }()
		go func() { stepResult <- dropValue(waiting.Get(t.Context(), keyA)) }()
		for range stepCount {
			time.Sleep(stepTime)
			testcheck.RequireNoError(t, dropValue(active.Get(t.Context(), keyA)))
		}
		if len(getResult) != 1 || len(stepResult) != 0 {
			t.Fatalf("ended_get_count=%d and ended_step_count=%d, expected 1 and 0", len(getResult), len(stepResult))
		}
		testcheck.RequireNoError(t, <-getResult)
		if err := <-stepResult; err == nil || !strings.Contains(err.Error(), "the node is slow") {
			t.Errorf("error=%v of the step once the node answers nothing, expected the node's slowness", err)
		}
	})
}
