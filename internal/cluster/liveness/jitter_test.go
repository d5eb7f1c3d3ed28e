package liveness

import (
	"testing"
	"time"

	"github.com/lemonfield-pay/parakv/internal/network/wire"
)

// sampleLoopDelays runs one heartbeat interval, in which the peers of n report peerLag as their typical lag, and no jitter.
func (c *testCluster) sampleLoopDelays(n *testNode, peerLag, wakeDelay, shardLag time.Duration) {
	c.runFor(heartbeatInterval)
	for _, peer := range c.nodes {
		if peer != n {
			n.HandleLagReport(peer.id, &wire.LagReport{TypicalLag: peerLag}, c.now)
		}
	}
	n.ObserveLag(c.now, 0, 0)
	n.ObserveLoopDelays(c.now, wakeDelay, shardLag, 0)
}

func TestCongestionExcusesOnlyTheJitterThatABacklogExplains(t *testing.T) {
	const queueDelay = 10 * time.Millisecond
	const congestionDelay = queuesPerRequest * queueDelay
	for name, test := range map[string]struct {
		wakeDelay, shardLag time.Duration
		hasJitter           bool
	}{
		"pauses within one queue's delay":       {wakeDelay: queueDelay / 2},
		"longer pauses":                         {wakeDelay: 2 * queueDelay, hasJitter: true},
		"shard lag within the congestion delay": {shardLag: congestionDelay / 2},
		"longer shard lag":                      {shardLag: 2 * congestionDelay, hasJitter: true},
	} {
		t.Run(name, func(t *testing.T) {
			c, leader, _, _ := startClusterWithLeader(t)
			for range 5 * time.Second / heartbeatInterval {
				c.sampleLoopDelays(leader, maxUncongestedLag+queueDelay, test.wakeDelay, test.shardLag)
			}
			requireEqual(t, "congestion_delay", leader.GetCongestionDelay(), congestionDelay)
			requireEqual(t, "has_jitter", leader.HasJitter(), test.hasJitter)
		})
	}
}

// A starved node finishes only a few probes during a trial.
func TestThreePreemptedProbesFailACPUTrial(t *testing.T) {
	const delay, maxSampleCount = 20 * time.Millisecond, 1000
	for probeCount, hasJitter := range map[int]bool{2: false, 3: true} {
		c, leader, _, _ := startClusterWithLeader(t)
		sampleUntil := func(wakeDelay time.Duration, isMet func() bool) {
			for sampleCount := int64(0); !isMet(); sampleCount++ {
				requireAtLeast(t, "max_sample_count", maxSampleCount, sampleCount)
				c.sampleLoopDelays(leader, 0, wakeDelay, 0)
			}
		}
		sampleUntil(delay, leader.HasJitter)
		sampleUntil(0, func() bool { return leader.IsInCPUTrial(c.now) })
		for index := range int(2 * cpuTrialTime / heartbeatInterval) {
			preemption := time.Duration(0)
			if index < probeCount {
				preemption = delay
			}
			leader.ObserveCPUProbe(c.now, preemption)
			c.sampleLoopDelays(leader, 0, 0, 0)
		}
		requireEqual(t, "has_jitter", leader.HasJitter(), hasJitter)
	}
}
