package hazards

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/lemonfield-pay/parakv/internal/network/wire"

	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/cluster/directory"
	"github.com/lemonfield-pay/parakv/internal/harness/simulation"
)

// A round trip takes about 2.5 ms of virtual time. Waiting for the next probe would add two.
func TestLeaseTransferDelaysCommitsByAFewRoundTrips(t *testing.T) {
	s := startScript(t)
	_, _, successor := s.getInitialMembers(bob)
	var commits []*transaction
	s.startLeaseTransfer(bob, successor)
	for index := range 30 {
		commits = append(commits, s.submitBatch(s.coordinator, makePut(fmt.Sprint(bob, index), "value")))
		s.runFor(time.Millisecond)
	}
	var slowest time.Duration
	for _, commit := range commits {
		commit.requireCommit()
		slowest = max(slowest, commit.Completed-commit.Submitted)
	}
	requireBelow(s, "slowest_commit", slowest, 13*time.Millisecond)
}

func TestVoterDoesNotCampaignWhileItSyncsItsVoteForALeaseTransfer(t *testing.T) {
	s := startScript(t)
	_, voter, successor := s.getInitialMembers(bob)
	preVotes := s.recordMessages(messages{class: matchRaftType(raftpb.MsgPreVote), key: bob, from: voter})
	s.stallDisk(voter)
	s.startLeaseTransfer(bob, successor)
	s.holdMessages(messages{class: matchRaftType(raftpb.MsgApp), key: bob, to: voter})
	s.runFor(50 * time.Millisecond)
	requireEqual(s, "pre_vote_count", preVotes.countMessages(), 0)
}

// Raft drops proposals during a transfer, so no command may become due then.
func TestDecideThatWaitsForAnEntryIsProposedBeforeALeaseTransfer(t *testing.T) {
	s := startScript(t)
	leader, successor, _ := s.getInitialMembers(alice)
	decision := s.holdMessages(messages{class: decisions, from: s.coordinator})
	s.submitBatch(s.coordinator, makeTransfer(10)...).requireCommit()
	requireEqual(s, "may_wait", decision.awaitMessage().(*wire.Decide).MayWait, true)
	acknowledgements := s.holdMessages(messages{class: appendReplies, key: alice})
	other := s.submitBatch(s.rival, makePut(alice+"2", "value"))
	acknowledgements.awaitMessage()
	decision.releaseMessages()
	s.runFor(time.Millisecond)
	order := s.holdMessages(messages{class: transferOrders})
	s.startLeaseTransfer(alice, successor)
	acknowledgements.releaseMessages()
	order.awaitMessage()
	s.waitUntil("the old leader applies the Decide", func() bool { return s.inspectReplica(alice, leader).StagingCount == 0 })
	order.releaseMessages()
	other.requireCommit()
	s.requireBalances(90, 110)
}

// listReplica replaces the listed replica of bob's group in the zone of host.
func (s *script) listReplica(host *simulation.Host) {
	s.Helper()
	isDone := false
	s.observer.GetNode().EditDirectory(func(current *directory.Directory) (*directory.Directory, error) {
		next := current.MakeSuccessor()
		group := &next.Groups[s.findGroup(bob)]
		group.Replicas = nil
		for _, id := range current.Groups[group.ID].Replicas {
			if current.FindNode(id.Node()).Zone == host.Zone {
				id = kv.MakeReplicaID(host.GetID(), next.Version)
			}
			group.Replicas = append(group.Replicas, id)
		}
		return next, nil
	}, func(current, _ *directory.Directory) bool {
		return current.Groups[s.findGroup(bob)].FindReplica(host.GetID()) != 0
	}, func(err error) { isDone = err == nil })
	s.waitUntil("the directory lists "+host.String(), func() bool { return isDone })
}

func TestMoveThatReturnsToItsVoterKeepsThreeVoters(t *testing.T) {
	s := startScript(t)
	leader, voter, _ := s.getInitialMembers(bob)
	voterID := s.inspectReplica(bob, voter).ID
	offers := s.holdMessages(messages{class: snapshotOffers, key: bob})
	s.listReplica(s.rival)
	offers.awaitMessage()
	s.listReplica(voter)

	s.waitUntil("the directory lists the voter again", func() bool {
		requireEqual(s, "voter_count", len(s.inspectReplica(bob, leader).Voters), directory.ReplicaCount)
		return s.observer.GetNode().GetDirectory().Groups[s.findGroup(bob)].FindReplica(voter.GetID()) == voterID
	})
	s.healFaults()
	requireEqual(s, "replica_id", s.inspectReplica(bob, voter).ID, voterID)
}

// Only one listed replica is live, but two voters are.
func TestRepairContinuesAMoveWhoseTargetDied(t *testing.T) {
	s := startScriptWith(t, quickRepair)
	_, _, lost := s.getInitialMembers(bob)
	offers := s.holdMessages(messages{class: snapshotOffers, key: bob})
	s.listReplica(s.rival)
	offers.awaitMessage()
	lostID := lost.GetID()
	s.rival.Destroy()
	lost.Destroy()
	offers.dropMessages()

	s.runFor(stepTimeout)
	s.awaitReplacement(bob, lostID)
	s.requireBalances(100, 100)
}

func TestCopyIsLimitedUnlessItRepairs(t *testing.T) {
	const bytesPerSecond = 256 << 10
	for name, isRepair := range map[string]bool{"move": false, "repair": true} {
		t.Run(name, func(t *testing.T) {
			s := startScriptWith(t, simulation.Config{Settings: directory.Settings{CopyBytesPerSecond: bytesPerSecond}})
			_, replaced, _ := s.getInitialMembers(bob)
			replacedID := replaced.GetID()
			s.commitBatch(makePuts(bob+"/", 64, string(make([]byte, bytesPerSecond/32)))...)
			s.waitUntilConverged()
			if isRepair {
				crashHosts(replaced)
			}
			startedAt := s.cluster.Now()
			s.listReplica(s.rival)
			s.awaitReplacement(bob, replacedID)
			requireEqual(s, "is_faster_than_the_limit", s.cluster.Now()-startedAt < 3*time.Second/2, isRepair)
		})
	}
}

func TestFirstNodeOfAReturningZoneGetsNoOtherReplicas(t *testing.T) {
	s := startScriptWith(t, quickRepair)
	first, second := s.cluster.Hosts[2], s.cluster.Hosts[5]
	before := first.GetNode().GetDirectory()
	crashHosts(first, second, s.observer)
	s.runFor(2 * stepTimeout)
	s.restartHosts(first)
	s.runFor(time.Second)

	s.healFaults()
	// The ID of a replica has the version that listed it, so a change that was reverted shows too.
	after := first.GetNode().GetDirectory()
	// Only the steps of the failovers may have changed, and with them the versions.
	describeDirectory := func(d *directory.Directory) string {
		d = d.RecordClockSteps(after.GetClockSteps())
		commands := slices.SortedFunc(slices.Values(d.Commands), func(left, right directory.Command) int { return int(left.Subject) - int(right.Subject) })
		return fmt.Sprint(d.ActiveVersion, d.Settings, d.LastRangeID, d.Handovers, d.Nodes, d.Groups, d.Ranges, d.Maintenance, d.ExpiryRules, d.Abandonments, commands)
	}
	requireEqual(s, "directory", describeDirectory(after), describeDirectory(before))
}

// The followers are still in the joint configuration, in which they need its vote.
func TestOutgoingVoterStaysUntilTheFollowersKnowOfItsRemoval(t *testing.T) {
	s := startScript(t)
	leader, outgoing, follower := s.getInitialMembers(bob)
	s.listReplica(s.rival)
	s.recordMessages(messages{class: promotions, key: bob}).awaitMessage()
	s.runFor(time.Microsecond) // The entry leaves for every replica.
	commitIndexes := s.holdMessages(messages{class: replication, key: bob, from: leader})
	s.waitUntil("the leader leaves the joint configuration", func() bool { return len(s.inspectReplica(bob, leader).Outgoing) == 0 })
	s.runFor(time.Second)
	requireEqual(s, "follower_outgoing_count", len(s.inspectReplica(bob, follower).Outgoing), directory.ReplicaCount)
	requireEqual(s, "outgoing_replica_exists", s.inspectReplica(bob, outgoing).ID != 0, true)

	crashHosts(leader)
	commitIndexes.dropMessages()
	s.awaitLeaseholder(bob)
	s.requireBalances(100, 100)
}
