package hazards

import (
	"slices"
	"testing"
	"time"

	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/cluster/directory"
	"github.com/lemonfield-pay/parakv/internal/harness/simulation"
)

func containsHost(replicas []kv.ReplicaID, id kv.NodeID) bool {
	return slices.ContainsFunc(replicas, func(replica kv.ReplicaID) bool { return replica.Node() == id })
}

// awaitReplacement waits until the key's group is fully replicated without the node.
func (s *script) awaitReplacement(key string, replaced kv.NodeID) {
	s.Helper()
	s.waitUntil("the group of "+key+" is fully replicated without the replaced voter", func() bool {
		leaseholder := s.awaitLeaseholder(key)
		return !containsHost(leaseholder.Voters, replaced) && !leaseholder.IsUnderReplicated
	})
}

// replaceVoter destroys an initial member of bob's and carol's groups and waits for their repair.
func (s *script) replaceVoter(host *simulation.Host) {
	s.Helper()
	id := host.GetID()
	host.Destroy()
	s.awaitReplacement(bob, id)
	s.awaitReplacement(carol, id)
}

// awaitLearner returns the host of the learner of bob's group, once that is not previous.
func (s *script) awaitLearner(previous *simulation.Host) (learner *simulation.Host) {
	s.Helper()
	s.waitUntil("the group has a new learner", func() bool {
		if learners := s.awaitLeaseholder(bob).Learners; len(learners) > 0 {
			learner = s.cluster.FindHost(learners[0].Node())
		}
		return learner != nil && learner != previous
	})
	return learner
}

// unlistVoter makes the directory replace a live voter of bob's group.
func (s *script) unlistVoter(host *simulation.Host) {
	s.Helper()
	heal := s.cluster.Network.Separate([]*simulation.Host{host}, s.cluster.Hosts[:3])
	s.waitUntil("the directory replaces "+host.String(), func() bool {
		return !containsHost(s.observer.GetNode().GetDirectory().Groups[s.findGroup(bob)].Replicas, host.GetID())
	})
	heal()
}

// No entry follows the promotion, so only its own log record has its commit index.
// The configuration before it needs the vote of the leader.
func TestPromotionSurvivesARestartOfTheFollowers(t *testing.T) {
	s := startScriptWith(t, quickRepair)
	leader, lost, _ := s.getInitialMembers(bob)
	s.replaceVoter(lost)
	s.waitUntilConverged()
	s.runFor(quietPeriod)
	for _, replica := range s.inspectReplicas(bob) {
		if crashHosts(replica.Host); replica.Host != leader {
			replica.Host.Restart()
		}
	}

	s.awaitLeaseholder(bob)
	s.requireBalances(100, 100)
}

// Followers that do not know that the promotion is committed need the vote of the leader.
func TestGroupSurvivesALeaderThatStopsRightAfterAPromotion(t *testing.T) {
	for name, isCommitIndexDelayed := range map[string]bool{"once it has applied the promotion": false, "once it reports full replication": true} {
		t.Run(name, func(t *testing.T) {
			s := startScriptWith(t, quickRepair)
			leader, lost, _ := s.getInitialMembers(bob)
			lostID := lost.GetID()
			lost.Destroy()
			s.recordMessages(messages{class: promotions, key: bob}).awaitMessage()
			commitIndexes := s.holdMessages(messages{class: replication, key: bob, from: leader})
			s.waitUntil("the leader applies the promotion", func() bool { return len(s.inspectReplica(bob, leader).Outgoing) == 0 })
			if isCommitIndexDelayed {
				s.runFor(quietPeriod)
				requireEqual(s, "is_under_replicated", s.inspectReplica(bob, leader).IsUnderReplicated, true)
			}
			commitIndexes.releaseMessages()
			if isCommitIndexDelayed {
				s.awaitReplacement(bob, lostID)
			}
			crashHosts(leader)

			s.awaitLeaseholder(bob)
			s.requireBalances(100, 100)
		})
	}
}

func TestLeaseReturnsToThePreferredNodeOnlyAfterARepair(t *testing.T) {
	s := startScriptWith(t, quickRepair)
	preferred, interim, lost := s.getInitialMembers(bob)
	lastChunks := s.holdMessages(messages{class: snapshotEnds, key: bob})
	lost.Destroy()
	s.awaitLearner(nil)
	s.transferLease(bob, interim)
	s.runFor(5 * time.Second)
	requireEqual(s, "leaseholder", s.awaitLeaseholder(bob).Host, interim)

	lastChunks.releaseMessages()
	s.waitUntil("the lease returns", func() bool { return s.awaitLeaseholder(bob).Host == preferred })
}

func TestLeaderReportsUnderReplicationDuringALeaseTransfer(t *testing.T) {
	s := startScript(t)
	leader, target, lost := s.getInitialMembers(bob)
	crashHosts(lost)
	s.waitUntil("the group is under-replicated", func() bool { return s.inspectReplica(bob, leader).IsUnderReplicated })
	s.holdMessages(messages{class: transferOrders, key: bob})
	s.startLeaseTransfer(bob, target)

	replica := s.inspectReplica(bob, leader)
	requireEqual(s, "has_lease", replica.HasLease, false)
	requireEqual(s, "is_under_replicated", replica.IsUnderReplicated, true)
}

// No replica that the directory lists has data, so only the leader, which it no
// longer lists, can confirm the removal. The repair waits for that node's new learner.
func TestRemovedLearnerIsDestroyedWhenItsNodeGetsANewReplica(t *testing.T) {
	s := startScriptWith(t, quickRepair)
	lost, firstVoter, secondVoter := s.getInitialMembers(bob)
	lost.Destroy()
	s.recordMessages(messages{class: snapshotEnds, key: bob}).awaitMessage()
	stale := s.awaitLearner(nil)
	replies := s.holdMessages(messages{class: appendReplies, key: bob, from: stale})
	s.waitUntil("the learner has data", func() bool { return s.inspectReplica(bob, stale).AppliedIndex > 0 })
	staleID := s.inspectReplica(bob, stale).ID
	s.cluster.AddHost(stale.Zone)
	s.runFor(quietPeriod) // The learner syncs the snapshot.
	crashHosts(stale)
	replies.dropMessages()
	offers := s.holdMessages(messages{class: snapshotOffers, key: bob})
	interim := s.awaitLearner(stale)
	s.unlistVoter(firstVoter)
	s.unlistVoter(secondVoter)
	s.restartHosts(stale)
	s.runFor(quietPeriod)
	requireEqual(s, "replica_id", s.inspectReplica(bob, stale).ID, staleID)

	crashHosts(interim)
	offers.dropMessages()
	s.waitUntil("the node has the data under a new replica ID", func() bool {
		replica := s.inspectReplica(bob, stale)
		return replica.ID > staleID && replica.AppliedIndex > 0
	})
	s.healFaults()
	s.requireBalances(100, 100)
}

// Both peers that the leader knows are gone, so no message tells it of a later term.
func TestRemovedLeaderIsDestroyedAfterAllItsPeersHaveLeft(t *testing.T) {
	s := startScriptWith(t, quickRepair)
	removed, firstFollower, secondFollower := s.getInitialMembers(bob)
	term := s.inspectReplica(bob, removed).Term
	heal := s.cluster.Network.Isolate(removed)
	s.awaitReplacement(bob, removed.GetID())
	s.awaitReplacement(carol, removed.GetID())
	s.replaceVoter(firstFollower)
	s.replaceVoter(secondFollower)
	requireEqual(s, "term", s.inspectReplica(bob, removed).Term, term)

	heal()
	s.waitUntil("the removed replica is destroyed", func() bool { return s.inspectReplica(bob, removed).ID == 0 })
	s.requireBalances(100, 100)
}

// Only the outgoing voter has the entry that removes it, so only it can win.
func TestGroupElectsAgainAfterItsLeaderCommitsItsOwnRemoval(t *testing.T) {
	s := startScript(t)
	leader, outgoing, remaining := s.getInitialMembers(bob)
	incoming := s.cluster.Hosts[outgoing.GetID()+2]
	for _, host := range []*simulation.Host{remaining, incoming} {
		s.holdMessages(messages{class: promotions, key: bob, from: leader, to: host})
	}
	promotion := s.recordMessages(messages{class: promotions, key: bob, to: outgoing})
	s.editDirectory(func(next *directory.Directory) error {
		group := &next.Groups[s.findGroup(bob)]
		group.Replicas = []kv.ReplicaID{group.Replicas[0], kv.MakeReplicaID(incoming.GetID(), next.Version), group.Replicas[2]}
		return nil
	})
	promotion.awaitMessage()
	s.runFor(quietPeriod)
	removal := s.recordMessages(messages{class: promotions, key: bob, from: outgoing})
	crashHosts(leader)
	removal.awaitMessage()

	s.awaitLeaseholder(bob)
	s.requireBalances(100, 100)
}
