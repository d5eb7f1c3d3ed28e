package client

import (
	"context"
	"strings"
	"testing"
	"time"

	"github.com/lemonfield-pay/parakv/internal/base/testcheck"
)

// readAndGetNode returns the node that served a read.
func readAndGetNode(t *testing.T, cluster *fakeCluster, db *DB) *fakeNode {
	testcheck.RequireNoError(t, dropValue(db.Get(t.Context(), keyA)))
	requests := cluster.listRequests(isAnyRequest)
	return requests[len(requests)-1].node
}

func TestRequestsSpreadOverDiscoveredNodesOfTheZone(t *testing.T) {
	for zone, expectedCount := range map[string]int{"b": 3, "": 5, "absent": 5} {
		cluster := startFakeCluster(t, "a", "b", "b", "b", "c")
		db := cluster.connect(t, Config{Endpoints: []string{cluster.nodes[0].address.Address}, Zone: zone})
		used := map[*fakeNode]bool{}
		waitUntil(t, "reads on every expected node", func() bool {
			node := readAndGetNode(t, cluster, db)
			if zone == "b" {
				requireEqual(t, "zone", node.address.Zone, "b")
			}
			used[node] = true
			return len(used) == expectedCount
		})
	}
}

func TestDrainingNodeGetsRequestsOnlyWithoutAnotherNode(t *testing.T) {
	cluster := startFakeCluster(t, "a", "b")
	cluster.nodes[0].address.Draining = true
	db := cluster.connect(t, Config{Zone: "a"})
	for range 20 {
		requireEqual(t, "node", readAndGetNode(t, cluster, db), cluster.nodes[1])
	}
	cluster.nodes[1].stop()
	requireEqual(t, "node", readAndGetNode(t, cluster, db), cluster.nodes[0])
}

func TestDisableDiscoveryUsesOnlyEndpoints(t *testing.T) {
	cluster := startFakeCluster(t, "a", "b", "b")
	endpoints := []string{cluster.nodes[0].address.Address, cluster.nodes[1].address.Address}
	db := cluster.connect(t, Config{Endpoints: endpoints, Zone: "b", DisableDiscovery: true})
	for range 50 {
		requireEqual(t, "node", readAndGetNode(t, cluster, db), cluster.nodes[1])
	}
	requireEqual(t, "frames at the unlisted node", cluster.nodes[2].frameCount.Load(), 0)
}

func TestEndpointReplacesTheAdvertisedAddressOfItsNode(t *testing.T) {
	cluster := startFakeCluster(t, "a")
	alias := strings.Replace(cluster.nodes[0].address.Address, "127.0.0.1", "localhost", 1)
	routes := cluster.connect(t, Config{Endpoints: []string{alias}, Zone: "a"}).pool.routes.Load()
	requireEqual(t, "route count", len(routes.preferred)+len(routes.fallback), 1)
	requireEqual(t, "address", routes.preferred[0].address, alias)
}

func TestSuspectedNodeGetsRequestsOnlyAsLastResort(t *testing.T) {
	cluster := startFakeCluster(t, "a", "b")
	db := cluster.connect(t, Config{Zone: "a", SilenceTimeout: 5 * time.Minute})
	findConnection(db, cluster.nodes[0].address.Address).suspected.Store(true)
	requireEqual(t, "node while suspected", readAndGetNode(t, cluster, db), cluster.nodes[1])
	cluster.nodes[1].stop()
	requireEqual(t, "node without an alternative", readAndGetNode(t, cluster, db), cluster.nodes[0])
}

func TestNodeThatRejectedWhatAnotherServedIsDemotedWithinItsZone(t *testing.T) {
	cluster := startFakeCluster(t, "a", "a", "b")
	db := cluster.connect(t, Config{Zone: "a"})
	cluster.scriptHandlers(responseUnavailable)
	serving := readAndGetNode(t, cluster, db)
	for range 50 {
		requireEqual(t, "node", readAndGetNode(t, cluster, db), serving)
	}
	serving.stop()
	waitUntil(t, "the disconnection", func() bool { return findConnection(db, serving.address.Address) == nil })
	requireEqual(t, "zone without an alternative", readAndGetNode(t, cluster, db).address.Zone, "a")
}

func TestRestartedNodeIsUsedWithItsNewIncarnation(t *testing.T) {
	cluster := startFakeCluster(t, "a", "b")
	db := cluster.connect(t, Config{Endpoints: []string{cluster.nodes[0].address.Address}, Zone: "a"})
	cluster.nodes[0].stop()
	requireEqual(t, "node during the outage", readAndGetNode(t, cluster, db), cluster.nodes[1])
	cluster.nodes[0].restart()
	waitUntil(t, "a read on the restarted node", func() bool { return readAndGetNode(t, cluster, db) == cluster.nodes[0] })
	result, err := db.Put(t.Context(), keyA, someValue)
	testcheck.RequireNoError(t, err)
	requireEqual(t, "incarnation", decodeID(t, result.TransactionID).Incarnation, 2)
}

func TestNodeOfAnotherClusterIsRejected(t *testing.T) {
	cluster, other := startFakeCluster(t, "a"), startFakeCluster(t, "a")
	other.id++
	other.nodes[0].stop()
	db, err := Connect(t.Context(), Config{Endpoints: []string{cluster.nodes[0].address.Address, other.nodes[0].address.Address}})
	testcheck.RequireNoError(t, err)
	defer db.Close()
	other.nodes[0].restart()
	waitUntil(t, "the refusal", func() bool {
		return strings.Contains(db.pool.describeNoConnection(context.Canceled).Error(), "cluster_id=")
	})
	for range 50 {
		testcheck.RequireNoError(t, dropValue(db.Get(t.Context(), keyA)))
	}
	requireEqual(t, "requests to the other cluster", len(other.listRequests(isAnyRequest)), 0)
}

func TestConnectFailsWhenItsContextEnds(t *testing.T) {
	cluster := startFakeCluster(t, "a")
	cluster.nodes[0].silent.Store(true)
	_, err := Connect(t.Context(), Config{Endpoints: []string{cluster.nodes[0].address.Address}, RequestTimeout: 10 * time.Millisecond})
	requireErrorIs(t, err, ErrUnavailable)
	requireErrorIs(t, err, context.DeadlineExceeded)
}

func TestConnectRejectsInvalidConfig(t *testing.T) {
	endpoints := []string{startFakeCluster(t, "a").nodes[0].address.Address}
	for expected, config := range map[string]Config{
		"Endpoints is empty":        {},
		`endpoint="localhost"`:      {Endpoints: []string{"localhost"}},
		"CommitProtocol=7":          {Endpoints: endpoints, CommitProtocol: 7},
		"RequestTimeout=-1s":        {Endpoints: endpoints, RequestTimeout: -time.Second},
		"TransactionTimeout=1h0m0s": {Endpoints: endpoints, TransactionTimeout: time.Hour},
	} {
		_, err := Connect(t.Context(), config)
		requireErrorIs(t, err, ErrInvalidArgument)
		requireEqual(t, "error names "+expected, strings.Contains(err.Error(), expected), true)
	}
}

func TestCallsAfterCloseFail(t *testing.T) {
	db := startFakeCluster(t, "a").connect(t, Config{})
	testcheck.RequireNoError(t, db.Close())
	requireErrorIs(t, dropValue(db.Get(t.Context(), keyA)), ErrClosed)
	requireErrorIs(t, dropValue(db.Put(t.Context(), keyA, someValue)), ErrClosed)
	requireErrorIs(t, dropValue(db.BeginTransaction(t.Context())), ErrClosed)
}

func TestFailedHandshakeDoesNotChooseTheCluster(t *testing.T) {
	cluster, other := startFakeCluster(t, "a"), startFakeCluster(t, "a")
	other.id++
	other.nodes[0].stop()
	// Both endpoints fail their handshakes with the description of other.
	cluster.nodes[0].describedNode.Store(other.nodes[0])
	p := newPool(&Config{Endpoints: []string{cluster.nodes[0].address.Address, other.nodes[0].address.Address}, SilenceTimeout: testTimeout})
	defer p.close()
	hasFailure := func(text string) bool {
		return strings.Contains(p.describeNoConnection(context.Canceled).Error(), text)
	}
	waitUntil(t, "a failed handshake", func() bool { return hasFailure("last failure") })
	cluster.nodes[0].describedNode.Store(nil)
	waitUntil(t, "a connection or its rejection", func() bool { return p.hasResponsiveNode() || hasFailure(", expected ") })
	requireEqual(t, "connected", p.hasResponsiveNode(), true)
	requireEqual(t, "cluster ID", (&DB{pool: p}).GetClusterID(), cluster.id)
}
