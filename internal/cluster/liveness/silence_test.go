package liveness

import (
	"slices"
	"testing"
	"time"

	"github.com/lemonfield-pay/parakv/internal/network/wire"
)

// maxDetectionTime includes the wait for the next heartbeat, and the transit of the reports.
const maxDetectionTime = heartbeatInterval + minSilenceTimeout + 10*stepDuration

// requireNoFailure runs for duration, in which no node may declare another one failed.
func (c *testCluster) requireNoFailure(duration time.Duration) {
	c.t.Helper()
	for range duration / stepDuration {
		c.runStep()
		for _, n := range c.nodes {
			for _, peer := range c.nodes {
				requireEqual(c.t, "has_failed", n.HasFailed(peer.id), false)
			}
		}
	}
}

func TestSilenceTowardBothZonesEndsThePromiseAboveItsCeilingAndKeepsOtherLeases(t *testing.T) {
	for offset := time.Duration(0); offset < ceilingStep; offset += 7 * stepDuration {
		c, leader, first, second := startClusterWithLeader(t)
		c.runFor(offset)
		leader.isPaused = true
		ceiling := leader.GetSupport(first.id).Ceiling
		c.runUntil(maxDetectionTime, func() bool {
			return first.GetPromisedEpoch(leader.id) == 0 && second.GetPromisedEpoch(leader.id) == 0
		})
		requireAtLeast(t, "clock", first.config.Clock.Peek(), ceiling)
		for range promiseDuration / stepDuration {
			requireAtLeast(t, "supported_ceiling", first.GetSupport(second.id).Ceiling, first.config.Clock.Peek())
			requireAtLeast(t, "durable_ceiling", first.GetDurableCeiling(), first.config.Clock.Peek())
			c.runStep()
		}
	}
}

func TestFailedNodeIsListedUntilItRespondsOrClientsHaveTimedOut(t *testing.T) {
	for _, resumes := range []bool{false, true} {
		c, leader, first, _ := startClusterWithLeader(t)
		leader.isPaused = true
		c.runUntil(promiseDuration, func() bool { return slices.Equal(first.ListFailedNodeIDs(), []uint32{uint32(leader.id)}) })
		leader.isPaused = !resumes
		listedTime := c.runUntil(failureListLifetime, func() bool { return len(first.ListFailedNodeIDs()) == 0 })
		requireEqual(t, "is_removed_early", listedTime < heartbeatInterval, resumes)
	}
}

func TestPauseBelowTheSilenceTimeoutDeclaresNoFailure(t *testing.T) {
	for offset := time.Duration(0); offset < heartbeatInterval; offset += stepDuration {
		c, leader, _, _ := startClusterWithLeader(t)
		c.runFor(offset)
		leader.isPaused = true
		c.requireNoFailure(minSilenceTimeout - stepDuration)
		leader.isPaused = false
		c.requireNoFailure(promiseDuration)
	}
}

func TestReportsOfOneZoneDeclareNoFailure(t *testing.T) {
	c, leader, first, second := startClusterWithLeader(t)
	leader.isPaused, second.isPaused = true, true
	for range 3 {
		c.requireNoFailure(minSilenceTimeout)
		first.HandleSilenceReport(first.id, &wire.SilenceReport{Node: leader.id}, c.now)
	}
}

func TestReportsAboutAnAudibleNodeDeclareNoFailure(t *testing.T) {
	c, leader, first, second := startClusterWithLeader(t)
	for range promiseDuration / stepDuration {
		first.HandleSilenceReport(first.id, &wire.SilenceReport{Node: leader.id}, c.now)
		first.HandleSilenceReport(second.id, &wire.SilenceReport{Node: leader.id}, c.now)
		c.requireNoFailure(stepDuration)
	}
}

func TestIsolatedNodeDeclaresNoPeerFailed(t *testing.T) {
	c, leader, first, second := startClusterWithLeader(t)
	leader.setIsolated(true)
	c.runFor(promiseDuration)
	requireEqual(t, "has_failed", leader.HasFailed(first.id) || leader.HasFailed(second.id), false)
}

func TestStallOfAllNodesDeclaresNoFailure(t *testing.T) {
	for offset := time.Duration(0); offset < heartbeatInterval; offset += stepDuration {
		c, leader, first, second := startClusterWithLeader(t)
		c.runFor(offset)
		leader.isPaused, first.isPaused, second.isPaused = true, true, true
		c.runFor(3 * heartbeatInterval)
		first.isPaused, second.isPaused = false, false
		c.requireNoFailure(heartbeatInterval)
		leader.isPaused = false
		c.requireNoFailure(promiseDuration)
	}
}

func TestRecentDelaysOfRepliesExtendTheSilenceTimeout(t *testing.T) {
	const replyDelay = 80 * time.Millisecond
	c, leader, first, _ := startClusterWithLeader(t)
	leader.outboundDelay = replyDelay
	c.requireNoFailure(promiseDuration)
	leader.outboundDelay = 0
	c.requireNoFailure(promiseDuration)
	measureDetectionTime := func() time.Duration {
		leader.setIsolated(true)
		defer leader.setIsolated(false)
		c.runUntil(promiseDuration, func() bool { return first.HasFailed(leader.id) })
		return c.now - first.getOrCreatePeer(leader.id).getHeardTime()
	}
	requireAtLeast(t, "detection_time", measureDetectionTime(), jitterFactor*replyDelay)
	c.runFor(2 * minimumEpoch)
	requireAtLeast(t, "max_detection_time", maxDetectionTime, measureDetectionTime())
}
