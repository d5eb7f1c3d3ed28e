package cli

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/lemonfield-pay/parakv/internal/base/testcheck"
	"github.com/lemonfield-pay/parakv/internal/server/servertest"
)

// waitForFile waits until the node's data directory has a file with name.
func (c commandCluster) waitForFile(index int, name string) {
	c.t.Helper()
	for deadline := time.Now().Add(time.Minute); ; time.Sleep(healthPollInterval) {
		if _, err := os.Stat(filepath.Join(c.GetConfig(index).DataDirectory, name)); err == nil || time.Now().After(deadline) {
			c.requireSuccess(err)
			return
		}
	}
}

// stopAndRemoveStore makes the node quarantine its log at its next start.
func (c commandCluster) stopAndRemoveStore(index int) {
	c.waitForFile(index, "peers.json")
	c.requireSuccess(errors.Join(c.StopNode(index), os.RemoveAll(filepath.Join(c.GetConfig(index).DataDirectory, "store"))))
}

func TestDecommissionedNodeWithDamagedDataDoesNotRejoin(t *testing.T) {
	cluster := commandCluster{t, servertest.StartCluster(t, servertest.Options{NodeCount: 4})}
	cluster.requireOutput(exitSuccess, "healthy", "status", "--window=0", "--wait-healthy=2m")
	cluster.stopAndRemoveStore(3)
	cluster.waitForOutput("is decommissioned", "node", "decommission", cluster.Endpoints[3])
	cluster.requireSuccess(cluster.RestartNode(3))
	cluster.waitForFile(3, "DECOMMISSIONED")
	cluster.requireSuccess(cluster.WaitForExit(3))
}

func TestAbandonedNodeWithDamagedDataDoesNotRejoin(t *testing.T) {
	cluster := commandCluster{t, servertest.StartCluster(t, servertest.Options{})}
	cluster.requireOutput(exitSuccess, "healthy", "status", "--window=0", "--wait-healthy=2m")
	cluster.stopAndRemoveStore(2)
	cluster.restartOnCopy(1)
	cluster.waitForOutput("no longer wait", "node", "abandon", cluster.Endpoints[2], "--accept-data-loss")
	cluster.requireSuccess(cluster.RestartNode(2))
	cluster.waitForFile(2, "ABANDONED")
	err := cluster.WaitForExit(2)
	if err == nil {
		t.Fatal("the node has exited without an error")
	}
	testcheck.CheckErrorText(t, err, "belongs to an abandoned node")
}

func TestForgottenNodeExitsAfterAnotherHasTakenItsID(t *testing.T) {
	cluster := commandCluster{t, servertest.StartCluster(t, servertest.Options{})}
	cluster.requireOutput(exitSuccess, "healthy", "status", "--window=0", "--wait-healthy=2m")
	applyToAll := func(action func(index int) error) {
		for index := range cluster.Endpoints {
			cluster.requireSuccess(action(index))
		}
	}
	joinNode := func() int {
		index, err := cluster.AddNode()
		cluster.requireSuccess(err)
		cluster.waitForFile(index, "peers.json")
		return index
	}
	applyToAll(cluster.StopNode)
	copies := []string{t.TempDir(), t.TempDir()}
	for index, path := range copies {
		cluster.requireSuccess(os.CopyFS(path, os.DirFS(cluster.GetConfig(index).DataDirectory)))
	}
	applyToAll(cluster.RestartNode)
	forgotten := joinNode()
	applyToAll(cluster.StopNode)
	for index, path := range copies {
		original := cluster.GetConfig(index).DataDirectory
		cluster.requireSuccess(errors.Join(os.RemoveAll(original), os.CopyFS(original, os.DirFS(path)), cluster.RestartNode(index)))
	}
	cluster.waitForOutput("1 of 3 nodes down", "status", "--window=0")
	cluster.waitForOutput("no longer wait", "node", "abandon", cluster.Endpoints[2], "--accept-data-loss")
	cluster.waitForReadiness(joinNode(), true)
	cluster.requireSuccess(cluster.RestartNode(forgotten))
	testcheck.CheckErrorText(t, cluster.WaitForExit(forgotten), "an abandonment lost")
}
