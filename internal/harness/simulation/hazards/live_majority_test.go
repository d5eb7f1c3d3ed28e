package hazards

import (
	"fmt"
	"testing"

	"github.com/lemonfield-pay/parakv/internal/base/testcheck"
)

// checkRead returns an error unless a read of key succeeds.
func (s *script) checkRead(key string) error {
	s.Helper()
	if failure := s.submitGet(key).awaitResponse().GetError(); failure != nil {
		return fmt.Errorf("key=%s has a live majority, but its read failed with error=%v", key, failure)
	}
	return nil
}

func TestTwoRunningReplicasServeAfterStaggeredPowerLosses(t *testing.T) {
	s := startScript(t)
	leader, first, second := s.getInitialMembers(bob)
	crashHosts(second)
	s.runFor(stepTimeout)
	crashHosts(leader, first)
	s.restartHosts(first, second)
	testcheck.ExpectFailure(t, "Two running replicas can wait for the third", s.checkRead(bob))
}

func TestHealthyKeyOfAnUndecidableTransactionIsReadable(t *testing.T) {
	s := startScript(t)
	s.holdMessages(messages{class: prepares, key: bob})
	s.createTransaction(s.coordinator, bob, stepTimeout).submitBatch(makeTransfer(10)...)
	s.awaitLockCount(alice, 1)
	crashHosts(s.getInitialMembers(bob))
	s.runFor(2 * stepTimeout)
	testcheck.ExpectFailure(t, "An undecidable transaction locks healthy keys", s.checkRead(alice))
}
