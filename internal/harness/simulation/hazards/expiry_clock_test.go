package hazards

import (
	"testing"
	"time"

	"github.com/lemonfield-pay/parakv/internal/harness/simulation"
)

// stepWallClocks waits until cluster time has followed.
func (s *script) stepWallClocks(step time.Duration) {
	for _, host := range s.cluster.Hosts {
		host.WallClockOffset += step
	}
	s.runFor(300 * time.Millisecond)
}

const clockTestRuleAge = 10 * time.Second

// requireLifetime checks bob/row, which was written at the virtual time writtenAt.
func (s *script) requireLifetime(writtenAt time.Duration) {
	s.Helper()
	s.runFor(writtenAt + clockTestRuleAge - 100*time.Millisecond - s.cluster.Now())
	s.submitGet("bob/row").requireRows("bob/row=1")
	s.awaitDeletion("bob/row")
}

func TestSmallStepsOfClusterTimeAddNoAge(t *testing.T) {
	for name, disturb := range map[string]func(s *script){
		"corrections": func(s *script) {
			for range 4 {
				s.stepWallClocks(2 * time.Second)
			}
		},
		"corrections before a restart of all nodes": func(s *script) {
			s.stepWallClocks(2 * time.Second)
			s.stepWallClocks(2 * time.Second)
			crashHosts(s.cluster.Hosts...)
			s.runFor(time.Second)
			s.restartHosts(s.cluster.Hosts...)
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := startScript(t)
			s.setExpiryRule(clockTestRuleAge)
			writtenAt := s.cluster.Now()
			s.commitBatch(makePut("bob/row", "1"))
			disturb(s)
			s.requireLifetime(writtenAt)
		})
	}
}

func TestRuleThatIsSetAfterASmallStepAndARestartDiscountsTheStep(t *testing.T) {
	s := startScript(t)
	writtenAt := s.cluster.Now()
	s.commitBatch(makePut("bob/row", "1"))
	s.stepWallClocks(2500 * time.Millisecond)
	crashHosts(s.cluster.Hosts...)
	s.runFor(time.Second)
	s.restartHosts(s.cluster.Hosts...)
	s.setExpiryRule(clockTestRuleAge)
	s.requireLifetime(writtenAt)
}

func TestStepThatNoRunningNodeHasObservedAddsNoAge(t *testing.T) {
	s := startScript(t)
	writtenAt := s.cluster.Now()
	s.commitBatch(makePut("bob/row", "1"))
	// A simulated node starts at its ceiling without a delay, which steps cluster time.
	for range 2 {
		crashHosts(s.cluster.Hosts...)
		s.restartHosts(s.cluster.Hosts...)
	}
	s.setExpiryRule(clockTestRuleAge)
	s.requireLifetime(writtenAt)
}

func TestRuleThatIsSetAfterTwoDistantStepsDiscountsBoth(t *testing.T) {
	s := startScriptWithShortRetention(t)
	writtenAt := s.cluster.Now()
	s.commitBatch(makePut("bob/row", "1"))
	s.stepWallClocks(time.Hour)
	s.runFor(3 * shortRetention)
	s.stepWallClocks(5 * time.Second)
	crashHosts(s.cluster.Hosts...)
	s.runFor(time.Second)
	s.restartHosts(s.cluster.Hosts...)
	s.setExpiryRule(clockTestRuleAge)
	s.requireLifetime(writtenAt)
}

// A backup gets the steps from GetStepHistory.
func TestStepsOfFailoversOutlastTheirObserversWithoutARule(t *testing.T) {
	s := startScript(t)
	startedAt, timestamp := s.cluster.Now(), s.readClusterTime()
	for _, host := range s.cluster.Hosts {
		host.Crash(simulation.CrashProcess)
		s.runFor(time.Second)
		s.restartHosts(host)
		s.runFor(time.Second)
	}
	gain := s.readClusterTime().Sub(timestamp) - (s.cluster.Now() - startedAt)
	requireBelow(s, "min_gain", 500*time.Millisecond, gain)
	for _, host := range s.cluster.Hosts {
		requireBelow(s, "unknown_gain", gain-host.GetNode().GetStepHistory().SumDurations(), 100*time.Millisecond)
	}
}
