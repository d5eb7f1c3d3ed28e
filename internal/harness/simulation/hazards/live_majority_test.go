package hazards

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/lemonfield-pay/parakv/internal/base/testcheck"
	"github.com/lemonfield-pay/parakv/internal/harness/simulation"
)

// checkRead returns an error unless a read of key succeeds.
func (s *script) checkRead(key string) error {
	s.Helper()
	if failure := s.submitGet(key).awaitResponse().GetError(); failure != nil {
		return fmt.Errorf("key=%s has a live majority, but its read failed with error=%v", key, failure)
	}
	return nil
}

func TestTwoRunningReplicasServeAfterStaggeredPowerLosses(t *testing.T) {
	s := startScript(t)
	leader, first, second := s.getInitialMembers(bob)
	crashHosts(second)
	s.runFor(stepTimeout)
	crashHosts(leader, first)
	s.restartHosts(first, second)
	testcheck.ExpectFailure(t, "Two running replicas can wait for the third", s.checkRead(bob))
}

func TestHealthyKeyOfAnUndecidableTransactionIsReadable(t *testing.T) {
	s := startScript(t)
	s.holdMessages(messages{class: prepares, key: bob})
	s.createTransaction(s.coordinator, bob, stepTimeout).submitBatch(makeTransfer(10)...)
	s.awaitLockCount(alice, 1)
	crashHosts(s.getInitialMembers(bob))
	s.runFor(2 * stepTimeout)
	testcheck.ExpectFailure(t, "An undecidable transaction locks healthy keys", s.checkRead(alice))
}

func TestElectionFinishesBesideSyncsThatOutlastTheVoteTimeout(t *testing.T) {
	const syncTime = 400 * time.Millisecond
	for index, name := range []string{"first follower", "second follower"} {
		t.Run(name, func(t *testing.T) {
			s := startScript(t)
			leader, first, second := s.getInitialMembers(bob)
			slow := []*simulation.Host{first, second}[index]
			slow.FixedSyncDelay = syncTime
			s.runFor(2 * time.Second)
			crashHosts(leader)
			s.runFor(2 * stepTimeout)
			s.requireSuccess(s.checkRead(bob))
			slow.FixedSyncDelay = 0
		})
	}
}

func TestLogOnlyReplicaAndItsLeaderKeepAcceptingWrites(t *testing.T) {
	s := startScriptWith(t, smallRetainedLog)
	s.fillLogOnlyReplica()
	var violation error
	if failure := s.submitBatch(s.coordinator, makeTransfer(10)...).awaitResponse().GetError(); failure != nil {
		violation = fmt.Errorf("two voters run, but a transfer failed with error=%v", failure)
	}
	testcheck.ExpectFailure(t, "A damaged table beside a stopped node stops writes", violation)
}

func TestFormerLeaderWithoutRowsRetainsNoEntryThatAllVotersHad(t *testing.T) {
	s := startScriptWith(t, simulation.Config{RetainedLogBytes: smallRetainedLog.RetainedLogBytes})
	leader, _, absent := s.getInitialMembers(bob)
	s.commitBatch(makePuts(bob, fillRowCount, strings.Repeat("v", 2000))...)
	for range 3 {
		s.runFor(quietPeriod)
		s.commitBatch(makeAdd(bob, 1))
	}
	killHosts(absent)
	s.loseRows(leader)
	s.runFor(time.Second)
	s.commitBatch(makeAdd(bob, 1))
}

func TestRestartedLeaderReleasesNoEntryThatAStoppedVoterLacks(t *testing.T) {
	s := startScriptWith(t, simulation.Config{RetainedLogBytes: smallRetainedLog.RetainedLogBytes})
	leader, logOnlyHost, absent := s.getInitialMembers(bob)
	killHosts(absent)
	s.commitBatch(makePuts(bob, fillRowCount, strings.Repeat("v", 2000))...)
	for range 3 {
		s.runFor(quietPeriod)
		s.commitBatch(makeAdd(bob, 1))
	}
	killHosts(leader)
	s.loseRows(logOnlyHost)
	s.restartHosts(leader)
	s.runFor(3 * time.Second)
	s.submitBatch(s.coordinator, makeAdd(bob, 1)).requireError(reasonUnavailable)
}

func TestRestartedLeaderReleasesTheEntriesThatAllVotersHad(t *testing.T) {
	s := startScriptWith(t, simulation.Config{RetainedLogBytes: smallRetainedLog.RetainedLogBytes})
	leader, logOnlyHost, absent := s.getInitialMembers(bob)
	s.commitBatch(makePuts(bob, fillRowCount, strings.Repeat("v", 2000))...)
	for range 3 {
		s.runFor(quietPeriod)
		s.commitBatch(makeAdd(bob, 1))
	}
	killHosts(absent, leader)
	s.loseRows(logOnlyHost)
	s.restartHosts(leader)
	s.runFor(3 * time.Second)
	if failure := s.submitBatch(s.coordinator, makeAdd(bob, 1)).awaitResponse().GetError(); failure != nil {
		t.Fatalf("the stopped voter lacks no write, but an add failed with error=%v", failure)
	}
}

func TestFullLogOnlyReplicaRetainsNoFurtherEntries(t *testing.T) {
	const commitCount = 100
	s := startScriptWith(t, smallRetainedLog)
	_, logOnlyHost, _ := s.fillLogOnlyReplica()
	fullIndex := s.inspectReplica(bob, logOnlyHost).LastIndex
	for range commitCount {
		s.beginTransaction(s.coordinator, bob).submitCommit().awaitResponse()
	}
	requireBelow(s, "entry_count", s.inspectReplica(bob, logOnlyHost).LastIndex-fullIndex, commitCount)
}
