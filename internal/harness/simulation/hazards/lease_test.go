package hazards

import (
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"
)

func TestResumedLeaderServesNoReadAndNoFailedCondition(t *testing.T) {
	s := startScript(t)
	s.holdSilenceReports()
	leader, firstFollower, secondFollower := s.getInitialMembers(bob)
	leader.Pause()
	s.partitionHost(leader, firstFollower, secondFollower)
	// Both requests stay queued in the paused leader, and are also re-sent to its successor.
	read, overdraft := s.submitGet(bob), s.submitBatch(s.coordinator, makeAdd(bob, -150))
	read.requireRows("bob=100")
	overdraft.requireError(reasonConditionFailed)
	s.commitBatch(makeAdd(bob, 100))

	staleReads := s.recordMessages(messages{class: readReplies, from: leader})
	staleConditions := s.recordMessages(messages{class: prepareReplies, from: leader})
	readRejections := s.recordMessages(messages{class: redirects, from: leader, to: s.observer})
	writeRejections := s.recordMessages(messages{class: redirects, from: leader, to: s.coordinator})
	leader.Resume()
	readRejections.awaitMessage()
	writeRejections.awaitMessage()
	s.runFor(quietPeriod)
	requireEqual(s, "stale_response_count", staleReads.countMessages()+staleConditions.countMessages(), 0)
	requireBelow(s, "resumed_term", s.inspectReplica(bob, leader).Term, s.awaitLeaseholder(bob).Term)
}

func TestNewLeaderWaitsForAnEntryOfItsOwnTerm(t *testing.T) {
	s := startScript(t)
	leader, successor, _ := s.getInitialMembers(bob)
	s.submitBatch(s.coordinator, makeAdd(bob, 10)).requireCommit()
	crashHosts(leader) // It has told no follower that the entry is committed.
	acknowledgements := s.holdMessages(messages{class: appendReplies, key: bob, to: successor})
	acknowledgements.awaitMessage()
	replica := s.inspectReplica(bob, successor)
	requireEqual(s, "unapplied_entry_count", replica.LastIndex-replica.AppliedIndex, 2)

	read := s.submitGet(bob)
	s.runFor(time.Second)
	read.requirePending()
	acknowledgements.releaseMessages()
	read.requireRows("bob=110")
}

func TestHeartbeatReplyDoesNotReviveADeposedLeader(t *testing.T) {
	s := startScript(t)
	leader, _, bystander := s.getInitialMembers(bob)
	term := s.inspectReplica(bob, leader).Term
	s.holdMessages(messages{class: replication, key: bob, to: leader})
	leader.Pause()
	s.awaitLeaseholder(bob)
	promises := s.recordMessages(messages{class: heartbeatReplies, from: bystander, to: leader})
	leader.Resume()
	promises.awaitPromise()

	for range 50 {
		s.runFor(10 * time.Millisecond)
		deposed := s.inspectReplica(bob, leader)
		requireEqual(s, "term", deposed.Term, term)
		requireEqual(s, "has_lease", deposed.HasLease, false)
	}
}

func TestDelayedTransferOrderElectsNoSecondLeaseholder(t *testing.T) {
	s := startScript(t)
	leader, target, _ := s.getInitialMembers(bob)
	transferTerm := s.inspectReplica(bob, leader).Term
	order := s.holdMessages(messages{class: transferOrders})
	s.startLeaseTransfer(bob, target)
	order.awaitMessage()
	resumed := s.awaitLeaseholder(bob)
	s.requireEventCount("lease_transfer_abandoned", 1)
	requireBelow(s, "transfer_term", transferTerm, resumed.Term)
	s.commitBatch(makeAdd(bob, 10))

	// The leaseholder would not hear of an election that the order started.
	s.holdMessages(messages{class: replication, key: bob, to: resumed.Host})
	order.releaseMessages()
	s.runFor(quietPeriod)
	for _, replica := range s.inspectReplicas(bob) {
		requireEqual(s, "term", replica.Term, resumed.Term)
		requireEqual(s, "has_lease", replica.HasLease, replica.Host == resumed.Host)
	}
}

// The voter gets no heartbeat reply from the leader, but keeps renewing its promise.
func TestFollowerThatSuspectsTheLeaderKeepsItsPromise(t *testing.T) {
	s := startScript(t)
	leader, candidate, voter := s.getInitialMembers(bob)
	s.holdMessages(messages{class: heartbeatReplies, from: leader, to: voter})
	s.holdMessages(messages{class: replication, key: bob, to: leader})
	preVotes := s.recordMessages(messages{class: matchRaftType(raftpb.MsgPreVote), key: bob, from: candidate, to: voter})
	s.partitionHost(leader, candidate)
	preVotes.awaitMessage()

	for range 200 {
		s.runFor(5 * time.Millisecond)
		leaseCount := 0
		for _, replica := range s.inspectReplicas(bob) {
			if replica.HasLease {
				leaseCount++
			}
		}
		requireBelow(s, "lease_count", leaseCount, 2)
	}
}
