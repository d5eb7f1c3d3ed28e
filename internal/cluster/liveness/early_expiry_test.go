package liveness

import (
	"fmt"
	"testing"
	"time"

	"github.com/lemonfield-pay/parakv/internal/base/testcheck"
)

func TestRareClockFaultsAddNoAge(t *testing.T) {
	// Each case returns the age of a row or a version by the clock of a healthy node, and the elapsed time.
	measureSlew := func(c *testCluster, slewPerStep time.Duration, run func()) (age, elapsedTime time.Duration) {
		observer := c.nodes[1]
		c.nodes[0].slewPerStep = slewPerStep
		writtenAt, timestamp := c.now, observer.config.Clock.Now()
		run()
		elapsedTime = c.now - writtenAt
		return observer.GetClockStep().DiscountTime(observer.config.Clock.Peek(), elapsedTime).Sub(timestamp), elapsedTime
	}
	for name, measureAge := range map[string]func(*testing.T) (age, elapsedTime time.Duration){
		"rates that differ by 0.019%": func(t *testing.T) (age, elapsedTime time.Duration) {
			c, _, _, _ := startTestCluster(t)
			return measureSlew(c, stepDuration*19/100_000, func() { c.runFor(20 * time.Minute) })
		},
		"slew after a step of 3 hours": func(t *testing.T) (age, elapsedTime time.Duration) {
			c, _, _, _ := startTestCluster(t)
			for _, n := range c.nodes {
				n.wallClockOffset = 3 * time.Hour
			}
			c.runFor(time.Second)
			return measureSlew(c, maxSlewPerStep, func() { c.runFor(10 * time.Second) })
		},
		"retention period beside the outage of a slewed node": func(t *testing.T) (age, elapsedTime time.Duration) {
			c, slewed, _, _ := startTestCluster(t)
			return measureSlew(c, maxSlewPerStep, func() {
				slewed.setIsolated(true)
				c.runFor(20 * time.Second)
				slewed.setIsolated(false)
				c.runFor(time.Second)
			})
		},
		"slewed node that gains over a minute alone": func(t *testing.T) (age, elapsedTime time.Duration) {
			c, slewed, _, _ := startTestCluster(t)
			slewed.slewPerStep = maxSlewPerStep
			writtenAt, timestamp := c.now, slewed.config.Clock.Now()
			c.runAlone(slewed, 15*time.Minute)
			c.runFor(time.Second)
			return slewed.getRowAge(timestamp, c.now-writtenAt), c.now - writtenAt
		},
		"steps that an earlier release has not stored": func(t *testing.T) (age, elapsedTime time.Duration) {
			const unstoredSteps, ruleAge = 6 * time.Second, 15 * time.Second
			c := startClusterWithUnobservedLead(t, unstoredSteps)
			return ruleAge + unstoredSteps - c.nodes[1].GetUnobservedLead(ruleAge), ruleAge
		},
	} {
		t.Run(name, func(t *testing.T) {
			var violation error
			if age, elapsedTime := measureAge(t); age > elapsedTime+minDriftStep+2*minHistoryStep {
				violation = fmt.Errorf("age=%v after elapsed_time=%v", age, elapsedTime)
			}
			testcheck.ExpectFailure(t, "Rare clock faults let rows and history expire slightly early", violation)
		})
	}
}
