package hazards

import (
	"fmt"
	"testing"
	"time"

	"github.com/lemonfield-pay/parakv/internal/base/clusterversion"
	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/base/testcheck"
	"github.com/lemonfield-pay/parakv/internal/cluster/directory"
	"github.com/lemonfield-pay/parakv/internal/harness/simulation"
	"github.com/lemonfield-pay/parakv/internal/node/verification"
	"github.com/lemonfield-pay/parakv/internal/storage/mvcc"
)

// removeUncomparedMarks makes the next start of each running host that of an upgrade from v0.2.0 or earlier,
// whose store does not show the cluster's first version. It writes the marks of that start.
func removeUncomparedMarks(hosts ...*simulation.Host) {
	for _, host := range hosts {
		groups := host.GetNode().GetDirectory().Groups
		host.EditStore(func(session *mvcc.Session) {
			for _, group := range groups[kv.SystemGroupID+1:] {
				if id := group.FindReplica(host.GetID()); id != 0 {
					session.PutMetadata(fmt.Appendf(nil, "uncompared/%d/%d", group.ID, id), nil)
				}
			}
		})
	}
}

// startScriptWithEarlierStore returns a member whose store is that of v0.2.0, in a finalized cluster that began at initialVersion.
func startScriptWithEarlierStore(t *testing.T, initialVersion clusterversion.Version) (*script, *simulation.Host) {
	config := smallLogs
	config.InitialVersion, config.Settings = initialVersion, directory.Settings{HistoryRetention: shortRetention, OutcomeRetention: shortRetention}
	s := startScriptWith(t, config).openSavings()
	if initialVersion == clusterversion.Initial {
		s.installRelease(true, s.cluster.Hosts...)
		s.finalizeUpgrade()
	}
	_, _, lagging := s.getInitialMembers(bob)
	lagging.EditStore(func(session *mvcc.Session) { session.DeleteMetadata([]byte("uncompared-marks")) })
	return s, lagging
}

func TestUpgradeOfAClusterThatBeganAtVersion2NeedsNoComparison(t *testing.T) {
	s, lagging := startScriptWithEarlierStore(t, clusterversion.Latest)
	s.missCollectedDeletion(lagging, "bob/temporary")
	s.restartHosts(lagging)
	s.awaitClosedRowGaps(lagging)
	s.requireEventCount("digest_differed", 0)
}

func TestMajorityServesTheKeysThatAnUncomparedReplicaHasKept(t *testing.T) {
	s, lagging := startScriptWithEarlierStore(t, clusterversion.Initial)
	s.missCollectedDeletion(lagging, "bob/temporary")
	s.restartHosts(lagging)
	s.awaitEvent("digest_differed")
	for range 2 {
		s.runFor(time.Second)
		s.submitGet("bob/temporary").requireRows("bob/temporary=absent")
		s.requireVerification(simulation.AllKeys, verification.KeepNeither, 0, 1)
	}
	s.requireVerification(simulation.AllKeys, verification.KeepDeletions, 1, 0)
	s.awaitClosedRowGaps(lagging)
	s.readFromEachReplica(func() { s.submitGet("bob/temporary").requireRows("bob/temporary=absent") })
}

// The lock keeps the complete timestamp of the replica below the version that it then keeps.
func TestMajorityServesAKeptKeyThatWasWrittenAfterAnOpenLock(t *testing.T) {
	s, lagging := startScriptWithEarlierStore(t, clusterversion.Initial)
	open := s.beginTransaction(s.observer, "bob/locked")
	open.submitWrites(makePut("bob/locked", "1")).awaitSuccess()
	s.commitBatch(makePut("bob/temporary", "1"))
	s.commitBatch(makeTransfer(1)...)
	s.runFor(quietPeriod)
	killHosts(lagging)
	open.submitRollback().awaitSuccess()
	s.fillGroup()
	deletedAt := s.commitBatch(makeDelete("bob/temporary"))
	for _, replica := range s.inspectReplicas(bob) {
		s.waitUntil("the deletion is collected", func() bool { return replica.Host.GetHorizons().Deletion >= deletedAt })
	}
	s.restartHosts(lagging)
	s.awaitEvent("digest_differed")
	s.runFor(time.Second)
	s.submitGet("bob/temporary").requireRows("bob/temporary=absent")
	s.requireVerification(simulation.AllKeys, verification.KeepDeletions, 1, 0)
	s.awaitClosedRowGaps(lagging)
}

// Until the leader responds, the two replicas with row gaps are each other's references.
func TestSecondCatchUpMakesNoKeptRowADispute(t *testing.T) {
	s, waiting := startScriptWithEarlierStore(t, clusterversion.Initial)
	leader, second, _ := s.getInitialMembers(bob)
	s.missCollectedDeletion(waiting, "bob/temporary")
	s.restartHosts(waiting)
	s.awaitEvent("digest_differed")
	killHosts(second)
	s.fillGroup()
	// After a collected deletion of any key, the check of a copy covers the older rows too.
	s.commitBatch(makePut("bob/other", "1"))
	deletedAt := s.commitBatch(makeDelete("bob/other"))
	s.waitUntil("the deletion is collected", func() bool { return leader.GetHorizons().Deletion >= deletedAt })
	held := s.holdMessages(messages{class: verificationMessages.class, from: leader})
	s.restartHosts(second)
	s.runFor(stepTimeout)
	requireEqual(s, "has_row_gaps", s.inspectReplica(bob, second).HasRowGaps, true)
	held.releaseMessages()
	s.awaitClosedRowGaps(second)
	s.submitGet("bob/temporary").requireRows("bob/temporary=absent")
	s.requireVerification(simulation.AllKeys, verification.KeepNeither, 0, 1)
	s.submitGet("bob/temporary").requireRows("bob/temporary=absent")
	s.requireVerification(simulation.AllKeys, verification.KeepDeletions, 1, 0)
	s.awaitClosedRowGaps(waiting)
}

// startScriptWithKeptRow returns a replica that has kept a deleted row, and the last copy of bobSavings.
func startScriptWithKeptRow(t *testing.T) (*script, *simulation.Host) {
	s, complete := startScriptWithEarlierStore(t, clusterversion.Initial)
	s.missCollectedDeletion(complete, "bob/temporary")
	for _, host := range s.listMembersOfBob()[:2] {
		host.ClearRows(savingsSpan)
	}
	s.restartHosts(complete)
	s.awaitEvent("digest_differed")
	s.requireVerification(simulation.AllKeys, verification.KeepNeither, 0, 2)
	return s, complete
}

func TestRowThatOnlyAReturningReplicaHasIsNotReadAsAbsent(t *testing.T) {
	s, _ := startScriptWithKeptRow(t)
	var violation error
	if s.submitGet(bobSavings).awaitResponse().GetError() == nil {
		violation = s.checkSavings()
	}
	testcheck.ExpectFailure(t, "A row that only a returning replica has kept reads as absent until the decision", violation)
	s.requireVerification(savingsSpan, verification.KeepRows, 2, 1)
	s.requireSuccess(s.checkSavings())
	s.requireVerification(simulation.AllKeys, verification.KeepDeletions, 1, 0)
}

// A dispute ends the rule that a difference without one keeps all rows.
func TestKeptRowOutlastsALaterDisputeAndASecondAbsence(t *testing.T) {
	s, complete := startScriptWithKeptRow(t)
	createdAt := s.commitBatch(makePut("bob/z", "0"))
	s.runFor(quietPeriod)
	s.listMembersOfBob()[1].EditStore(func(session *mvcc.Session) {
		session.Put([]byte("bob/z"), kv.Version{Timestamp: createdAt, Exists: true, Value: []byte("999")})
	})
	s.requireVerification(simulation.AllKeys, verification.KeepNeither, 0, 3)
	s.submitGet(bobSavings).requireDispute(bobSavings)
	s.missCollectedDeletion(complete, "bob/other")
	s.restartHosts(complete)
	s.runFor(stepTimeout)
	_, err := s.observer.RunVerification(savingsSpan, verification.KeepRows)
	s.requireSuccess(err)
	s.requireSuccess(s.checkSavings())
	s.commitBatch(makeDelete("bob/z"))
	s.runFor(2 * shortRetention)
	_, err = s.observer.RunVerification(simulation.AllKeys, verification.KeepDeletions)
	s.requireSuccess(err)
}

// The two others hold exactly what they would after a deletion of the row that they have collected.
func TestCatchUpKeepsTheLastCopyOfARowBeforeAnyVerification(t *testing.T) {
	s := startScriptWithCollection(t)
	leader, follower, complete := s.getInitialMembers(bob)
	removeUncomparedMarks(complete)
	s.missCollectedDeletion(complete, "bob/temporary")
	leader.ClearRows(savingsSpan)
	follower.ClearRows(savingsSpan)
	s.restartHosts(complete)
	s.awaitEvent("snapshot_state_installed")
	s.runFor(stepTimeout)
	_, err := s.observer.RunVerification(savingsSpan, verification.KeepRows)
	s.requireSuccess(err)
	s.requireSuccess(s.checkSavings())
	s.requireVerification(simulation.AllKeys, verification.KeepDeletions, 1, 0)
}

func TestFirstStartAfterAnUpgradeRepairsARowAtOnce(t *testing.T) {
	s := startScriptWithCollection(t)
	s.commitStatements()
	s.runFor(2 * shortRetention) // After a checkpoint, no replay restores the row.
	incomplete := s.listMembersOfBob()[0]
	incomplete.ClearRows(savingsSpan)
	removeUncomparedMarks(incomplete)
	killHosts(incomplete)
	s.restartHosts(incomplete)
	s.requireSuccess(s.cluster.RunUntil(2*time.Second, func() bool { return s.countEvents("row_repaired") > 0 }))
	requireBelow(s, "time", s.cluster.Now(), 10*time.Second) // The first background round starts then.
	s.readFromEachReplica(func() { s.requireSuccess(s.checkSavings()) })
}

// startScriptWithAbsentVoter returns a voter that is down, and one that has restarted uncompared and without bobSavings.
func startScriptWithAbsentVoter(t *testing.T, collectsDeletion bool) (s *script, absent, incomplete *simulation.Host) {
	s = startScriptWithCollection(t)
	s.setRepairDelay(s.rival, time.Hour)
	if collectsDeletion {
		s.commitBatch(makePut("bob/temporary", "1"))
		s.collectDeletion("bob/temporary")
	}
	s.commitStatements()
	s.runFor(2 * shortRetention) // After a checkpoint, no replay restores the row.
	incomplete, _, absent = s.getInitialMembers(bob)
	killHosts(absent)
	incomplete.ClearRows(savingsSpan)
	removeUncomparedMarks(incomplete)
	killHosts(incomplete)
	s.restartHosts(incomplete)
	s.runFor(stepTimeout)
	return s, absent, incomplete
}

func TestFirstComparisonRepairsARowWhileAVoterIsDown(t *testing.T) {
	s, absent, incomplete := startScriptWithAbsentVoter(t, false)
	requireEqual(s, "repaired_row_count", s.countEvents("row_repaired"), 1)
	s.requireSuccess(s.checkSavings())
	requireEqual(s, "verified_at", s.inspectReplica(bob, incomplete).VerifiedAt, 0)
	s.restartHosts(absent)
	s.waitUntil("the first pass", func() bool { return s.inspectReplica(bob, incomplete).VerifiedAt != 0 })
	s.readFromEachReplica(func() { s.requireSuccess(s.checkSavings()) })
}

// The directory no longer lists the absent voter, which an uncompared group keeps.
func TestFirstComparisonRepairsARowWhileTheSourceOfAMoveIsDown(t *testing.T) {
	s := startScriptWithCollection(t)
	s.setRepairDelay(s.rival, time.Hour)
	s.commitStatements()
	s.runFor(2 * shortRetention) // After a checkpoint, no replay restores the row.
	incomplete, complete, absent := s.getInitialMembers(bob)
	if complete.Zone == s.observer.Zone {
		complete, absent = absent, complete
	}
	killHosts(absent)
	incomplete.ClearRows(savingsSpan)
	removeUncomparedMarks(incomplete, complete)
	held := s.holdMessages(verificationMessages)
	killHosts(incomplete, complete)
	s.restartHosts(incomplete, complete)
	s.listReplica(s.observer)
	s.runFor(detectionPeriod)
	held.dropMessages()
	s.runFor(2 * stepTimeout)
	requireEqual(s, "is_voter", containsHost(s.awaitLeaseholder(bob).Voters, absent.GetID()), true)
	requireEqual(s, "has_repaired", s.countEvents("row_repaired") > 0, true)
	s.requireSuccess(s.checkSavings())
}

// The dispute names all three voters, so it ends without a decision once they agree.
func TestFirstComparisonRefusesAnUnresolvedRowWhileAVoterIsDown(t *testing.T) {
	s, absent, _ := startScriptWithAbsentVoter(t, true)
	s.submitGet(bobSavings).requireDispute(bobSavings)
	s.restartHosts(absent)
	s.runFor(stepTimeout)
	s.requireVerification(simulation.AllKeys, verification.KeepNeither, 0, 1)
	s.commitBatch(makePut(bobSavings, "7"))
	s.runFor(3 * shortRetention)
	s.requireVerification(simulation.AllKeys, verification.KeepNeither, 0, 0)
	s.submitGet(bobSavings).requireRows(bobSavings + "=7")
}

func TestKeyListsApplyAfterTheFirstPassOfAnUpgradedNode(t *testing.T) {
	s := startScriptWithCollection(t)
	lagging := s.listMembersOfBob()[2]
	removeUncomparedMarks(lagging)
	killHosts(lagging)
	s.restartHosts(lagging)
	s.waitUntil("the first pass", func() bool { return s.inspectReplica(bob, lagging).VerifiedAt != 0 })
	s.missCollectedDeletion(lagging, "bob/temporary")
	s.restartHosts(lagging)
	s.awaitClosedRowGaps(lagging)
	s.requireEventCount("digest_differed", 0)
}

func TestKeyListDeletesTheExpiredRowsOfAnUncomparedReplica(t *testing.T) {
	s := startScriptWithCollection(t)
	lagging := s.listMembersOfBob()[2]
	removeUncomparedMarks(lagging)
	s.missCollectedDeletion(lagging, "bob/temporary")
	s.editDirectory(func(next *directory.Directory) error {
		next.ExpiryRules = []directory.ExpiryRule{{Prefix: "bob/temporary", Age: shortRetention}}
		return nil
	})
	s.restartHosts(lagging)
	s.awaitClosedRowGaps(lagging)
	s.requireEventCount("digest_differed", 0)
}

func TestUncomparedGroupKeepsItsRanges(t *testing.T) {
	s := startScript(t).openSavings()
	hosts := s.listMembersOfBob()
	s.runFor(quietPeriod)
	removeUncomparedMarks(hosts...)
	held := s.holdMessages(verificationMessages)
	killHosts(hosts...)
	s.restartHosts(hosts...)
	s.requestHandover(bobSavings, s.findGroup(carol))
	requireEqual(s, "group", s.awaitHandover(bobSavings), s.findGroup(bob))
	s.requireEventCount("handover_frozen", 0)
	held.releaseMessages()
	s.runFor(stepTimeout)
	s.handOver(bobSavings, carol)
}

func TestUpgradeOfIntactDataAfterALongAbsenceNeedsNoDecision(t *testing.T) {
	s, lagging := startScriptWithEarlierStore(t, clusterversion.Initial)
	s.missCollectedDeletion(lagging, "bob/temporary")
	s.restartHosts(lagging)
	s.awaitEvent("snapshot_state_installed")
	violation := s.cluster.RunUntil(stepTimeout, func() bool { return !s.inspectReplica(bob, lagging).HasRowGaps })
	testcheck.ExpectFailure(t, "An upgrade after a long absence needs a decision on deleted keys", violation)
	s.requireVerification(simulation.AllKeys, verification.KeepDeletions, 1, 0)
}
