package hazards

import (
	"fmt"
	"strings"
	"testing"

	"github.com/lemonfield-pay/parakv/internal/base/clusterversion"
	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/base/testcheck"
	"github.com/lemonfield-pay/parakv/internal/cluster/directory"
	"github.com/lemonfield-pay/parakv/internal/harness/simulation"
	"github.com/lemonfield-pay/parakv/internal/node/verification"
	"github.com/lemonfield-pay/parakv/internal/storage/mvcc"
)

// requireExhaustedVoterStays makes a pass with choice repair span on a voter whose disk is exhausted, and whose move is pending.
func (s *script) requireExhaustedVoterStays(voter *simulation.Host, span kv.Span, choice verification.Choice) {
	s.Helper()
	s.setFreeDiskBytes(simulation.ExhaustedDiskFreeBytes, voter)
	s.listReplica(s.observer)
	report, err := s.observer.RunVerification(span, choice)
	s.requireSuccess(err)
	s.runFor(stepTimeout)
	requireEqual(s, "is_voter", containsHost(s.awaitLeaseholder(bob).Voters, voter.GetID()), true)
	requireEqual(s, "names_full_disk", strings.Contains(strings.Join(report.Obstacles, "; "), "is full"), true)
	s.setFreeDiskBytes(1<<40, voter)
	_, err = s.observer.RunVerification(simulation.AllKeys, verification.KeepRows)
	s.requireSuccess(err)
	s.awaitReplacement(bob, voter.GetID())
	s.requireSuccess(s.checkSavings())
}

// startScriptWithOnlyCopyAt returns the only voter with bobSavings. All voters have the equally old key bob/lacked.
func startScriptWithOnlyCopyAt(t *testing.T, version clusterversion.Version) (*script, *simulation.Host) {
	config := smallLogs
	config.InitialVersion, config.Settings = version, directory.Settings{HistoryRetention: shortRetention, OutcomeRetention: shortRetention}
	s := startScriptWith(t, config).openSavings()
	s.commitBatch(makePut("bob/lacked", "1"), makePut("bob/temporary", "1"))
	s.collectDeletion("bob/temporary")
	leader, follower, complete := s.getInitialMembers(bob)
	leader.ClearRows(savingsSpan)
	follower.ClearRows(savingsSpan)
	return s, complete
}

// Cluster version 1 has no disputes.
func TestDecisionKeepsAnExhaustedVoterWithTheLastCopyOfAnotherRow(t *testing.T) {
	for _, version := range []clusterversion.Version{clusterversion.Initial, clusterversion.Latest} {
		t.Run(fmt.Sprintf("cluster_version=%d", version), func(t *testing.T) {
			s, complete := startScriptWithOnlyCopyAt(t, version)
			lacked := kv.MakePointSpan([]byte("bob/lacked"))
			complete.ClearRows(lacked)
			s.requireVerification(simulation.AllKeys, verification.KeepNeither, 0, 2)
			s.requireExhaustedVoterStays(complete, lacked, verification.KeepRows)
		})
	}
}

func TestExhaustedVoterThatLacksARowKeepsTheLastCopyOfAnother(t *testing.T) {
	s, complete := startScriptWithOnlyCopy(t)
	s.commitBatch(makePut("bob/lacked", "1"))
	s.runFor(quietPeriod)
	lacked := kv.MakePointSpan([]byte("bob/lacked"))
	complete.ClearRows(lacked)
	s.requireExhaustedVoterStays(complete, lacked, verification.KeepNeither)
}

func TestExhaustedVoterThatLacksARowKeepsAnUndisputedLastCopy(t *testing.T) {
	s, complete := startScriptWithOnlyCopyAt(t, clusterversion.Initial)
	s.requireVerification(simulation.AllKeys, verification.KeepNeither, 0, 1)
	s.commitBatch(makePut("bob/recent", "1"))
	s.runFor(quietPeriod)
	complete.ClearRows(kv.MakePointSpan([]byte("bob/recent")))
	s.setFreeDiskBytes(simulation.ExhaustedDiskFreeBytes, complete)
	s.listReplica(s.observer)
	_, err := s.observer.RunVerification(simulation.AllKeys, verification.KeepNeither)
	s.requireSuccess(err)
	s.runFor(stepTimeout)
	s.setFreeDiskBytes(1<<40, complete)
	_, err = s.observer.RunVerification(savingsSpan, verification.KeepRows)
	s.requireSuccess(err)
	testcheck.ExpectFailure(t, "An exhausted voter that lacks a row can lose a last copy that is no dispute", s.checkSavings())
}

// The conflict in bob/z makes the copy report its kept row as a dispute (V14).
func TestDelayedReportOfACopyDisputesNoDecidedRow(t *testing.T) {
	s, waiting := startScriptWithEarlierStore(t, clusterversion.Initial)
	leader, _, _ := s.getInitialMembers(bob)
	createdAt := s.commitBatch(makePut("bob/z", "0"))
	s.runFor(quietPeriod)
	waiting.EditStore(func(session *mvcc.Session) {
		session.Put([]byte("bob/z"), kv.Version{Timestamp: createdAt, Exists: true, Value: []byte("999")})
	})
	s.requireVerification(simulation.AllKeys, verification.KeepNeither, 0, 1)
	s.missCollectedDeletion(waiting, "bob/temporary")
	held := s.holdMessages(messages{class: verificationMessages.class, from: waiting, to: leader})
	s.restartHosts(waiting)
	s.runFor(stepTimeout)
	held.stopCapturing()
	s.requireVerification(kv.MakePointSpan([]byte("bob/temporary")), verification.KeepDeletions, 1, 1)
	s.submitGet("bob/temporary").requireRows("bob/temporary=absent")
	laterPasses := s.holdMessages(verificationMessages)
	held.releaseMessages()
	s.runFor(quietPeriod)
	var violation error
	if refusal := s.submitGet("bob/temporary").awaitResponse().GetError(); refusal != nil {
		violation = fmt.Errorf("the get of a decided key failed: %s", refusal.GetMessage())
	}
	testcheck.ExpectFailure(t, "A decided row can stay refused until the next comparison", violation)
	laterPasses.dropMessages()
	s.requireVerification(simulation.AllKeys, verification.KeepNeither, 0, 1)
	s.submitGet("bob/temporary").requireRows("bob/temporary=absent")
	s.requireVerification(kv.MakePointSpan([]byte("bob/z")), verification.KeepRows, 1, 0)
}
