package liveness

import (
	"fmt"
	"testing"
	"time"

	"github.com/lemonfield-pay/parakv/internal/network/wire"
)

func TestSlowNodeLetsItsLeasesExpireOnlyIfItsFollowersCanElect(t *testing.T) {
	for _, isThirdDown := range []bool{false, true} {
		c, leader, second, third := startTestCluster(t)
		third.setIsolated(isThirdDown)
		c.runFor(time.Second)
		hasExpired := false
		for end := c.now + 2*time.Second; c.now < end; c.runFor(heartbeatInterval) {
			leader.HandleLagReport(second.id, &wire.LagReport{PeakLag: time.Millisecond}, c.now)
			leader.ObserveLag(c.now, 100*time.Millisecond, 0)
			hasExpired = hasExpired || !c.hasSupport(leader, second)
		}
		requireEqual(t, "is_slow", leader.IsSlow(leader.id), true)
		requireEqual(t, fmt.Sprint("has_expired with is_third_down=", isThirdDown), hasExpired, !isThirdDown)
	}
}

// pauseNode stops a node for duration. It then takes a lag sample, with its peers at peerLag, and runs.
func (c *testCluster) pauseNode(n *testNode, duration, peerLag time.Duration) {
	n.isPaused = true
	c.runFor(duration)
	n.isPaused = false
	for _, peer := range c.nodes {
		if peer != n {
			n.HandleLagReport(peer.id, &wire.LagReport{PeakLag: peerLag}, c.now)
		}
	}
	n.ObserveLag(c.now, duration, 0)
}

func TestShortRunBetweenPausesRenewsNoPromise(t *testing.T) {
	const pauseTime, runTime = 200 * time.Millisecond, 5 * time.Millisecond
	for peerLag, expectsPromise := range map[time.Duration]bool{time.Millisecond: false, pauseTime: true} {
		c, leader, second, _ := startTestCluster(t)
		c.pauseNode(leader, pauseTime, peerLag)
		c.runFor(runTime)
		c.pauseNode(leader, pauseTime, peerLag)
		requireEqual(t, fmt.Sprint("has_promise with peer_lag=", peerLag), second.GetPromisedEpoch(leader.id) != 0, expectsPromise)
	}
}

func TestSinglePauseWithinALeaseEndsNoLease(t *testing.T) {
	for pauseTime := minSevereLag; pauseTime < leaseDuration-heartbeatInterval-10*stepDuration; pauseTime += 7 * time.Millisecond {
		for phase := time.Duration(0); phase < heartbeatInterval; phase += 7 * time.Millisecond {
			c, leader, second, _ := startTestCluster(t)
			c.runFor(phase)
			c.pauseNode(leader, pauseTime, time.Millisecond)
			for end := c.now + promiseDuration; c.now < end; c.runStep() {
				requireEqual(t, fmt.Sprintf("has_support with pause_time=%v and phase=%v", pauseTime, phase), c.hasSupport(leader, second), true)
			}
		}
	}
}
