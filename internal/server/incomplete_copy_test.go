package server_test

import (
	"os"
	"path/filepath"
	"testing"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/server/servertest"
)

func TestIncompleteCopyWithoutAListOfFilesIsRejectedUntilItIsRepeated(t *testing.T) {
	cluster, _ := stopClusterWithTables(t)
	restartAllNodes(t, cluster)
	requireNoError(t, cluster.WaitUntilReady())
	original := cluster.GetConfig(0).DataDirectory
	// A kill leaves the inventory of the running node.
	killedInventory, _ := os.ReadFile(filepath.Join(original, "INVENTORY"))
	tableName, copied := filepath.Base(stopNodeAndFindTable(t, cluster, 0)), original+"-copy"
	cluster.GetConfig(0).DataDirectory = copied
	copyOriginal := func(inventory []byte) {
		requireNoError(t, os.RemoveAll(copied))
		synchronizeDirectory(t, original, copied, skipNoFile)
		requireNoError(t, os.WriteFile(filepath.Join(copied, "INVENTORY"), inventory, 0o600))
	}
	for _, test := range []struct {
		inventory                    []byte
		missingPattern, expectedText string
	}{
		{killedInventory, "store/" + tableName, tableName},
		{nil, "store/" + tableName, tableName},
		{killedInventory, "store/MANIFEST-*", "MANIFEST-"},
		{killedInventory, "store", "no store"},
		{killedInventory, "store/*", "no node identity"},
		{killedInventory, "[a-z]*", "no node identity"},
		{killedInventory, "log", "no log"},
		{killedInventory, "log/*", "no log"},
		{killedInventory, "log/*.segment", ".segment is missing"},
	} {
		copyOriginal(test.inventory)
		paths, err := filepath.Glob(filepath.Join(copied, test.missingPattern))
		requireNoError(t, err)
		for _, path := range paths {
			requireNoError(t, os.RemoveAll(path))
		}
		for range 2 {
			requireNoError(t, cluster.RestartNode(0))
			err = cluster.WaitForExit(0)
			requireErrorText(t, err, "is an incomplete copy")
			requireErrorText(t, err, test.expectedText)
		}
	}
	copyOriginal(killedInventory)
	requireNoError(t, cluster.RestartNode(0))
	connectNode(t, cluster.Endpoints[0]).requireValue(durableKey, storedValue)
	connectNode(t, cluster.Endpoints[0]).waitForStatus(func(status *parakvv1.GetNodeStatusResponse) bool { return status.NodeId <= 3 && !status.HasLostRows })

	// A copy that has run is an original, whose node replaces itself.
	requireNoError(t, os.Remove(stopNodeAndFindTable(t, cluster, 0)))
	requireNoError(t, cluster.RestartNode(0))
	connectNode(t, cluster.Endpoints[0]).waitForStatus(func(status *parakvv1.GetNodeStatusResponse) bool { return status.NodeId > 3 })
}

func TestCopyOfAnUninitializedNodeIsAccepted(t *testing.T) {
	cluster := servertest.StartCluster(t, servertest.Options{Uninitialized: true})
	requireNoError(t, cluster.StopNode(0))
	original := cluster.GetConfig(0).DataDirectory
	synchronizeDirectory(t, original, original+"-copy", skipNoFile)
	cluster.GetConfig(0).DataDirectory = original + "-copy"
	requireNoError(t, cluster.RestartNode(0))
	requireNoError(t, getError(connectNode(t, cluster.Endpoints[0]).Initialize(t.Context(), &parakvv1.InitializeRequest{NodeCount: 3, RangeCount: 1})))
}
