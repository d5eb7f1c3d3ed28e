package hazards

import (
	"slices"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/lemonfield-pay/parakv/internal/network/wire"
)

// isJointConfigurationAppend matches the append that enters the joint configuration of a replacement.
func isJointConfigurationAppend(body wire.Message) bool {
	message, isRaft := body.(*wire.Raft)
	return isRaft && !learnerAdditions(body) && !promotions(body) &&
		slices.ContainsFunc(message.Entries, func(entry wire.RaftEntry) bool { return entry.Type == raftpb.EntryConfChangeV2 })
}

// The remaining voter has applied the joint configuration, so it needs the vote of the incoming voter, whose
// log is longer. That one is a learner until it learns of the commit. The outgoing voter has the shortest log.
func TestGroupElectsALeaderWhenItsIncomingVoterHasTheLongestLog(t *testing.T) {
	s := startScript(t)
	leader, outgoing, remaining := s.getInitialMembers(bob)
	incoming := s.rival
	s.holdMessages(messages{class: isJointConfigurationAppend, key: bob, from: leader, to: outgoing})
	jointAppends := s.recordMessages(messages{class: isJointConfigurationAppend, key: bob, to: remaining})
	s.listReplica(incoming)
	jointAppends.awaitMessage()
	acknowledgements := s.holdMessages(messages{class: appendReplies, key: bob, from: remaining, to: leader})
	s.holdMessages(messages{class: appends, key: bob, from: leader, to: remaining})
	s.holdMessages(messages{class: appends, key: bob, from: leader, to: outgoing})
	s.submitBatch(s.coordinator, makePut(bob, "100"))
	s.runFor(20 * time.Millisecond)
	s.waitUntil("the incoming voter has the longest log", func() bool {
		return s.inspectReplica(bob, incoming).LastIndex > s.inspectReplica(bob, remaining).LastIndex
	})
	s.partitionHost(leader, incoming, outgoing)
	acknowledgements.releaseMessages()
	s.waitUntil("the remaining voter enters the joint configuration", func() bool { return len(s.inspectReplica(bob, remaining).Outgoing) > 0 })
	crashHosts(leader)
	requireEqual(s, "is_incoming_voter_joint", len(s.inspectReplica(bob, incoming).Outgoing) > 0, false)
	requireBelow(s, "outgoing_last_index", s.inspectReplica(bob, outgoing).LastIndex, s.inspectReplica(bob, remaining).LastIndex)

	failedAt := s.cluster.Now()
	s.awaitLeaseholder(bob)
	requireBelow(s, "failover_duration", s.cluster.Now()-failedAt, time.Second)
	s.requireSuccess(s.checkRead(bob))
}
