package server_test

import (
	"testing"

	"github.com/lemonfield-pay/parakv/internal/server/servertest"
)

// The copy shares the original's files in /dev/shm and CACHE_DIRECTORY.
func TestOriginalCountsAtOnceAfterItsCopyWasRejected(t *testing.T) {
	cluster := startClusterWithData(t, servertest.Options{})
	config := stopAndCloneNode(t, cluster, 0)
	requireNoError(t, cluster.RestartNode(0))
	connectNode(t, cluster.Endpoints[0]).requireValue(durableKey, "v")
	startExtraServer(t, config).requireExit("already runs at address=" + cluster.Endpoints[0])
	requireNoError(t, cluster.StopNode(2))
	requireNoError(t, cluster.StopNode(0))
	requireNoError(t, cluster.RestartNode(0))
	connectNode(t, cluster.Endpoints[0]).requireValue(durableKey, "v")
}
