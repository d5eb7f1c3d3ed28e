package hazards

import (
	"testing"
	"time"
)

func TestRouterFindsALeaseholderThatNoListedReplicaFollows(t *testing.T) {
	s := startScript(t)
	s.holdMessages(messages{class: replication, key: bob, to: s.rival})
	s.holdMessages(messages{class: replication, key: bob, to: s.observer})
	s.listReplica(s.rival)
	s.listReplica(s.observer)
	s.listReplica(s.coordinator)
	// A restarted node has no route to the group.
	reader := s.cluster.Hosts[1]
	reader.Stop()
	s.restartHosts(reader)
	s.runFor(time.Second)
	s.observer = reader
	s.submitGet(bob).requireRows("bob=100")
}

// The next moves have unlisted both followers, which still need the outgoing voter's vote.
func TestOutgoingVoterStaysUntilAnUnlistedFollowerKnowsOfItsRemoval(t *testing.T) {
	s := startScript(t)
	leader, _, _ := s.getInitialMembers(bob)
	s.listReplica(s.rival)
	s.recordMessages(messages{class: promotions, key: bob}).awaitMessage()
	s.runFor(time.Microsecond) // The entry leaves for every replica.
	commitIndexes := s.holdMessages(messages{class: replication, key: bob, from: leader})
	s.waitUntil("the leader leaves the joint configuration", func() bool { return len(s.inspectReplica(bob, leader).Outgoing) == 0 })
	s.listReplica(s.cluster.Hosts[1])
	s.listReplica(s.observer)
	s.runFor(700 * time.Millisecond)

	crashHosts(leader)
	commitIndexes.dropMessages()
	s.awaitLeaseholder(bob)
	s.requireBalances(100, 100)
}
