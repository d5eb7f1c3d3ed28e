package liveness

import (
	"testing"
	"time"
)

// refuseDials makes the leader look dead to its peers.
func (c *testCluster) refuseDials(leader *testNode) {
	leader.setIsolated(true)
	for _, n := range c.nodes {
		if n != leader {
			n.DeclareFailed(leader.id, c.now)
		}
	}
}

func startClusterWithLeader(t *testing.T) (c *testCluster, leader, first, second *testNode) {
	c, leader, first, second = startTestCluster(t)
	leader.CountLeader(1)
	c.runFor(2 * heartbeatInterval)
	return c, leader, first, second
}

func TestRefusedDialEndsThePromiseAboveItsCeilingAndKeepsOtherLeases(t *testing.T) {
	for offset := time.Duration(0); offset < ceilingStep; offset += 7 * stepDuration {
		c, leader, first, second := startClusterWithLeader(t)
		c.runFor(offset)
		leader.setIsolated(true)
		c.runFor(offset % (3 * heartbeatInterval))
		ceiling := leader.GetSupport(first.id).Ceiling
		c.refuseDials(leader)
		requireEqual(t, "has_failed", first.HasFailed(leader.id), true)
		for range promiseDuration / stepDuration {
			c.runStep()
			clock := first.config.Clock.Peek()
			requireAtLeast(t, "supported_ceiling", first.GetSupport(second.id).Ceiling, clock)
			requireAtLeast(t, "durable_ceiling", first.GetDurableCeiling(), clock)
			if first.GetPromisedEpoch(leader.id) == 0 {
				requireAtLeast(t, "clock", clock, ceiling)
			}
		}
	}
}

func TestRefusedDialShortensOnlyThePromiseToALeader(t *testing.T) {
	c, leader, first, second := startClusterWithLeader(t)
	second.setIsolated(true)
	first.DeclareFailed(second.id, c.now)
	c.runFor(promiseDuration - 2*heartbeatInterval)
	requireAtLeast(t, "epoch_of_follower", first.GetPromisedEpoch(second.id), 1)
	c.refuseDials(leader)
	c.runFor(withdrawalDelay)
	requireEqual(t, "epoch_of_leader", first.GetPromisedEpoch(leader.id), 0)
}

func TestRefusedDialEndsThePromiseOfAnOverdueLeaderAtOnce(t *testing.T) {
	c, leader, first, _ := startClusterWithLeader(t)
	leader.setIsolated(true)
	c.runFor(overdueTimeout)
	c.refuseDials(leader)
	c.runStep()
	requireEqual(t, "epoch", first.GetPromisedEpoch(leader.id), 0)
}

func TestHeartbeatAfterAFalseRefusalKeepsTheEpoch(t *testing.T) {
	c, leader, first, _ := startClusterWithLeader(t)
	epoch := first.GetPromisedEpoch(leader.id)
	first.DeclareFailed(leader.id, c.now)
	c.runFor(promiseDuration)
	requireEqual(t, "epoch", first.GetPromisedEpoch(leader.id), epoch)
	requireEqual(t, "has_failed", first.HasFailed(leader.id), false)
}

func TestRepeatedRefusalsBoundTheLeadOfClusterTime(t *testing.T) {
	c, leader, first, _ := startClusterWithLeader(t)
	for range 100 {
		c.refuseDials(leader)
		c.runFor(2 * heartbeatInterval)
		leader.setIsolated(false)
		c.runFor(4 * heartbeatInterval)
	}
	requireAtLeast(t, "wall_lead", first.wallLead, maxWallLead/2)
	requireAtLeast(t, "limit", maxWallLead+ceilingLead+heartbeatInterval, first.wallLead)
}
