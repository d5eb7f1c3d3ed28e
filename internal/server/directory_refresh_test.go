package server_test

import (
	"testing"
	"time"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/admin/adminclient"
	"github.com/lemonfield-pay/parakv/internal/server/servertest"
)

func TestNodeFindsTheClusterAfterAllNodesThatItKnowsHaveLeft(t *testing.T) {
	t.Parallel()
	cluster := startClusterWithData(t, servertest.Options{RepairDelay: 2 * time.Second})
	addNode := func() (index int) {
		index, err := cluster.AddNode()
		requireNoError(t, err)
		connectNode(t, cluster.Endpoints[index]).requireValue(durableKey, "v")
		return index
	}
	absent := addNode()
	requireNoError(t, cluster.StopNode(absent))
	successors := []string{cluster.Endpoints[addNode()], cluster.Endpoints[addNode()], cluster.Endpoints[addNode()]}
	pool := &adminclient.Pool{}
	defer pool.Close()
	placement, initialIDs := pool.NewPlacement(successors), []uint32{1, 2, 3}
	for _, nodeID := range initialIDs {
		// A decommission is refused while a replica in another zone is behind.
		waitUntil(t, func() error {
			return placement.SetNodeState(t.Context(), nodeID, parakvv1.NodeState_NODE_STATE_DECOMMISSIONING)
		})
	}
	for _, nodeID := range initialIDs {
		requireNoError(t, placement.DecommissionNode(newTimeoutContext(t, time.Minute), nodeID, func(*parakvv1.NodeLayout) {}))
	}
	for index := range initialIDs {
		requireNoError(t, cluster.WaitForExit(index))
	}

	cluster.GetConfig(absent).JoinAddresses = successors[:1]
	requireNoError(t, cluster.RestartNode(absent))
	connectNode(t, cluster.Endpoints[absent]).requireValue(durableKey, "v")
}
