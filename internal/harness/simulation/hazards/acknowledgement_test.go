package hazards

import (
	"fmt"
	"strings"
	"testing"
	"time"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/harness/simulation"
	"github.com/lemonfield-pay/parakv/internal/network/wire"
	"github.com/lemonfield-pay/parakv/internal/transaction/router"
)

func TestFollowerInTheCoordinatorsZoneAcknowledgesAWrite(t *testing.T) {
	s := startScript(t)
	leader, localFollower, _ := s.getInitialMembers(bob)
	requireEqual(s, "follower_zone", localFollower.Zone, s.rival.Zone)
	s.holdMessages(messages{class: appendReplies, key: bob})
	s.commitBatch(makeAdd(bob, 10))
	s.requireEventCount("direct_acknowledgement", 1)

	crashHosts(leader)
	s.healFaults()
	s.requireBalances(100, 110)
}

func TestAnyOneStalledDiskDoesNotDelayACommit(t *testing.T) {
	for stalledIndex, name := range []string{"the leader", "the follower in the coordinator's zone", "the other follower"} {
		t.Run(name, func(t *testing.T) {
			s := startScriptWith(t, simulation.Config{OmitsSchedulingStalls: true})
			leader, localFollower, remoteFollower := s.getInitialMembers(bob)
			requireEqual(s, "follower_zone", localFollower.Zone, s.rival.Zone)
			// The response makes the link busy, so that a redundant acknowledgement waits for the next frame.
			s.submitRequest(s.rival, &parakvv1.Request{Body: &parakvv1.Request_Get{Get: makeGetRequest([]string{bob})}}).requireRows("bob=100")
			s.stallDisk([]*simulation.Host{leader, localFollower, remoteFollower}[stalledIndex])
			credit := s.submitBatch(s.rival, makeAdd(bob, 10))
			credit.requireCommit()
			requireBelow(s, "commit_latency", credit.Completed-credit.Submitted, fastCommitLatency)

			crashHosts(leader)
			s.healFaults()
			s.requireBalances(100, 110)
		})
	}
}

func TestLeaderSendsFewUrgentAcknowledgementsBesideEqualFollowers(t *testing.T) {
	for _, jitter := range []time.Duration{0, 2 * time.Millisecond} {
		t.Run(fmt.Sprint("jitter=", jitter), func(t *testing.T) {
			s := startScriptWith(t, simulation.Config{OmitsSchedulingStalls: true})
			s.cluster.Network.Jitter = jitter
			const commitCount = 500
			for range commitCount {
				s.submitBatch(s.rival, makeAdd(bob, 1)).requireCommit()
			}
			if jitter == 0 {
				s.requireEventCount("direct_acknowledgement", commitCount)
			}
			requireBelow(s, "direct_acknowledgement_count", s.countEvents("direct_acknowledgement"), commitCount+1)
			requireBelow(s, "late_follower_acknowledgement_count", s.countEvents("late_follower_acknowledgement"), commitCount/20)
		})
	}
}

func TestDeposedLeaderRedirectsThePreparesOfItsUncommittedEntries(t *testing.T) {
	s := startScript(t)
	leader, successor, _ := s.getInitialMembers(bob)
	s.holdMessages(messages{class: replication, key: bob, from: leader})
	credit := s.submitBatch(s.rival, makeAdd(bob, 10))
	s.awaitProposal(bob, leader)
	// A probe would get a Redirect too.
	s.holdMessages(messages{class: matchKinds(wire.KindLocate), from: s.rival})
	redirect := s.recordMessages(messages{class: redirects, from: leader, to: s.rival})
	s.startLeaseTransfer(bob, successor)
	redirect.awaitMessage()
	requireBelow(s, "redirect_delay", s.cluster.Now()-credit.Submitted, router.ResendInterval/2)

	s.healFaults()
	credit.requireCommit()
	s.requireBalances(100, 110)
}

func TestWriteOnOneDiskIsNotAcknowledged(t *testing.T) {
	for name, isOnLeader := range map[string]bool{"only on the leader": true, "only on the follower in the coordinator's zone": false} {
		t.Run(name, func(t *testing.T) {
			s := startScript(t)
			leader, localFollower, remoteFollower := s.getInitialMembers(bob)
			requireEqual(s, "follower_zone", localFollower.Zone, s.rival.Zone)
			s.stallDisk(remoteFollower)
			if isOnLeader {
				s.stallDisk(localFollower)
			} else {
				s.stallDisk(leader)
			}
			credit := s.submitBatch(s.rival, makeAdd(bob, 10))
			s.awaitProposal(bob, localFollower)
			credit.requirePending()

			s.healFaults()
			credit.requireCommit()
			s.requireBalances(100, 110)
		})
	}
}

// The entry is too large for a steady period, so the Raft library appends it.
func TestLargeEntryOnOneDiskIsNotAcknowledged(t *testing.T) {
	s := startScript(t)
	_, firstFollower, secondFollower := s.getInitialMembers(bob)
	s.stallDisk(firstFollower)
	s.stallDisk(secondFollower)
	credit := s.submitBatch(s.coordinator, append(makePuts(bob+"/", 10, strings.Repeat("v", 64<<10)), makeAdd(bob, 10))...)
	s.awaitProposal(bob, firstFollower)
	credit.requirePending()

	s.healFaults()
	credit.requireCommit()
	s.requireBalances(100, 110)
}

// The follower later syncs another leader's entry at the delegated index.
func TestFollowerDoesNotAcknowledgeAnEntryOfAnEarlierTerm(t *testing.T) {
	for name, arrivesInTerm := range map[string]bool{"delegation arrives in its term": true, "delegation arrives in the next term": false} {
		t.Run(name, func(t *testing.T) {
			s := startScript(t)
			leader, localFollower, _ := s.getInitialMembers(bob)
			directAck := s.holdMessages(messages{class: directAcks, to: localFollower})
			appends := s.holdMessages(messages{class: replication, key: bob, from: leader})
			credit := s.submitBatch(s.rival, makeAdd(bob, 10))
			directAck.awaitMessage()
			s.holdMessages(messages{class: prepares, from: s.rival})
			if arrivesInTerm {
				directAck.deliverMessages()
			}
			lostIndex := s.inspectReplica(bob, leader).LastIndex
			crashHosts(leader)
			appends.dropMessages()
			_, _, remoteFollower := s.getInitialMembers(bob)
			s.transferLease(bob, remoteFollower)
			s.submitBatch(s.coordinator, makeAdd(bob, 1)).requireCommit()
			requireBelow(s, "lost_index", lostIndex, s.inspectReplica(bob, localFollower).LastIndex)

			directAck.releaseMessages()
			credit.requirePending()
			credit.queryOutcome().requireOutcome(outcomeAborted)
			s.requireBalances(100, 101)
		})
	}
}

func TestLearnerDoesNotCountTowardAMajority(t *testing.T) {
	s := startScriptWith(t, quickRepair)
	_, lost, voter := s.getInitialMembers(bob)
	offers := s.holdMessages(messages{class: snapshotOffers, key: bob})
	lost.Destroy()
	offers.awaitMessage()
	learner := s.cluster.FindHost(s.awaitLeaseholder(bob).Learners[0].Node())
	requireEqual(s, "learner_zone", learner.Zone, s.rival.Zone)
	appends := s.holdMessages(messages{class: replication, key: bob, to: voter})
	credit := s.submitBatch(s.rival, makeAdd(bob, 10))
	offers.releaseMessages()
	s.awaitProposal(bob, learner)
	credit.requirePending()

	appends.releaseMessages()
	credit.requireCommit()
	s.requireBalances(100, 110)
}

func TestWriteBehindAnUnappliedMembershipChangeIsNotAcknowledged(t *testing.T) {
	s := startScriptWith(t, quickRepair)
	leader, localFollower, lost := s.getInitialMembers(bob)
	requireEqual(s, "follower_zone", localFollower.Zone, s.rival.Zone)
	replies := s.holdMessages(messages{class: appendReplies, key: bob})
	lost.Destroy()
	s.commitBatch(makeAdd(bob, 1))
	s.requireEventCount("direct_acknowledgement", 1)
	s.recordMessages(messages{class: learnerAdditions, key: bob}).awaitMessage()
	changeIndex := s.inspectReplica(bob, leader).LastIndex
	credit := s.submitBatch(s.rival, makeAdd(bob, 10))
	s.waitUntil("the follower has the write", func() bool { return s.inspectReplica(bob, localFollower).LastIndex > changeIndex })
	credit.requirePending()

	replies.releaseMessages()
	credit.requireCommit()
	s.requireBalances(100, 111)
}

// enterJointConfiguration replaces a live follower of bob's group, and returns
// its successor at the instant at which the leader has applied the joint change.
func (s *script) enterJointConfiguration(leader, replaced *simulation.Host) (successor *simulation.Host) {
	s.Helper()
	s.partitionHost(replaced, s.cluster.Hosts[:3]...)
	successor = s.awaitLearner(nil)
	s.waitUntil("the configuration is joint", func() bool { return len(s.inspectReplica(bob, leader).Outgoing) > 0 })
	return successor
}

func TestMajorityOfOneSideOfAJointConfigurationIsNotAcknowledged(t *testing.T) {
	for name, isSuccessorReachable := range map[string]bool{"the incoming voter": true, "the outgoing voter": false} {
		t.Run(name, func(t *testing.T) {
			s := startScriptWith(t, quickRepair)
			leader, unreachable, follower := s.getInitialMembers(bob)
			reachable := s.enterJointConfiguration(leader, unreachable)
			if !isSuccessorReachable {
				reachable, unreachable = unreachable, reachable
			}
			requireEqual(s, "follower_zone", reachable.Zone, s.rival.Zone)
			s.holdMessages(messages{class: replication, key: bob, to: unreachable})
			s.holdMessages(messages{class: replication, key: bob, to: follower})
			lastIndex := s.inspectReplica(bob, leader).LastIndex
			credit := s.submitBatch(s.rival, makeAdd(bob, 10))
			s.waitUntil("the follower has a later entry", func() bool { return s.inspectReplica(bob, reachable).LastIndex > lastIndex })
			credit.requirePending()

			s.healFaults()
			credit.requireCommit()
			s.requireBalances(100, 110)
		})
	}
}

// Two of the four replicas are in that zone.
func TestGroupServesWithoutTheZoneOfAMovingReplica(t *testing.T) {
	s := startScriptWith(t, quickRepair)
	leader, replaced, _ := s.getInitialMembers(bob)
	crashHosts(replaced, s.enterJointConfiguration(leader, replaced))

	s.submitBatch(s.coordinator, makeAdd(bob, 10)).requireCommit()
	s.healFaults()
	s.requireBalances(100, 110)
}
