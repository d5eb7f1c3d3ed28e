package hazards

import (
	"fmt"
	"testing"
	"time"

	"github.com/lemonfield-pay/parakv/internal/base/testcheck"
	"github.com/lemonfield-pay/parakv/internal/harness/simulation"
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

func TestElectionFinishesBesideSyncsThatOutlastTheVoteTimeout(t *testing.T) {
	const syncTime = 400 * time.Millisecond
	for index, name := range []string{"first follower", "second follower"} {
		t.Run(name, func(t *testing.T) {
			s := startScript(t)
			leader, first, second := s.getInitialMembers(bob)
			slow := []*simulation.Host{first, second}[index]
			slow.FixedSyncDelay = syncTime
			s.runFor(2 * time.Second)
			crashHosts(leader)
			s.runFor(2 * stepTimeout)
			s.requireSuccess(s.checkRead(bob))
			slow.FixedSyncDelay = 0
		})
	}
}
