package server_test

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/base/clusterversion"
	"github.com/lemonfield-pay/parakv/internal/base/testcheck"
	"github.com/lemonfield-pay/parakv/internal/server"
	"github.com/lemonfield-pay/parakv/internal/server/servertest"
	"github.com/lemonfield-pay/parakv/internal/storage/mvcc"
)

// makeFailingReadFS returns EIO for each read of a file whose path satisfies isFailing.
func makeFailingReadFS(isFailing func(path string) bool) vfs.FS {
	return errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if (operation.Kind == errorfs.OpFileRead || operation.Kind == errorfs.OpFileReadAt) && isFailing(operation.Path) {
			return &fs.PathError{Op: "read", Path: operation.Path, Err: syscall.EIO}
		}
		return nil
	}))
}

func hasQuarantinedData(directory string) bool {
	paths, _ := filepath.Glob(filepath.Join(directory, "quarantine-*"))
	return len(paths) > 0
}

func TestUnreadableFileOnAWorkingDiskCountsAsDamaged(t *testing.T) {
	t.Parallel()
	for _, namePart := range []string{".segment", "MANIFEST-", "END"} {
		t.Run(namePart, func(t *testing.T) {
			t.Parallel()
			cluster := startClusterWithData(t, servertest.Options{})
			waitForFullReplication(t, cluster)
			requireNoError(t, cluster.StopNode(0))
			config := makeFileUnreadable(cluster, 0, namePart)
			requireNoError(t, cluster.RestartNode(0))
			node := connectNode(t, cluster.Endpoints[0])
			node.waitForStatus(func(status *parakvv1.GetNodeStatusResponse) bool { return status.NodeId > 3 })
			waitForFullReplication(t, cluster)
			node.requireValue(durableKey, "v")
			if !hasQuarantinedData(config.DataDirectory) {
				t.Error("the former data is in no quarantine")
			}
			requireNoError(t, cluster.StopNode(0))
		})
	}
}

// makeFileUnreadable affects the next start of the node at index, until that has quarantined its data.
func makeFileUnreadable(cluster *servertest.Cluster, index int, namePart string) *server.Config {
	config := cluster.GetConfig(index)
	directory := config.DataDirectory
	config.FS = makeFailingReadFS(func(path string) bool {
		return strings.Contains(filepath.Base(path), namePart) && !hasQuarantinedData(directory)
	})
	return config
}

func TestTwoNodesWithUnreadableLogsKeepTheirData(t *testing.T) {
	t.Parallel()
	cluster := startClusterWithData(t, servertest.Options{})
	requireNoError(t, errors.Join(cluster.StopNode(0), cluster.StopNode(1)))
	for index := range 2 {
		makeFileUnreadable(cluster, index, ".segment")
		requireNoError(t, cluster.RestartNode(index))
	}
	for index := range 2 {
		config := cluster.GetConfig(index)
		if err := cluster.WaitForExit(index); !errors.Is(err, syscall.EIO) || hasQuarantinedData(config.DataDirectory) {
			t.Fatalf("index=%d: error=%v, expected EIO and no quarantine", index, err)
		}
		config.FS = nil
	}
	requireNoError(t, errors.Join(cluster.RestartNode(0), cluster.RestartNode(1), cluster.WaitUntilReady()))
	connectNode(t, cluster.Endpoints[0]).requireValue(durableKey, "v")
}

func TestNodeWithAnUnreadableInventoryKeepsItsID(t *testing.T) {
	t.Parallel()
	cluster := startClusterWithData(t, servertest.Options{})
	formerID := connectNode(t, cluster.Endpoints[0]).getNodeID()
	requireNoError(t, cluster.StopNode(0))
	makeFileUnreadable(cluster, 0, "INVENTORY")
	requireNoError(t, cluster.RestartNode(0))
	connectNode(t, cluster.Endpoints[0]).waitForStatus(func(status *parakvv1.GetNodeStatusResponse) bool { return status.NodeId == formerID })
}

func TestNodeWithADamagedDirectoryStarts(t *testing.T) {
	t.Parallel()
	cluster := startClusterWithData(t, servertest.Options{})
	requireNoError(t, cluster.StopNode(0))
	config := cluster.GetConfig(0)
	storePath := filepath.Join(config.DataDirectory, "store")
	config.FS = errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Path == storePath {
			return &fs.PathError{Op: "open", Path: storePath, Err: syscall.EBADMSG}
		}
		return nil
	}))
	err := cluster.RestartNode(0)
	if err != nil && !errors.Is(err, syscall.EBADMSG) {
		t.Fatalf("error=%v, expected EBADMSG", err)
	}
	testcheck.ExpectFailure(t, "A damaged directory ends its node at each start", err)
}

func TestBriefOrDiskWideReadFailureKeepsTheData(t *testing.T) {
	t.Parallel()
	cluster := startClusterWithData(t, servertest.Options{})
	formerID := connectNode(t, cluster.Endpoints[0]).getNodeID()
	requireNoError(t, cluster.StopNode(0))
	config := cluster.GetConfig(0)
	var failureCount atomic.Int64
	for name, isFailing := range map[string]func(string) bool{
		"brief":     func(path string) bool { return strings.HasSuffix(path, ".segment") && failureCount.Add(1) <= 3 },
		"disk-wide": func(string) bool { return true },
	} {
		config.FS = makeFailingReadFS(isFailing)
		requireNoError(t, cluster.RestartNode(0))
		if err := cluster.WaitForExit(0); !errors.Is(err, syscall.EIO) || hasQuarantinedData(config.DataDirectory) {
			t.Fatalf("%s: error=%v, expected EIO and no quarantine", name, err)
		}
	}
	config.FS = nil
	requireNoError(t, cluster.RestartNode(0))
	connectNode(t, cluster.Endpoints[0]).waitForStatus(func(status *parakvv1.GetNodeStatusResponse) bool {
		return status.NodeId == formerID && !status.HasLostRows
	})
}

func TestNodeWithADamagedTableInodeKeepsVoting(t *testing.T) {
	t.Parallel()
	cluster, _ := stopClusterWithTables(t)
	restartAllNodes(t, cluster)
	requireNoError(t, errors.Join(cluster.WaitUntilReady(), cluster.StopNode(2)))
	path := stopNodeAndFindTable(t, cluster, 0)
	cluster.GetConfig(0).FS = errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Path == path {
			return &fs.PathError{Op: "open", Path: path, Err: syscall.EBADMSG}
		}
		return nil
	}))
	requireNoError(t, cluster.RestartNode(0))
	node := connectNode(t, cluster.Endpoints[0])
	node.waitForStatus((*parakvv1.GetNodeStatusResponse).GetHasLostRows)
	node.commitPuts(makePut(durableKey, "new"))
}

// stopClusterWithUncomparedNode returns a cluster that runs without node 0, whose replicas are uncompared, and a table of that node.
func stopClusterWithUncomparedNode(t *testing.T) (*servertest.Cluster, string) {
	cluster, _ := stopClusterWithOptionsAndTables(t, servertest.Options{
		Configure: func(_ int, config *server.Config) { config.InitialVersion = clusterversion.Initial },
	})
	// A store of v0.2.0 lacks this row.
	store, err := mvcc.Open(mvcc.Options{Directory: filepath.Join(cluster.GetConfig(0).DataDirectory, "store")})
	requireNoError(t, err)
	session := store.NewSession()
	session.DeleteMetadata([]byte("uncompared-marks"))
	session.Commit()
	session.Close()
	requireNoError(t, errors.Join(store.Flush(), store.Close()))
	// No pass can finish without node 2.
	requireNoError(t, errors.Join(cluster.RestartNode(0), cluster.RestartNode(1)))
	connectNode(t, cluster.Endpoints[0]).requireValue(durableKey, storedValue)
	path := stopNodeAndFindTable(t, cluster, 0)
	requireNoError(t, cluster.RestartNode(2))
	connectNode(t, cluster.Endpoints[2]).commitPuts(makePut([]byte("other"), "v"))
	return cluster, path
}

func TestUncomparedNodeKeepsItsDataDuringReadErrors(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"segment", "table", "table beside a stopped node"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster, tablePath := stopClusterWithUncomparedNode(t)
			namePart := filepath.Base(tablePath)
			switch name {
			case "segment":
				namePart = ".segment"
			case "table beside a stopped node":
				// The new node shares the zone of node 0, so every group serves without both.
				index, err := cluster.AddNode()
				requireNoError(t, err)
				connectNode(t, cluster.Endpoints[index]).requireValue([]byte("other"), "v")
				requireNoError(t, cluster.StopNode(index))
			}
			config := makeFileUnreadable(cluster, 0, namePart)
			requireNoError(t, cluster.RestartNode(0))
			for hasFailed := false; !hasFailed; {
				ctx, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
				cluster.WaitForFailure(ctx)
				hasFailed = ctx.Err() == nil
				cancel()
				if hasQuarantinedData(config.DataDirectory) {
					t.Fatal("the node has quarantined its data")
				}
			}
			if err := cluster.WaitForExit(0); !strings.Contains(fmt.Sprint(err), "last copy") {
				t.Fatalf("error=%v, expected a possible last copy", err)
			}
			config.FS = nil
			requireNoError(t, cluster.RestartNode(0))
			waitUntil(t, func() error {
				content, err := os.ReadFile(filepath.Join(config.DataDirectory, "peers.json"))
				if err == nil && !strings.Contains(string(content), `"is_redundant":true`) {
					return fmt.Errorf("peer_cache=%s, expected is_redundant after the first comparison", content)
				}
				return err
			})
			connectNode(t, cluster.Endpoints[0]).waitForStatus(func(status *parakvv1.GetNodeStatusResponse) bool {
				return status.Initialized && status.NodeId <= 3 && !status.HasLostRows
			})
		})
	}
}

func TestUncomparedNodeWithAnUnreadableTableVotesForALeaderlessGroup(t *testing.T) {
	t.Parallel()
	cluster, tablePath := stopClusterWithUncomparedNode(t)
	requireNoError(t, cluster.StopNode(1))
	cluster.GetConfig(0).FS = errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Path == tablePath {
			return &fs.PathError{Op: "open", Path: tablePath, Err: syscall.EBADMSG}
		}
		return nil
	}))
	requireNoError(t, cluster.RestartNode(0))
	node := connectNode(t, cluster.Endpoints[0])
	node.waitForStatus((*parakvv1.GetNodeStatusResponse).GetHasLostRows)
	node.commitPuts(makePut(durableKey, "new"))
}
