package hazards

import (
	"testing"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/harness/simulation"
)

// wideAmount exceeds 2^64.
const wideAmount = "20000000000000000000"

func makeWideAdd(key, delta string) *parakvv1.Operation {
	return &parakvv1.Operation{Type: parakvv1.OperationType_OPERATION_TYPE_ADD, Key: []byte(key), Value: []byte(delta)}
}

func TestWideDeltasSurviveAReplicaCopyARestartAndAHandover(t *testing.T) {
	s := startFeedScript(t, smallLogs).openSavings()
	s.commitBatch(makeWideAdd(bobSavings, wideAmount))
	consumer := s.openFeed(s.readClusterTime())
	leader, lagging, _ := s.getInitialMembers(bob)
	crashHosts(lagging)
	// This add stays pending, so the later ones are deltas in memory, checkpoints and handover states.
	open := s.beginLongTransaction(s.coordinator, alice)
	open.begin.IdleTimeoutMicroseconds = uint64(convergenceTimeout.Microseconds())
	open.submitWrites(makeWideAdd(bobSavings, "-"+wideAmount))
	s.awaitLockCount(bob, 1)
	s.commitBatch(makeWideAdd(bobSavings, wideAmount))
	consumer.requireTransactions(s.commitBatch(makeWideAdd(bobSavings, "7")), "bob/savings=40000000000000000000; bob/savings=40000000000000000007")
	s.fillGroup()
	lagging.Restart()
	s.awaitEvent("snapshot_installed")
	crashHosts(leader)
	s.restartHosts(leader)
	s.handOver(bobSavings, carol)
	s.submitGet(bobSavings).requireRows("bob/savings=40000000000000000007")
	open.submitCommit().requireCommit()
	s.submitGet(bobSavings).requireRows("bob/savings=20000000000000000007")
}

func TestAddWaitsForAPendingAddThatCouldBreakItsMaximumOrItsWidth(t *testing.T) {
	capped := makeAdd(bob, 10)
	capped.Maximum = new(int64(115))
	for failure, adds := range map[parakvv1.ConditionFailure][2]*parakvv1.Operation{
		parakvv1.ConditionFailure_CONDITION_FAILURE_ABOVE_MAXIMUM:  {makeAdd(bob, 10), capped},
		parakvv1.ConditionFailure_CONDITION_FAILURE_NOT_AN_INTEGER: {makeWideAdd(bob, wideAmount), makeAdd(bob, 1)},
	} {
		t.Run(failure.String(), func(t *testing.T) {
			s := startScriptWith(t, simulation.Config{})
			open := s.beginTransaction(s.coordinator, alice).submitWrites(adds[0])
			s.awaitLockCount(bob, 1)
			later := s.submitBatch(s.rival, adds[1])
			later.requirePending()
			open.submitCommit().requireCommit()
			requireEqual(s, "failure", later.requireError(reasonConditionFailed).Condition.Failure, failure)
		})
	}
}

func TestLaterAddWaitsIfItCouldBreakThePendingMaximum(t *testing.T) {
	s := startScript(t)
	capped := makeAdd(bob, 10)
	capped.Maximum = new(int64(115))
	open := s.beginTransaction(s.coordinator, alice).submitWrites(capped)
	s.awaitLockCount(bob, 1)
	s.commitBatch(makeAdd(bob, 5))
	later := s.submitBatch(s.rival, makeAdd(bob, 1))
	later.requirePending()
	requireBelow(s, "commit_timestamp", open.submitCommit().requireCommit(), later.requireCommit())
	s.requireBalances(100, 116)
}
