package server_test

import (
	"context"
	"errors"
	"io/fs"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/base/testcheck"
	"github.com/lemonfield-pay/parakv/internal/server"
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
	for _, namePart := range []string{".segment", "MANIFEST-", "END"} {
		t.Run(namePart, func(t *testing.T) {
			t.Parallel()
			cluster := startClusterWithData(t, servertest.Options{})
			requireNoError(t, cluster.StopNode(0))
			config := *cluster.GetConfig(0)
			config.FS = makeFailingReadFS(func(path string) bool {
				return strings.Contains(filepath.Base(path), namePart) && !hasQuarantinedData(config.DataDirectory)
			})
			restarted, err := server.Listen(config)
			requireNoError(t, err)
			// A node that recovers runs until the timeout, and returns no error.
			ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
			defer cancel()
			if err = restarted.Run(ctx); err != nil && !errors.Is(err, syscall.EIO) {
				t.Fatalf("error=%v, expected EIO", err)
			}
			testcheck.ExpectFailure(t, "An unreadable file other than a table ends its node at each start", err)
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
