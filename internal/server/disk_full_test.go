package server_test

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/client"
	"github.com/lemonfield-pay/parakv/internal/admin/adminclient"
	"github.com/lemonfield-pay/parakv/internal/admin/clusterstatus"
	"github.com/lemonfield-pay/parakv/internal/base/testcheck"
	"github.com/lemonfield-pay/parakv/internal/server"
	"github.com/lemonfield-pay/parakv/internal/server/servertest"
)

// quotaFS reports a disk that holds only the store. The quota does not limit the store, so it reports at least
// minFreeFraction as free. An eighth is half of the reserve, at which a disk is exhausted but not critical.
type quotaFS struct {
	vfs.FS
	totalBytes      *atomic.Uint64
	minFreeFraction float64
}

func (q quotaFS) GetDiskUsage(path string) (vfs.DiskUsage, error) {
	usage := vfs.DiskUsage{TotalBytes: q.totalBytes.Load()}
	err := filepath.WalkDir(path, func(_ string, entry fs.DirEntry, err error) error {
		if err == nil {
			if info, err := entry.Info(); err == nil {
				usage.UsedBytes += uint64(info.Size())
			}
		}
		return err
	})
	usage.AvailBytes = max(usage.TotalBytes-min(usage.UsedBytes, usage.TotalBytes), uint64(float64(usage.TotalBytes)*q.minFreeFraction))
	return usage, err
}

// Each start finds the files of all earlier failed ones.
func TestNodeStartsAfterAFullDiskAtAnyWriteOfItsStart(t *testing.T) {
	t.Parallel()
	for name, isDiskNew := range map[string]bool{"restart": false, "first start": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var remainingWriteCount atomic.Int64
			cluster := startClusterWithData(t, servertest.Options{})
			node, config := connectNode(t, cluster.Endpoints[0]), cluster.GetConfig(0)
			nodeID := node.getNodeID()
			config.FS = errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(operation errorfs.Op) error {
				if operation.Kind.ReadOrWrite() == errorfs.OpIsWrite && operation.Kind != errorfs.OpRemove && remainingWriteCount.Add(-1) < 0 {
					return syscall.ENOSPC
				}
				return nil
			}))
			startNode := cluster.RestartNode
			if isDiskNew {
				startNode, nodeID = cluster.WipeNode, 4
			}
			for writeCount, isServing := int64(0), false; !isServing; writeCount, startNode = writeCount+1, cluster.RestartNode {
				remainingWriteCount.Store(writeCount)
				requireNoError(t, startNode(0))
				waitUntil(t, func() error {
					if remainingWriteCount.Load() < 0 {
						return nil
					}
					_, err := node.GetCluster(t.Context(), &parakvv1.GetClusterRequest{})
					isServing = err == nil
					return err
				})
				if err := cluster.StopNode(0); err != nil && !errors.Is(err, syscall.ENOSPC) {
					t.Fatalf("error=%v after write_count=%d, expected ENOSPC", err, writeCount)
				}
			}
			config.FS = nil
			requireNoError(t, cluster.RestartNode(0))
			node.requireValue(durableKey, "v")
			if actual := node.getNodeID(); actual != nodeID {
				t.Fatalf("node_id=%d, expected %d", actual, nodeID)
			}
		})
	}
}

func TestNearlyFullDiskRejectsPutsAndRecoversAfterDeletes(t *testing.T) {
	t.Parallel()
	checkRecoveryAfterDeletes(t, 1.0/8, func(valueBytes int) int { return valueBytes * 8 / 7 })
}

func TestDeletesRecoverADiskWithoutAFreeSpaceFloor(t *testing.T) {
	t.Parallel()
	checkRecoveryAfterDeletes(t, 0, func(valueBytes int) int { return valueBytes * 4 / 3 })
}

// checkRecoveryAfterDeletes fills three disks, resizes them to computeTotalBytes of the stored values, and deletes those.
func checkRecoveryAfterDeletes(t *testing.T, minFreeFraction float64, computeTotalBytes func(valueBytes int) int) {
	const quotaBytes = 16 << 20
	var totalBytes [3]atomic.Uint64
	cluster := servertest.StartCluster(t, servertest.Options{HistoryRetention: 400 * time.Millisecond, Configure: func(index int, config *server.Config) {
		totalBytes[index].Store(quotaBytes)
		config.FS = quotaFS{vfs.Default, &totalBytes[index], minFreeFraction}
	}})
	db, err := client.Connect(t.Context(), client.Config{Endpoints: cluster.Endpoints})
	requireNoError(t, err)
	defer db.Close()
	value := []byte(testcheck.MakeRandomText(0, 256<<10))
	makeKey := func(index int) []byte { return fmt.Appendf(nil, "%c%d", byte(index*37%128), index) }
	putUntil := func(description string, expected error) (err error) {
		t.Helper()
		waitUntil(t, func() error {
			if _, err = db.Put(t.Context(), []byte("probe"), nil); !errors.Is(err, expected) {
				return fmt.Errorf("expected that %s: %w", description, cmp.Or(err, errors.New("it succeeded")))
			}
			return nil
		})
		return err
	}

	const keyCount = quotaBytes / (256 << 10) * 7 / 8
	storedCount := 0
	for ; storedCount < keyCount; storedCount++ {
		if _, err = db.Put(t.Context(), makeKey(storedCount), value); errors.Is(err, client.ErrDiskFull) {
			break
		}
		requireNoError(t, err)
	}
	// Unflushed bytes may have caused an early refusal, which the next checkpoint would end.
	for index := range totalBytes {
		totalBytes[index].Store(uint64(computeTotalBytes(storedCount * len(value))))
	}
	if err := putUntil("a put is refused", client.ErrDiskFull); !strings.Contains(err.Error(), "is nearly full") {
		t.Fatalf("error=%v, expected one that names the cause", err)
	}
	monitor := observer{t, cluster, &adminclient.Pool{}}
	defer monitor.pool.Close()
	monitor.waitForReport("the full disk is a problem", 0, func(r *clusterstatus.Report) bool {
		return r.Nodes[2].IsDiskFull && slices.Contains(r.Problems, "3 of 3 nodes with a full disk")
	})
	for index := range storedCount {
		row, err := db.Get(t.Context(), makeKey(index))
		requireNoError(t, err)
		if !bytes.Equal(row.Value, value) {
			t.Fatalf("key=%q has value_bytes=%d, expected %d", row.Key, len(row.Value), len(value))
		}
		_, err = db.Delete(t.Context(), makeKey(index))
		requireNoError(t, err)
	}
	requireNoError(t, putUntil("a put succeeds after the deletes", nil))

	totalBytes[1].Store(4)
	totalBytes[2].Store(4)
	_ = putUntil("a put is refused on two disks that something else has filled", client.ErrDiskFull)
	totalBytes[1].Store(quotaBytes)
	requireNoError(t, putUntil("a put succeeds beside one full disk", nil))
}
