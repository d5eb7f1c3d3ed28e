package liveness

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/lemonfield-pay/parakv/internal/base/hlc"
)

func TestQuickRestartsDoNotAdvanceClusterTime(t *testing.T) {
	c, first, second, _ := startTestCluster(t)
	const restartCount = 12
	for range restartCount {
		ceiling := first.GetDurableCeiling()
		c.restartNode(first)
		delay := first.HoldClockForRestart()
		requireAtLeast(t, "limit", maxRestartDelay, delay)
		first.setIsolated(true)
		c.runFor(delay)
		first.setIsolated(false)
		requireAtLeast(t, "clock", first.config.Clock.Peek(), ceiling)
		c.runFor(time.Second)
	}
	// Each promise that expires moves the clock to its ceiling.
	requireAtLeast(t, "limit", restartCount*(ceilingLead-promiseDuration), second.wallLead)
}

func TestWallClocksThatWereSetBackDoNotDisableTheFastFailover(t *testing.T) {
	c, leader, first, _ := startClusterWithLeader(t)
	for _, n := range c.nodes {
		n.wallClockOffset = -time.Hour
	}
	c.runFor(time.Second)
	c.refuseDials(leader)
	c.runFor(2 * heartbeatInterval)
	requireEqual(t, "promised_epoch", first.GetPromisedEpoch(leader.id), 0)
}

func TestRestartAfterSlowSyncsDoesNotAdvanceClusterTime(t *testing.T) {
	c, first, second, _ := startTestCluster(t)
	for range 100 {
		first.ObserveSync(first.config.ReadMonotonic(), 4*time.Second, 0)
	}
	c.runFor(time.Second)
	requireAtLeast(t, "ceiling_lead", first.GetDurableCeiling().Sub(first.config.Clock.Peek()), 7*time.Second)
	c.restartNode(first)
	delay := first.HoldClockForRestart()
	first.setIsolated(true)
	c.runFor(delay)
	first.setIsolated(false)
	c.runFor(time.Second)
	requireAtLeast(t, "limit", maxRestartDelay, second.wallLead)
}

func TestRestartDoesNotWaitForAWallClockThatWasSetFarBack(t *testing.T) {
	c, first, _, _ := startTestCluster(t)
	first.wallClockOffset = -time.Hour
	c.restartNode(first)
	requireAtLeast(t, "limit", maxRestartDelay, first.HoldClockForRestart())
}

// startClusterWithSlowSyncs returns once each node has stored a ceiling for syncs of 4 s.
func startClusterWithSlowSyncs(t *testing.T, firstWallClockOffset time.Duration) *testCluster {
	c, first, _, _ := startTestCluster(t)
	first.wallClockOffset = firstWallClockOffset
	for _, n := range c.nodes {
		for range 100 {
			n.ObserveSync(c.now, 4*time.Second, 0)
		}
	}
	c.runFor(time.Second)
	for _, n := range c.nodes {
		requireAtLeast(t, "ceiling_lead", n.GetDurableCeiling().Sub(n.config.Clock.Peek()), 7*time.Second)
	}
	return c
}

// restartAllNodes returns one second after the last node's delay has ended.
func (c *testCluster) restartAllNodes(holdClock func(*testNode) time.Duration) {
	c.messages = nil
	resumeTimes := map[*testNode]time.Duration{}
	for _, n := range c.nodes {
		c.restartNode(n)
		resumeTimes[n] = c.now + holdClock(n)
	}
	c.runUntil(time.Minute, func() bool {
		for _, n := range c.nodes {
			n.isPaused = c.now < resumeTimes[n]
		}
		return !slices.ContainsFunc(c.nodes, func(n *testNode) bool { return n.isPaused })
	})
	c.runFor(time.Second)
}

// requireNoAddedAge compares the age of a timestamp from before disturb with the elapsed time. It counts
// only GetClockStep, which every release subtracts from the ages of rows, history and outcomes.
func (c *testCluster) requireNoAddedAge(disturb func()) {
	c.t.Helper()
	writtenAt, timestamp := c.now, c.nodes[1].config.Clock.Now()
	disturb()
	for _, n := range c.nodes {
		age := n.GetClockStep().DiscountTime(n.config.Clock.Peek(), time.Minute).Sub(timestamp)
		requireAtLeast(c.t, "elapsed_time", c.now-writtenAt, age)
	}
}

// No release before v0.2.1 waits for such a ceiling.
func TestRestartWithoutADelayAfterSlowSyncsAddsNoAge(t *testing.T) {
	c := startClusterWithSlowSyncs(t, 0)
	c.requireNoAddedAge(func() { c.restartAllNodes(func(*testNode) time.Duration { return 0 }) })
}

func TestRestartAfterSlowSyncsBesideAWrongWallClockAddsNoAge(t *testing.T) {
	for _, offset := range []time.Duration{-time.Hour, -6 * time.Second, 2500 * time.Millisecond, time.Hour} {
		for name, offsets := range map[string][2]time.Duration{"lasting": {offset, offset}, "corrected": {offset, 0}, "new": {0, offset}} {
			t.Run(fmt.Sprint(name, "/", offset), func(t *testing.T) {
				c := startClusterWithSlowSyncs(t, offsets[0])
				c.nodes[0].wallClockOffset = offsets[1]
				c.requireNoAddedAge(func() { c.restartAllNodes((*testNode).HoldClockForRestart) })
			})
		}
	}
}

func TestRestartAfterSlowSyncsWithAWrongWallClockDoesNotAdvanceClusterTime(t *testing.T) {
	for _, offset := range []time.Duration{-time.Hour, 2500 * time.Millisecond, time.Hour} {
		t.Run(offset.String(), func(t *testing.T) {
			c := startClusterWithSlowSyncs(t, offset)
			stoppedAt, timestamp := c.now, c.nodes[1].config.Clock.Now()
			c.restartAllNodes((*testNode).HoldClockForRestart)
			requireAtLeast(t, "limit", c.now-stoppedAt+maxRestartDelay, c.nodes[1].config.Clock.Peek().Sub(timestamp))
		})
	}
}

func TestCeilingAddsItsLeadToAnEarlierStep(t *testing.T) {
	c := startClusterWithSlowSyncs(t, 0)
	c.requireNoAddedAge(func() {
		for _, n := range c.nodes {
			n.wallClockOffset = time.Hour
		}
		c.runFor(time.Second)
		c.restartAllNodes(func(*testNode) time.Duration { return 0 })
	})
}

func TestRestartOnFastDisksRecordsNoStep(t *testing.T) {
	c, first, _, _ := startTestCluster(t)
	c.restartAllNodes((*testNode).HoldClockForRestart)
	requireEqual(t, "step", first.GetClockStep(), hlc.Step{})
}

func TestRestartDelayForTheCeilingOfAnEarlierRelease(t *testing.T) {
	ceiling := hlc.MakeTimestamp(1<<50, hlc.MaxNodeID)
	for wallLead, expected := range map[time.Duration]time.Duration{
		heartbeatInterval: heartbeatInterval, 2 * time.Second: maxRestartDelay, 8 * time.Second: 8 * time.Second, time.Hour: maxRestartDelay,
	} {
		requireEqual(t, "delay", limitRestartDelay(wallLead, ceiling), expected)
	}
}

// Each crash adds to the lead, and an earlier release stores those steps only if the cluster has an expiry rule.
// TestRareClockFaultsAddNoAge has a greater lead.
func TestUnobservedLeadCoversALeadBelowAFifthOfTheAge(t *testing.T) {
	const lead = 9 * time.Second
	c, first, _, _ := startTestCluster(t)
	for _, n := range c.nodes {
		n.wallClockOffset = -lead
	}
	c.runFor(2 * time.Second)
	requireAtLeast(t, "unobserved_lead", first.GetUnobservedLead(time.Minute), lead-time.Second)
}

// startClusterWithUnobservedLead returns nodes that have all started after cluster time gained lead over their wall clocks.
func startClusterWithUnobservedLead(t *testing.T, lead time.Duration) *testCluster {
	c, _, _, _ := startTestCluster(t)
	for _, n := range c.nodes {
		n.wallClockOffset = -lead
	}
	c.restartAllNodes((*testNode).HoldClockForRestart)
	return c
}

func TestWallClocksThatAdvanceHideNoUnobservedLead(t *testing.T) {
	for name, test := range map[string]struct {
		nodeCount int
		restarts  bool
	}{"one": {1, false}, "one before a restart": {1, true}, "all": {3, false}} {
		t.Run(name, func(t *testing.T) {
			c := startClusterWithUnobservedLead(t, 3*time.Second)
			lead := c.nodes[0].wallLead
			requireAtLeast(t, "lead", lead, 2*time.Second)
			for _, n := range c.nodes[:test.nodeCount] {
				n.wallClockOffset += time.Minute
			}
			if test.restarts {
				c.restartAllNodes((*testNode).HoldClockForRestart)
			}
			c.runFor(5 * time.Second)
			for _, n := range c.nodes {
				requireAtLeast(t, "unobserved_lead", n.GetUnobservedLead(time.Minute), lead-100*time.Millisecond)
			}
		})
	}
}

func TestUnobservedLeadEndsOnceItIsAbsorbed(t *testing.T) {
	c := startClusterWithUnobservedLead(t, 200*time.Millisecond)
	c.runFor(30 * time.Second)
	requireAtLeast(t, "limit", 2*wallTolerance, c.nodes[0].GetUnobservedLead(time.Hour))
}

func TestCorrectedWallClockLeavesABoundedUnobservedLead(t *testing.T) {
	c, first, second, _ := startTestCluster(t)
	first.wallClockOffset = -24 * time.Hour
	c.runFor(time.Second)
	first.wallClockOffset = 0
	c.runFor(time.Second)
	requireAtLeast(t, "limit", time.Minute, second.GetUnobservedLead(time.Hour))
}

func TestWallClocksThatWereSetBackDelayExpiryOnlyBriefly(t *testing.T) {
	c := startClusterWithUnobservedLead(t, time.Hour)
	for age, limit := range map[time.Duration]time.Duration{20 * time.Second: 4 * time.Second, 24 * time.Hour: time.Minute} {
		requireAtLeast(t, "limit", limit, c.nodes[0].GetUnobservedLead(age))
	}
}

func TestRestartIsPromptWhileClusterTimeLeadsBySeconds(t *testing.T) {
	c, first, _, _ := startTestCluster(t)
	for _, n := range c.nodes {
		n.wallClockOffset = -4 * time.Second
	}
	c.restartNode(first)
	requireAtLeast(t, "limit", maxRestartDelay, first.HoldClockForRestart())
}
