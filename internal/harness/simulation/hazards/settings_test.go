package hazards

import (
	"testing"
	"time"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/cluster/directory"
)

func (s *script) setRetentions(retention time.Duration) {
	s.Helper()
	s.requireSuccess(s.cluster.ChangeSettings(s.observer, func(settings *directory.Settings) {
		settings.HistoryRetention, settings.OutcomeRetention = retention, retention
	}))
	s.runFor(quietPeriod)
}

func TestRaisedRetentionReportsCollectedDataAsExpired(t *testing.T) {
	s := startScriptWith(t, smallLogs)
	// This replica collects nothing itself. It gets the collected rows of another in a snapshot.
	leader, lagging, follower := s.getInitialMembers(bob)
	crashHosts(lagging)
	commit := s.createTransaction(s.coordinator, bob, shortRetention).submitBatch(makePut(bob, "1"))
	commitTimestamp := commit.requireCommit()
	s.commitBatch(makePut(bob, "2"))
	s.fillGroup()
	s.setRetentions(shortRetention)
	s.runFor(2 * collectionDelay)
	s.requireEvent("version_collected")

	s.setRetentions(time.Hour)
	requireExpiry := func() {
		s.Helper()
		commit.queryOutcome().requireOutcome(outcomeExpired)
		s.submitGetAt(commitTimestamp, bob).requireError(reasonHistoryExpired)
		s.submitScan(&parakvv1.ScanRequest{Span: makePrefixSpan(bob), ReadTimestamp: uint64(commitTimestamp)}).requireError(reasonHistoryExpired)
	}
	requireExpiry()
	s.healFaults()
	s.requireEvent("snapshot_installed")
	s.transferLease(bob, lagging)
	requireExpiry()
	s.transferLease(bob, follower)
	crashHosts(leader)
	requireExpiry()
}

func TestRaisedRetentionKeepsWhatWasNotYetCollected(t *testing.T) {
	s := startScriptWithShortRetention(t)
	commit := s.createTransaction(s.coordinator, alice, shortRetention).submitBatch(makeTransfer(10)...)
	commitTimestamp := commit.requireCommit()
	s.commitBatch(makeTransfer(10)...)
	s.setRetentions(time.Hour)
	crashHosts(s.cluster.Hosts...)
	s.healFaults()
	s.runFor(2 * collectionDelay)

	commit.queryOutcome().requireOutcome(outcomeCommitted)
	s.submitGetAt(commitTimestamp, alice, bob).requireRows("alice=90 bob=110")
}

func TestLoweredRepairDelayAppliesToANodeThatIsAlreadyDown(t *testing.T) {
	s := startScript(t)
	_, dead, _ := s.getInitialMembers(bob)
	isRepaired := func() bool {
		return s.observer.GetNode().GetDirectory().Groups[s.findGroup(bob)].FindReplica(dead.GetID()) == 0
	}
	crashHosts(dead)
	s.runFor(stepTimeout)
	requireEqual(s, "is_repaired", isRepaired(), false)

	s.requireSuccess(s.cluster.ChangeSettings(s.observer, func(settings *directory.Settings) { settings.RepairDelay = time.Second }))
	s.waitUntil("the replica is replaced", isRepaired)
}
