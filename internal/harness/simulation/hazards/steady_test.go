package hazards

import (
	"fmt"
	"testing"
	"time"

	"github.com/lemonfield-pay/parakv/internal/harness/simulation"
)

// steadyAddCount adds are enough for several steady periods.
const steadyAddCount = 40

func (s *script) commitSteadyAdds() {
	s.Helper()
	filledCount := s.countEvents("steady_period_filled")
	for range steadyAddCount {
		s.commitBatch(makeAdd(bob, 1))
	}
	requireBelow(s, "earlier_filled_count", filledCount, s.countEvents("steady_period_filled"))
}

func TestSteadyEntryNeedsTwoDurableCopies(t *testing.T) {
	for healthyIndex := range 3 {
		t.Run(fmt.Sprint("healthy_index=", healthyIndex), func(t *testing.T) {
			s := startScript(t)
			leader, first, second := s.getInitialMembers(bob)
			s.commitSteadyAdds()
			for index, host := range []*simulation.Host{leader, first, second} {
				if index != healthyIndex {
					s.stallDisk(host)
				}
			}
			pending := s.submitBatch(s.coordinator, makeAdd(bob, 1))
			s.runFor(50 * time.Millisecond)
			pending.requirePending()
			s.healFaults()
			pending.requireCommit()
			crashHosts(leader)
			s.requireBalances(100, 101+steadyAddCount)
		})
	}
}

func TestSteadyPeriodsContinueWithoutOneFollower(t *testing.T) {
	s := startScript(t)
	_, lagging, _ := s.getInitialMembers(bob)
	crashHosts(lagging)
	s.runFor(quietPeriod)
	s.commitSteadyAdds()
	s.restartHosts(lagging)
	s.waitUntilConverged()
	s.transferLease(bob, lagging)
	s.requireBalances(100, 100+steadyAddCount)
}
