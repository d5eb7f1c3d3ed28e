package hazards

import (
	"testing"
	"time"

	"github.com/lemonfield-pay/parakv/internal/cluster/directory"
	"github.com/lemonfield-pay/parakv/internal/harness/simulation"
)

const testedRepairDelay = 15 * time.Second

// startRepairDelay kills the replica of bob's group in the zone of the system group's leaseholder.
func startRepairDelay(t *testing.T) (s *script, isReplaced func() bool) {
	s = startScriptWith(t, simulation.Config{Settings: directory.Settings{RepairDelay: testedRepairDelay}})
	dead := s.cluster.Hosts[3]
	killHosts(dead)
	return s, func() bool {
		return s.cluster.GetLatestDirectory().Groups[s.findGroup(bob)].FindReplica(dead.GetID()) == 0
	}
}

func TestStallsOfTheSystemLeaseholderDoNotRestartTheRepairDelay(t *testing.T) {
	s, isReplaced := startRepairDelay(t)
	for range 3 {
		requireEqual(s, "is_replaced", isReplaced(), false)
		s.cluster.Hosts[0].Pause()
		s.runFor(time.Second)
		s.cluster.Hosts[0].Resume()
		s.runFor(5 * time.Second)
	}
	requireEqual(s, "is_replaced", isReplaced(), true)
}

func TestAbsenceOfTheSystemGroupDoesNotCountTowardTheRepairDelay(t *testing.T) {
	for name, startAbsence := range absences {
		t.Run(name, func(t *testing.T) {
			s, isReplaced := startRepairDelay(t)
			var ends []func()
			for _, host := range s.cluster.Hosts[:3] {
				ends = append(ends, startAbsence(s, host))
			}
			s.runFor(testedRepairDelay)
			for _, endAbsence := range ends {
				endAbsence()
			}
			s.runFor(stepTimeout)
			requireEqual(s, "is_replaced", isReplaced(), false)
		})
	}
}
