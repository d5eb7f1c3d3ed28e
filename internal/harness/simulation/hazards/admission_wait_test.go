package hazards

import (
	"testing"
	"time"

	"github.com/lemonfield-pay/parakv/internal/harness/simulation"
)

func TestLockWaitersDoNotDelayOtherKeysOfTheirCoordinator(t *testing.T) {
	const maxActiveCount = 16
	s := startScriptWith(t, simulation.Config{MaxActiveRequests: maxActiveCount, ShardCount: 1})
	holder := s.beginTransaction(s.rival, alice)
	holder.submitGetForUpdate(alice).requireRows("alice=100")
	var waiters []*transaction
	for range 10 * maxActiveCount {
		waiters = append(waiters, s.submitBatch(s.coordinator, makeAdd(alice, 1)))
		s.runFor(time.Millisecond)
	}
	s.runFor(quietPeriod)
	unrelated := s.submitBatch(s.coordinator, makeAdd(bob, 1))
	unrelated.requireCommit()
	requireBelow(s, "latency", unrelated.Completed-unrelated.Submitted, quietPeriod)

	holder.submitRollback().awaitSuccess()
	committedCount := 0
	for _, waiter := range waiters {
		if waiter.awaitResponse().GetError() == nil {
			committedCount++
		} else {
			waiter.requireOverload("wait for locks")
		}
	}
	requireEqual(s, "committed_count", committedCount, 2*maxActiveCount)
	s.requireBalances(100+committedCount, 101)
}

func TestReadsOfAnUndecidedKeyDoNotDelayOtherKeys(t *testing.T) {
	const maxActiveCount = 16
	s := startScriptWith(t, simulation.Config{MaxActiveRequests: maxActiveCount, ShardCount: 1})
	_, replies := s.stageTransfer(time.Minute)
	var waiters []call
	for range maxActiveCount {
		waiters = append(waiters, s.submitGet(alice))
	}
	unrelated := s.submitGet(carol)
	unrelated.requireRows("carol=absent")
	requireBelow(s, "latency", unrelated.Completed-unrelated.Submitted, quietPeriod)
	replies.releaseMessages()
	for _, waiter := range waiters {
		waiter.requireRows("alice=90")
	}
}
