package client

import (
	"maps"
	"slices"
	"testing"
)

func TestCoordinatorSetGrowsAtOnceAndShrinksLate(t *testing.T) {
	var set coordinatorSet
	for _, phase := range []struct{ totalPercent, updateCount, expectedSize int }{
		{360, 1, 4}, {401, 1, 5}, {330, 10 * shrinkUpdateCount, 5}, {200, shrinkUpdateCount - 1, 5}, {330, 1, 5}, {200, shrinkUpdateCount - 1, 5}, {200, 1, 3},
	} {
		for range phase.updateCount {
			set.observeLoad(phase.totalPercent)
		}
		if set.size != phase.expectedSize {
			t.Fatalf("phase=%+v: size=%d", phase, set.size)
		}
	}
}

func TestRequestsGoToTheFirstHealthyRanksThatTheLoadNeeds(t *testing.T) {
	cluster := startFakeCluster(t, "a", "a", "a", "a", "a", "a", "b")
	for index, node := range cluster.nodes {
		node.address.CoordinatorRank = uint32(max(6-index, 1))
	}
	db := cluster.connect(t, Config{Endpoints: []string{cluster.nodes[0].address.Address}, Zone: "a"})
	waitForRanks := func(description string, expected ...uint32) {
		waitUntil(t, description, func() bool {
			ranks := map[uint32]bool{}
			for range 100 {
				node := readAndGetNode(t, cluster, db)
				requireEqual(t, "zone", node.address.Zone, "a")
				ranks[node.address.CoordinatorRank] = true
			}
			return slices.Equal(slices.Sorted(maps.Keys(ranks)), expected)
		})
	}
	waitForRanks("the smallest set", 1, 2)
	waitUntil(t, "a connection to the next node", func() bool { return findConnection(db, cluster.nodes[3].address.Address) != nil })
	cluster.nodes[5].loadPercent.Store(350)
	waitForRanks("a set for the load", 1, 2, 3, 4)
	cluster.nodes[4].isSlow.Store(true)
	waitForRanks("a set without the slow node", 1, 3, 4, 5)
	cluster.nodes[5].loadPercent.Store(0)
	waitForRanks("a set that has shrunk", 1, 3)
}
