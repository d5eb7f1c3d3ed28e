package hazards

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/base/testcheck"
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

// The pending move of the waiting voter must stay blocked, and no pass can unblock it without the lost voter's successor.
func TestBlockedMoveDelaysNoReplacementOfALostVoter(t *testing.T) {
	for _, waitingIndex := range []int{1, 2} {
		t.Run(fmt.Sprintf("waiting_index=%d", waitingIndex), func(t *testing.T) {
			s := startScriptWithCollection(t)
			members := s.listMembersOfBob()
			waiting, lost := members[waitingIndex], members[3-waitingIndex]
			s.setRepairDelay(s.rival, time.Hour)
			removeUncomparedMarks(waiting)
			s.missCollectedDeletion(waiting, "bob/temporary")
			s.restartHosts(waiting)
			s.awaitEvent("digest_differed")
			s.listReplica(s.cluster.Hosts[slices.IndexFunc(s.cluster.Hosts, func(host *simulation.Host) bool { return host.Zone == waiting.Zone && host != waiting })])
			s.runFor(time.Second)
			id := lost.GetID()
			lost.Wipe()
			s.restartHosts(lost)
			s.waitUntil("the lost voter is replaced", func() bool { return !containsHost(s.awaitLeaseholder(bob).Voters, id) })
			requireEqual(s, "is_voter", containsHost(s.awaitLeaseholder(bob).Voters, waiting.GetID()), true)
			s.requireVerification(simulation.AllKeys, verification.KeepDeletions, 1, 0)
			s.awaitReplacement(bob, waiting.GetID())
		})
	}
}

func TestEvacuationOfAnExhaustedDiskKeepsTheLastCopyOfARow(t *testing.T) {
	s, complete := startScriptWithOnlyCopy(t)
	s.setFreeDiskBytes(simulation.ExhaustedDiskFreeBytes, complete)
	s.listReplica(s.observer)
	s.runFor(stepTimeout)
	requireEqual(s, "is_voter", containsHost(s.awaitLeaseholder(bob).Voters, complete.GetID()), true)
	s.requireVerification(savingsSpan, verification.KeepRows, 2, 0)
	s.awaitReplacement(bob, complete.GetID())
	s.requireSuccess(s.checkSavings())
}

// Its disk takes no repair, so only its replacement ends the difference.
func TestExhaustedVoterThatLacksARowIsReplaced(t *testing.T) {
	s := startScript(t).openSavings()
	s.waitUntilConverged()
	_, _, incomplete := s.getInitialMembers(bob)
	s.setFreeDiskBytes(simulation.ExhaustedDiskFreeBytes, incomplete)
	incomplete.ClearRows(savingsSpan)
	_, err := s.observer.RunVerification(savingsSpan, verification.KeepNeither)
	s.requireSuccess(err)
	requireEqual(s, "has_differed", s.countEvents("digest_differed") > 0, true)
	s.requireEventCount("row_repaired", 0)
	s.awaitReplacement(bob, incomplete.GetID())
	s.requireSuccess(s.checkSavings())
}

// startScriptWithUncomparedOnlyCopy returns the only voter with bob's savings. No pass can run until the release of the hold.
func startScriptWithUncomparedOnlyCopy(t *testing.T, repairDelay time.Duration) (*script, *simulation.Host, *capture) {
	s := startScriptWith(t, smallLogs).openSavings()
	s.setRepairDelay(s.rival, repairDelay)
	s.fillGroup()
	s.runFor(detectionPeriod) // After a checkpoint, no replay restores the row.
	leader, follower, complete := s.getInitialMembers(bob)
	members := s.listMembersOfBob()
	held := s.holdMessages(messages{class: verificationMessages.class, to: complete})
	leader.ClearRows(savingsSpan)
	follower.ClearRows(savingsSpan)
	removeUncomparedMarks(members...)
	killHosts(members...)
	s.restartHosts(members...)
	s.runFor(time.Second)
	s.transferLease(bob, leader)
	s.submitGet(bobSavings).requireRows("bob/savings=absent")
	return s, complete, held
}

func TestEvacuationOfAnExhaustedDiskWaitsForTheFirstComparison(t *testing.T) {
	s, complete, held := startScriptWithUncomparedOnlyCopy(t, time.Hour)
	s.setFreeDiskBytes(simulation.ExhaustedDiskFreeBytes, complete)
	s.listReplica(s.observer)
	s.runFor(stepTimeout)
	requireEqual(s, "is_voter", containsHost(s.awaitLeaseholder(bob).Voters, complete.GetID()), true)
	s.commitBatch(makeTransfer(1)...)
	held.dropMessages()
	s.runFor(detectionPeriod)
	s.awaitReplacement(bob, complete.GetID())
	s.requireSuccess(s.checkSavings())
}

func TestEvacuationAfterTheRepairDelayKeepsTheLastCopyOfAnUncomparedRow(t *testing.T) {
	s, complete, held := startScriptWithUncomparedOnlyCopy(t, detectionPeriod)
	s.setFreeDiskBytes(simulation.ExhaustedDiskFreeBytes, complete)
	s.listReplica(s.observer)
	s.runFor(detectionPeriod)
	s.awaitReplacement(bob, complete.GetID())
	held.dropMessages()
	s.runFor(detectionPeriod)
	testcheck.ExpectFailure(t, "An exhausted disk that stays uncompared for the repair delay can lose a last copy", s.checkSavings())
}

// LoseRows is the reaction to damage in any table, whether or not it has the row.
func TestDamagedTableKeepsTheLastCopyOfARowInAnotherTable(t *testing.T) {
	s, complete, held := startScriptWithUncomparedOnlyCopy(t, time.Hour)
	complete.LoseRows()
	s.restartHosts(complete)
	held.dropMessages()
	s.runFor(2 * detectionPeriod)
	testcheck.ExpectFailure(t, "A damaged table makes a node give up a last copy in its intact tables", s.checkSavings())
}

func TestFirstComparisonRestoresARowThatOneVoterHas(t *testing.T) {
	s, _, held := startScriptWithUncomparedOnlyCopy(t, time.Hour)
	held.dropMessages()
	s.runFor(2 * detectionPeriod)
	s.requireSuccess(s.checkSavings())
}
