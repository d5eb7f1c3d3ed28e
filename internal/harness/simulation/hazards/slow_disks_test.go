package hazards

import (
	"fmt"
	"testing"
	"time"

	"github.com/lemonfield-pay/parakv/internal/cluster/directory"
)

// runOnSlowDisks calls test once every node has measured its syncs, under a load of transfers. Those may
// fail only with hasElection, because an election takes up to six syncs, and then only definitely.
func runOnSlowDisks(t *testing.T, hasElection bool, test func(s *slowScript)) {
	for _, syncTime := range []time.Duration{200 * time.Millisecond, 450 * time.Millisecond, 700 * time.Millisecond} {
		t.Run(syncTime.String(), func(t *testing.T) {
			s := startSlowScript(t)
			for _, host := range s.cluster.Hosts {
				host.FixedSyncDelay = syncTime
				s.heals = append(s.heals, func() { host.FixedSyncDelay = 0 })
			}
			s.runFor(4 * stepTimeout)
			s.initialCounts = s.cluster.GetEventCounts()
			var transfers []*transaction
			s.repeatUntilHealed(0, quietPeriod, func() {
				transfers = append(transfers, s.submitBatch(s.coordinator, makeAdd(alice, 1), makeAdd(bob, 1)))
			})
			s.runFor(2 * time.Second)
			test(s)
			s.isHealed = true
			s.runFor(stepTimeout)
			for _, transfer := range transfers {
				if hasElection && transfer.awaitResponse().GetError() != nil {
					transfer.requireError(reasonUnavailable)
				} else {
					transfer.requireCommit()
				}
			}
			s.submitBatch(s.coordinator, makeTransfer(10)...).requireCommit()
		})
	}
}

func TestLeaseIsContinuousOnEquallySlowDisks(t *testing.T) {
	runOnSlowDisks(t, false, func(s *slowScript) {
		leader, _, follower := s.getInitialMembers(bob)
		for _, isFollowerDown := range []bool{false, true} {
			if isFollowerDown {
				killHosts(follower)
				s.runFor(time.Second)
			}
			for range 150 {
				s.runFor(20 * time.Millisecond)
				replica := s.inspectReplica(bob, leader)
				requireEqual(s.script, "has_lease", replica.HasLease, true)
				requireEqual(s.script, "is_commit_stalled", replica.IsCommitStalled, false)
				requireEqual(s.script, "is_under_replicated", replica.IsUnderReplicated, isFollowerDown)
			}
		}
	})
}

func TestNodeDrainsOnEquallySlowDisks(t *testing.T) {
	runOnSlowDisks(t, true, func(s *slowScript) {
		leader, _, _ := s.getInitialMembers(bob)
		s.observer.GetNode().SetNodeState(leader.GetID(), directory.NodeDraining, s.requireSuccess)
		s.runFor(3 * stepTimeout)
		requireEqual(s.script, "is_lease_moved", s.awaitLeaseholder(bob).Host != leader, true)
		s.requireEventCount("lease_transfer_abandoned", 0)
		s.requireEventCount("election_started", 0)
		leader.Stop()
	})
}

func TestLeaderIsReplacedOnEquallySlowDisks(t *testing.T) {
	runOnSlowDisks(t, true, func(s *slowScript) {
		leader, _, _ := s.getInitialMembers(bob)
		term := s.inspectReplica(bob, leader).Term
		killHosts(leader)
		s.runFor(stepTimeout)
		requireEqual(s.script, "term", s.awaitLeaseholder(bob).Term, term+1)
	})
}

func TestElectionFollowsTheEndOfSlowSyncs(t *testing.T) {
	const syncTime, maxElectionTime = 1500 * time.Millisecond, 1500 * time.Millisecond
	for _, isLeaderSlow := range []bool{false, true} {
		for syncCount := 2; syncCount <= 4; syncCount++ {
			t.Run(fmt.Sprintf("is_leader_slow=%t/sync_count=%d", isLeaderSlow, syncCount), func(t *testing.T) {
				s := startScript(t)
				leader, follower, absent := s.getInitialMembers(bob)
				slow := follower
				if isLeaderSlow {
					slow = leader
				}
				killHosts(absent)
				s.runFor(time.Second)
				slow.FixedSyncDelay = syncTime
				s.cluster.Schedule(time.Duration(syncCount)*syncTime-syncTime/3, func() { slow.FixedSyncDelay = 0 })
				s.runFor(time.Duration(syncCount)*syncTime + maxElectionTime)
				requireEqual(s, "has_lease", s.inspectReplica(bob, leader).HasLease || s.inspectReplica(bob, follower).HasLease, true)
			})
		}
	}
}
