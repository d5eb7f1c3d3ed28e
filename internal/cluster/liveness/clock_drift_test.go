package liveness

import (
	"testing"
	"time"

	"github.com/lemonfield-pay/parakv/internal/base/hlc"
)

// maxSlewPerStep is the default limit of chrony.
const maxSlewPerStep = stepDuration / 12

func TestSlewedClockAddsNoAge(t *testing.T) {
	const duration = 30 * time.Second
	for name, test := range map[string]struct {
		slewPerStep, wallClockOffset time.Duration
		// isFollowed lets the right wall clocks be ahead of cluster time, as if the cluster had started beside the wrong one.
		isFollowed, restarts bool
	}{
		"behind":                {slewPerStep: maxSlewPerStep, wallClockOffset: -10 * time.Second},
		"behind from the start": {slewPerStep: maxSlewPerStep, isFollowed: true},
		"ahead":                 {slewPerStep: maxSlewPerStep},
		"at 0.9%":               {slewPerStep: stepDuration * 9 / 1000},
		"before a restart":      {slewPerStep: maxSlewPerStep, restarts: true},
	} {
		t.Run(name, func(t *testing.T) {
			c, slewed, second, third := startTestCluster(t)
			slewed.slewPerStep, slewed.wallClockOffset = test.slewPerStep, test.wallClockOffset
			if test.isFollowed {
				second.wallClockOffset, third.wallClockOffset = time.Hour, time.Hour
			}
			writtenAt, timestamp := c.now, second.config.Clock.Now()
			c.runFor(duration)
			if test.restarts {
				slewed.slewPerStep = 0
				c.restartAllNodes((*testNode).HoldClockForRestart)
			}
			for _, n := range c.nodes {
				age := n.GetClockStep().DiscountTime(n.config.Clock.Peek(), time.Minute).Sub(timestamp)
				requireAtLeast(t, "limit", c.now-writtenAt+minDriftStep+2*minHistoryStep, age)
				// Two nodes observe the drift, which counts only once.
				requireAtLeast(t, "age", age, c.now-writtenAt-minDriftStep)
			}
		})
	}
}

func TestNormalDifferenceOfClockRatesIsNoStep(t *testing.T) {
	c, first, second, _ := startTestCluster(t)
	first.slewPerStep = stepDuration / 10_000
	c.runFor(20 * time.Minute)
	requireEqual(t, "step", second.GetClockStep(), hlc.Step{})
}

func TestDriftDoesNotRenewAVeryLongStep(t *testing.T) {
	c, first, second, _ := startTestCluster(t)
	for _, n := range c.nodes {
		n.wallClockOffset = 24 * time.Hour
	}
	c.runFor(time.Second)
	step := second.GetClockStep()
	requireAtLeast(t, "step_duration", step.Duration, maxDriftSum)
	first.slewPerStep = maxSlewPerStep
	c.runFor(5 * time.Second)
	requireEqual(t, "step", second.GetClockStep(), step)
}

func TestDriftDoesNotRenewAnEarlierCorrection(t *testing.T) {
	const age = 10 * time.Second
	c, slewed, second, _ := startTestCluster(t)
	for _, n := range c.nodes {
		n.wallClockOffset = 50 * time.Minute
	}
	c.runFor(2 * age)
	slewed.slewPerStep = maxSlewPerStep
	writtenAt, timestamp := c.now, second.config.Clock.Now()
	c.runFor(age)
	for _, n := range c.nodes {
		measuredAge := n.GetClockStep().DiscountTime(n.config.Clock.Peek(), age).Sub(timestamp)
		requireAtLeast(t, "limit", c.now-writtenAt+minDriftStep+2*minHistoryStep, measuredAge)
		requireAtLeast(t, "age", measuredAge, c.now-writtenAt-minDriftStep)
	}
}

func TestCorrectionsBeforeAndDuringASlewAddNoAge(t *testing.T) {
	c, slewed, second, _ := startTestCluster(t)
	writtenAt, timestamp := c.now, second.config.Clock.Now()
	slewed.slewPerStep = maxSlewPerStep
	for range 2 {
		for _, n := range c.nodes {
			n.wallClockOffset += 20 * time.Minute
		}
		c.runFor(10 * time.Second)
		for _, n := range c.nodes {
			age := n.GetClockStep().DiscountTime(n.config.Clock.Peek(), c.now-writtenAt).Sub(timestamp)
			requireAtLeast(t, "limit", c.now-writtenAt+2*minDriftStep, age)
		}
	}
}

// What the slewed node gains during an outage reaches its peers as one small step.
func TestOutagesOfASlewedNodeAddNoAgeToRows(t *testing.T) {
	c, slewed, second, third := startTestCluster(t)
	slewed.slewPerStep = maxSlewPerStep
	writtenAt, timestamp := c.now, second.config.Clock.Now()
	for range 3 {
		c.runFor(10 * time.Second)
		slewed.setIsolated(true)
		c.runFor(20 * time.Second)
		slewed.setIsolated(false)
	}
	c.runFor(time.Second)
	for _, n := range []*testNode{second, third} {
		now, elapsedTime := n.config.Clock.Peek(), c.now-writtenAt
		age := now.Sub(timestamp) - n.GetStepHistory().SumSkippedTimeWith(n.GetClockStep(), now, elapsedTime)
		requireAtLeast(t, "limit", elapsedTime+minDriftStep, age)
		// Cluster time slows by 1% during the outages.
		requireAtLeast(t, "age", age, elapsedTime*99/100)
	}
}

func TestRestartAfterSlowSyncsRenewsNoCorrectionOnItsPeers(t *testing.T) {
	const age = 15 * time.Second
	c, restarted, second, third := startTestCluster(t)
	for _, n := range c.nodes {
		n.wallClockOffset = 50 * time.Minute
	}
	c.runFor(2 * age)
	for range 100 {
		restarted.ObserveSync(c.now, 4*time.Second, 0)
	}
	c.runFor(time.Second)
	writtenAt, timestamp := c.now, second.config.Clock.Now()
	c.restartNode(restarted)
	restarted.setIsolated(true)
	c.runFor(restarted.HoldClockForRestart())
	restarted.setIsolated(false)
	c.runFor(time.Second)
	for _, n := range []*testNode{second, third} {
		step := n.GetClockStep()
		requireAtLeast(t, "step_duration", step.Duration, 50*time.Minute+minClockStep)
		measuredAge := step.DiscountTime(n.config.Clock.Peek(), age).Sub(timestamp)
		requireAtLeast(t, "elapsed_time", c.now-writtenAt, measuredAge)
		requireAtLeast(t, "age", measuredAge, c.now-writtenAt-2*maxToleratedSync)
	}
}

// runAlone stops the peers of n for outageTime, and starts them again.
func (c *testCluster) runAlone(n *testNode, outageTime time.Duration) {
	for _, peer := range c.nodes {
		peer.isPaused = peer != n
	}
	for range outageTime / stepDuration {
		c.runStep()
		c.messages = nil
	}
	for _, peer := range c.nodes {
		if peer != n {
			c.restartNode(peer)
			peer.isPaused = false
		}
	}
}

// getRowAge returns the age that a rule of ruleAge computes on n for a row with timestamp.
func (n *testNode) getRowAge(timestamp hlc.Timestamp, ruleAge time.Duration) time.Duration {
	step, now := n.GetClockStep(), n.config.Clock.Peek()
	return now.Sub(timestamp) - n.GetStepHistory().SumSkippedTimeWith(step, now, ruleAge) - n.GetUnobservedLead(ruleAge)
}

// No node measures what the slewed node gains while its peers are down.
func TestSlewedNodeThatRunsAloneAddsNoAgeToRows(t *testing.T) {
	const ruleAge = time.Minute
	for _, outageTime := range []time.Duration{2 * time.Second, 40 * time.Second} {
		t.Run(outageTime.String(), func(t *testing.T) {
			c, slewed, second, _ := startTestCluster(t)
			c.runFor(2 * ruleAge)
			slewed.slewPerStep = maxSlewPerStep
			writtenAt, timestamp := c.now, second.config.Clock.Now()
			c.runAlone(slewed, outageTime)
			c.runFor(writtenAt + ruleAge - c.now)
			for _, n := range c.nodes {
				age := n.getRowAge(timestamp, ruleAge)
				requireAtLeast(t, "limit", ruleAge+minDriftStep+2*minHistoryStep, age)
				requireAtLeast(t, "age", age, ruleAge*3/4)
			}
			c.runFor(ruleAge)
			requireEqual(t, "unobserved_lead", slewed.GetUnobservedLead(ruleAge), 0)
		})
	}
}

func TestOutageOfOnePeerRenewsNoUnobservedLead(t *testing.T) {
	const ruleAge = 10 * time.Second
	c := startClusterWithUnobservedLead(t, time.Hour)
	c.runFor(2 * ruleAge)
	c.nodes[1].setIsolated(true)
	c.runFor(ruleAge)
	requireEqual(t, "unobserved_lead", c.nodes[0].GetUnobservedLead(ruleAge), 0)
}
