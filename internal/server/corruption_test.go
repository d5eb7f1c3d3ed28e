package server_test

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/base/testcheck"
	"github.com/lemonfield-pay/parakv/internal/server/servertest"
)

var storedValue = testcheck.MakeRandomText(0, 1300)

// stopClusterWithTables returns a stopped cluster and, for each node, the table in
// which durableKey has storedValue.
func stopClusterWithTables(t *testing.T) (*servertest.Cluster, []string) {
	return stopClusterWithOptionsAndTables(t, servertest.Options{})
}

func stopClusterWithOptionsAndTables(t *testing.T, options servertest.Options) (*servertest.Cluster, []string) {
	cluster := servertest.StartCluster(t, options)
	tables := make([]string, len(cluster.Endpoints))
	// A start flushes the rows of the last checkpoint only, so the write buffers must fill.
	for index := range cluster.Endpoints {
		requireNoError(t, cluster.StopNode(index))
		cluster.GetConfig(index).MemtableBytes = 1 << 20
	}
	restartAllNodes(t, cluster)
	node := connectNode(t, cluster.Endpoints[0])
	node.commitPuts(makePut(durableKey, storedValue))
	for index := range 3 {
		node.commitPuts(makePut(fmt.Appendf(nil, "durable/%d", index), testcheck.MakeRandomText(1+index, 500<<10)))
	}
	for index := range tables {
		waitUntil(t, func() error {
			_, err := findStoredTable(cluster, index)
			return err
		})
	}
	for index := range tables {
		tables[index] = stopNodeAndFindTable(t, cluster, index)
	}
	return cluster, tables
}

// findStoredTable returns the newest table with parity that has storedValue. An older one is the input of a merge.
func findStoredTable(cluster *servertest.Cluster, index int) (string, error) {
	paths, _ := filepath.Glob(filepath.Join(cluster.GetConfig(index).DataDirectory, "store", "*.sst.parity"))
	for _, path := range slices.Backward(paths) {
		path = strings.TrimSuffix(path, ".parity")
		if content, _ := os.ReadFile(path); bytes.Contains(content, []byte(storedValue)) {
			return path, nil
		}
	}
	return "", fmt.Errorf("node_index=%d has no table with parity and the value", index)
}

func stopNodeAndFindTable(t *testing.T, cluster *servertest.Cluster, index int) string {
	requireNoError(t, cluster.StopNode(index))
	path, err := findStoredTable(cluster, index)
	requireNoError(t, err)
	return path
}

func restartAllNodes(t *testing.T, cluster *servertest.Cluster) {
	for index := range cluster.Endpoints {
		requireNoError(t, cluster.RestartNode(index))
	}
}

func TestBitErrorsOnAllNodesAreRepaired(t *testing.T) {
	cluster, tables := stopClusterWithTables(t)
	for index, path := range tables {
		content, err := os.ReadFile(path)
		requireNoError(t, err)
		content[bytes.Index(content, []byte(storedValue))+index] ^= 1
		requireNoError(t, os.WriteFile(path, content, 0o600))
	}
	restartAllNodes(t, cluster)
	for _, endpoint := range cluster.Endpoints {
		node := connectNode(t, endpoint)
		node.requireValue(durableKey, storedValue)
		node.waitForStatus(func(status *parakvv1.GetNodeStatusResponse) bool {
			return status.EventCounts["table_repaired"] == 1 && slices.Contains([]uint32{1, 2, 3}, status.NodeId)
		})
	}
}

func TestNodeThatLostATableKeepsVotingAndReportsIt(t *testing.T) {
	cluster, _ := stopClusterWithTables(t)
	restartAllNodes(t, cluster)
	requireNoError(t, cluster.WaitUntilReady())
	requireNoError(t, errors.Join(cluster.StopNode(2), os.Remove(stopNodeAndFindTable(t, cluster, 0)), cluster.RestartNode(0)))
	node := connectNode(t, cluster.Endpoints[0])
	node.requireValue(durableKey, storedValue)
	node.commitPuts(makePut(durableKey, "new"))
	node.waitForStatus((*parakvv1.GetNodeStatusResponse).GetHasLostRows)
}

func TestTwoNodesThatLostATableAreReplacedInTurn(t *testing.T) {
	cluster, tables := stopClusterWithTables(t)
	requireNoError(t, os.Remove(tables[0]))
	requireNoError(t, os.Truncate(tables[1], 100))
	restartAllNodes(t, cluster)
	connectNode(t, cluster.Endpoints[2]).requireValue(durableKey, storedValue)
	for _, endpoint := range cluster.Endpoints[:2] {
		connectNode(t, endpoint).waitForStatus(func(status *parakvv1.GetNodeStatusResponse) bool {
			return status.NodeId > 3 && status.ReplicaCount == 6
		})
	}
	waitForFullReplication(t, cluster)
	requireNoError(t, cluster.StopNode(2))
	connectNode(t, cluster.Endpoints[0]).requireValue(durableKey, storedValue)
}

func TestNodeWithAnUnreadableTableKeepsVoting(t *testing.T) {
	t.Parallel()
	cluster, _ := stopClusterWithTables(t)
	restartAllNodes(t, cluster)
	requireNoError(t, errors.Join(cluster.WaitUntilReady(), cluster.StopNode(2)))
	path := stopNodeAndFindTable(t, cluster, 0)
	cluster.GetConfig(0).FS = errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileReadAt && operation.Path == path {
			return syscall.EIO
		}
		return nil
	}))
	requireNoError(t, cluster.RestartNode(0))
	node := connectNode(t, cluster.Endpoints[0])
	node.waitForStatus((*parakvv1.GetNodeStatusResponse).GetHasLostRows)
	node.requireValue(durableKey, storedValue)
	node.commitPuts(makePut(durableKey, "new"))
}

func TestNodeExitsWithItsRowsAfterRepeatedBriefReadFailures(t *testing.T) {
	t.Parallel()
	const maxOpenCount = 5
	cluster, _ := stopClusterWithTables(t)
	var openCount atomic.Int64
	var isFailing atomic.Bool
	// Table reads fail from each open of the store until the node probes its disk.
	cluster.GetConfig(0).FS = errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		switch {
		case operation.Kind == errorfs.OpLock:
			if isFailing.Store(true); openCount.Add(1) == maxOpenCount {
				return errorfs.ErrInjected
			}
		case strings.HasSuffix(operation.Path, "probe"):
			isFailing.Store(false)
		case operation.Kind == errorfs.OpFileReadAt && strings.HasSuffix(operation.Path, ".sst") && isFailing.Load():
			return syscall.EIO
		}
		return nil
	}))
	requireNoError(t, cluster.RestartNode(0))
	if err := cluster.WaitForExit(0); err == nil || openCount.Load() != 2 {
		t.Fatalf("error=%v after open_count=%d, expected one after 2", err, openCount.Load())
	}
	cluster.GetConfig(0).FS = nil
	restartAllNodes(t, cluster)
	requireNoError(t, cluster.WaitUntilReady())
	connectNode(t, cluster.Endpoints[0]).waitForStatus(func(status *parakvv1.GetNodeStatusResponse) bool { return !status.HasLostRows })
}
