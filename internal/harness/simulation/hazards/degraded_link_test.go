package hazards

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/base/testcheck"
	"github.com/lemonfield-pay/parakv/internal/harness/simulation"
)

// peerConnection is one direction of a TCP connection. Heartbeats have their own.
type peerConnection struct {
	from, to kv.NodeID
	isUrgent bool
}

// queueFrames delivers the matching frames of each connection in order. getDelay takes the remaining wait of the frame's predecessor.
func (s *slowScript) queueFrames(matches func(*simulation.Frame) bool, getDelay func(frame *simulation.Frame, queueTime time.Duration) time.Duration) {
	network, arrivalTimes := s.cluster.Network, map[peerConnection]time.Duration{}
	next := network.Interceptor
	network.Interceptor = func(frame *simulation.Frame) simulation.FrameAction {
		if s.isHealed || !matches(frame) {
			return next(frame)
		}
		connection := peerConnection{from: frame.From, to: frame.To, isUrgent: frame.Urgent}
		queueTime := max(arrivalTimes[connection]-s.cluster.Now(), 0)
		delay := max(getDelay(frame, queueTime), queueTime, network.ZoneDelay)
		arrivalTimes[connection] = s.cluster.Now() + delay
		network.DeliverFrame(frame, delay)
		return simulation.FrameDrop
	}
}

// checkLoadAfterReaction runs transfers every 10 ms. After twice slowNodeReactionTime, nine of ten must commit within maxLatency.
func (s *slowScript) checkLoadAfterReaction(coordinator *simulation.Host, maxLatency time.Duration) error {
	const interval, measuredCount = 10 * time.Millisecond, 400
	var transactions []*transaction
	for range int(2*slowNodeReactionTime/interval) + measuredCount {
		transactions = append(transactions, s.submitBatch(coordinator, makeAdd(alice, 1), makeAdd(bob, 1)))
		s.runFor(interval)
	}
	s.runFor(maxLatency)
	lateCount := 0
	for _, t := range transactions[len(transactions)-measuredCount:] {
		if t.Response == nil || t.Response.GetError() != nil || t.Completed-t.Submitted > maxLatency {
			lateCount++
		}
	}
	if lateCount > measuredCount/10 {
		return fmt.Errorf("late_count=%d of %d transfers did not commit within max_latency=%v", lateCount, measuredCount, maxLatency)
	}
	return nil
}

// losePackets delays a connection of host until the retransmission of each lost packet.
func (s *slowScript) losePackets(host *simulation.Host, lossProbability float64) {
	const retransmissionTimeout = 200 * time.Millisecond
	random := rand.New(rand.NewPCG(*seed, 0))
	s.queueFrames(func(frame *simulation.Frame) bool { return frame.From == host.GetID() || frame.To == host.GetID() },
		func(_ *simulation.Frame, queueTime time.Duration) time.Duration {
			if queueTime <= s.cluster.Network.ZoneDelay && random.Float64() < lossProbability {
				return retransmissionTimeout
			}
			return 0
		})
}

func TestNodeWithPacketLossGivesUpItsLeases(t *testing.T) {
	const lossProbability, maxLatency = 0.05, 50 * time.Millisecond
	t.Run("all packets", func(t *testing.T) {
		s := startSlowScript(t)
		leader, _, _ := s.getInitialMembers(bob)
		s.partitionHost(leader, s.cluster.Hosts...)
		s.requireSuccess(s.checkLoadAfterReaction(s.coordinator, maxLatency))
	})
	t.Run("some packets", func(t *testing.T) {
		s := startSlowScript(t)
		leader, _, _ := s.getInitialMembers(bob)
		s.losePackets(leader, lossProbability)
		s.requireSuccess(s.checkLoadAfterReaction(s.coordinator, maxLatency))
	})
	t.Run("few packets", func(t *testing.T) {
		s := startSlowScript(t)
		leader, _, _ := s.getInitialMembers(bob)
		s.losePackets(leader, 0.01)
		s.runLoad(s.coordinator, 20*time.Second)
		testcheck.ExpectFailure(t, "A node that loses a few percent of its packets keeps its leases", s.checkLoadAfterReaction(s.coordinator, maxLatency))
	})
}

func TestCoordinatorUsesARelayInsteadOfASlowLink(t *testing.T) {
	const bytesPerSecond, maxLatency = 5000, time.Second
	t.Run("cut link", func(t *testing.T) {
		s := startSlowScript(t)
		leader, _, _ := s.getInitialMembers(bob)
		s.partitionHost(s.rival, leader)
		s.requireSuccess(s.checkLoadAfterReaction(s.rival, maxLatency))
	})
	t.Run("slow link", func(t *testing.T) {
		s := startSlowScript(t)
		leader, _, _ := s.getInitialMembers(bob)
		isOnLink := func(id kv.NodeID) bool { return id == leader.GetID() || id == s.rival.GetID() }
		s.queueFrames(func(frame *simulation.Frame) bool { return isOnLink(frame.From) && isOnLink(frame.To) },
			func(frame *simulation.Frame, queueTime time.Duration) time.Duration {
				return queueTime + time.Duration(len(frame.Data))*time.Second/bytesPerSecond
			})
		s.requireSuccess(s.checkLoadAfterReaction(s.rival, maxLatency))
	})
}

// countRelayedPrepares returns how many batches of Prepares a second of transfers sends through a relay.
func (s *slowScript) countRelayedPrepares(coordinator *simulation.Host) (count int) {
	sent := s.recordMessages(messages{class: prepares, from: coordinator})
	s.runLoad(coordinator, time.Second)
	for _, envelope := range sent.envelopes {
		if envelope.Origin != 0 {
			count++
		}
	}
	return count
}

func TestCoordinatorLeavesItsRelayOnceTheLinkIsFastAgain(t *testing.T) {
	s := startSlowScript(t)
	leader, _, _ := s.getInitialMembers(bob)
	s.queueFrames(func(frame *simulation.Frame) bool {
		return !frame.Urgent && frame.From == s.rival.GetID() && frame.To == leader.GetID()
	},
		func(*simulation.Frame, time.Duration) time.Duration { return 2 * time.Second })
	s.runLoad(s.rival, time.Second)
	requireBelow(s.script, "commit_latency", s.runLoad(s.rival, 6*time.Second), 2*fastCommitLatency)
	requireBelow(s.script, "min_relayed_count", 0, s.countRelayedPrepares(s.rival))

	s.healFaults()
	s.runLoad(s.rival, 6*time.Second)
	requireEqual(s.script, "relayed_count", s.countRelayedPrepares(s.rival), 0)
}

func TestLateResponsesOfALeaseholderSelectNoRelay(t *testing.T) {
	const ms = time.Millisecond
	for name, injectFault := range map[string]slowFault{"slow shards": makeShardFault(0, 300*ms, ms), "slow disks": makeDiskFault(300 * ms)} {
		t.Run(name, func(t *testing.T) {
			s := startSlowScript(t)
			for _, host := range s.cluster.Hosts[:6] {
				injectFault(s, host)
			}
			s.runLoad(s.rival, 5*time.Second)
			s.requireEventCount("slow_link_detected", 0)
		})
	}
}

func TestCoordinatorKeepsItsRelayBesideALinkWithHighLatency(t *testing.T) {
	const ms = time.Millisecond
	for _, delay := range []time.Duration{150 * ms, 300 * ms, 1000 * ms, 2500 * ms} {
		t.Run(delay.String(), func(t *testing.T) {
			s := startSlowScript(t)
			leader, coordinator, _ := s.getInitialMembers(bob)
			isOnLink := func(id kv.NodeID) bool { return id == leader.GetID() || id == coordinator.GetID() }
			s.queueFrames(func(frame *simulation.Frame) bool { return isOnLink(frame.From) && isOnLink(frame.To) },
				func(*simulation.Frame, time.Duration) time.Duration { return delay })
			s.runFor(12 * time.Second) // The heartbeats measure the link before any Prepare is overdue.
			for range 3 {
				s.requireSuccess(s.checkLoadAfterReaction(coordinator, 50*ms))
			}
		})
	}
}

func TestCoordinatorLeavesASlowRelayBeforeItsHoldTimeEnds(t *testing.T) {
	const delay = 600 * time.Millisecond
	s, isDirectLinkSlow := startSlowScript(t), true
	leader, coordinator, relay := s.getInitialMembers(bob)
	isOnLink := func(frame *simulation.Frame, follower *simulation.Host) bool {
		return frame.From == follower.GetID() && frame.To == leader.GetID()
	}
	s.queueFrames(func(frame *simulation.Frame) bool {
		return !frame.Urgent && (isDirectLinkSlow && isOnLink(frame, coordinator) || !isDirectLinkSlow && isOnLink(frame, relay))
	},
		func(*simulation.Frame, time.Duration) time.Duration { return delay })
	s.runLoad(coordinator, 32*time.Second)
	requireBelow(s.script, "min_relayed_count", 0, s.countRelayedPrepares(coordinator))

	isDirectLinkSlow = false
	s.requireSuccess(s.checkLoadAfterReaction(coordinator, 50*time.Millisecond))
}

func TestCoordinatorThatOnlyReadsUsesARelay(t *testing.T) {
	s := startSlowScript(t)
	leader, coordinator, _ := s.getInitialMembers(bob)
	s.queueFrames(func(frame *simulation.Frame) bool {
		return !frame.Urgent && frame.From == coordinator.GetID() && frame.To == leader.GetID()
	},
		func(*simulation.Frame, time.Duration) time.Duration { return 2 * time.Second })
	s.submitGets(coordinator, 10, 1, bob) // Each loop has its own router.
	s.runFor(time.Second)
	for range 100 {
		get := s.submitGets(coordinator, 1, 1, bob)[0]
		s.runFor(100 * time.Millisecond)
		requireEqual(s.script, "is_served", get.Response != nil && get.Response.GetError() == nil, true)
	}
}

func TestLeaderDoesNotWaitForAFollowerBehindASlowLink(t *testing.T) {
	const delay, maxLatency = 200 * time.Millisecond, 50 * time.Millisecond
	s := startSlowScript(t)
	leader, follower, _ := s.getInitialMembers(bob)
	requireEqual(s.script, "follower_zone", follower.Zone, s.rival.Zone)
	isOnLink := func(id kv.NodeID) bool { return id == leader.GetID() || id == follower.GetID() }
	s.queueFrames(func(frame *simulation.Frame) bool { return isOnLink(frame.From) && isOnLink(frame.To) },
		func(*simulation.Frame, time.Duration) time.Duration { return delay })
	s.requireSuccess(s.checkLoadAfterReaction(s.rival, maxLatency))
	s.runLoad(s.rival, 10*time.Second) // The shorter round trips expire.
	s.requireSuccess(s.checkLoadAfterReaction(s.rival, maxLatency))
}
