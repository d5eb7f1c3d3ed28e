package hazards

import (
	"testing"
	"time"

	"github.com/lemonfield-pay/parakv/internal/cluster/directory"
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
