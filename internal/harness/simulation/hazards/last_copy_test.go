package hazards

import (
	"testing"
	"time"

	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/cluster/directory"
	"github.com/lemonfield-pay/parakv/internal/harness/simulation"
	"github.com/lemonfield-pay/parakv/internal/node/verification"
)

func TestPendingMoveKeepsTheLastCopyOfARowDuringARestart(t *testing.T) {
	s, complete := startScriptWithOnlyCopy(t)
	s.setRepairDelay(s.rival, time.Minute)
	s.listReplica(s.observer)
	killHosts(complete)
	s.runFor(detectionPeriod)
	s.restartHosts(complete)
	s.runFor(stepTimeout)
	requireEqual(s, "is_voter", containsHost(s.awaitLeaseholder(bob).Voters, complete.GetID()), true)

	s.requireVerification(savingsSpan, verification.KeepRows, 2, 0)
	s.awaitReplacement(bob, complete.GetID())
	s.requireSuccess(s.checkSavings())
}

func TestPendingMoveKeepsTheVoterOfAnUncomparedGroupDuringARestart(t *testing.T) {
	s := startScriptWithCollection(t)
	s.setRepairDelay(s.rival, time.Minute)
	s.runFor(2 * shortRetention) // After a checkpoint, no replay restores the row.
	leader, follower, complete := s.getInitialMembers(bob)
	killHosts(complete)
	leader.ClearRows(savingsSpan)
	follower.ClearRows(savingsSpan)
	removeUncomparedMarks(leader, follower)
	killHosts(leader, follower)
	s.restartHosts(leader, follower)
	s.listReplica(s.observer)
	s.runFor(detectionPeriod)
	s.restartHosts(complete)
	s.runFor(detectionPeriod)
	s.awaitReplacement(bob, complete.GetID())
	s.requireSuccess(s.checkSavings())
}

func TestFinalizationEndsWhileAnUnresolvedRowBlocksAMove(t *testing.T) {
	s, _ := startScriptWithUndisputedRow(t)
	s.listReplica(s.observer)
	s.runFor(time.Second)
	s.finalizeUpgrade()
	s.submitGet(bobSavings).requireDispute(bobSavings)
	s.requireVerification(savingsSpan, verification.KeepRows, 1, 0)
}

// No pass has run yet, so only the origin of the store can permit the key lists.
func TestReplicaOfANewClusterIsNotUncompared(t *testing.T) {
	s := startScriptWithCollection(t)
	lagging := s.listMembersOfBob()[2]
	requireEqual(s, "verified_at", s.inspectReplica(bob, lagging).VerifiedAt, 0)
	s.missCollectedDeletion(lagging, "bob/temporary")
	s.restartHosts(lagging)
	s.awaitClosedRowGaps(lagging)
	s.requireEventCount("digest_differed", 0)
}

// startScriptWithUncomparedGroup returns a voter that is down, so the first pass of its group cannot finish.
func startScriptWithUncomparedGroup(t *testing.T) (*script, *simulation.Host) {
	s := startScript(t).openSavings()
	s.setRepairDelay(s.rival, time.Hour)
	leader, follower, absent := s.getInitialMembers(bob)
	killHosts(absent)
	removeUncomparedMarks(leader, follower)
	killHosts(leader, follower)
	s.restartHosts(leader, follower)
	s.runFor(detectionPeriod)
	return s, absent
}

func (s *script) requestDecommission(id kv.NodeID) {
	s.Helper()
	isDone := false
	s.observer.GetNode().SetNodeState(id, directory.NodeDecommissioning, func(err error) { s.requireSuccess(err); isDone = true })
	s.waitUntil("the decommission starts", func() bool { return isDone })
}

func TestUncomparedGroupReplacesADisplacedVoterAtOnce(t *testing.T) {
	s, absent := startScriptWithUncomparedGroup(t)
	id := absent.GetID()
	absent.Wipe()
	s.restartHosts(absent)
	s.awaitReplacement(bob, id)
	s.requireSuccess(s.checkSavings())
}

func TestUncomparedGroupReplacesAVoterThatIsDecommissionedWhileDown(t *testing.T) {
	s, absent := startScriptWithUncomparedGroup(t)
	id := absent.GetID()
	absent.Destroy()
	s.requestDecommission(id)
	s.awaitReplacement(bob, id)
	s.requireSuccess(s.checkSavings())
}

func TestPendingDecommissionKeepsTheLastCopyOfARowDuringARestart(t *testing.T) {
	for name, restartsAllVoters := range map[string]bool{"one voter": false, "all voters": true} {
		t.Run(name, func(t *testing.T) {
			s, complete := startScriptWithOnlyCopy(t)
			leader, follower, _ := s.getInitialMembers(bob)
			s.setRepairDelay(s.rival, time.Minute)
			s.requestDecommission(complete.GetID())
			s.runFor(detectionPeriod)
			killHosts(complete)
			if restartsAllVoters {
				killHosts(leader, follower)
				s.restartHosts(leader, follower)
			}
			s.runFor(stepTimeout)
			requireEqual(s, "is_voter", containsHost(s.awaitLeaseholder(bob).Voters, complete.GetID()), true)
			s.restartHosts(complete)
			s.runFor(detectionPeriod)
			s.requireVerification(savingsSpan, verification.KeepRows, 2, 0)
			s.requireSuccess(s.checkSavings())
		})
	}
}
