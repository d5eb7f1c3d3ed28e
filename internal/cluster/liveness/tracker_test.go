package liveness

import (
	"testing"
	"time"

	"github.com/lemonfield-pay/parakv/internal/base/kv"
)

func TestPromiseOutlastsTheLeaseAndEndsAboveItsCeiling(t *testing.T) {
	c, leader, follower, _ := startTestCluster(t)
	epoch := follower.GetPromisedEpoch(leader.id)
	requireEqual(t, "support_epoch", leader.GetSupport(follower.id).Epoch, epoch)
	leader.setIsolated(true)
	c.runUntil(leaseDuration, func() bool { return !c.hasSupport(leader, follower) })
	margin := c.runUntil(promiseDuration, func() bool { return follower.GetPromisedEpoch(leader.id) == 0 })
	requireAtLeast(t, "margin", margin, promiseDuration/20)
	requireAtLeast(t, "follower_clock", follower.config.Clock.Peek(), leader.GetSupport(follower.id).Ceiling)

	leader.setIsolated(false)
	c.runUntil(2*heartbeatInterval, func() bool { return c.hasSupport(leader, follower) })
	requireAtLeast(t, "next_epoch", leader.GetSupport(follower.id).Epoch, epoch+1)
}

func TestNodeThatReceivesNothingLosesItsPromises(t *testing.T) {
	c, leader, follower, _ := startTestCluster(t)
	leader.isInboundBlocked = true
	c.runUntil(suspicionTimeout+promiseDuration, func() bool { return follower.GetPromisedEpoch(leader.id) == 0 })
}

func TestStalledDiskLimitsTheCeilingAndThenSilencesTheNode(t *testing.T) {
	c, leader, follower, _ := startTestCluster(t)
	follower.isDiskStalled = true
	c.runUntil(2*time.Second, func() bool { return leader.IsSuspected(follower.id) && leader.GetPromisedEpoch(follower.id) == 0 })
	requireEqual(t, "granted_ceiling", leader.GetSupport(follower.id).Ceiling, follower.GetDurableCeiling())
	follower.isDiskStalled = false
	c.runUntil(2*heartbeatInterval, func() bool { return c.hasSupport(leader, follower) && c.hasSupport(follower, leader) })
}

func TestRestartedNodeKeepsItsEarlierPromises(t *testing.T) {
	c, leader, follower, _ := startTestCluster(t)
	support, epochToFollower := leader.GetSupport(follower.id), leader.GetPromisedEpoch(follower.id)
	c.restartNode(follower)
	requireAtLeast(t, "follower_clock", follower.config.Clock.Peek(), support.Ceiling)
	requireAtLeast(t, "time_until_ready", c.runUntil(time.Second, follower.IsReady), promiseDuration)
	requireAtLeast(t, "epoch_from_follower", leader.GetSupport(follower.id).Epoch, support.Epoch+1)
	requireAtLeast(t, "epoch_to_follower", leader.GetPromisedEpoch(follower.id), epochToFollower+1)
	requireEqual(t, "has_restarted", leader.HasRestarted(follower.id, 1), true)
	requireEqual(t, "is_verified", follower.IsVerified(leader.id), true)
	requireEqual(t, "has_detected_rollback", follower.hasDetectedRollback, false)
}

func TestNodeIsNotReadyWithoutAPeer(t *testing.T) {
	c, n, _, _ := startTestCluster(t)
	n.setIsolated(true)
	c.restartNode(n)
	c.runFor(5 * time.Second)
	requireEqual(t, "is_ready", n.IsReady(), false)
	n.setIsolated(false)
	c.runUntil(2*heartbeatInterval, n.IsReady)
}

func TestRolledBackDiskIsDetectedAndGetsNoPromise(t *testing.T) {
	c, n, peer, _ := startTestCluster(t)
	earlierDisk := n.disk
	c.runFor(time.Second)
	n.disk = earlierDisk
	c.restartNode(n)
	c.runFor(time.Second)
	requireEqual(t, "has_detected_rollback", n.hasDetectedRollback, true)
	requireEqual(t, "is_verified", n.IsVerified(peer.id), false)
	requireEqual(t, "is_ready", n.IsReady(), false)
	requireEqual(t, "promised_epoch", peer.GetPromisedEpoch(n.id), 0)
}

func TestIsolationRequiresTheLossOfBothOtherZones(t *testing.T) {
	c, n, second, third := startTestCluster(t)
	second.setIsolated(true)
	c.dropsSilenceReports = true
	delay := c.runUntil(suspicionTimeout+3*heartbeatInterval, func() bool { return n.IsSuspected(second.id) })
	requireAtLeast(t, "suspicion_delay", delay, suspicionTimeout-2*stepDuration)
	c.runFor(time.Second)
	requireEqual(t, "is_isolated", n.IsIsolated(), false)
	third.setIsolated(true)
	c.runUntil(time.Second, n.IsIsolated)
	second.setIsolated(false)
	c.runUntil(3*heartbeatInterval, func() bool { return !n.IsIsolated() && !n.IsSuspected(second.id) })
}

func TestClusterTimeFollowsOnlyTheSlowestWallClock(t *testing.T) {
	c, first, second, third := startTestCluster(t)
	hourAhead := first.config.Clock.Peek().Add(time.Hour)
	hasJumped := func() bool { return first.config.Clock.Peek() >= hourAhead }
	first.wallClockOffset, second.wallClockOffset = time.Hour, time.Hour
	c.runFor(5 * time.Second)
	requireEqual(t, "has_jumped", hasJumped(), false)
	third.wallClockOffset = time.Hour
	c.runUntil(time.Second, hasJumped)
}

func TestContactEndsOnlyForGroupsWhoseThirdVoterStillResponds(t *testing.T) {
	for _, isThirdZoneDown := range []bool{false, true} {
		c, n, second, third := startTestCluster(t)
		second.setIsolated(true)
		third.setIsolated(isThirdZoneDown)
		c.runFor(2 * contactTimeout)
		c.restartNode(n)
		voters := c.directory.Groups[0].Replicas
		requireEqual(t, "second_was_last_contact", n.WasLastContact(second.id, voters), isThirdZoneDown)
		requireEqual(t, "third_was_last_contact", n.WasLastContact(third.id, voters), true)
		otherVoters := []kv.ReplicaID{kv.MakeReplicaID(n.id, 1), kv.MakeReplicaID(second.id, 1), kv.MakeReplicaID(third.id+1, 1)}
		requireEqual(t, "second_was_last_contact in another group", n.WasLastContact(second.id, otherVoters), true)
	}
}

func TestPeerIsAContactOnlyWithARoundTripBelowTheContactTimeout(t *testing.T) {
	for _, delay := range []time.Duration{contactTimeout - heartbeatInterval, 2 * contactTimeout} {
		c, n, distant, _ := startTestCluster(t)
		distant.outboundDelay = delay
		c.runFor(3 * time.Second)
		c.restartNode(n)
		requireEqual(t, "was_last_contact", n.WasLastContact(distant.id, c.directory.Groups[0].Replicas), delay < contactTimeout)
	}
}

func TestRestartingReplicaPreventsNewContacts(t *testing.T) {
	for unconfirmedCount := range int32(2) {
		c, n, peer, _ := startTestCluster(t)
		peer.setIsolated(true)
		c.runFor(2 * contactTimeout)
		n.CountRestartingReplica(unconfirmedCount)
		peer.setIsolated(false)
		c.runFor(time.Second)
		c.restartNode(n)
		requireEqual(t, "was_last_contact", n.WasLastContact(peer.id, c.directory.Groups[0].Replicas), unconfirmedCount == 0)
	}
}

func TestQuarantineNoticeReachesPeersAndExpires(t *testing.T) {
	c, n, peer, lost := startTestCluster(t)
	lost.setIsolated(true)
	n.AnnounceQuarantine(lost.id, c.now)
	c.runUntil(2*heartbeatInterval, func() bool { return peer.IsAbandoned(lost.id, c.now) })
	duration := c.runUntil(3*quarantineNoticeDuration, func() bool { return !peer.IsAbandoned(lost.id, c.now) })
	requireAtLeast(t, "notice_duration", duration, quarantineNoticeDuration)
	requireEqual(t, "is_abandoned", n.IsAbandoned(lost.id, c.now), false)
}

func TestAcceptedRollbackLeavesNoContact(t *testing.T) {
	c, n, returning, abandoned := startTestCluster(t)
	earlierDisk := n.disk
	c.runFor(time.Second)
	abandoned.setIsolated(true)
	n.disk = earlierDisk
	c.restartNode(n)
	n.CountRestartingReplica(1)
	n.AcceptDiscontinuity(abandoned.id)
	c.runFor(time.Second)
	requireEqual(t, "is_verified", n.IsVerified(returning.id), true)
	for range 2 {
		requireEqual(t, "was_last_contact", n.WasLastContact(returning.id, c.directory.Groups[0].Replicas), false)
		c.restartNode(n)
	}
}
