package server_test

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/storage/mvcc"
)

func TestNodeKeepsItsIntactTablesAfterRepeatedCorruptionErrors(t *testing.T) {
	t.Parallel()
	const maxOpenCount = 3
	cluster, tables := stopClusterWithTables(t)
	var openCount atomic.Int64
	// Each open of the store fails with an error that claims corruption, although no file is damaged.
	cluster.GetConfig(0).FS = errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		switch {
		case operation.Kind == errorfs.OpLock && openCount.Add(1) == maxOpenCount:
			return errorfs.ErrInjected
		case operation.Kind == errorfs.OpRemove && strings.HasSuffix(operation.Path, "staged-leftover"):
			return fmt.Errorf("%w: injected software error", mvcc.ErrCorrupt)
		}
		return nil
	}))
	requireNoError(t, os.WriteFile(filepath.Join(filepath.Dir(tables[0]), "staged-leftover"), nil, 0o600))
	requireNoError(t, cluster.RestartNode(0))
	if err := cluster.WaitForExit(0); err == nil || !strings.Contains(err.Error(), "intact") || openCount.Load() != 2 {
		t.Fatalf("error=%v after open_count=%d, expected one about intact tables after 2", err, openCount.Load())
	}
	cluster.GetConfig(0).FS = nil
	restartAllNodes(t, cluster)
	requireNoError(t, cluster.WaitUntilReady())
	connectNode(t, cluster.Endpoints[0]).waitForStatus(func(status *parakvv1.GetNodeStatusResponse) bool {
		return !status.HasLostRows && status.NodeId <= 3
	})
}
