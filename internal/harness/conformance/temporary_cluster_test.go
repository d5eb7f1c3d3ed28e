package conformance

import (
	"errors"
	"os"
	"testing"

	"github.com/lemonfield-pay/parakv/internal/server"
)

// `parakv demo` and the benchmarks use the same kind of cluster as this suite.
func TestTemporaryClusterLeavesNoHostFile(t *testing.T) {
	t.Setenv("CACHE_DIRECTORY", t.TempDir())
	cluster := startCluster(t)
	paths, err := server.ListHostFiles(cluster.ListNodes()[0].DataDirectory)
	checkNoError(t, err)
	_, err = os.Stat(paths[0])
	checkNoError(t, err)
	checkNoError(t, cluster.Close())
	for _, path := range paths {
		if _, err := os.Stat(path); !errors.Is(err, os.ErrNotExist) {
			t.Errorf("path=%q has error=%v, expected that it does not exist", path, err)
		}
	}
	if entries, err := os.ReadDir(os.Getenv("CACHE_DIRECTORY")); err != nil || len(entries) > 0 {
		t.Errorf("entries=%v error=%v, expected no run record", entries, err)
	}
}
