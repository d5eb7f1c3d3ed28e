package server_test

import (
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/lemonfield-pay/parakv/internal/admin/adminclient"
	"github.com/lemonfield-pay/parakv/internal/admin/clusterstatus"
	"github.com/lemonfield-pay/parakv/internal/base/testcheck"
	"github.com/lemonfield-pay/parakv/internal/server"
	"github.com/lemonfield-pay/parakv/internal/server/servertest"
)

// The read is that of a flush. Like a preload, it blocks no loop and no sync of the log.
func TestNodeWithAStalledTableReadGivesUpItsLeasesAndIsReported(t *testing.T) {
	t.Parallel()
	var readGate sync.RWMutex
	cluster := servertest.StartCluster(t, servertest.Options{Configure: func(index int, config *server.Config) {
		if index == 0 {
			config.MemtableBytes = 4 << 20
			config.FS = errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(operation errorfs.Op) error {
				if operation.Kind == errorfs.OpFileReadAt && strings.HasSuffix(operation.Path, ".sst") {
					readGate.RLock()
					defer readGate.RUnlock()
				}
				return nil
			}))
		}
	}})
	monitor := observer{t, cluster, &adminclient.Pool{}}
	defer monitor.pool.Close()
	monitor.waitForReport("the node has leases", 0, func(r *clusterstatus.Report) bool { return r.Nodes[0].LeasedGroupCount > 0 })
	readGate.Lock()
	defer readGate.Unlock()
	peer := connectNode(t, cluster.Endpoints[1])
	for index := range 9 {
		peer.commitPuts(makePut(fmt.Appendf(nil, "row/%d", index), testcheck.MakeRandomText(index, 500<<10)))
	}
	monitor.waitForReport("the node is stalled and has no lease", 0, func(r *clusterstatus.Report) bool {
		node := r.Nodes[0]
		return node.DescribeState() == "stalled" && node.LeasedGroupCount == 0 && r.UnleasedRangeCount == 0 &&
			slices.Contains(r.Problems, fmt.Sprint("disk reads or replication are stalled on node ", node.NodeID))
	})
}
