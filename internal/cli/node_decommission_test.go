package cli

import (
	"errors"
	"testing"

	"github.com/lemonfield-pay/parakv/internal/server"
	"github.com/lemonfield-pay/parakv/internal/server/servertest"
)

func TestNodeThatWasDecommissionedWhileDownKeepsItsData(t *testing.T) {
	cluster := commandCluster{t, servertest.StartCluster(t, servertest.Options{})}
	added, err := cluster.AddNode()
	cluster.requireSuccess(err)
	cluster.waitForOutput("4, 0 unreachable", "status", "--window=0")
	cluster.requireOutput(exitSuccess, "healthy", "status", "--window=0", "--wait-healthy=2m")
	leaving := added - 3 // It has the zone of the added node.
	cluster.requireSuccess(cluster.StopNode(leaving))
	cluster.waitForOutput("is decommissioned", "node", "decommission", cluster.Endpoints[leaving])

	cluster.requireSuccess(errors.Join(cluster.RestartNode(leaving), cluster.WaitForExit(leaving)))
	if !server.IsDecommissioned(cluster.GetConfig(leaving).DataDirectory) {
		t.Fatal("the node exited without marking its data directory as decommissioned")
	}
	cluster.requireStoredData(leaving)
}
