package liveness

import (
	"fmt"
	"testing"
	"time"

	"github.com/lemonfield-pay/parakv/internal/base/testcheck"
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

// v0.2.0 waits for at most maxRestartDelay at its start, and discounts at most maxWallLead more from the ages of rows.
func TestCeilingAfterSlowSyncsIsWithinTheBoundsOfEarlierReleases(t *testing.T) {
	c, first, _, _ := startTestCluster(t)
	for range 100 {
		first.ObserveSync(first.config.ReadMonotonic(), 4*time.Second, 0)
	}
	c.runFor(time.Second)
	var violation error
	if lead := first.GetDurableCeiling().Sub(first.config.Clock.Peek()); lead > maxRestartDelay+maxWallLead {
		violation = fmt.Errorf("the ceiling has lead=%v", lead)
	}
	testcheck.ExpectFailure(t, "A rollback of all nodes directly after slow syncs expires rows early", violation)
}

// Each crash adds to the lead, because a restarted node does not know the earlier steps.
func TestUnobservedLeadCoversAnyLeadOverTheWallClocks(t *testing.T) {
	const lead = 9 * time.Second
	c, first, _, _ := startTestCluster(t)
	for _, n := range c.nodes {
		n.wallClockOffset = -lead
	}
	c.runFor(2 * time.Second)
	requireAtLeast(t, "unobserved_lead", first.GetUnobservedLead(time.Minute), lead-time.Second)
}

func TestRestartIsPromptWhileClusterTimeLeadsBySeconds(t *testing.T) {
	c, first, _, _ := startTestCluster(t)
	for _, n := range c.nodes {
		n.wallClockOffset = -4 * time.Second
	}
	c.restartNode(first)
	var violation error
	if delay := first.HoldClockForRestart(); delay > maxRestartDelay {
		violation = fmt.Errorf("the restart has delay=%v", delay)
	}
	testcheck.ExpectFailure(t, "Restarts take seconds after many crashes", violation)
}
