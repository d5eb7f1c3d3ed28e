package hazards

import (
	"errors"
	"testing"
	"time"

	"github.com/lemonfield-pay/parakv/internal/cluster/directory"
	"github.com/lemonfield-pay/parakv/internal/harness/simulation"
)

func TestDrainingNodeBeginsTransactionsUntilItsClientsHaveLearnedOfTheDrain(t *testing.T) {
	s := startScript(t)
	s.runFor(2 * time.Second)
	s.coordinator.GetNode().SetNodeState(s.coordinator.GetID(), directory.NodeDraining, func(error) {})
	s.runFor(600 * time.Millisecond)
	if !s.coordinator.GetNode().IsDraining() {
		t.Fatal("the node is not draining")
	}
	early := s.beginTransaction(s.coordinator, alice).submitWrites(makePut(alice, "1"))
	early.awaitSuccess()
	s.runFor(1100 * time.Millisecond)
	early.submitCommit().requireCommit()
	s.beginTransaction(s.coordinator, alice).submitCommit(makePut(alice, "2")).requireError(reasonUnavailable)
}

func (s *script) drainHost(host *simulation.Host) {
	s.Helper()
	s.runFor(2 * time.Second)
	s.requireSuccess(s.awaitCallback(func(done func(error)) { s.rival.GetNode().SetNodeState(host.GetID(), directory.NodeDraining, done) }))
	s.runFor(2 * time.Second)
}

func TestDrainWaitsForNoAbortedTransaction(t *testing.T) {
	s := startScript(t)
	s.createTransaction(s.coordinator, alice, time.Minute).submitWrites(makePut(alice, "1")).awaitSuccess()
	isDrained := func() bool {
		return awaitCallback(s, s.rival.GetNode().CollectLoadReport).DescribeLayout().Nodes[s.coordinator.GetID()-1].Drained
	}
	s.drainHost(s.coordinator)
	requireEqual(s, "drained with an open transaction", isDrained(), false)
	s.awaitLockCount(alice, 0)
	s.runFor(time.Second)
	requireEqual(s, "drained after its idle timeout", isDrained(), true)
}

func TestActivationOfAnActiveNodeThroughAStaleNodeSupersedesADelayedDrain(t *testing.T) {
	s := startScript(t)
	s.runFor(2 * time.Second)
	id, observedVersion := s.coordinator.GetID(), s.rival.GetNode().GetDirectory().Version
	s.isolateDirectory(s.observer)
	s.setRepairDelay(s.rival, time.Hour)
	s.requireSuccess(s.awaitCallback(func(done func(error)) { s.observer.GetNode().SetNodeState(id, directory.NodeActive, done) }))
	err := s.awaitCallback(func(done func(error)) {
		s.rival.GetNode().SetNodeStateAfter(observedVersion, id, directory.NodeDraining, done)
	})
	requireEqual(s, "is_superseded", errors.Is(err, directory.ErrCommandSuperseded), true)
}
