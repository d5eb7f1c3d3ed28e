package hazards

import (
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/lemonfield-pay/parakv/internal/harness/simulation"
	"github.com/lemonfield-pay/parakv/internal/network/wire"
)

// stallReactionTime covers a probe, its timeout, the detection of slowness and an election.
const stallReactionTime = 2500 * time.Millisecond

// dropDataFrames lets heartbeats pass, and reports no lost connection.
func (s *slowScript) dropDataFrames(matches func(*simulation.Frame) bool) {
	next := s.cluster.Network.Interceptor
	s.cluster.Network.Interceptor = func(frame *simulation.Frame) simulation.FrameAction {
		if !s.isHealed && !frame.Urgent && matches(frame) {
			return simulation.FrameDrop
		}
		return next(frame)
	}
}

func TestLeaderThatCannotReplicateLosesItsLeaseDespiteItsHeartbeats(t *testing.T) {
	for name, isDropped := range map[string]func(frame *simulation.Frame, isSent, isReceived bool) bool{
		"both directions": func(_ *simulation.Frame, isSent, isReceived bool) bool { return isSent || isReceived },
		"sent frames":     func(_ *simulation.Frame, isSent, _ bool) bool { return isSent },
		"received frames": func(_ *simulation.Frame, _, isReceived bool) bool { return isReceived },
		"sent appends": func(frame *simulation.Frame, isSent, _ bool) bool {
			return isSent && frame.ExtractEnvelopes(func(envelope *wire.Envelope) bool { return appends(envelope.Body) }) != nil
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := startSlowScript(t)
			leader, _, _ := s.getInitialMembers(bob)
			s.dropDataFrames(func(frame *simulation.Frame) bool {
				return isDropped(frame, frame.From == leader.GetID(), frame.To == leader.GetID())
			})
			transfer := s.submitBatch(s.coordinator, makeTransfer(10)...)
			transfer.requireCommit()
			requireBelow(s.script, "commit_latency", transfer.Completed-transfer.Submitted, stallReactionTime)
			requireBelow(s.script, "later_commit_latency", s.runLoad(s.coordinator, 4*time.Second), fastCommitLatency)
			s.requireEventCount("leader_elected", 1)
			requireEqual(s.script, "is_stalled", leader.GetNode().IsStalled(), true)

			s.healFaults()
			s.runFor(stepTimeout)
			s.waitUntil("the lease returns", func() bool { return s.awaitLeaseholder(bob).Host == leader })
		})
	}
}

func TestLeaderKeepsItsLeaseWhileBothFollowersStall(t *testing.T) {
	s := startScript(t)
	leader, first, second := s.getInitialMembers(bob)
	first.StallShard(0, 3*time.Second)
	second.StallShard(0, 3*time.Second)
	transfer := s.submitBatch(s.coordinator, makeTransfer(10)...)
	s.waitUntil("the transfer ends", func() bool {
		requireEqual(s, "is_slow", leader.GetNode().IsSlow(), false)
		return transfer.IsDone()
	})
	transfer.requireCommit()
}

func TestJointGroupReplacesALeaderThatReachesOnlyOneVoter(t *testing.T) {
	for name, test := range map[string]struct{ isApplied, reachesOutgoing bool }{
		"applied, outgoing voter": {true, true}, "applied, incoming voter": {true, false},
		"proposed, outgoing voter": {false, true}, "proposed, incoming voter": {false, false},
	} {
		t.Run(name, func(t *testing.T) {
			s := startScript(t)
			leader, outgoing, remaining := s.getInitialMembers(bob)
			incoming, change := s.rival, matchMembershipChange(raftpb.ConfChangeAddNode, raftpb.ConfChangeRemoveNode)
			if test.isApplied {
				change = promotions
			}
			entries := s.holdMessages(messages{class: change, key: bob})
			s.listReplica(incoming)
			entries.awaitMessage()
			entries.dropMessages()
			if s.partitionHost(leader, remaining); test.reachesOutgoing {
				s.partitionHost(leader, incoming)
			} else {
				s.partitionHost(leader, outgoing)
			}

			transfer := s.submitBatch(s.coordinator, makeTransfer(10)...)
			transfer.requireCommit()
			requireBelow(s, "commit_latency", transfer.Completed-transfer.Submitted, time.Second)
		})
	}
}

func TestRowsComeFromTheLeaderIfTheOtherFollowerCannotReadThem(t *testing.T) {
	s := startScriptWith(t, quickRepair)
	_, lost, source := s.getInitialMembers(bob)
	const readDelay = 4 * stepTimeout
	source.BackgroundDelay = readDelay
	s.heals = append(s.heals, func() { source.BackgroundDelay = 0 })
	pending := s.recordMessages(messages{class: matchChunkType(wire.ChunkPending), key: bob, from: source})
	lostID := lost.GetID()
	lost.Destroy()
	pending.awaitMessage()
	s.runFor(stepTimeout)
	s.awaitReplacement(bob, lostID)
}
