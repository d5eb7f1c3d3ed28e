package hazards

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/lemonfield-pay/parakv/internal/harness/simulation"
)

// jitterReactionTime is the virtual time in which a node with jitter loses its leases.
const jitterReactionTime = 4 * time.Second

// pauseRandomly lets host run and pause for up to maxSlice each, while isActive holds.
func (s *slowScript) pauseRandomly(host *simulation.Host, maxSlice time.Duration, isActive func() bool) {
	random := rand.New(rand.NewPCG(*seed, uint64(host.GetID())))
	sampleSlice := func() time.Duration { return maxSlice/2 + time.Duration(random.Int64N(int64(maxSlice/2))) }
	var pauseHost func()
	pauseHost = func() {
		if s.isHealed {
			return
		}
		pause := sampleSlice()
		if isActive() {
			host.Pause()
			s.cluster.Schedule(pause, host.Resume)
		}
		s.cluster.Schedule(pause+sampleSlice(), pauseHost)
	}
	pauseHost()
}

func isAlwaysActive() bool { return true }

func TestLeaderWithShortPausesLosesItsLeaseUntilTheyEnd(t *testing.T) {
	const ms = time.Millisecond
	for _, slice := range []time.Duration{5 * ms, 10 * ms, 17 * ms} {
		t.Run(slice.String(), func(t *testing.T) {
			s := startSlowScript(t)
			leader, _, _ := s.getInitialMembers(bob)
			leaderNode := leader.GetNode()
			makeProcessFault(slice, slice)(s, leader)
			s.runLoad(s.coordinator, jitterReactionTime)
			requireEqual(s.script, "is_slow_for_clients", leaderNode.IsSlowForClients(), true)
			s.runFor(20 * time.Second) // The node is idle.
			requireBelow(s.script, "commit_latency", s.runLoad(s.coordinator, time.Second), fastCommitLatency)
			s.requireEventCount("jitter_detected", 1)
			s.requireEventCount("leader_elected", 1)
			s.requireEventCount("slowness_detected", 0)

			s.healFaults()
			s.runFor(2 * stepTimeout)
			s.waitUntil("the lease returns", func() bool { return s.awaitLeaseholder(bob).Host == leader })
			requireEqual(s.script, "is_slow_for_clients", leaderNode.IsSlowForClients(), false)
		})
	}
}

func TestStarvedLeaderAmongNoisyPeersPassesItsLeaseToTheBetterOne(t *testing.T) {
	const ms = time.Millisecond
	s := startSlowScript(t)
	leader, worse, better := s.getInitialMembers(bob)
	s.pauseRandomly(leader, 60*ms, isAlwaysActive)
	s.pauseRandomly(worse, 40*ms, isAlwaysActive)
	s.pauseRandomly(better, 8*ms, isAlwaysActive)
	s.runLoad(s.coordinator, 2*jitterReactionTime)
	for range 30 {
		requireEqual(s.script, "leaseholder", s.awaitLeaseholder(bob).Host.GetID(), better.GetID())
		s.runFor(time.Second)
	}
}

func TestLeaderWhoseShardsAloneAreDelayedLosesItsLease(t *testing.T) {
	s := startSlowScript(t)
	leader, _, _ := s.getInitialMembers(bob)
	makeShardFault(0, 13*time.Millisecond, 4*time.Millisecond)(s, leader)
	s.runLoad(s.coordinator, jitterReactionTime)
	s.runFor(20 * time.Second)
	s.requireEventCount("leader_elected", 1)
	s.requireEventCount("slowness_detected", 0)
}

func TestStarvedNodeThatIsPromptWhileIdleRegainsNoLease(t *testing.T) {
	const stallTime, runTime = 13 * time.Millisecond, 4 * time.Millisecond
	s := startSlowScript(t)
	starved, _, _ := s.getInitialMembers(bob)
	leaseholder, returnCount := starved, 0
	starved.BusyThreadPreemption = stallTime
	s.repeatUntilHealed(0, stallTime+runTime, func() {
		if leaseholder == starved {
			starved.StallShard(0, stallTime)
		}
	})
	for end := s.cluster.Now() + 40*time.Second; s.cluster.Now() < end; s.runFor(100 * time.Millisecond) {
		previous := leaseholder
		if leaseholder = s.awaitLeaseholder(bob).Host; leaseholder == starved && previous != starved {
			returnCount++
		}
	}
	s.requireEvent("jitter_detected")
	requireEqual(s.script, "return_count", returnCount, 0)

	s.healFaults()
	starved.BusyThreadPreemption = 0
	s.runFor(2 * stepTimeout)
	s.waitUntil("the lease returns", func() bool { return s.awaitLeaseholder(bob).Host == starved })
}

// On one core, continuous probes would delay the node's other threads, and so sustain its jitter.
func TestNodeProbesItsCPUOnlyJustBeforeItsJitterEnds(t *testing.T) {
	s := startSlowScript(t)
	leader, _, _ := s.getInitialMembers(bob)
	s.pauseRandomly(leader, 10*time.Millisecond, isAlwaysActive)
	s.runFor(15 * time.Second)
	s.requireEvent("jitter_detected")
	requireEqual(s.script, "busy_wait_time", leader.BusyWaitTime, 0)

	s.healFaults()
	s.runFor(2 * stepTimeout)
	s.waitUntil("the lease returns", func() bool { return s.awaitLeaseholder(bob).Host == leader })
	requireBelow(s.script, "zero", 0, leader.BusyWaitTime)
	requireBelow(s.script, "busy_wait_time", leader.BusyWaitTime, 150*time.Millisecond)
}

func TestJitterThatFollowsTheLeaseStopsMovingIt(t *testing.T) {
	s := startSlowScript(t)
	first, second, third := s.getInitialMembers(bob)
	leaseholder := first
	for _, host := range []*simulation.Host{first, second, third} {
		s.pauseRandomly(host, 10*time.Millisecond, func() bool { return host == leaseholder })
	}
	followLease := func(duration time.Duration) {
		for end := s.cluster.Now() + duration; s.cluster.Now() < end; s.runFor(100 * time.Millisecond) {
			leaseholder = s.awaitLeaseholder(bob).Host
		}
	}
	initialTerm := s.awaitLeaseholder(bob).Term
	followLease(90 * time.Second)
	// Each replica tries once.
	requireEqual(s.script, "move_count", s.awaitLeaseholder(bob).Term-initialTerm, 3)
}

// overlapJitterOfAPeer lets a follower pause just as the jitter of bob's leader ends, and waits until that leads again.
func (s *slowScript) overlapJitterOfAPeer(maxLeaderSlice, maxPeerSlice time.Duration) (leader *simulation.Host) {
	const ms = time.Millisecond
	leader, peer, _ := s.getInitialMembers(bob)
	isLeaderPausing, isPeerPausing := true, false
	s.pauseRandomly(leader, maxLeaderSlice, func() bool { return isLeaderPausing })
	s.pauseRandomly(peer, maxPeerSlice, func() bool { return isPeerPausing })
	s.awaitEvent("jitter_detected")
	isLeaderPausing, isPeerPausing = false, true
	s.runFor(1200 * ms)
	isPeerPausing = false
	s.runFor(20 * time.Second)
	s.waitUntil("the lease returns", func() bool { return s.awaitLeaseholder(bob).Host == leader })
	return leader
}

func TestJitterOfAPeerDoesNotHideLaterPacketLoss(t *testing.T) {
	const ms = time.Millisecond
	for _, maxLeaderSlice := range []time.Duration{15 * ms, 40 * ms, 80 * ms} {
		t.Run(maxLeaderSlice.String(), func(t *testing.T) {
			s := startSlowScript(t)
			s.losePackets(s.overlapJitterOfAPeer(maxLeaderSlice, 100*ms), 0.1)
			s.requireSuccess(s.checkLoadAfterReaction(s.coordinator, 50*ms))
		})
	}
}

func TestBriefJitterOfAPeerDoesNotHideALaterFault(t *testing.T) {
	s := startSlowScript(t)
	leader := s.overlapJitterOfAPeer(15*time.Millisecond, 40*time.Millisecond)
	s.pauseRandomly(leader, 15*time.Millisecond, isAlwaysActive)
	s.runFor(5 * jitterReactionTime)
	if s.awaitLeaseholder(bob).Host == leader {
		t.Errorf("node_id=%d has kept its lease through %v of pauses", leader.GetID(), 5*jitterReactionTime)
	}
}

func TestJitterOfAllReplicasMovesNoLease(t *testing.T) {
	const ms = time.Millisecond
	for _, maxSlice := range []time.Duration{4 * ms, 12 * ms, 50 * ms} {
		t.Run(maxSlice.String(), func(t *testing.T) {
			s := startSlowScript(t)
			// The pauses begin and end several times, and no node's reports may trail its peers' medians.
			isActive := func() bool { return s.cluster.Now()/(5*time.Second)%2 == 0 }
			for _, host := range s.cluster.Hosts {
				s.pauseRandomly(host, maxSlice, isActive)
			}
			s.runFor(40 * time.Second)
			s.requireEventCount("jitter_detected", 0)
			s.requireEventCount("leader_elected", 0)
		})
	}
}
