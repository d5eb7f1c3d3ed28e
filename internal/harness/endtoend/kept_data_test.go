package endtoend

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/lemonfield-pay/parakv/internal/harness/localcluster"
)

func TestKeptDataOutlivesItsTemporaryCluster(t *testing.T) {
	options := localcluster.GetDefaultOptions()
	options.NodeCount, options.RangeCount = 3, 8
	cluster, err := localcluster.StartTemporary(newTestContext(t), makeDiskDirectory(t), options)
	checkNoError(t, err)
	directory, err := cluster.KeepData(newTestContext(t))
	checkNoError(t, cluster.Close())
	checkNoError(t, err)
	for _, node := range cluster.ListNodes() {
		relativePath, err := filepath.Rel(cluster.GetDirectory(), node.DataDirectory)
		checkNoError(t, err)
		if entries, err := os.ReadDir(filepath.Join(directory, relativePath, "log")); len(entries) == 0 {
			t.Errorf("data_directory=%q has no log: %v", relativePath, err)
		}
	}
}
