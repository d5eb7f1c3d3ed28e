package hazards

import (
	"testing"
	"time"

	"github.com/lemonfield-pay/parakv/internal/base/codec"
	"github.com/lemonfield-pay/parakv/internal/harness/simulation"
	"github.com/lemonfield-pay/parakv/internal/network/wire"
)

var allMessages messageClass = func(wire.Message) bool { return true }

// The leader's disk loses the entry, and both followers report logs without it.
func TestDelayedDirectAckOfAPreviousRunCommitsNothing(t *testing.T) {
	s := startScript(t)
	leader, localFollower, _ := s.getInitialMembers(bob)
	olderDisk := leader.CopyDisk()
	delayed := s.holdMessages(messages{class: allMessages, key: bob, from: leader, to: localFollower})
	lost := s.holdMessages(messages{class: allMessages, from: leader})
	credit := s.submitBatch(s.rival, makeAdd(bob, 10))
	delayed.awaitMatch("a DirectAck", directAcks)
	resent := s.holdMessages(messages{class: prepares, from: s.rival})
	leader.InjectDiskFault(simulation.DiskFileRestore, olderDisk, 0)
	delayed.stopCapturing()
	lost.dropMessages()
	reports := s.recordMessages(messages{class: matchKinds(wire.KindLogReport), key: bob, from: localFollower})
	elections := s.holdMessages(messages{class: replication, key: bob})
	leader.Restart()
	reports.awaitMessage()

	delayed.deliverMessages()
	credit.requirePending()
	s.requireEventCount("direct_acknowledgement", 0)
	elections.dropMessages()
	credit.queryOutcome().requireOutcome(outcomeAborted)
	resent.dropMessages()
	s.requireBalances(100, 100)
}

// changeRun makes the frames of host those of another copy of its data directory.
func (s *script) changeRun(host *simulation.Host, incarnation uint32) {
	run := wire.Run{ID: 1, Incarnation: incarnation}
	s.cluster.Network.Interceptor = func(frame *simulation.Frame) simulation.FrameAction {
		if frame.From != host.GetID() {
			return simulation.FrameDeliver
		}
		header, envelopes := frame.Decode()
		header.RunID, header.Incarnation = run.ID, uint64(incarnation)
		frame.Data = codec.Append(nil, &header)
		for _, envelope := range envelopes {
			if reply, isReply := envelope.Body.(*wire.HeartbeatReply); isReply {
				reply.Run = run
			}
			frame.Data = codec.Append(frame.Data, &envelope)
		}
		return simulation.FrameDeliver
	}
	s.heals = append(s.heals, func() { s.cluster.Network.Interceptor = s.interceptFrame })
}

func TestSupersededRunDoesNotCountTowardAMajority(t *testing.T) {
	s := startScript(t)
	_, superseded, absent := s.getInitialMembers(bob)
	crashHosts(absent)
	s.changeRun(superseded, 1)
	credit := s.submitBatch(s.coordinator, makeAdd(bob, 10))
	credit.requirePending()
	s.healFaults()
	credit.requireCommit()
}

func TestReplyOfARolledBackCopyAbortsNoTransactionOfTheOriginal(t *testing.T) {
	s := startScript(t)
	open := s.beginTransaction(s.coordinator, alice).submitWrites(makeTransfer(10)...)
	s.awaitLockCount(bob, 1)
	s.runFor(quietPeriod) // The leaseholders exchange heartbeats with the original.
	s.changeRun(s.coordinator, 2)
	s.runFor(150 * time.Millisecond)
	s.cluster.Network.Interceptor = s.interceptFrame
	s.runFor(quietPeriod)
	open.submitCommit().requireCommit()
}
