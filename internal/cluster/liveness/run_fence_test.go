package liveness

import (
	"testing"
	"time"
)

func TestRunFenceNeedsThePeersSync(t *testing.T) {
	c, restarted, stalled, healthy := startTestCluster(t)
	stalled.isDiskStalled = true
	c.restartNode(restarted)
	restarted.CollectRunFences()
	c.runFor(4 * heartbeatInterval)
	version := c.directory.Version
	requireEqual(t, "is_verified", restarted.IsVerified(stalled.id), true)
	requireEqual(t, "has_unsynced_fence", restarted.HasRunFenceBefore(stalled.id, version+1), false)
	requireEqual(t, "has_fence_before_next_version", restarted.HasRunFenceBefore(healthy.id, version+1), true)
	requireEqual(t, "has_fence_before_current_version", restarted.HasRunFenceBefore(healthy.id, version), false)

	stalled.isDiskStalled = false
	c.runUntil(time.Second, func() bool { return restarted.HasRunFenceBefore(stalled.id, version+1) })
}
