package hazards

import (
	"fmt"
	"strings"
	"testing"

	"github.com/lemonfield-pay/parakv/internal/base/clusterversion"
	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/cluster/directory"
	"github.com/lemonfield-pay/parakv/internal/harness/simulation"
	"github.com/lemonfield-pay/parakv/internal/node/verification"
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

// Cluster version 1 has no disputes.
func TestDecisionKeepsAnExhaustedVoterWithTheLastCopyOfAnotherRow(t *testing.T) {
	for _, version := range []clusterversion.Version{clusterversion.Initial, clusterversion.Latest} {
		t.Run(fmt.Sprintf("cluster_version=%d", version), func(t *testing.T) {
			config := smallLogs
			config.InitialVersion, config.Settings = version, directory.Settings{HistoryRetention: shortRetention, OutcomeRetention: shortRetention}
			s := startScriptWith(t, config).openSavings()
			s.commitBatch(makePut("bob/lacked", "1"), makePut("bob/temporary", "1"))
			s.collectDeletion("bob/temporary")
			leader, follower, complete := s.getInitialMembers(bob)
			lacked := kv.MakePointSpan([]byte("bob/lacked"))
			leader.ClearRows(savingsSpan)
			follower.ClearRows(savingsSpan)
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
