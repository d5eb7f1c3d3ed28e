package hazards

import (
	"strings"
	"testing"
	"time"

	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/harness/simulation"
	"github.com/lemonfield-pay/parakv/internal/network/wire"
)

// limitDataRate queues the frames of sender to each peer. Heartbeats bypass the queue, as on their own connection.
func (s *slowScript) limitDataRate(sender *simulation.Host, bytesPerSecond int) {
	network, busyUntil := s.cluster.Network, map[kv.NodeID]time.Duration{}
	next := network.Interceptor
	network.Interceptor = func(frame *simulation.Frame) simulation.FrameAction {
		if s.isHealed || frame.Urgent || frame.From != sender.GetID() {
			return next(frame)
		}
		now := s.cluster.Now()
		busyUntil[frame.To] = max(busyUntil[frame.To], now) + time.Duration(len(frame.Data))*time.Second/time.Duration(bytesPerSecond)
		network.DeliverFrame(frame, busyUntil[frame.To]-now+network.ZoneDelay)
		return simulation.FrameDrop
	}
}

func TestLargeCommitOnASlowLinkDeposesNoLeader(t *testing.T) {
	// With one shard, limitDataRate has one queue per connection.
	s := &slowScript{script: startScriptWith(t, simulation.Config{ShardCount: 1})}
	s.heals = append(s.heals, func() { s.isHealed = true })
	leader, _, _ := s.getInitialMembers(bob)
	s.limitDataRate(leader, 2<<20)
	commit := s.submitBatch(leader, makePuts(bob+"/", 7, strings.Repeat("v", 1_000_000))...)
	for range 100 {
		s.runFor(50 * time.Millisecond)
		requireEqual(s.script, "is_slow", leader.GetNode().IsSlow(), false)
	}
	commit.requireCommit()
	s.requireEventCount("leader_elected", 0)
}

func TestLeaderThatCannotReplicateALargeCommitLosesItsLease(t *testing.T) {
	s := startSlowScript(t)
	leader, _, _ := s.getInitialMembers(bob)
	s.dropDataFrames(func(frame *simulation.Frame) bool {
		return frame.From == leader.GetID() && frame.ExtractEnvelopes(func(envelope *wire.Envelope) bool { return appends(envelope.Body) }) != nil
	})
	commit := s.submitBatch(s.coordinator, makePut(bob+"/large", strings.Repeat("v", 1_000_000)))
	commit.requireCommit()
	requireBelow(s.script, "commit_latency", commit.Completed-commit.Submitted, stallReactionTime+time.Second)
}

// repeatLargePuts submits a put of 1 MB to a new key once per period.
func (s *slowScript) repeatLargePuts(coordinator *simulation.Host, period time.Duration) {
	value := strings.Repeat("v", 1_000_000)
	s.repeatUntilHealed(0, period, func() { s.submitBatch(coordinator, makePut(bob+"/"+s.cluster.Now().String(), value)) })
}

func TestLaterLargeWritesDoNotDelayTheReplacementOfAStalledLeader(t *testing.T) {
	s := startSlowScript(t)
	leader, _, _ := s.getInitialMembers(bob)
	s.dropDataFrames(func(frame *simulation.Frame) bool { return frame.From == leader.GetID() })
	s.repeatLargePuts(s.coordinator, 500*time.Millisecond)
	s.runFor(stallReactionTime + time.Second)
	s.requireEventCount("leader_elected", 1)
}

func TestGrowingBacklogOnASlowLinkDeposesNoLeader(t *testing.T) {
	s := startSlowScript(t)
	leader, _, _ := s.getInitialMembers(bob)
	s.limitDataRate(leader, 3<<19)
	s.repeatLargePuts(leader, 300*time.Millisecond)
	for range 120 {
		s.runFor(50 * time.Millisecond)
		requireEqual(s.script, "is_slow", leader.GetNode().IsSlow(), false)
	}
}
