package hazards

import (
	"testing"
	"time"

	"github.com/lemonfield-pay/parakv/internal/cluster/directory"
	"github.com/lemonfield-pay/parakv/internal/harness/simulation"
	"github.com/lemonfield-pay/parakv/internal/node/verification"
	"github.com/lemonfield-pay/parakv/internal/storage/mvcc"
)

// removeUncomparedMarks makes the next start of each host that of an upgrade from v0.2.0 or earlier.
func removeUncomparedMarks(hosts ...*simulation.Host) {
	for _, host := range hosts {
		host.EditStore(func(session *mvcc.Session) { session.DeleteMetadata([]byte("uncompared-marks")) })
	}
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
