package client

import (
	"testing"
	"time"
)

func makeLoadedNode(loadPercent uint32) *node {
	n, c := &node{}, &connection{}
	c.loadPercent.Store(loadPercent)
	n.connection.Store(c)
	return n
}

func TestRequestsReturnToTheirZoneAtThePaceThatItsLoadAllows(t *testing.T) {
	for name, test := range map[string]struct {
		zonePercent, fallbackPercent uint32
		expectedUpdateCount          int
	}{
		"light load":              {0, lightLoadPercent - 1, 0},
		"spare capacity":          {fullLoadPercent - 1, 300, 100 / returnStepPercent},
		"fully loaded first node": {fullLoadPercent, 300, 100 / loadedReturnStepPercent},
	} {
		t.Run(name, func(t *testing.T) {
			var z zoneReturn
			local := makeLoadedNode(test.zonePercent)
			routes := &routeTable{preferred: []*node{local}, fallback: []*node{makeLoadedNode(test.fallbackPercent)}}
			local.isSlow.Store(true)
			z.updateShare(routes)
			local.isSlow.Store(false)
			updateCount := 0
			for ; z.divertedPercent.Load() > 0 && updateCount <= 100; updateCount++ {
				z.updateShare(routes)
			}
			requireEqual(t, "update_count", updateCount, test.expectedUpdateCount)
		})
	}
}

func TestReturningZoneSharesRequestsWithOtherZonesAtFirst(t *testing.T) {
	cluster := startFakeCluster(t, "a", "b")
	db := cluster.connect(t, Config{Endpoints: []string{cluster.nodes[0].address.Address}, Zone: "a", SilenceTimeout: time.Second}) // Only a ping shows the end of its slowness.
	for _, node := range cluster.nodes {
		node.loadPercent.Store(fullLoadPercent - 1)
	}
	countLocalReads := func() (count int) {
		for range 20 {
			if readAndGetNode(t, cluster, db) == cluster.nodes[0] {
				count++
			}
		}
		return count
	}
	cluster.nodes[0].isSlow.Store(true)
	waitUntil(t, "all requests are diverted", func() bool { return countLocalReads() == 0 && db.pool.zoneReturn.divertedPercent.Load() == 100 })
	cluster.nodes[0].isSlow.Store(false)
	mixedBatchCount := 0
	waitUntil(t, "all requests have returned", func() bool {
		count := countLocalReads()
		if count > 0 && count < 20 {
			mixedBatchCount++
		}
		return count == 20 && db.pool.zoneReturn.divertedPercent.Load() == 0
	})
	// A return at one instant falls within one batch.
	requireEqual(t, "has_several_mixed_batches", mixedBatchCount > 1, true)
}
