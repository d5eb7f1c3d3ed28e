package liveness

import (
	"testing"
	"time"

	"github.com/lemonfield-pay/parakv/internal/network/wire"
)

func TestToleratedStallRaisesTheLimitsOfLagAndSyncs(t *testing.T) {
	const lag = time.Second
	for toleratedStall, isSlow := range map[time.Duration]bool{lag / 2: true, lag: false} {
		c, node, peer, _ := startTestCluster(t)
		node.config.ToleratedStall = toleratedStall
		hasSlowDisk := false
		for now := c.now; now < c.now+time.Minute; now += lag {
			node.HandleLagReport(peer.id, &wire.LagReport{}, now)
			node.ObserveLag(now, lag, 0)
			_, hasSlowDisk = node.ObserveSync(now, lag, 0)
		}
		requireEqual(t, "is_slow with tolerated_stall="+toleratedStall.String(), node.IsSlow(node.id), isSlow)
		requireEqual(t, "has_slow_disk with tolerated_stall="+toleratedStall.String(), hasSlowDisk, isSlow)
	}
}

func TestToleratedStallDelaysSuspicionButExtendsNoPromise(t *testing.T) {
	c, node, paused, _ := startTestCluster(t)
	node.config.ToleratedStall = 2 * time.Second
	paused.isPaused = true
	c.runFor(node.config.ToleratedStall)
	requireEqual(t, "is_suspected", node.IsSuspected(paused.id), false)
	requireEqual(t, "has_support", c.hasSupport(node, paused), false)
	requireEqual(t, "promised_epoch", node.GetPromisedEpoch(paused.id), 0)
	c.runFor(suspicionTimeout + 2*heartbeatInterval)
	requireEqual(t, "is_suspected after the tolerated stall", node.IsSuspected(paused.id), true)
}
