package hazards

import (
	"slices"
	"testing"
	"time"

	"github.com/lemonfield-pay/parakv/internal/harness/simulation"
)

// The pass would include the learner after the first difference, but its node is down too.
func TestFirstComparisonRepairsARowWhileBothNodesOfAMoveAreDown(t *testing.T) {
	s := startScriptWithCollection(t)
	s.setRepairDelay(s.rival, time.Hour)
	s.commitStatements()
	s.runFor(2 * shortRetention) // After a checkpoint, no replay restores the row.
	incomplete, complete, absent := s.getInitialMembers(bob)
	learner, replies := s.startLearnerCopy()
	learner.ClearRows(savingsSpan)
	zone := slices.DeleteFunc(slices.Clone(s.cluster.Hosts), func(host *simulation.Host) bool { return host.Zone != absent.Zone })
	killHosts(zone...)
	replies.dropMessages()
	incomplete.ClearRows(savingsSpan)
	removeUncomparedMarks(incomplete, complete)
	held := s.holdMessages(verificationMessages)
	killHosts(incomplete, complete)
	s.restartHosts(incomplete, complete)
	s.runFor(detectionPeriod)
	requireEqual(s, "is_learner", containsHost(s.awaitLeaseholder(bob).Learners, learner.GetID()), true)
	held.dropMessages()
	s.runFor(2 * stepTimeout)
	requireEqual(s, "has_repaired", s.countEvents("row_repaired") > 0, true)
	s.restartHosts(zone...)
	s.awaitReplacement(bob, absent.GetID())
	s.transferLease(bob, learner)
	s.requireSuccess(s.checkSavings())
}
