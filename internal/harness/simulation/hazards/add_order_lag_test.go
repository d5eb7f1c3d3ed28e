package hazards

import (
	"fmt"
	"testing"
	"time"

	"github.com/lemonfield-pay/parakv/internal/harness/simulation"
)

// In these tests every clock runs. A node lags because it misses a step of cluster time.

// delayFramesTo delays every frame to receiver until the script ends.
func (s *script) delayFramesTo(receiver *simulation.Host, delay time.Duration) {
	network := s.cluster.Network
	network.Interceptor = func(frame *simulation.Frame) simulation.FrameAction {
		action := s.interceptFrame(frame)
		if action == simulation.FrameDeliver && frame.To == receiver.GetID() {
			network.DeliverFrame(frame, delay)
			return simulation.FrameDrop
		}
		return action
	}
	s.heals = append(s.heals, func() { network.Interceptor = s.interceptFrame })
}

// stepClusterTime advances the clock of the coordinator, whose frames spread the step.
func (s *script) stepClusterTime(step time.Duration) {
	s.injectFrame(s.cluster.Hosts[0], s.coordinator, s.coordinator.GetNode().ReadClusterTime().Add(step))
}

func TestAddsOnOneKeyKeepTheirOrderAtALaggingSuccessor(t *testing.T) {
	moves := map[string]func(*script, *simulation.Host){
		"lease": func(s *script, successor *simulation.Host) { s.transferLease(bob, successor) },
		"range": func(s *script, _ *simulation.Host) { s.handOver(bob, carol) },
	}
	for name, move := range moves {
		// With the longer delay, the commit timestamp is beyond locktable.AddOrderWindow.
		for _, commitDelay := range []time.Duration{0, 300 * time.Millisecond} {
			t.Run(fmt.Sprintf("%s/%v", name, commitDelay), func(t *testing.T) {
				s := startScript(t)
				s.setWallClockOffsets(-time.Hour)
				successor, _, _ := s.getInitialMembers(carol)
				s.delayFramesTo(successor, 15*time.Millisecond)
				s.stepClusterTime(failoverClockStep)
				s.submitBatch(s.coordinator, makeTransfer(1)...).requireCommit()
				s.runFor(quietPeriod)

				alicePrepares := s.holdMessages(messages{class: prepares, key: alice})
				first := s.submitBatch(s.coordinator, makeTransfer(1)...)
				s.awaitLockCount(bob, 1)
				move(s, successor)
				s.awaitDirectory(successor)
				s.submitBatch(successor, makePut(bobSavings, "1")).requireCommit() // Its router learns the leaseholder.
				s.runFor(commitDelay)
				alicePrepares.releaseMessages()
				firstTimestamp := first.requireCommit()
				requireBelow(s, "first_timestamp", firstTimestamp, s.submitBatch(successor, makeAdd(bob, 1)).requireCommit())
			})
		}
	}
}

// stageTransferAcrossPartition returns a transfer whose add to bob precedes a step of cluster time, and whose add to
// alice follows it. The step never reaches bob's group or the rival.
func (s *script) stageTransferAcrossPartition(step time.Duration) *transaction {
	s.setWallClockOffsets(-time.Hour)
	s.commitBatch(makeAdd(bob, 1))
	s.awaitLockCount(bob, 0)
	alicePrepares := s.holdMessages(messages{class: prepares, key: alice})
	transfer := s.submitBatch(s.coordinator, makeTransfer(1)...)
	s.runFor(20 * time.Millisecond)
	hosts := s.cluster.Hosts
	for _, host := range []*simulation.Host{hosts[3], hosts[4], hosts[5], s.rival} {
		s.partitionHost(host, hosts[0], hosts[1], hosts[2], s.coordinator, s.observer)
	}
	s.stepClusterTime(step)
	s.submitBatch(s.coordinator, makePut(audit, "1")).requireCommit()
	alicePrepares.releaseMessages()
	return transfer
}

func TestAddsOnOneKeyKeepTheirOrderAtAnUnreachableLeaseholder(t *testing.T) {
	const step = 1500 * time.Millisecond
	t.Run("commit", func(t *testing.T) {
		s := startScript(t)
		firstTimestamp := s.stageTransferAcrossPartition(step).requireCommit()
		requireBelow(s, "first_timestamp", firstTimestamp, s.commitBatch(makeAdd(bob, 1)))
	})
	t.Run("outcome query", func(t *testing.T) {
		s := startScript(t)
		first := s.stageTransferAcrossPartition(step)
		s.runFor(20 * time.Millisecond)
		firstTimestamp := first.queryOutcome().requireOutcome(outcomeCommitted)
		requireBelow(s, "first_timestamp", firstTimestamp, s.commitBatch(makeAdd(bob, 1)))
	})
}

func TestOpenAddDelaysTheAddsAtASuccessorOnlyBriefly(t *testing.T) {
	s := startScript(t)
	open := s.beginTransaction(s.coordinator, alice).submitWrites(makeAdd(bob, 10))
	s.awaitLockCount(bob, 1)
	s.moveLease(bob)
	second := s.submitBatch(s.rival, makeAdd(bob, 1))
	second.requireCommit()
	requireBelow(s, "latency", second.Completed-second.Submitted, 250*time.Millisecond)
	open.submitCommit().requireCommit()
	s.requireBalances(100, 111)
}
