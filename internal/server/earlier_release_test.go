package server_test

import (
	"errors"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lemonfield-pay/parakv/internal/server"
	"github.com/lemonfield-pay/parakv/internal/server/servertest"
	"github.com/lemonfield-pay/parakv/internal/storage/mvcc/tablefs"
)

// This lock is the first access to the data directory of each release up to store format 4.
func TestEarlierReleaseCannotLockAnUpgradedDataDirectory(t *testing.T) {
	cluster := startClusterWithData(t, servertest.Options{})
	requireNoError(t, cluster.StopNode(0))
	path := filepath.Join(cluster.GetConfig(0).DataDirectory, "LOCK")
	requireNoError(t, os.Remove(path))
	lock, err := vfs.Default.Lock(path)
	requireNoError(t, err)
	requireErrorText(t, getError(server.Listen(*cluster.GetConfig(0))), "another node may be using it")
	requireNoError(t, errors.Join(lock.Close(), cluster.RestartNode(0), cluster.StopNode(0)))
	if _, err := vfs.Default.Lock(path); !errors.Is(err, syscall.EISDIR) {
		t.Fatalf("the lock of path=%s has error=%v, expected %v", path, err, syscall.EISDIR)
	}
}

func TestDataDirectoryOfALaterReleaseIsRejectedBeforeTheNodeRuns(t *testing.T) {
	cluster := startClusterWithData(t, servertest.Options{})
	requireNoError(t, cluster.StopNode(0))
	requireNoError(t, os.WriteFile(filepath.Join(cluster.GetConfig(0).DataDirectory, "store", tablefs.FormatMarkerPrefix+"99"), nil, 0o600))
	requireErrorText(t, getError(server.Listen(*cluster.GetConfig(0))), "format_version=99")
}
