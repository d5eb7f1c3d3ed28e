package hazards

import (
	"testing"
	"time"

	"github.com/lemonfield-pay/parakv/internal/base/clusterversion"
	"github.com/lemonfield-pay/parakv/internal/base/testcheck"
	"github.com/lemonfield-pay/parakv/internal/harness/simulation"
	"github.com/lemonfield-pay/parakv/internal/node/verification"
)

// rebuildFollowerWithout replaces the follower of bob's group by a copy that cannot reach excluded, and returns its host.
func (s *script) rebuildFollowerWithout(excluded *simulation.Host) (rebuilt *simulation.Host) {
	s.Helper()
	_, follower, _ := s.getInitialMembers(bob)
	for _, host := range s.cluster.Hosts {
		if host.Zone == follower.Zone {
			s.partitionHost(host, excluded)
		}
	}
	id := follower.GetID()
	killHosts(follower)
	follower.Wipe()
	s.restartHosts(follower)
	s.awaitReplacement(bob, id)
	for _, heal := range s.heals {
		heal()
	}
	s.runFor(detectionPeriod)
	for _, voter := range s.awaitLeaseholder(bob).Voters {
		if host := s.cluster.FindHost(voter.Node()); host.Zone == follower.Zone {
			rebuilt = host
		}
	}
	return rebuilt
}

// Cluster version 1 has no disputes, which would tell the copy of the difference. The hold delays the next pass.
func TestRebuiltLeaderKeepsTheLastCopyOfAListedRow(t *testing.T) {
	s, complete := startScriptWithOnlyCopyAt(t, clusterversion.Initial)
	s.setRepairDelay(s.rival, time.Hour)
	s.requireVerification(simulation.AllKeys, verification.KeepNeither, 0, 1)
	held := s.holdMessages(messages{class: verificationMessages.class, to: complete})
	rebuilt := s.rebuildFollowerWithout(complete)
	s.listReplica(s.observer)
	s.transferLease(bob, rebuilt)
	killHosts(complete) // Otherwise it is the source of the move, whose check finds the difference.
	s.runFor(stepTimeout)
	requireEqual(s, "is_voter", containsHost(s.awaitLeaseholder(bob).Voters, complete.GetID()), true)
	held.dropMessages()
	s.restartHosts(complete)
	s.runFor(detectionPeriod)
	s.requireVerification(simulation.AllKeys, verification.KeepRows, 2, 0)
	s.awaitReplacement(bob, complete.GetID())
	s.requireSuccess(s.checkSavings())
}

func TestRebuiltLeaderKeepsTheLastCopyOfAnUncomparedRow(t *testing.T) {
	s, complete, held := startScriptWithUncomparedOnlyCopy(t, time.Hour)
	rebuilt := s.rebuildFollowerWithout(complete)
	s.listReplica(s.observer)
	s.transferLease(bob, rebuilt)
	id := complete.GetID()
	killHosts(complete)
	s.awaitReplacement(bob, id)
	held.dropMessages()
	s.restartHosts(complete)
	s.runFor(2 * detectionPeriod)
	testcheck.ExpectFailure(t, "A rebuilt leader of an uncompared group can remove a last copy", s.checkSavings())
}
