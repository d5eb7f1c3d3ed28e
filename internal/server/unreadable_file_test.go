package server_test

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/server/servertest"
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
	for namePart, isReplaced := range map[string]bool{".segment": true, "MANIFEST-": true, "END": false, "INVENTORY": false} {
		t.Run(namePart, func(t *testing.T) {
			t.Parallel()
			cluster := startClusterWithData(t, servertest.Options{})
			formerID := connectNode(t, cluster.Endpoints[0]).getNodeID()
			requireNoError(t, cluster.StopNode(0))
			config := cluster.GetConfig(0)
			config.FS = makeFailingReadFS(func(path string) bool {
				return strings.Contains(filepath.Base(path), namePart) && !hasQuarantinedData(config.DataDirectory)
			})
			if path := filepath.Join(config.DataDirectory, namePart); namePart == "INVENTORY" {
				if runtime.GOOS != "linux" {
					t.Skip("the inventory bypasses Config.FS, and only Linux has a file whose reads return EIO")
				}
				requireNoError(t, errors.Join(os.Remove(path), os.Symlink("/proc/self/mem", path)))
			}
			requireNoError(t, cluster.RestartNode(0))
			node := connectNode(t, cluster.Endpoints[0])
			node.waitForStatus(func(status *parakvv1.GetNodeStatusResponse) bool {
				return status.NodeId != 0 && (status.NodeId != formerID) == isReplaced
			})
			node.requireValue(durableKey, "v")
		})
	}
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
