package hazards

import (
	"fmt"
	"testing"
	"time"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/base/testcheck"
	"github.com/lemonfield-pay/parakv/internal/cluster/directory"
	"github.com/lemonfield-pay/parakv/internal/harness/simulation"
	"github.com/lemonfield-pay/parakv/internal/network/wire"
)

// criticalDiskFreeBytes is below the margin that deletes leave.
const criticalDiskFreeBytes = 32 << 20

func TestDeleteCommitsBelowAQuarterOfTheReserve(t *testing.T) {
	s := startScript(t)
	s.setFreeDiskBytes(simulation.ExhaustedDiskFreeBytes/2, s.cluster.Hosts...)
	s.commitBatch(makeDelete(bob))
}

func TestRefusedCommitsAppendNoEntry(t *testing.T) {
	s := startScript(t)
	s.commitBatch(makeTransfer(10)...)
	s.setFreeDiskBytes(criticalDiskFreeBytes, s.cluster.Hosts...)
	coordinator := s.awaitLeaseholder(alice).Host
	lastIndex := s.awaitLeaseholder(alice).LastIndex
	refused := s.submitBatch(s.coordinator, makeTransfer(10)...)
	refused.requireError(reasonDiskFull)
	s.createTransaction(coordinator, alice, stepTimeout).submitCommit().requireError(reasonDiskFull)
	s.runFor(quietPeriod)
	requireEqual(s, "last_index", s.awaitLeaseholder(alice).LastIndex, lastIndex)

	s.setFreeDiskBytes(0, s.cluster.Hosts...)
	refused.queryOutcome().requireOutcome(outcomeAborted)
	s.commitBatch(makeTransfer(10)...)
	s.requireBalances(80, 120)
}

// reportPressure sets pressure in the heartbeat replies of followers to leader, until end is called.
func (s *script) reportPressure(pressure wire.StoragePressure, leader *simulation.Host, followers ...*simulation.Host) (end func()) {
	isActive := true
	var leaderRunID uint64
	s.rewriteMessages(leader, func(body wire.Message) {
		if heartbeat, isHeartbeat := body.(*wire.Heartbeat); isHeartbeat {
			leaderRunID = heartbeat.Run.ID
		}
	})
	for _, host := range followers {
		s.rewriteMessages(host, func(body wire.Message) {
			if reply, isReply := body.(*wire.HeartbeatReply); isReply && isActive && reply.RunID == leaderRunID {
				reply.StoragePressure = pressure
			}
		})
	}
	s.runFor(quietPeriod)
	return func() { isActive = false }
}

func TestCriticalDisksPostponeDeletesAndThenRefuseThem(t *testing.T) {
	s := startScript(t)
	leader, first, second := s.getInitialMembers(bob)
	endPressure := s.reportPressure(wire.PressureDiskCritical, leader, first, second)
	postponed := s.submitBatch(s.coordinator, makeDelete("bob/old"))
	postponed.requirePending()
	endPressure()
	postponed.requireCommit()

	s.reportPressure(wire.PressureDiskCritical, leader, first, second)
	s.submitBatch(leader, makeDelete(bob)).requireError(reasonDiskFull)
	s.requireBalances(100, 100)
}

func TestScarceDisksAcceptOnlyDeletes(t *testing.T) {
	s := startScript(t)
	leader, first, second := s.getInitialMembers(bob)
	s.holdMessages(messages{class: matchKinds(wire.KindWriteGateReport), to: s.coordinator})
	s.reportPressure(wire.PressureDiskScarce, leader, first, second)
	condition := &parakvv1.Operation{Type: parakvv1.OperationType_OPERATION_TYPE_CHECK_EXISTS, Key: []byte(bob)}
	s.submitBatch(leader, condition).requireError(reasonDiskFull)
	s.createTransaction(leader, bob, stepTimeout).submitCommit().requireError(reasonDiskFull)
	uninformed := s.createTransaction(s.coordinator, bob, stepTimeout).submitCommit()
	uninformed.requireError(reasonUnavailable)
	uninformed.queryOutcome().requireOutcome(outcomeAborted)
	s.submitBatch(leader, condition, makeDelete("bob/old")).requireCommit()
}

func TestEveryCoordinatorRepeatsAGateOnlyWhileItsLeaderReportsIt(t *testing.T) {
	for name, endRefusal := range map[string]func(s *script, leader *simulation.Host, endPressure func()){
		"the disks get space": func(s *script, _ *simulation.Host, endPressure func()) {
			endPressure()
			s.runFor(100 * time.Millisecond)
		},
		"the leader fails": func(s *script, leader *simulation.Host, _ func()) {
			crashHosts(leader)
			s.runFor(time.Second)
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := startScript(t)
			leader, first, second := s.getInitialMembers(bob)
			endPressure := s.reportPressure(wire.PressureDiskFull, leader, first, second)
			s.runFor(stepTimeout)
			sent := s.recordMessages(messages{class: prepares})
			s.submitBatch(s.coordinator, makeTransfer(10)...).requireError(reasonDiskFull)
			requireEqual(s, "prepare_count", sent.countMessages(), 0)
			s.commitBatch(makeAdd(alice, 1))

			endRefusal(s, leader, endPressure)
			s.submitBatch(s.coordinator, makeTransfer(10)...).requireCommit()
			s.requireBalances(91, 110)
		})
	}
}

func TestOneDepletedFollowerRefusesNoDelete(t *testing.T) {
	s := startScript(t)
	leader, depleted, other := s.getInitialMembers(bob)
	s.commitBatch(makePut("bob/old", "value"))
	s.setFreeDiskBytes(simulation.FullDiskFreeBytes, leader, depleted, other)
	s.setFreeDiskBytes(criticalDiskFreeBytes, depleted)
	lastIndex := s.inspectReplica(bob, depleted).LastIndex
	s.requireOnlyDeletesCommit()
	requireEqual(s, "last_index", s.inspectReplica(bob, depleted).LastIndex, lastIndex)
}

func TestFullDisksLimitTheLocksOfDeletes(t *testing.T) {
	s := startScript(t)
	var deletes operations
	for index := range 100 {
		deletes = append(deletes, makeDelete(fmt.Sprintf("bob/%d/%s", index, testcheck.MakeRandomText(1, 3000))))
	}
	s.setFreeDiskBytes(65<<20, s.cluster.Hosts...)
	s.submitBatch(s.coordinator, deletes...).requireError(reasonDiskFull)
	s.commitBatch(deletes[:5]...)
	s.setFreeDiskBytes(simulation.FullDiskFreeBytes, s.cluster.Hosts...)
	s.commitBatch(deletes...)
}

func TestLeaseReturnsBetweenFullDisks(t *testing.T) {
	s := startScript(t)
	preferred, first, last := s.getInitialMembers(bob)
	s.setFreeDiskBytes(simulation.FullDiskFreeBytes, preferred, first)
	requireEqual(s, "leaseholder", s.awaitLeaseholder(bob).Host, last)
	s.setFreeDiskBytes(simulation.FullDiskFreeBytes, last)
	s.runFor(stepTimeout)
	requireEqual(s, "leaseholder", s.awaitLeaseholder(bob).Host, preferred)
}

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

func TestDeleteCommitsOnCriticalDisks(t *testing.T) {
	s := startScript(t)
	leader, first, second := s.getInitialMembers(bob)
	s.reportPressure(wire.PressureDiskCritical, leader, first, second)
	var violation error
	if failure := s.submitBatch(leader, makeDelete(bob)).awaitResponse().GetError(); failure.GetReason() == reasonDiskFull {
		violation = fmt.Errorf("a delete failed with error=%v", failure)
	}
	testcheck.ExpectFailure(t, "Deletes are refused on critical disks", violation)
}

func TestLeaderBacksOffFromAStateThatItsFollowerRefuses(t *testing.T) {
	s := startScript(t)
	_, exhausted, other := s.getInitialMembers(bob)
	s.setFreeDiskBytes(5<<20, exhausted)
	s.beginTransaction(s.coordinator, bob).submitWrites(makePuts(bob, 8, testcheck.MakeRandomText(1, 100<<10))...)
	s.runFor(quietPeriod)
	crashHosts(other)
	states := s.recordMessages(messages{key: bob, class: func(body wire.Message) bool {
		return matchChunkType(wire.ChunkState)(body) && body.(*wire.SnapshotChunk).Index == 1
	}})
	states.awaitMessage()
	s.runFor(20 * time.Second)
	requireBelow(s, "state_count", states.countMessages(), 20)

	s.setFreeDiskBytes(0, exhausted)
	s.awaitLockCount(bob, 0)
}

func TestExhaustedVoterInstallsNoStateThatWouldFillItsDisk(t *testing.T) {
	const freeBytes = 5 << 20
	s := startScript(t)
	_, exhausted, other := s.getInitialMembers(bob)
	s.setFreeDiskBytes(freeBytes, exhausted)
	lastIndex := s.inspectReplica(bob, exhausted).LastIndex
	writer := s.beginTransaction(s.coordinator, bob).submitWrites(makePuts(bob, 8, testcheck.MakeRandomText(1, 100<<10))...)
	s.runFor(quietPeriod)
	crashHosts(other)
	s.runFor(time.Second)
	requireEqual(s, "last_index", s.inspectReplica(bob, exhausted).LastIndex, lastIndex)

	s.setFreeDiskBytes(0, exhausted)
	writer.submitCommit().requireCommit()
}

func TestGroupCommitsWithAVoterThatCannotHoldItsLocks(t *testing.T) {
	s := startScript(t)
	_, exhausted, other := s.getInitialMembers(bob)
	s.setFreeDiskBytes(6<<20, exhausted)
	writer := s.beginTransaction(s.coordinator, bob).submitWrites(makePuts(bob, 8, testcheck.MakeRandomText(1, 100<<10))...)
	s.runFor(quietPeriod)
	crashHosts(other)
	writer.submitRollback()
	s.runFor(2 * stepTimeout)
	var violation error
	if lockCount := s.awaitLeaseholder(bob).LockCount; lockCount > 0 {
		violation = fmt.Errorf("lock_count=%d after the rollback", lockCount)
	}
	s.setFreeDiskBytes(0, exhausted)
	s.awaitLockCount(bob, 0)
	testcheck.ExpectFailure(t, "A group waits for a voter without space for its locks", violation)
}
