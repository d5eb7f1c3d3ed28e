package client

import (
	"testing"
	"time"
)

func TestReadLeavesASilentNodeEarlyOnlyIfItIsListedAsFailed(t *testing.T) {
	for failedNodeID, expectedIsEarly := range map[uint32]bool{0: false, 1: true, 3: false} {
		runInVirtualTime(t, func(t *testing.T) {
			cluster := startFakeCluster(t, "a", "b")
			db := cluster.connect(t, Config{Zone: "a", SilenceTimeout: defaultSilenceTimeout})
			cluster.nodes[0].silent.Store(true)
			cluster.failedNodeID.Store(failedNodeID)
			start := time.Now()
			requireEqual(t, "zone", readAndGetNode(t, cluster, db).address.Zone, "b")
			requireEqual(t, "is_early", time.Since(start) < defaultSilenceTimeout*3/4, expectedIsEarly)
		})
	}
}

func TestRespondingNodeKeepsItsConnectionWhileItIsListedAsFailed(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		cluster := startFakeCluster(t, "a", "b")
		db := cluster.connect(t, Config{Zone: "a", SilenceTimeout: defaultSilenceTimeout})
		initial := findConnection(db, cluster.nodes[0].address.Address)
		cluster.failedNodeID.Store(1)
		for range 100 {
			requireEqual(t, "zone", readAndGetNode(t, cluster, db).address.Zone, "a")
			time.Sleep(defaultSilenceTimeout / 40)
		}
		requireEqual(t, "connection", findConnection(db, cluster.nodes[0].address.Address), initial)
	})
}
