package server_test

import (
	"errors"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/base/testcheck"
)

// quarantineFS reports a disk that was 70% full before the quarantine of its store, and has space until then.
type quarantineFS struct{ vfs.FS }

func (q quarantineFS) GetDiskUsage(path string) (vfs.DiskUsage, error) {
	quota := quotaFS{FS: q.FS, totalBytes: new(atomic.Uint64)}
	formerPaths, err := filepath.Glob(filepath.Join(filepath.Dir(path), "quarantine-*", "store"))
	if len(formerPaths) == 0 {
		return vfs.DiskUsage{TotalBytes: 1 << 40, AvailBytes: 1 << 40}, err
	}
	former, formerErr := quota.GetDiskUsage(formerPaths[0])
	quota.totalBytes.Store(former.UsedBytes * 3 / 7)
	usage, err := quota.GetDiskUsage(path)
	usage.TotalBytes += former.UsedBytes
	return usage, errors.Join(formerErr, err)
}

func TestQuarantineLeavesSpaceForTheRebuild(t *testing.T) {
	t.Parallel()
	cluster, tables := stopClusterWithTables(t)
	cluster.GetConfig(0).FS = quarantineFS{vfs.Default}
	requireNoError(t, os.Truncate(tables[0], 100))
	restartAllNodes(t, cluster)
	var violation error
	connectNode(t, cluster.Endpoints[0]).waitForStatus(func(status *parakvv1.GetNodeStatusResponse) bool {
		if status.IsDiskFull {
			violation = errors.New("is_disk_full=true after the node replaced itself")
		}
		return status.NodeId > 3 && (status.IsDiskFull || !hasQuarantinedData(cluster.GetConfig(0).DataDirectory))
	})
	testcheck.ExpectFailure(t, "A quarantine can take the space of its rebuild", violation)
}
