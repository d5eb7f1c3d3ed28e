package hazards

import (
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/lemonfield-pay/parakv/internal/harness/simulation"
	"github.com/lemonfield-pay/parakv/internal/transaction/locktable"
)

var voteReplies = matchRaftType(raftpb.MsgVoteResp)

// queueTransferAtSuccessor returns a transfer that waits at the target of a move of bob's lease, and the votes that the target lacks.
func (s *script) queueTransferAtSuccessor(target *simulation.Host) (*transaction, *capture) {
	s.Helper()
	votes := s.holdMessages(messages{class: voteReplies, key: bob, to: target})
	s.startLeaseTransfer(bob, target)
	votes.awaitMessage()
	transfer := s.submitBatch(s.coordinator, makeTransfer(10)...)
	s.awaitEvent("request_awaited_lease")
	return transfer, votes
}

func TestSuccessorServesItsQueueWithoutAnotherRequest(t *testing.T) {
	s := startScript(t)
	_, target, _ := s.getInitialMembers(bob)
	transfer, votes := s.queueTransferAtSuccessor(target)
	s.holdMessages(messages{class: prepares, key: bob})
	votes.releaseMessages()
	transfer.requireCommit()
	s.requireBalances(90, 110)
}

func TestTransferCommitsOnceIfTheSuccessorCrashesWithItsQueue(t *testing.T) {
	s := startScript(t)
	_, target, _ := s.getInitialMembers(bob)
	transfer, _ := s.queueTransferAtSuccessor(target)
	crashHosts(target)
	transfer.requireCommit()
	requireBelow(s, "latency", transfer.Completed-transfer.Submitted, time.Second)
	s.requireBalances(90, 110)
}

func TestCommitsTakeNoLockOnceTheElectionOfASuccessorIsOverdue(t *testing.T) {
	s := startScript(t)
	_, target, _ := s.getInitialMembers(bob)
	first, votes := s.queueTransferAtSuccessor(target)
	s.runFor(130 * time.Millisecond)
	second := s.submitBatch(s.coordinator, makeTransfer(10)...)
	s.runFor(20 * time.Millisecond)
	requireEqual(s, "lock_count", s.awaitLeaseholder(alice).LockCount, 1)
	votes.releaseMessages()
	first.requireCommit()
	second.requireCommit()
	s.requireBalances(80, 120)
}

func TestGroupElectsAnotherLeaderIfTheSuccessorMissesTheLastEntry(t *testing.T) {
	s := startScript(t)
	_, target, _ := s.getInitialMembers(bob)
	lost := s.holdMessages(messages{class: appends, key: bob, to: target})
	s.runFor(quietPeriod)
	s.submitBatch(s.coordinator, makeTransfer(10)...).requireCommit()
	startedAt := s.cluster.Now()
	s.startLeaseTransfer(bob, target)
	if successor := s.awaitLeaseholder(bob).Host; successor == target {
		t.Fatalf("leaseholder=%v, which lacks a committed entry", successor)
	}
	requireBelow(s, "outage", s.cluster.Now()-startedAt, 100*time.Millisecond)
	lost.dropMessages()
	s.requireBalances(90, 110)
}

// The successor's response of the next term ends the leadership while the vote is deferred.
func TestSuccessorGetsTheDeferredVoteOfAPredecessorThatHasSteppedDown(t *testing.T) {
	s := startScript(t)
	leader, target, third := s.getInitialMembers(bob)
	crashHosts(third)
	s.runFor(quietPeriod)
	lost := s.holdMessages(messages{class: appendReplies, key: bob, from: target})
	s.holdMessages(messages{class: directAcks, from: target})
	add := s.submitBatch(leader, makeAdd(bob, 10))
	lost.awaitMessage()
	lost.dropMessages()
	startedAt := s.cluster.Now()
	s.transferLease(bob, target)
	requireBelow(s, "outage", s.cluster.Now()-startedAt, 100*time.Millisecond)
	add.requireCommit()
	s.submitGet(bob).requireRows("bob=110")
}

// maxInheritedAddWait is a few rounds, and far below locktable.AddOrderWindow.
const maxInheritedAddWait = 30 * time.Millisecond

func TestUndecidedAddDelaysTheAddsAtASuccessorByAFewRounds(t *testing.T) {
	for name, startAdd := range map[string]func(*script) (finish func()){
		"open": func(s *script) func() {
			open := s.beginTransaction(s.coordinator, alice).submitWrites(makeAdd(bob, 10))
			return func() { open.submitCommit(makeAdd(alice, -10)).requireCommit() }
		},
		"staged": func(s *script) func() {
			alicePrepares := s.holdMessages(messages{class: prepares, key: alice})
			staged := s.submitBatch(s.coordinator, makeTransfer(10)...)
			return func() {
				alicePrepares.releaseMessages()
				staged.requireCommit()
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := startScript(t)
			finish := startAdd(s)
			s.awaitLockCount(bob, 1)
			s.moveLease(bob)
			second := s.submitBatch(s.rival, makeAdd(bob, 1))
			second.requireCommit()
			requireBelow(s, "latency", second.Completed-second.Submitted, maxInheritedAddWait)
			finish()
			s.requireBalances(90, 111)
		})
	}
}

// The successor's clock lags, and it no longer waits for the first add when that commits.
func TestAddsOnOneKeyKeepTheirOrderAfterTheSuccessorHasPassedAnUndecidedAdd(t *testing.T) {
	s := startScript(t)
	s.setWallClockOffsets(-time.Hour)
	successor, _, _ := s.getInitialMembers(carol)
	s.delayFramesTo(successor, 15*time.Millisecond)
	s.stepClusterTime(failoverClockStep)
	s.submitBatch(s.coordinator, makeTransfer(1)...).requireCommit()
	s.runFor(quietPeriod)

	// Its resolution would end the window, and carry the coordinator's clock.
	s.holdMessages(messages{class: resolutions, key: bob})
	alicePrepares := s.holdMessages(messages{class: prepares, key: alice})
	first := s.submitBatch(s.coordinator, makeTransfer(1)...)
	s.awaitLockCount(bob, 1)
	s.transferLease(bob, successor)
	s.submitBatch(successor, makeAdd(bob, 1)).requireCommit()
	requireBelow(s, "first_age", s.cluster.Now()-first.Submitted, locktable.AddOrderWindow-20*time.Millisecond)
	alicePrepares.releaseMessages()
	firstTimestamp := first.requireCommit()
	requireBelow(s, "first_timestamp", firstTimestamp, s.submitBatch(successor, makeAdd(bob, 1)).requireCommit())
}
