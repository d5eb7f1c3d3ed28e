package hazards

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/lemonfield-pay/parakv/internal/harness/simulation"
	"github.com/lemonfield-pay/parakv/internal/network/wire"
)

// steadyAddCount adds are enough for several steady periods.
const steadyAddCount = 40

func (s *script) commitSteadyAdds() {
	s.Helper()
	filledCount := s.countEvents("steady_period_filled")
	for range steadyAddCount {
		s.commitBatch(makeAdd(bob, 1))
	}
	requireBelow(s, "earlier_filled_count", filledCount, s.countEvents("steady_period_filled"))
}

func TestSteadyEntryNeedsTwoDurableCopies(t *testing.T) {
	for healthyIndex := range 3 {
		t.Run(fmt.Sprint("healthy_index=", healthyIndex), func(t *testing.T) {
			s := startScript(t)
			leader, first, second := s.getInitialMembers(bob)
			s.commitSteadyAdds()
			for index, host := range []*simulation.Host{leader, first, second} {
				if index != healthyIndex {
					s.stallDisk(host)
				}
			}
			pending := s.submitBatch(s.coordinator, makeAdd(bob, 1))
			s.runFor(50 * time.Millisecond)
			pending.requirePending()
			s.healFaults()
			pending.requireCommit()
			crashHosts(leader)
			s.requireBalances(100, 101+steadyAddCount)
		})
	}
}

func TestSteadyPeriodsContinueWithoutOneFollower(t *testing.T) {
	s := startScript(t)
	_, lagging, _ := s.getInitialMembers(bob)
	crashHosts(lagging)
	s.runFor(quietPeriod)
	s.commitSteadyAdds()
	s.restartHosts(lagging)
	s.waitUntilConverged()
	s.transferLease(bob, lagging)
	s.requireBalances(100, 100+steadyAddCount)
}

// submitSteadyAdds submits adds of 1 to bob, each in its own entry.
func (s *script) submitSteadyAdds(addCount int) (pending []*transaction) {
	s.Helper()
	for range addCount {
		pending = append(pending, s.submitBatch(s.coordinator, makeAdd(bob, 1)))
		s.runFor(2 * time.Millisecond)
	}
	return pending
}

func requireCommits(pending []*transaction) {
	for _, submitted := range pending {
		submitted.requireCommit()
	}
}

func TestReversedAndDuplicatedSteadyMessagesApplyEachEntryOnce(t *testing.T) {
	for name, class := range map[string]messageClass{"appends": appends, "acknowledgements": appendReplies} {
		t.Run(name, func(t *testing.T) {
			s := startScript(t)
			s.commitSteadyAdds()
			held := s.holdMessages(messages{class: class, key: bob})
			pending := s.submitSteadyAdds(8)
			held.stopCapturing()
			frames := slices.Concat(held.frames, held.frames, held.frames)
			slices.Reverse(frames[:len(held.frames)])
			for _, frame := range frames {
				s.cluster.Network.DeliverFrame(frame, 0)
				s.runFor(100 * time.Microsecond)
			}
			requireCommits(pending)
			s.moveLease(bob)
			s.requireBalances(100, 100+steadyAddCount+len(pending))
		})
	}
}

func TestOldDuplicatesWithinASteadyPeriodUndoNothing(t *testing.T) {
	s := startScript(t)
	leader, follower, _ := s.getInitialMembers(bob)
	s.commitSteadyAdds()
	recorded := s.recordMessages(messages{class: replication, key: bob})
	requireCommits(s.submitSteadyAdds(4))
	s.runFor(5 * time.Millisecond)
	recorded.stopCapturing()
	lastIndex := s.inspectReplica(bob, leader).LastIndex
	for _, frame := range slices.Backward(recorded.frames) {
		s.cluster.Network.DeliverFrame(frame, 0)
		s.runFor(100 * time.Microsecond)
	}
	requireEqual(s, "last_index", s.inspectReplica(bob, follower).LastIndex, lastIndex)
	s.moveLease(bob)
	s.requireBalances(100, 104+steadyAddCount)
}

func TestSteadyLeaderIgnoresAcknowledgementsOfAnEarlierTerm(t *testing.T) {
	s := startScript(t)
	leader, first, second := s.getInitialMembers(bob)
	recorded := s.recordMessages(messages{class: appendReplies, key: bob, from: first})
	s.commitBatch(makeAdd(bob, 1))
	stale := *recorded.awaitMessage().(*wire.Raft)
	s.moveLease(bob)
	s.transferLease(bob, leader)
	s.commitSteadyAdds()
	s.stallDisk(first)
	s.stallDisk(second)
	pending := s.submitSteadyAdds(2)
	stale.Index = s.inspectReplica(bob, leader).LastIndex
	s.injectFrame(first, leader, 0, wire.Envelope{Group: s.findGroup(bob), Body: &stale})
	pending[0].requirePending()
	s.healFaults()
	requireCommits(pending)
}

// The current follower's last entries are known to the Raft library only after a replay.
func TestSteadyFollowerRejectsACandidateWithoutItsEntries(t *testing.T) {
	s := startScript(t)
	leader, lagging, current := s.getInitialMembers(bob)
	s.commitSteadyAdds()
	lost := s.holdMessages(messages{class: replication, key: bob, from: leader, to: lagging})
	s.commitBatch(makeAdd(bob, 1))
	crashHosts(leader)
	lost.dropMessages()
	requireEqual(s, "leaseholder", s.awaitLeaseholder(bob).Host, current)
	s.requireBalances(100, 101+steadyAddCount)
}

func TestSuccessorReplacesTheSteadyEntriesOfADeposedLeader(t *testing.T) {
	for name, config := range map[string]simulation.Config{"entries": {}, "snapshot": smallLogs} {
		for _, isSynced := range []bool{false, true} {
			t.Run(fmt.Sprint(name, "/is_synced=", isSynced), func(t *testing.T) {
				s := startScriptWith(t, config)
				deposed, first, second := s.getInitialMembers(bob)
				s.commitSteadyAdds()
				s.partitionHost(deposed, first, second)
				reconnections := slices.Clone(s.heals)
				if !isSynced {
					s.stallDisk(deposed)
				}
				s.submitSteadyAdds(8)
				s.awaitProposal(bob, deposed)
				crashHosts(s.coordinator)
				s.restartHosts(s.coordinator)
				s.fillGroup()
				for _, reconnect := range reconnections {
					reconnect()
				}
				s.runFor(quietPeriod)
				requireCommits(s.submitSteadyAdds(steadyAddCount))
				s.healFaults()
				s.runFor(15 * time.Second) // A node passes on its leases while it counts as slow.
				s.transferLease(bob, deposed)
				s.requireBalances(100, 100+2*steadyAddCount)
			})
		}
	}
}

func TestRejectedSteadyAppendCommitsNothing(t *testing.T) {
	s := startScript(t)
	s.commitSteadyAdds()
	held := s.holdMessages(messages{class: appends, key: bob})
	responses := s.recordMessages(messages{class: appendReplies, key: bob})
	pending := s.submitSteadyAdds(4)
	s.cluster.Network.DeliverFrame(held.frames[len(held.frames)-1], 0)
	responses.awaitMatch("a rejection", func(body wire.Message) bool { return body.(*wire.Raft).Reject })
	pending[0].requirePending()
	s.healFaults()
	requireCommits(pending)
}

func TestSteadyMajorityExcludesALearner(t *testing.T) {
	s := startScriptWith(t, quickRepair)
	leader, lost, voter := s.getInitialMembers(bob)
	offers := s.holdMessages(messages{class: snapshotOffers, key: bob})
	lost.Destroy()
	learner := s.awaitLearner(nil)
	offers.awaitMessage()
	responses := s.holdMessages(messages{class: appendReplies, key: bob, from: learner})
	offers.releaseMessages()
	responses.awaitMatch("an acknowledgement", func(body wire.Message) bool { return !body.(*wire.Raft).Reject })
	// A learner whose promise has expired is not promoted.
	s.holdMessages(messages{class: heartbeatReplies, from: learner, to: leader})
	s.runFor(2 * time.Second)
	responses.releaseMessages()
	s.commitSteadyAdds()

	s.stallDisk(voter)
	responses = s.recordMessages(messages{class: appendReplies, key: bob, from: learner})
	pending := s.submitSteadyAdds(2)
	responses.awaitMessage()
	pending[0].requirePending()
	voter.ResumeDisk()
	requireCommits(pending)
	s.stallDisk(learner)
	requireCommits(s.submitSteadyAdds(2))
}

func TestLateSyncAcknowledgesSteadyEntriesInTheirOwnTerm(t *testing.T) {
	s := startScript(t)
	_, _, stalled := s.getInitialMembers(bob)
	s.commitSteadyAdds()
	s.runFor(quietPeriod)
	s.stallDisk(stalled)
	sent := s.recordMessages(messages{class: appends, key: bob, to: stalled})
	responses := s.recordMessages(messages{class: appendReplies, key: bob, from: stalled})
	requireCommits(s.submitSteadyAdds(2))
	s.moveLease(bob)
	// An acknowledgement of an old entry makes the successor stream to the follower.
	first, last := sent.envelopes[0].Body.(*wire.Raft), sent.envelopes[sent.countMessages()-1].Body.(*wire.Raft)
	s.injectFrame(stalled, s.awaitLeaseholder(bob).Host, 0, wire.Envelope{Group: s.findGroup(bob), Body: &wire.Raft{
		Type: uint8(raftpb.MsgAppResp), From: last.To, To: last.From, Term: last.Term, Index: first.Index,
	}})
	requireCommits(s.submitSteadyAdds(4))
	stalled.ResumeDisk()
	requireEqual(s, "acknowledged_term", responses.awaitMessage().(*wire.Raft).Term, first.Term)
}
