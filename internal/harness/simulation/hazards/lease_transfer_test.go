package hazards

import (
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/lemonfield-pay/parakv/internal/harness/simulation"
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
