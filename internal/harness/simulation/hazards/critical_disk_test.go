package hazards

import (
	"fmt"
	"testing"
	"time"

	"github.com/lemonfield-pay/parakv/internal/base/testcheck"
	"github.com/lemonfield-pay/parakv/internal/cluster/directory"
	"github.com/lemonfield-pay/parakv/internal/harness/simulation"
)

// criticalDiskFreeBytes is below a quarter of the reserve.
const criticalDiskFreeBytes = simulation.ExhaustedDiskFreeBytes / 2

func TestDeletesDoNotReachACriticalDisk(t *testing.T) {
	s := startScript(t)
	leader, first, second := s.getInitialMembers(bob)
	s.setFreeDiskBytes(criticalDiskFreeBytes, first)
	for range 3 {
		s.commitBatch(makePuts(bob, 8, testcheck.MakeRandomText(1, 100<<10))...)
	}
	s.setFreeDiskBytes(simulation.FullDiskFreeBytes, second)
	s.setFreeDiskBytes(simulation.FullDiskFreeBytes, leader)
	lastIndex := s.inspectReplica(bob, first).LastIndex
	s.requireOnlyDeletesCommit()
	s.runFor(quietPeriod)
	requireEqual(s, "last_index", s.inspectReplica(bob, first).LastIndex, lastIndex)

	s.setFreeDiskBytes(criticalDiskFreeBytes, second)
	postponed := s.submitBatch(s.coordinator, makeDelete("bob/old"))
	postponed.requirePending()
	s.setFreeDiskBytes(simulation.FullDiskFreeBytes, second)
	postponed.requireCommit()

	s.setFreeDiskBytes(criticalDiskFreeBytes, second)
	s.submitBatch(s.coordinator, makeDelete(bob)).requireError(reasonDiskFull)
	s.requireBalances(100, 100)

	s.setFreeDiskBytes(simulation.ExhaustedDiskFreeBytes, second)
	s.requireOnlyDeletesCommit()
}

// startScriptWithTwoExhaustedVoters leaves lagging with a row gap, and complete stopped and far behind.
func startScriptWithTwoExhaustedVoters(t *testing.T) (s *script, leader, lagging, complete *simulation.Host) {
	s = startScriptWith(t, simulation.Config{Settings: directory.Settings{RepairDelay: time.Hour}})
	leader, lagging, complete = s.getInitialMembers(bob)
	s.setFreeDiskBytes(simulation.ExhaustedDiskFreeBytes, lagging)
	for range 3 {
		s.commitBatch(makePuts(bob, 8, testcheck.MakeRandomText(1, 100<<10))...)
	}
	s.setFreeDiskBytes(simulation.ExhaustedDiskFreeBytes, complete)
	crashHosts(complete)
	s.runFor(time.Second)
	for batchIndex := range 8 {
		var deletes operations
		for index := range 100 {
			deletes = append(deletes, makeDelete(fmt.Sprintf("bob/%d/%d/%s", batchIndex, index, testcheck.MakeRandomText(1, 900))))
		}
		s.commitBatch(deletes...)
	}
	requireEqual(s, "has_row_gaps", s.inspectReplica(bob, lagging).HasRowGaps, true)
	return s, leader, lagging, complete
}

func TestLeaderWithRowGapsSendsEntriesToAnExhaustedVoter(t *testing.T) {
	s, leader, _, complete := startScriptWithTwoExhaustedVoters(t)
	crashHosts(leader)
	s.restartHosts(complete)
	s.runFor(2 * time.Second)
	requireEqual(s, "has_row_gaps", s.inspectReplica(bob, complete).HasRowGaps, false)
	s.requireBalances(100, 100)
}

func TestReplicasLeaveTwoExhaustedDisksWithRowGaps(t *testing.T) {
	s, _, first, second := startScriptWithTwoExhaustedVoters(t)
	crashHosts(first)
	s.restartHosts(second)
	s.runFor(time.Second)
	s.restartHosts(first)
	requireEqual(s, "has_row_gaps", s.inspectReplica(bob, second).HasRowGaps, true)
	s.runFor(6 * stepTimeout)
	s.awaitReplacement(bob, first.GetID())
	s.awaitReplacement(bob, second.GetID())
	s.commitBatch(makeTransfer(10)...)
	s.requireBalances(90, 110)
}
