package client

import (
	"context"
	"strings"
	"testing"
	"time"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/base/testcheck"
)

func TestTransactionIDNamesTheNodeOfTheStreamBehindALoadBalancer(t *testing.T) {
	cluster := startFakeCluster(t, "a", "b")
	backend := cluster.nodes[0]
	backend.incarnation.Store(7)
	backend.describedNode.Store(cluster.nodes[1])
	db := cluster.connect(t, Config{Endpoints: []string{backend.address.Address}, DisableDiscovery: true})
	for name, commit := range commitAPIs {
		result, err := commit(t.Context(), db)
		testcheck.RequireNoError(t, err)
		id := decodeID(t, result.TransactionID)
		requireEqual(t, name+" node_id", id.NodeID, backend.address.NodeId)
		requireEqual(t, name+" incarnation", id.Incarnation, 7)
	}
}

func TestDrainingNodeIsAvoidedUnderAnotherName(t *testing.T) {
	cluster := startFakeCluster(t, "a", "b")
	cluster.nodes[0].address.Draining = true
	alias := strings.Replace(cluster.nodes[0].address.Address, ":", ":0", 1)
	db := cluster.connect(t, Config{Zone: "a", Endpoints: []string{alias, cluster.nodes[1].address.Address}})
	requireEqual(t, "zone", readAndGetNode(t, cluster, db).address.Zone, "b")
}

func TestDrainingNodeIsAvoidedWithoutDiscoveryUntilItIsActive(t *testing.T) {
	cluster := startFakeCluster(t, "a", "b")
	db := cluster.connect(t, Config{Zone: "a", DisableDiscovery: true})
	cluster.nodes[0].isDraining.Store(true)
	readAndGetNode(t, cluster, db)
	requireEqual(t, "zone during the drain", readAndGetNode(t, cluster, db).address.Zone, "b")
	cluster.nodes[0].isDraining.Store(false)
	findConnection(db, cluster.nodes[0].address.Address).requestPing()
	waitUntil(t, "a read in zone a", func() bool { return readAndGetNode(t, cluster, db) == cluster.nodes[0] })
}

func TestRetriesLeaveAZoneWhoseNodesAllRefuse(t *testing.T) {
	cluster := startFakeCluster(t, "a", "a", "a", "b")
	cluster.setHandler(func(node *fakeNode, request *parakvv1.Request) *parakvv1.Response {
		if node.address.Zone == "a" {
			return responseUnavailable(node, request)
		}
		return respondWithSuccess(node, request)
	})
	db := cluster.connect(t, Config{Zone: "a"})
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
	defer cancel()
	result, err := db.Put(ctx, keyA, someValue)
	testcheck.RequireNoError(t, err)
	requireEqual(t, "attempt count", result.AttemptCount, 3)
}

func TestShardedScanFitsInALowCallLimit(t *testing.T) {
	cluster := startFakeCluster(t, "a")
	cluster.setHandler(func(node *fakeNode, request *parakvv1.Request) *parakvv1.Response {
		time.Sleep(time.Millisecond)
		return respondWithSuccess(node, request)
	})
	prefix, err := NewShardedPrefix([]byte("audit/"), MaxShardCount)
	testcheck.RequireNoError(t, err)
	for _, limit := range []int{1, 16} {
		db := cluster.connect(t, Config{MaxConcurrentCalls: limit})
		testcheck.RequireNoError(t, dropValue(db.ScanShardedPage(t.Context(), prefix, Span{}, ScanOptions{})))
	}
}

func TestHandshakePassesOverOneBackendOfARoundRobinLoadBalancer(t *testing.T) {
	for _, backendCount := range []int64{2, 3} {
		cluster := startFakeCluster(t, "a")
		cluster.nodes[0].backendCount.Store(backendCount)
		testcheck.RequireNoError(t, dropValue(cluster.connect(t, Config{}).Put(t.Context(), keyA, someValue)))
	}
}

func TestEndpointThatRefusesStreamsStillNamesTheOtherNodes(t *testing.T) {
	cluster := startFakeCluster(t, "a", "b")
	cluster.nodes[0].stop()
	db, err := Connect(t.Context(), Config{Endpoints: []string{cluster.nodes[0].address.Address}, RequestTimeout: testTimeout})
	testcheck.RequireNoError(t, err)
	defer db.Close()
	requireEqual(t, "node", readAndGetNode(t, cluster, db), cluster.nodes[1])
}

func TestReverseScanPutsTheRecordAtTheEndOfItsSpan(t *testing.T) {
	txn := beginTransaction(t, startFakeCluster(t, "a").connect(t, Config{}))
	testcheck.RequireNoError(t, dropValue(txn.scanPage(t.Context(), Span{Start: keyA, End: keyC}, ScanOptions{Reverse: true})))
	if key := string(decodeID(t, txn.steps.id).RecordKey); key <= "bz" || key >= "c" {
		t.Errorf("record_key=%q, expected one just below %q", key, keyC)
	}
}
