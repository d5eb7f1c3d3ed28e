package server_test

import (
	"errors"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/base/testcheck"
	"github.com/lemonfield-pay/parakv/internal/server/servertest"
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
	node := connectNode(t, cluster.Endpoints[0])
	node.waitForStatus(func(status *parakvv1.GetNodeStatusResponse) bool {
		return status.NodeId > 3 && !status.IsDiskFull && status.LeasedGroupCount > 0 && !hasQuarantinedData(cluster.GetConfig(0).DataDirectory)
	})
	node.requireValue(durableKey, storedValue)
}

func TestFullDiskKeepsAQuarantineThatMayHaveTheLastCopy(t *testing.T) {
	t.Parallel()
	truncateTable := func(path string) error { return os.Truncate(path, 100) }
	for name, test := range map[string]struct {
		damageStore func(tablePath string) error
		changePeer  func(cluster *servertest.Cluster, index int) error
		isTransient bool
	}{
		"no approval":  {damageStore: func(path string) error { return os.RemoveAll(filepath.Dir(path)) }},
		"stopped peer": {truncateTable, (*servertest.Cluster).StopNode, true},
		"emptied peer": {truncateTable, (*servertest.Cluster).WipeNode, false},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster, tables := stopClusterWithTables(t)
			disk := quotaFS{FS: vfs.Default, totalBytes: new(atomic.Uint64)}
			disk.totalBytes.Store(1 << 40)
			cluster.GetConfig(0).FS = disk
			requireNoError(t, test.damageStore(tables[0]))
			restartAllNodes(t, cluster)
			node := connectNode(t, cluster.Endpoints[0])
			node.waitForStatus(func(status *parakvv1.GetNodeStatusResponse) bool { return status.NodeId > 3 })
			requireNoError(t, cluster.WaitUntilReady())
			requireQuarantine := func(isDiskFull bool) {
				node.waitForStatus(func(status *parakvv1.GetNodeStatusResponse) bool { return status.IsDiskFull == isDiskFull })
				time.Sleep(3 * time.Second) // The node checks once per second.
				if !hasQuarantinedData(cluster.GetConfig(0).DataDirectory) {
					t.Fatalf("the quarantine was removed with is_disk_full=%t", isDiskFull)
				}
			}
			requireQuarantine(false)
			if test.changePeer != nil {
				requireNoError(t, test.changePeer(cluster, 1))
			}
			disk.totalBytes.Store(4)
			if requireQuarantine(true); test.isTransient {
				requireNoError(t, cluster.RestartNode(1))
				node.waitForStatus(func(*parakvv1.GetNodeStatusResponse) bool {
					return !hasQuarantinedData(cluster.GetConfig(0).DataDirectory)
				})
			}
		})
	}
}

func TestRebuildFitsBesideAQuarantineThatMustStay(t *testing.T) {
	t.Parallel()
	cluster, _ := stopClusterWithTables(t)
	cluster.GetConfig(0).FS = quarantineFS{vfs.Default}
	requireNoError(t, os.RemoveAll(filepath.Join(cluster.GetConfig(0).DataDirectory, "log")))
	restartAllNodes(t, cluster)
	node := connectNode(t, cluster.Endpoints[0])
	node.waitForStatus(func(status *parakvv1.GetNodeStatusResponse) bool { return status.NodeId > 3 && status.IsDiskFull })
	time.Sleep(3 * time.Second) // The node checks once per second.
	var violation error
	if hasQuarantinedData(cluster.GetConfig(0).DataDirectory) {
		violation = errors.New("the quarantine keeps the disk full")
	}
	testcheck.ExpectFailure(t, "A quarantine that may hold a last copy can take the space of its rebuild", violation)
}

func TestFullDiskKeepsTheQuarantineOfAnUncomparedNode(t *testing.T) {
	t.Parallel()
	cluster, tablePath := stopClusterWithUncomparedNode(t)
	cluster.GetConfig(0).FS = quarantineFS{vfs.Default}
	requireNoError(t, errors.Join(os.Truncate(tablePath, 100), cluster.RestartNode(0)))
	connectNode(t, cluster.Endpoints[0]).waitForStatus(func(status *parakvv1.GetNodeStatusResponse) bool { return status.NodeId > 3 && status.IsDiskFull })
	time.Sleep(3 * time.Second) // The node checks once per second.
	if !hasQuarantinedData(cluster.GetConfig(0).DataDirectory) {
		t.Error("the quarantine was removed")
	}
}
