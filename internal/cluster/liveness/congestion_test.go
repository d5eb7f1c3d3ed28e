package liveness

import (
	"testing"
	"time"

	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/cluster/directory"
	"github.com/lemonfield-pay/parakv/internal/network/wire"
)

// reportTypicalLag gives node a report of lag from each of peers, and one sample of its own without a lag.
func (c *testCluster) reportTypicalLag(node *testNode, lag time.Duration, peers ...*testNode) {
	for _, peer := range peers {
		node.HandleLagReport(peer.id, &wire.LagReport{TypicalLag: lag}, c.now)
	}
	node.ObserveLag(c.now, 0, 0)
}

func TestCongestionNeedsALagInTwoZonesAndEndsAfterIt(t *testing.T) {
	const lag = maxUncongestedLag + 20*time.Millisecond
	c, node, second, third := startTestCluster(t)
	c.reportTypicalLag(node, lag, second)
	requireEqual(t, "congestion_delay with one zone", node.GetCongestionDelay(), 0)
	c.reportTypicalLag(node, lag, second, third)
	requireEqual(t, "congestion_delay with two zones", node.GetCongestionDelay(), queuesPerRequest*(lag-maxUncongestedLag))
	c.reportTypicalLag(node, 0, second, third)
	requireAtLeast(t, "congestion_delay after one sample without a lag", node.GetCongestionDelay(), lag)
	for range 5 * time.Second / heartbeatInterval {
		c.reportTypicalLag(node, 0, second, third)
	}
	requireEqual(t, "congestion_delay after 5 s", node.GetCongestionDelay(), 0)
}

func TestCongestionSpacesTheHeartbeatsToAWatchedNode(t *testing.T) {
	c, node, watched, third := startTestCluster(t)
	node.CountReplica(watched.id, -1)
	node.Watch(watched.id, c.now)
	c.reportTypicalLag(node, time.Second, watched, third)
	heartbeatCount, send := 0, node.config.Send
	node.config.Send = func(to kv.NodeID, body wire.Message) {
		if to == watched.id && body.GetKind() == wire.KindHeartbeat {
			heartbeatCount++
		}
		send(to, body)
	}
	watched.isPaused = true
	c.runFor(2*busyWatchInterval + heartbeatInterval)
	requireEqual(t, "heartbeat_count", heartbeatCount, 2)
	requireEqual(t, "is_suspected", node.IsSuspected(watched.id), false)
	c.runUntil(maxCongestionDelay, func() bool { return node.IsSuspected(watched.id) })
}

func TestNodeThatStallsRepeatedlyWithdrawsItsPromiseToAFailedPeer(t *testing.T) {
	const pause = 4 * heartbeatInterval
	c, node, failed, _ := startTestCluster(t)
	c.dropsSilenceReports, failed.isPaused = true, true
	// Each pause uses up one heartbeatInterval of the extension.
	for range promiseDuration/pause + overdueTimeout/heartbeatInterval + 1 {
		node.isPaused = true
		c.runFor(pause)
		node.isPaused = false
		c.runStep()
	}
	requireEqual(t, "promised_epoch", node.GetPromisedEpoch(failed.id), 0)
	requireEqual(t, "is_suspected", node.IsSuspected(failed.id), true)
}

// A coordinator's leaseholders report rarely, so most of its reports are from before a stall.
func TestOutdatedReportsHideNoSharedStall(t *testing.T) {
	const watchedCount, stallTime = 20, 1400 * time.Millisecond
	c, node, second, third := startTestCluster(t)
	for index := range watchedCount {
		watched := directory.Node{ID: kv.NodeID(len(c.directory.Nodes) + 1), Zone: c.directory.Nodes[1+index%2].Zone}
		c.directory.Nodes = append(c.directory.Nodes, watched)
		node.HandleLagReport(watched.ID, &wire.LagReport{}, c.now)
	}
	for lag := time.Duration(0); lag <= stallTime; lag += heartbeatInterval {
		for _, peer := range []*testNode{second, third} {
			node.HandleLagReport(peer.id, &wire.LagReport{PeakLag: max(lag-heartbeatInterval, 0)}, c.now+lag)
		}
		node.ObserveLag(c.now+lag, lag, 0)
	}
	requireEqual(t, "is_slow", node.IsSlow(node.id), false)
	requireEqual(t, "congestion_delay", node.GetCongestionDelay(), maxCongestionDelay)
}
