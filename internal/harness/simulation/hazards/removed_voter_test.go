package hazards

import (
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"
)

// The followers are still in the joint configuration, so they need the vote of the
// outgoing voter. It supports a leader that no longer has it as a follower.
func TestGroupReplacesALeaderThatReachesOnlyItsRemovedVoter(t *testing.T) {
	s := startScript(t)
	leader, outgoing, remaining := s.getInitialMembers(bob)
	promotion := s.recordMessages(messages{class: promotions, key: bob})
	s.listReplica(s.rival)
	promotion.awaitMessage()
	commitIndexes := s.holdMessages(messages{class: matchRaftType(raftpb.MsgHeartbeat), key: bob, from: leader})
	s.waitUntil("the leader applies the promotion", func() bool { return len(s.inspectReplica(bob, leader).Outgoing) == 0 })
	s.partitionHost(leader, remaining, s.rival)
	commitIndexes.dropMessages()
	partitionedAt := s.cluster.Now()
	s.runFor(50 * time.Millisecond)
	requireEqual(s, "is_outgoing_voter_joint", len(s.inspectReplica(bob, outgoing).Outgoing) > 0, true)
	requireEqual(s, "is_remaining_voter_joint", len(s.inspectReplica(bob, remaining).Outgoing) > 0, true)

	transfer := s.submitBatch(s.coordinator, makeTransfer(10)...)
	transfer.requireCommit()
	requireBelow(s, "failover_duration", transfer.Completed-partitionedAt, time.Second)
}

// The followers commit the promotion while the leader's sync is pending, so a later write still goes to
// the outgoing voter. With the longest log it grants no vote, so it must remain able to campaign.
func TestGroupElectsALeaderWhenItsOutgoingVoterHasTheLongestLog(t *testing.T) {
	for name, isCrashed := range map[string]bool{"partial partition": false, "crash": true} {
		t.Run(name, func(t *testing.T) {
			s := startScript(t)
			leader, outgoing, remaining := s.getInitialMembers(bob)
			s.listReplica(s.rival)
			s.waitUntil("the leader enters the joint configuration", func() bool { return len(s.inspectReplica(bob, leader).Outgoing) > 0 })
			s.stallDisk(leader)
			s.recordMessages(messages{class: promotions, key: bob}).awaitMessage()
			s.runFor(20 * time.Millisecond)
			s.partitionHost(leader, remaining, s.rival)
			write := s.recordMessages(messages{class: appends, key: bob, to: outgoing})
			s.submitBatch(s.coordinator, makePut(bob, "100"))
			write.awaitMessage()
			s.runFor(20 * time.Millisecond)
			if leader.ResumeDisk(); isCrashed {
				crashHosts(leader)
			}

			failedAt := s.cluster.Now()
			s.waitUntil("a new voter has the lease", func() bool {
				return s.inspectReplica(bob, remaining).HasLease || s.inspectReplica(bob, s.rival).HasLease
			})
			requireBelow(s, "failover_duration", s.cluster.Now()-failedAt, time.Second)
			s.requireBalances(100, 100)
		})
	}
}
