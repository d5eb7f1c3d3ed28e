package client

import "testing"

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
